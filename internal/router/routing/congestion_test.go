package routing

import (
	"testing"
	"time"
)

func TestUnfairQueuesDoNotRaiseLimit(t *testing.T) { checkUnfairQueues(t) }

// checkUnfairQueues overloads nodes whose calls overtake each other, so a queued call looks like a stalled one.
func checkUnfairQueues(t *testing.T) (completeCount, incompleteCount int) {
	const capacity, duration = 700, 4
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	m.read.Limit, m.serviceTime, m.hasNetworkQueue, m.hasUnfairQueue = 5, time.Second/capacity, true, true
	m.runQueries(2*capacity, time.Second)
	result := m.runQueries(2*capacity, duration*time.Second)
	incompleteCount = result.queries - result.refused - result.complete
	if result.complete < 0.9*capacity*duration || incompleteCount > result.complete/25 || result.blank > 0 {
		t.Errorf("%v; expected 90%% of the capacity, at most 4%% incomplete and none blank", result)
	}
	return result.complete, incompleteCount
}

func TestSmallRegionBelowCapacityRefusesLittle(t *testing.T) {
	const capacity = 150
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.read.Limit, m.serviceTime = 5, time.Second/capacity
	m.runQueries(3*capacity, time.Second)
	m.runQueries(0.6*capacity, 2*time.Second)
	if result := m.runQueries(0.6*capacity, 20*time.Second); result.refused > result.queries/50 {
		t.Errorf("%v; expected at most 2%% refused", result)
	}
}

func TestRefusalsEndAlthoughQueriesAreSlow(t *testing.T) {
	const capacity = 1000
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.read.Limit, m.serviceTime, m.executionTime = 5, time.Second/capacity, 16*ms*2/3
	m.runQueries(2*capacity, time.Second)
	m.runQueries(0.6*capacity, 2*time.Second)
	if result := m.runQueries(0.6*capacity, time.Second); result.refused > 0 {
		t.Errorf("%v; expected no refusal", result)
	}
}

func TestMissingNodeAtHighFanOutAddsFewHits(t *testing.T) {
	const nodeCount = 64
	m := newModel(t, 1, []int{nodeCount, nodeCount, nodeCount}, farRoundTrips)
	m.nodes["a001"].isKilled = true
	result := m.runQueries(200, time.Second)
	if result.fetchedHits > result.queries*nodeCount*m.read.Limit/6 || result.calls[PurposeRefetch] > 0 || m.lastResult.Missing != m.nodes["a001"].shards {
		t.Errorf("%v; expected a sixth of the limit from each node, no refetch, and one node's shards missing", result)
	}
}

func TestFewSurvivingNodesAreAllMerged(t *testing.T) {
	const nodeCount, survivorCount = 64, 3
	m := newModel(t, 1, []int{nodeCount, nodeCount, nodeCount}, farRoundTrips)
	for _, peer := range m.tracker.peers[:nodeCount-survivorCount] {
		m.nodes[peer.ID].isKilled = true
	}
	if result := m.runQueries(100, time.Second); result.blank > 0 || m.lastResult.Missing.Len() != shardCount/nodeCount*(nodeCount-survivorCount) {
		t.Errorf("%v, %d shards missing; expected only those of the killed nodes", result, m.lastResult.Missing.Len())
	}
}

func TestSilentPeerIsProbedOnIdleLane(t *testing.T) {
	lanes := laneSet{lanes: []lane{{sentCount: 1}, {}, {sentCount: 3, answeredCount: 2}}}
	for index, expected := range []uint8{1, 1, 3, 3, 4} {
		if actual := lanes.findIdleLane(index); actual != expected {
			t.Errorf("findIdleLane(%d) = %d, expected %d", index, actual, expected)
		}
	}
}

func TestOverloadIsDetectedWithHalfOfTheNodesDead(t *testing.T) {
	const capacity, duration = 1000, 3
	m := newModel(t, 1, []int{2, 2, 2}, nearRoundTrips)
	m.read.Limit, m.serviceTime, m.nodes["a001"].isKilled = 5, time.Second/capacity, true
	m.runQueries(2*capacity, time.Second)
	if result := m.runQueries(2*capacity, duration*time.Second); result.complete < 0.9*capacity*duration || result.blank > 0 {
		t.Errorf("%v; expected 90%% of the capacity, and none blank", result)
	}
}

func TestCongestionExpiresWhileRouterIsIdle(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	m.read.Limit, m.serviceTime = 5, ms
	m.runQueries(2000, time.Second)
	m.runFor(30 * time.Second)
	m.serviceTime = ms / 20
	if result := m.runQueries(100_000, ms); result.complete != result.queries {
		t.Errorf("%v; expected all to be complete", result)
	}
}
