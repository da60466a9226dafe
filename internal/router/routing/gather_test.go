package routing

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

var threeNodes = []int{3, 3, 3}

func (m *model) silenceRemoteRegions() {
	for id, node := range m.nodes {
		if id[0] != 'a' {
			node.silentUntil = m.now.Add(time.Hour)
		}
	}
}

func (m *model) markAllStale() {
	for _, node := range m.nodes {
		node.stale = node.shards
	}
}

func TestCoverageWithOneFaultyNode(t *testing.T) {
	for name, testCase := range map[string]struct {
		inject         func(*model, *modelNode)
		expectedReason Reasons
	}{
		"killed":         {func(_ *model, node *modelNode) { node.isKilled = true }, ReasonNodeUnreachable},
		"paused":         {func(m *model, node *modelNode) { node.silentUntil = m.now.Add(time.Hour) }, ReasonNodeUnreachable},
		"catching up":    {func(_ *model, node *modelNode) { node.catchingUp = node.shards }, ReasonCatchingUp},
		"failing":        {func(_ *model, node *modelNode) { node.refusal = storageapi.RefusalInternal }, ReasonNodeError},
		"stale excluded": {func(m *model, node *modelNode) { node.stale, m.read.ExcludeStale = node.shards, true }, ReasonReplicationLag},
	} {
		t.Run(name+" near", func(t *testing.T) {
			for _, rate := range []float64{5, 100, 2000} {
				m := newModel(t, 1, threeNodes, nearRoundTrips)
				m.runQueries(rate, time.Second)
				testCase.inject(m, m.nodes["a001"])
				if result := m.runQueries(rate, time.Second); result.complete != result.queries {
					t.Errorf("rate %g: %v; expected all to be complete", rate, result)
				}
			}
		})
		t.Run(name+" far", func(t *testing.T) {
			m := newModel(t, 1, threeNodes, farRoundTrips)
			testCase.inject(m, m.nodes["a001"])
			m.runFor(time.Second)
			for range 20 {
				if result := m.runOneQuery(); result.Missing != m.nodes["a001"].shards || result.Reasons != testCase.expectedReason || m.maxLatency > 12*ms {
					t.Fatalf("%d missing, reasons %b, latency %v; expected the node's shards at once", result.Missing.Len(), result.Reasons, m.maxLatency)
				}
			}
		})
	}
}

func TestCurrentReplicaIsPreferredWhereItFits(t *testing.T) {
	for _, testCase := range []struct {
		roundTrips    []time.Duration
		timeout       time.Duration
		expectedStale shard.Set
	}{{nearRoundTrips, queryTimeout, shard.Set{}}, {farRoundTrips, queryTimeout, shard.SetOf(1, 4)}, {farRoundTrips, time.Second, shard.Set{}}} {
		m := newModel(t, 1, threeNodes, testCase.roundTrips)
		m.nodes["a001"].stale, m.read.Timeout = shard.SetOf(1, 4), testCase.timeout
		m.runFor(time.Second)
		if result := m.runOneQuery(); result.Stale != testCase.expectedStale || !result.Missing.IsEmpty() {
			t.Errorf("%+v: %d stale, %d missing", testCase, result.Stale.Len(), result.Missing.Len())
		}
	}
}

func TestIsolatedRegionAnswersStaleAtOnce(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	m.silenceRemoteRegions()
	m.runFor(5 * time.Second)
	m.markAllStale()
	if result := m.runQueries(200, time.Second); result.complete != result.queries || result.stale != result.queries || result.maxLatency > 2*ms {
		t.Errorf("%v; expected all to be complete, stale and quick", result)
	}
	if expected := ReasonReplicationLag | ReasonRegionUnreachable; m.lastResult.Reasons != expected {
		t.Errorf("reasons = %b, expected %b", m.lastResult.Reasons, expected)
	}
	m.nodes["a001"].isKilled = true
	if result := m.runQueries(200, time.Second); m.lastResult.Missing != m.nodes["a001"].shards || result.maxLatency > 2*ms {
		t.Errorf("%v; expected the killed node's shards to be named at once", result)
	}
}

func TestUnknownSchemaIsRetried(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	node := m.nodes["a001"]
	node.refusal = storageapi.RefusalSchemaUnknown
	m.scheduleAt(m.now.Add(15*ms), func() { node.refusal = storageapi.RefusalNone })
	if result := m.runOneQuery(); result.IsDegraded() {
		t.Errorf("%d shards are missing, expected none", result.Missing.Len())
	}
}

func TestExpensiveQueryIsHedgedOnce(t *testing.T) {
	m := newModel(t, 1, []int{1, 1, 1}, farRoundTrips)
	m.read.HasViewer, m.stallProbability = false, 1
	m.scheduleAt(m.now.Add(ms), func() { m.stallProbability, m.nodes["a000"].refusal = 0, storageapi.RefusalInProgress })
	m.runOneQuery()
	if m.calls[PurposeHedge] != 1 {
		t.Errorf("%v; expected one hedge", m.outcomes)
	}
}

func TestLateLookupIsUsedWhileNothingIsMerged(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	for _, node := range m.nodes {
		node.silentUntil = m.now.Add(44 * ms)
	}
	m.nodes["a001"].roundTrip, m.nodes["a002"].roundTrip, m.viewerShardCount = ms, ms, 1
	if result := m.runOneQuery(); result.IsDegraded() {
		t.Errorf("%d shards are missing, expected none", result.Missing.Len())
	}
}

// TestRandomFaults relies on the model's check of every answer. Regions differ in size,
// so that hedges and failovers overlap the calls that they replace only in part.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newModel(t, seed, []int{1 + int(seed%7), 1 + int(seed%5), 1 + int(seed%3)}, nearRoundTrips)
			random := m.random
			m.read.Limit, m.read.Timeout = 1+random.IntN(60), time.Duration(1+random.IntN(120))*ms
			m.read.HasViewer, m.read.ViewerRequired, m.read.ExcludeStale = random.IntN(3) > 0, random.IntN(4) == 0, random.IntN(4) == 0
			m.stallProbability = random.Float64() * random.Float64() / 2
			if seed%2 == 0 { // One node holds the whole top, so reduced limits need a refetch.
				m.concentrateHits(m.nodes[m.tracker.peers[seed%7].ID].shards)
			}
			m.repeat(40*ms, m.injectRandomFault)
			if result := m.runQueries(80, 2*time.Second); result.maxLatency > m.read.Timeout {
				t.Errorf("%v; expected a latency of at most %v", result, m.read.Timeout)
			}
		})
	}
}

func (m *model) concentrateHits(shards shard.Set) {
	m.hits = append(selectTop(m.hits[:400], shards, nil, 400), m.hits[400:]...)
	for _, node := range m.nodes {
		node.hits = selectTop(m.hits, node.shards, nil, len(m.hits))
	}
}

func (m *model) injectRandomFault() {
	node := m.nodes[m.tracker.peers[m.random.IntN(len(m.tracker.peers))].ID]
	*node = modelNode{shards: node.shards, roundTrip: node.roundTrip, hits: node.hits}
	switch m.random.IntN(8) {
	case 0:
		node.isKilled = true
	case 1:
		node.silentUntil = m.now.Add(time.Duration(m.random.IntN(60)) * ms)
	case 2:
		node.stale = shard.Set{m.random.Uint64(), m.random.Uint64()}
	case 3:
		node.catchingUp = shard.Set{m.random.Uint64(), 0, m.random.Uint64()}
	case 4:
		node.refusal = storageapi.Refusal(1 + m.random.IntN(int(storageapi.RefusalInternal)))
	}
}

func TestRefetchCompletesSkewedAnswer(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.read.HasViewer = false
	m.concentrateHits(m.nodes["a002"].shards)
	if result := m.runOneQuery(); result.IsDegraded() || m.calls[PurposeRefetch] != 1 {
		t.Errorf("%v; expected a complete answer after one refetch", m.outcomes)
	}
}

func TestReadsStayInTheirRegionDuringMerge(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	m.markAllStale()
	m.runFor(5 * time.Second)
	m.nodes["b001"].stale = shard.Set{}
	m.runFor(5 * time.Second)
	if result := m.runOneQuery(); result.Stale.Len() != shardCount {
		t.Errorf("during the merge %d shards are stale, expected all", result.Stale.Len())
	}
	m.runFor(maxMergeTime)
	if result := m.runOneQuery(); !result.Stale.Intersect(m.nodes["b001"].shards).IsEmpty() {
		t.Errorf("after maxMergeTime %d shards are stale, expected the current replica to be read", result.Stale.Len())
	}
}

// Every replica of a split becomes stale at the same time, but the router learns that of the home region first.
func TestOldReportsOfLaggingReplicasAttractNoReads(t *testing.T) {
	m := newModel(t, 1, []int{32, 32, 32}, nearRoundTrips)
	for _, node := range m.nodes {
		node.lag = 3 * time.Second
	}
	m.runFor(3 * time.Second)
	m.markAllStale()
	m.runOneQuery()
	for _, source := range m.tracker.SelectTierSources(nil, m.now) {
		if !source.IsHome {
			t.Fatalf("the top tier follows %s, expected only nodes of the home region", source.Peer.ID)
		}
	}
}
