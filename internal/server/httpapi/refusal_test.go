package httpapi

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestRefusedRequestsCountEvery429AndNoDisconnect(t *testing.T) {
	c := startCluster(t)
	checkRefusedCount := func(expected uint64) {
		t.Helper()
		var actual uint64
		for _, node := range c.server.Router.GetStatus().Nodes {
			if node.Traffic != nil {
				actual += node.Traffic.RefusedRequests
			}
		}
		if actual != expected {
			t.Errorf("refused_requests = %d, expected %d", actual, expected)
		}
	}
	const body = `{"ops": [{"collection": "videos", "id": "v1", "delete": true}]}`
	assertion.WaitUntil(t, time.Minute, "the router notices a disconnect", func() bool {
		client := c.sendRaw("POST /v1/write", formatFixedBody(len(body)+1<<20, 1<<20)+body)
		defer client.Close()
		requireSuccess(0, client.Conn.(*net.TCPConn).CloseWrite())
		response := requireSuccess(http.ReadResponse(client.reader, nil))
		return strings.Contains(string(requireSuccess(io.ReadAll(response.Body))), "client closed")
	})
	checkRefusedCount(0)

	c.server.bodyBudget.mutex.Lock()
	c.server.bodyBudget.limitBytes = 0
	c.server.bodyBudget.mutex.Unlock()
	c.sendRaw("POST /v1/query", formatChunkedBody(100_000)).checkError(t, api.CodeOverloaded)
	checkRefusedCount(1)
}
