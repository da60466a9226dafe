package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/router/routing"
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
	const echoTime, explainedQuery = 100 * time.Millisecond, `{"collection":"videos","deadline_ms":20000,"explain":true}`
	waits, echoEnds := make(chan time.Duration, 1), make(chan time.Time, 1)
	c := startCluster(t, func(s *Server) {
		s.admitRead = func(wait time.Duration) *api.Error { waits <- wait; return nil }
		s.AddRoutes(newEchoRoute(func(int64) { time.Sleep(echoTime); echoEnds <- time.Now() }))
	})

	client := c.dialRouter()
	requireSuccess(fmt.Fprintf(client, "POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(explainedQuery), explainedQuery))
	reported := strings.TrimPrefix(requireSuccess(http.ReadResponse(client.reader, nil)).Header.Get("Server-Timing"), "socket;dur=")
	if wait := <-waits; routing.ToMilliseconds(wait) != requireSuccess(strconv.ParseFloat(reported, 64)) {
		t.Errorf("%v of a single request's wait of %s ms counts, expected all", wait, reported)
	}

	requireSuccess(io.WriteString(c.dialRouter(), echoRequest+formatQuery(2, 200)))
	wait := <-waits
	if sinceEcho := time.Since(<-echoEnds); wait < 0 || wait > sinceEcho {
		t.Errorf("%v of a pipelined request's wait counts, expected at most the %v since its predecessor ended", wait, sinceEcho)
	}
}
