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
	assertion.WaitUntil(t, time.Minute, "the queries are in progress", func() bool {
		for range min(heldCount-storage.heldCount.Load(), 10) {
			requireSuccess(io.WriteString(c.dialRouter(), formatQuery(heldLimit, 200)))
		}
		return storage.heldCount.Load() >= heldCount
	})
	client := c.dialRouter()
	assertion.WaitUntil(t, 10*time.Second, "the router admits queries after that burst", func() bool {
		requireSuccess(io.WriteString(client, formatQuery(2, 200)))
		return client.countHits() == 2
	})
	requireSuccess(io.WriteString(client, echoRequest+formatQuery(2, 200)))
	client.checkSuccess(t, 0)
	if hitCount := client.countHits(); hitCount != 2 {
		t.Errorf("the pipelined query has %d hits, expected 2", hitCount)
	}
}
