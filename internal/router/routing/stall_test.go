package routing

import (
	"testing"
	"time"
)

// distantRoundTrips are those of the near network's most distant region, where two remote rounds do not fit a deadline.
var distantRoundTrips = []time.Duration{0, 24 * ms, 32 * ms}

func (m *model) killRelays() { m.nodes["b-router"].isKilled, m.nodes["c-router"].isKilled = true, true }

func TestRelayCompletesAnswersWithTwoNodesDown(t *testing.T) {
	for _, hasRelays := range []bool{true, false} {
		m := newModel(t, 1, threeNodes, distantRoundTrips)
		m.nodes["a000"].isKilled, m.nodes["a001"].isKilled = true, true
		if !hasRelays {
			m.killRelays()
		}
		m.runFor(2 * time.Second)
		if result := m.runQueries(200, time.Second); (result.complete == result.queries) != hasRelays || result.blank > 0 {
			t.Errorf("relays %t: %v; expected none blank, and all complete only with relays", hasRelays, result)
		}
	}
}

func TestRandomNodePausesInDistantRegion(t *testing.T) {
	m := newModel(t, 1, []int{64, 64, 64}, distantRoundTrips)
	m.read.Limit = 5
	m.repeat(ms, func() { // Each of the 192 nodes is paused 1% of the time.
		if m.random.IntN(104) == 0 {
			m.nodes[m.tracker.peers[m.random.IntN(192)].ID].silentUntil = m.now.Add(200 * ms)
		}
	})
	result := m.runQueries(83, 100*time.Second)
	t.Log(result)
	if result.getCompleteShare() < 0.999 || result.getExtraCallShare() > 0.05 || result.blank > 0 {
		t.Error("expected 99.9% complete, none blank, and at most 5% extra calls")
	}
}

// The viewer's node is paused, and the router stops from pauseAt until after the deadline.
func TestFallbackPrecedesDelayOfRouter(t *testing.T) {
	for pauseAt := 20 * ms; pauseAt < queryTimeout; pauseAt += 3 * ms {
		m := newModel(t, 1, threeNodes, farRoundTrips)
		m.viewerShardCount, m.nodes["a000"].silentUntil = 1, m.now.Add(time.Hour)
		resumeAt := m.now.Add(55 * ms)
		m.scheduleAt(m.now.Add(pauseAt), func() { m.now = resumeAt })
		m.startQuery()
		m.runFor(100 * ms)
		if m.lastResult.Missing != m.nodes["a000"].shards || m.maxLatency > 55*ms {
			t.Errorf("pause at %v: %d shards missing after %v, expected those of one node within 55 ms", pauseAt, m.lastResult.Missing.Len(), m.maxLatency)
		}
	}
}

func TestPausedLastReplicaIsNamedEarly(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.nodes["a001"].silentUntil = m.now.Add(time.Hour)
	m.runQueries(1000, 60*ms)
	if result := m.runQueries(1000, 200*ms); result.maxLatency > 20*ms || m.lastResult.Missing != m.nodes["a001"].shards {
		t.Errorf("%v; expected the node's shards to be named within 20 ms", result)
	}
}

func TestOnsetOfPacketLossAtHighRate(t *testing.T) {
	m := newModel(t, 1, threeNodes, []time.Duration{3 * ms, 15 * ms, 25 * ms})
	m.read.Limit = 2
	m.runQueries(7000, time.Second)
	m.lossProbability = 0.05
	if result := m.runQueries(7000, 500*ms); result.getCompleteShare() < 0.995 || result.blank > 0 {
		t.Errorf("%v; expected 99.5%% complete, and none blank", result)
	}
}

func TestDiscardedFallbacksStayWithinBudget(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.read.Limit, m.nodes["a000"].roundTrip = 5, 30*ms
	if result := m.runQueries(2000, 5*time.Second); result.complete != result.queries || result.getExtraCallShare() > 0.05 {
		t.Errorf("%v; expected all to be complete, with at most 5%% extra calls", result)
	}
}

func TestLateTimerDoesNotAbandonRecentCall(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.viewerShardCount, m.nodes["a000"].roundTrip, m.nodes["a001"].roundTrip = 1, 35*ms, 8*ms
	for range 100 {
		m.tracker.timerDelay.recordDelay(maxEarlyFinish)
	}
	if result := m.runOneQuery(); result.IsDegraded() {
		t.Errorf("%d shards are missing after %v, expected none", result.Missing.Len(), m.maxLatency)
	}
}

func TestUnusedRelaysStayWithinBudget(t *testing.T) {
	m := newModel(t, 1, []int{64, 64, 64}, distantRoundTrips)
	m.read.Limit = 5
	for index := 0; index < 64; index += 3 {
		m.nodes[m.tracker.peers[index].ID].roundTrip = 14 * ms
	}
	if result := m.runQueries(100, 10*time.Second); result.complete != result.queries || result.getExtraCallShare() > 0.05 {
		t.Errorf("%v; expected all to be complete, with at most 5%% extra calls", result)
	}
}

func TestLateTimersDoNotDelayAnswers(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.read.HasViewer, m.timerDelay, m.nodes["a001"].roundTrip = false, 7*ms, 55*ms
	m.runQueries(200, 500*ms)
	if result := m.runQueries(200, time.Second); result.maxLatency > 50*ms || result.blank > 0 {
		t.Errorf("%v; expected none blank, and all within 50 ms", result)
	}
}

func TestRegionRecoversFromQueueLongerThanDeadline(t *testing.T) {
	const capacity, duration = 2000, 3
	for _, nodeCount := range []int{1, 3} {
		for _, roundTrips := range [][]time.Duration{nearRoundTrips, farRoundTrips} {
			compareWithPolicies(t, func(policy Policy) outcomes {
				m := newModel(t, 1, []int{nodeCount, nodeCount, nodeCount}, roundTrips)
				m.policy, m.read.Limit, m.serviceTime, m.hasNetworkQueue = policy, 2, time.Second/capacity, true
				m.runQueries(0.75*capacity, time.Second)
				for _, node := range m.nodes {
					node.busyUntil = m.now.Add(70 * ms)
				}
				return m.runQueries(1.2*capacity, duration*time.Second)
			}, func(result outcomes) bool {
				return result.complete >= 0.8*capacity*duration
			}, map[string]Policy{"no admission": {NoAdmission: true}})
		}
	}
}
