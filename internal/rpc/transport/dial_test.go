package transport

import (
	"context"
	"net"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/concurrency"
)

func TestDialTimeoutExcludesNameResolution(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assertion.RequireNoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	socket, err := dialSocket(t.Context(), "localhost:"+port, nil, func(ctx context.Context, _ string) ([]string, error) {
		if !concurrency.Sleep(ctx, dialTimeout+dialTimeout/10) {
			return nil, ctx.Err()
		}
		return []string{"127.0.0.1"}, nil
	})
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, socket.Close())
}
