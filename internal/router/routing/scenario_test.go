package routing

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// compareWithPolicies runs a scenario with the default policy, whose outcomes must be acceptable,
// and with each naive policy, whose outcomes must not be.
func compareWithPolicies(t *testing.T, run func(Policy) outcomes, isAcceptable func(outcomes) bool, naivePolicies map[string]Policy) {
	t.Helper()
	naivePolicies["default"] = Policy{}
	for name, policy := range naivePolicies {
		result := run(policy)
		t.Logf("%s: %v", name, result)
		if expected := policy == (Policy{}); isAcceptable(result) != expected {
			t.Errorf("%s: acceptable = %t, expected %t", name, !expected, expected)
		}
	}
}

func TestRareStallsAtHighFanOut(t *testing.T) {
	for name, roundTrips := range map[string][]time.Duration{"near": {0, 22 * ms, 30 * ms}, "far": farRoundTrips} {
		t.Run(name, func(t *testing.T) {
			compareWithPolicies(t, func(policy Policy) outcomes {
				m := newModel(t, 1, []int{64, 64, 64}, roundTrips)
				m.policy, m.stallProbability = policy, 0.01
				return m.runQueries(100, 20*time.Second)
			}, func(result outcomes) bool {
				return result.getCompleteShare() >= 0.999 && result.getExtraCallShare() <= 0.05
			}, map[string]Policy{"no hedging": {NoHedging: true}})
		})
	}
}

func TestNodePausesAtHighFanOut(t *testing.T) {
	compareWithPolicies(t, func(policy Policy) outcomes {
		m := newModel(t, 1, []int{64, 64, 64}, nearRoundTrips)
		m.policy = policy
		m.repeat(104*ms, func() { // Each of the 192 nodes is paused 1% of the time.
			m.nodes[m.tracker.peers[m.random.IntN(192)].ID].silentUntil = m.now.Add(200 * ms)
		})
		return m.runQueries(400, 8*time.Second)
	}, func(result outcomes) bool {
		return result.getCompleteShare() >= 0.999 && result.getExtraCallShare() <= 0.05
	}, map[string]Policy{"no hedging": {NoHedging: true}})
}

func TestFrequentStallsStayWithinBudget(t *testing.T) {
	compareWithPolicies(t, func(policy Policy) outcomes {
		m := newModel(t, 1, threeNodes, nearRoundTrips)
		m.policy, m.stallProbability = policy, 0.3
		return m.runQueries(2000, 3*time.Second)
	}, func(result outcomes) bool {
		return result.getExtraCallShare() <= 0.05 && result.refused+result.blank == 0 && result.getCompleteShare() >= 0.33
	}, map[string]Policy{"unlimited hedging": {UnlimitedHedging: true}})
}

func TestPacketLossIsAvoidedOnOtherLanes(t *testing.T) {
	for _, hasOneLane := range []bool{false, true} {
		m := newModel(t, 1, threeNodes, []time.Duration{ms, 22 * ms, 30 * ms})
		m.read.Limit, m.hasOneLane = 5, hasOneLane
		m.runQueries(3300, time.Second)
		m.lossProbability = 0.05
		result := m.runQueries(3300, 2*time.Second)
		t.Logf("one lane %t: %v", hasOneLane, result)
		if isAcceptable := result.getCompleteShare() >= 0.999 && result.getExtraCallShare() <= 0.05 && result.blank == 0; isAcceptable == hasOneLane {
			t.Errorf("one lane %t: acceptable = %t", hasOneLane, isAcceptable)
		}
	}
}

func TestHighLoadWithShortPausesRefusesNothing(t *testing.T) {
	const capacity = 8000
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	m.read.Limit, m.serviceTime = 5, time.Second/capacity
	m.repeat(300*ms, func() {
		for _, node := range m.nodes {
			node.silentUntil = m.now.Add(10 * ms)
		}
	})
	if result := m.runQueries(0.9*capacity, 2*time.Second); result.complete != result.queries || result.getExtraCallShare() > 0.005 {
		t.Errorf("%v; expected all to be complete, with at most 0.5%% extra calls", result)
	}
}

func TestDelayOfRouterGivesNoBlankAnswer(t *testing.T) {
	for pause := 5 * ms; pause < 100*ms; pause += ms {
		m := newModel(t, 1, threeNodes, farRoundTrips)
		m.socketDelay = pause
		if result := m.runQueries(1, 1); result.complete != 1 {
			t.Errorf("after %v in the socket: %v; expected a complete answer", pause, result)
		}
	}
}

func TestRestartedNodeIsAvoidedUntilItServesAllShards(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	node := m.nodes["a001"]
	node.isKilled = true
	m.runQueries(100, time.Second)
	node.isKilled, node.catchingUp = false, shard.SetOf(1)
	for _, expected := range []BreakerState{BreakerOpen, BreakerClosed} {
		m.runQueries(100, 3*time.Second)
		if state := m.tracker.GetBreakerStates(m.now)["a001"]; state != expected {
			t.Errorf("with %d shards catching up the breaker is %v, expected %v", node.catchingUp.Len(), state, expected)
		}
		node.catchingUp = shard.Set{}
	}
}

func TestCallsToPausedLastReplicaAreBounded(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.read.Limit, m.nodes["a001"].silentUntil = 5, m.now.Add(time.Hour)
	m.runQueries(4000, 600*ms)
	result := m.runQueries(4000, 200*ms)
	if result.calls[PurposePrimary] > 2*result.queries+125 || m.lastResult.Missing != m.nodes["a001"].shards || m.lastResult.Reasons != ReasonNodeUnreachable {
		t.Errorf("%v, reasons %b; expected at most 125 calls to the paused node, and its shards named", result, m.lastResult.Reasons)
	}
}

func TestDelayOfRouterExtendsDeadlineWithinSlack(t *testing.T) {
	const promisedLatency = 60 * ms
	for pause := 6 * ms; pause < 70*ms; pause += ms {
		for _, isInProgress := range []bool{false, true} {
			m := newModel(t, 1, threeNodes, farRoundTrips)
			m.viewerShardCount, m.nodes["a001"].silentUntil = 1, m.now.Add(time.Hour)
			if isInProgress { // The lookup is lost, and the router pauses while it waits.
				m.stallProbability, m.policy.NoHedging, m.tracker.policy.NoHedging = 1, true, true
				m.scheduleAt(m.now.Add(time.Microsecond), func() { m.stallProbability, m.now = 0, m.now.Add(pause) })
			} else {
				m.socketDelay = pause
			}
			m.startQuery()
			m.runFor(200 * ms)
			// After lastRetry a new read does not fit. After its extension, a read in progress prefers a blank answer to a late one.
			const lastRetry = queryTimeout + maxExtension/2
			expectedLatency, expectedBlank := queryTimeout+maxExtension, 0
			if pause >= lastRetry && pause <= queryTimeout+deadlineSlack-minCallTime && !isInProgress {
				expectedLatency = queryTimeout + deadlineSlack
			} else if pause >= lastRetry {
				expectedLatency = pause + queryTimeout + ms
				if isInProgress && pause < queryTimeout+maxExtension {
					expectedLatency = queryTimeout + maxExtension
				} else if isInProgress && pause < promisedLatency {
					expectedLatency, expectedBlank = promisedLatency, 1
				}
			}
			if m.lastResult == nil || m.maxLatency > expectedLatency || m.blank != expectedBlank {
				t.Errorf("pause %v, in progress %t: %v; expected %d blank within %v", pause, isInProgress, m.outcomes, expectedBlank, expectedLatency)
			}
		}
	}
}

func TestShortPauseOfRouterDelaysBlankAnswerOnlyByItsLength(t *testing.T) {
	const timeout = 9 * ms
	for pause := ms; pause < minLongPause; pause += 2 * ms {
		m := newModel(t, 1, threeNodes, farRoundTrips)
		m.read.Timeout, m.socketDelay, m.stallProbability = timeout, pause, 1
		m.runOneQuery()
		expectedLatency := timeout + deadlineSlack
		if pause > expectedLatency-minCallTime {
			expectedLatency = pause + timeout
		}
		if m.maxLatency == 0 || m.maxLatency > expectedLatency {
			t.Errorf("pause %v: %v; expected an answer within %v", pause, m.outcomes, expectedLatency)
		}
	}
}

// A node flaps, and no other replica is near enough. Every query that arrives while it is up must be complete.
func TestBreakerNeverRemovesLastReplica(t *testing.T) {
	compareWithPolicies(t, func(policy Policy) (total outcomes) {
		m := newModel(t, 1, threeNodes, farRoundTrips)
		m.policy = policy
		for range 5 {
			m.nodes["a001"].silentUntil = m.now.Add(2 * time.Second)
			m.runQueries(100, 2*time.Second)
			total = m.runQueries(100, 2*time.Second)
		}
		return total
	}, func(result outcomes) bool {
		return result.complete == result.queries
	}, map[string]Policy{"excluding breaker": {ExcludingBreaker: true}})
}

func TestPausedRouterBlamesNoPeer(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	for range 200 {
		m.startQuery()
	}
	m.now = m.now.Add(3 * time.Second)
	m.tick() // The ticker runs before the replies that arrived during the pause are read.
	for range 20 {
		for id, state := range m.tracker.GetBreakerStates(m.now) {
			if state != BreakerClosed {
				t.Fatalf("breaker of %s is %v, expected closed", id, state)
			}
		}
		m.runFor(TickInterval)
	}
}

func TestRoutersReturnToFlappingPeerAtDifferentTimes(t *testing.T) {
	earliest, latest := time.Hour, time.Duration(0)
	for seed := range uint64(8) {
		m := newModel(t, seed, threeNodes, nearRoundTrips)
		for range 5 {
			m.runFor(2 * time.Second)
			m.nodes["a001"].silentUntil = m.now.Add(2 * time.Second)
			m.runFor(2 * time.Second)
		}
		healedAt := m.now
		for m.tracker.GetBreakerStates(m.now)["a001"] != BreakerClosed {
			m.runFor(TickInterval)
		}
		earliest, latest = min(earliest, m.now.Sub(healedAt)), max(latest, m.now.Sub(healedAt))
	}
	if earliest < 2*time.Second || latest > 6*time.Second || latest-earliest < 500*ms {
		t.Errorf("breakers closed after %v to %v, expected a spread of 500 ms or more within 2 to 6 s", earliest, latest)
	}
}

func TestNetworkDelayAtLowLoadRefusesNothing(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.runQueries(700, time.Second)
	for _, node := range m.nodes {
		node.roundTrip += 10 * ms
	}
	if result := m.runQueries(700, 300*ms); result.complete != result.queries {
		t.Errorf("%v; expected all to be complete", result)
	}
}
