package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// A node that resumes first refuses the calls that have expired in its sockets. Each change of a source reloads the shards.
func TestTopTierWaitsForTheCoverageOfAResumedNode(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	m.nodes["a000"].silentUntil = m.now.Add(time.Hour)
	m.runQueries(100, time.Second)
	resumed, sources := m.tracker.findPeer("a000"), m.tracker.SelectTierSources(nil, m.now)
	m.tracker.ObserveReply(&Call{Peer: resumed, SentAt: m.now.Add(-time.Second)}, &storageapi.QueryReply{Refusal: storageapi.RefusalExpired}, m.now)
	if actual := m.tracker.SelectTierSources(sources, m.now); !slices.Equal(actual, sources) {
		t.Errorf("the sources are %+v before a000 has reported its coverage, expected %+v", actual, sources)
	}
	m.tracker.ObserveProbe(resumed, &storageapi.HealthReply{Coverage: m.nodes["a000"].getCoverage(resumed.assigned)}, m.now, m.now)
	if actual := m.tracker.SelectTierSources(sources, m.now); actual[0].Peer != resumed {
		t.Errorf("the sources are %+v once a000 is current, expected it among them", actual)
	}
}
