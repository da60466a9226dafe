package httpapi

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

const echoRequest = "POST /echo HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"

func TestResponseDoesNotWaitForLaterPipelinedRequests(t *testing.T) {
	c, release := startCluster(t), make(chan struct{})
	defer close(release)
	c.server.AddRoutes(newEchoRoute(func(int64) { <-release }))
	client := c.dialRouter()
	requireSuccess(0, client.SetDeadline(time.Now().Add(10*time.Second)))
	requireSuccess(io.WriteString(client, formatQuery(2, 200)+echoRequest))
	if _, err := http.ReadResponse(client.reader, nil); err != nil {
		t.Errorf("the query has no response while the next request runs: %v", err)
	}
}

// A router with many reads in progress refuses one that has waited 30 ms for it.
func TestWaitBehindOwnPipelinedRequestIsNoOverload(t *testing.T) {
	const heldCount = 100
	c := startCluster(t)
	c.server.AddRoutes(newEchoRoute(func(int64) { time.Sleep(100 * time.Millisecond) }))
	storage := c.storage["a0"]
	storage.isSearchHeld.Store(true)
	defer storage.isSearchHeld.Store(false)
	start := time.Now()
	assertion.WaitUntil(t, time.Minute, "the queries are in progress", func() bool {
		for range min(heldCount-storage.heldCount.Load(), 10) {
			requireSuccess(io.WriteString(c.dialRouter(), formatQuery(heldLimit, 200)))
		}
		return storage.heldCount.Load() >= heldCount
	})
	// A router that really lacks a processor refuses some attempts. One that counts the wait behind the
	// pipelined request refuses all, until the held queries reach their deadline of 20 s.
	for client := c.dialRouter(); time.Since(start) < 15*time.Second; {
		requireSuccess(io.WriteString(client, echoRequest+formatQuery(2, 200)))
		client.checkSuccess(t, 0)
		if client.countHits() == 2 && time.Since(start) < 20*time.Second {
			return
		}
	}
	t.Error("no pipelined query had its 2 hits while the others were in progress")
}
