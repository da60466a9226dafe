package conformance

import (
	"fmt"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func (s session) waitUntilReady() {
	assertion.RequireNoError(s.T, s.cluster.WaitUntilReady(s.Context()))
}

// checkOrderInASplit cuts off region c, which makes answers stale, and writes on one side and then on the other.
func checkOrderInASplit(s session) {
	s.waitUntilReady()
	settings := s.getConnection("c")
	s.connect(settings).writeOps(newCaption("before"))
	settings.URLs = append(s.cluster.GetRouterURLs("a"), settings.URLs...)
	alternating := s.connect(settings)
	assertion.RequireNoError(s.T, s.cluster.Partition("c"))

	clustertest.WaitUntilNoError(s.T, func() error {
		if received := s.runCall(call{Method: "query", Query: &api.QueryRequest{}}); received.Error != "degraded" {
			return fmt.Errorf("query: result %s and error %q, expected a degraded answer", received.Result, received.Message)
		}
		return nil
	})
	alternating.writeOps(newCaption("first"))
	alternating.writeOps(newCaption("second"))
	s.expectResult(call{Method: "query", AllowDegraded: true, Query: &api.QueryRequest{Fields: []string{"caption"}}}, `[{"id": "v1", "fields": {"caption": "first"}}]`)
	assertion.RequireNoError(s.T, s.cluster.Heal())
	s.waitUntilReady()
	s.expectVideo("second", 0)
}

// checkRouterFailover pauses the nearest router, which then holds an attempt, and later kills it.
func checkRouterFailover(s session) {
	settings := s.getConnection("a", "b")
	settings.RequestTimeoutMS = 2000
	paused := s.connect(settings)
	paused.writeOps(newCaption("a"))
	assertion.RequireNoError(s.T, s.cluster.Pause("a-router-0"))
	paused.writeOps(newCaption("paused"), newView())
	paused.writeOps(newCaption("later"))
	assertion.RequireNoError(s.T, s.cluster.Resume("a-router-0"))
	s.waitUntilReady()
	s.expectVideo("later", 1)

	killed, alone := s.connect(s.getConnection("a", "c")), s.getConnection("a")
	alone.RetryTimeoutMS = 0
	assertion.RequireNoError(s.T, s.cluster.Kill("a-router-0"))
	killed.expectResult(call{Method: "scroll", AllowDegraded: true, Query: &api.QueryRequest{}}, `[["v1"]]`)
	killed.writeOps(newView())
	offline := s.connect(alone)
	batch := call{Method: "write_batch", Text: offline.getText(call{Method: "create_batch", Ops: []api.Op{newView()}})}
	offline.expectError(batch, "0:refused transport")
	assertion.RequireNoError(s.T, s.cluster.Restart("a-router-0"))
	s.waitUntilReady()
	s.expectResult(batch, `[]`)
	s.expectVideo("later", 3)
}

// checkRegionFailover cuts off a router that still answers its clients.
func checkRegionFailover(s session) {
	s.writeOps(newCaption("a"))
	s.expectVideo("a", 0)
	assertion.RequireNoError(s.T, s.cluster.Partition("a-router-0"))
	withFallback := s.connect(s.getConnection("a", "b"))
	withFallback.writeOps(newView())
	withFallback.expectResult(call{Method: "get_fields", AllowDegraded: true, ID: "v1"}, `{"caption": "a", "views": 1, "heat": 0}`)
	s.expectError(call{Method: "get_fields", AllowDegraded: true, ID: "v1"}, "shard_missing")
	assertion.RequireNoError(s.T, s.cluster.Heal())
	s.waitUntilReady()
	s.expectVideo("a", 1)
}
