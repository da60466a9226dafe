package httpapi

import (
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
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

// A router with many reads in progress refuses one that has waited 30 ms for it. The test checks the wait that admission
// gets, because reads that are held in a node are a real overload, for which the router may refuse others.
func TestWaitBehindOwnPipelinedRequestIsNoOverload(t *testing.T) {
	const echoTime, probeRequest = 100 * time.Millisecond, "GET /probe HTTP/1.1\r\nHost: localhost\r\n\r\n"
	c := startCluster(t)
	c.server.AddRoutes(newEchoRoute(func(int64) { time.Sleep(echoTime) }))
	waits := make(chan struct{ total, counted time.Duration }, 1)
	routes := append(slices.Clone(*c.server.routes.Load()), route{method: http.MethodGet, pattern: "/probe", handle: func(_ *Server, e exchange) *api.Error {
		caller := e.getCaller()
		waits <- struct{ total, counted time.Duration }{e.Time().Sub(caller.ReceivedAt), e.measureRouterWait(caller)}
		return nil
	}})
	c.server.routes.Store(&routes)

	requireSuccess(io.WriteString(c.dialRouter(), probeRequest))
	if wait := <-waits; wait.counted != wait.total {
		t.Errorf("%v of a single request's wait of %v counts, expected all", wait.counted, wait.total)
	}
	requireSuccess(io.WriteString(c.dialRouter(), echoRequest+probeRequest))
	if wait := <-waits; wait.counted < 0 || wait.counted > wait.total-echoTime {
		t.Errorf("%v of a pipelined request's wait of %v counts, expected none of the %v behind its predecessor", wait.counted, wait.total, echoTime)
	}
}
