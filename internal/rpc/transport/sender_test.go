package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestLargeQueryRepliesKeepTheConnection(t *testing.T) {
	const callCount, expectedReplyCount = 10, 8
	network := newTestNetwork(t)
	caller, callee := network.startNode("a"), network.startNode("b")
	assertion.RequireNoError(t, callEcho(caller, "b"))
	reply := make([]byte, 32<<20)
	var requests []*Request
	callee.Handle(methodCustom, func(request *Request) {
		requests = append(requests, request)
		if len(requests) < callCount {
			return
		}
		writeMutex := &request.connection.sender.writeMutex
		go func() {
			writeMutex.Lock() // All replies are queued before the first is written.
			defer writeMutex.Unlock()
			for _, held := range requests {
				held.Reply(reply)
			}
		}()
	})
	results := make(chan error, callCount)
	for range callCount {
		caller.Go("b", ClassQuery, methodCustom, nil, time.Minute, func(_ []byte, err error) { results <- err })
	}
	replyCount := 0
	for range callCount {
		err := <-results
		if _, isRemote := errors.AsType[*RemoteError](err); err == nil {
			replyCount++
		} else if !isRemote {
			t.Fatalf("error = %v, expected nil or a *RemoteError", err)
		}
	}
	if replyCount != expectedReplyCount {
		t.Errorf("%d calls succeeded, expected %d", replyCount, expectedReplyCount)
	}
}
