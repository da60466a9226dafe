package routing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// stealPattern describes the pauses of a machine, as in the scenario slow-machines of feeddb bench.
type stealPattern struct {
	share     float64
	meanPause time.Duration
}

var usualSteal, highSteal, worstSteal = stealPattern{0.05, 2 * ms}, stealPattern{0.2, 8 * ms}, stealPattern{0.4, 8 * ms}

// pauseSchedule draws the pauses of one machine on demand. A nil *pauseSchedule has none.
type pauseSchedule struct {
	stealPattern
	random *rand.Rand
	pauses [][2]time.Time // The start and end of each, in order.
}

func (m *model) newPauseSchedule(pattern stealPattern) *pauseSchedule {
	return &pauseSchedule{pattern, rand.New(rand.NewPCG(m.random.Uint64(), 0)), [][2]time.Time{{m.now, m.now}}}
}

// getFinishTime returns when work that is ready at start has been done. No later call may pass a start before now.
func (s *pauseSchedule) getFinishTime(now, start time.Time, work time.Duration) time.Time {
	if s == nil {
		return start.Add(work)
	}
	for len(s.pauses) > 1 && s.pauses[0][1].Before(now) {
		s.pauses = s.pauses[1:]
	}
	for index := 0; ; index++ {
		if index == len(s.pauses) {
			pauseAt := s.pauses[index-1][1].Add(scaleDuration(s.meanPause, s.random.ExpFloat64()*(1-s.share)/s.share))
			s.pauses = append(s.pauses, [2]time.Time{pauseAt, pauseAt.Add(min(scaleDuration(s.meanPause, s.random.ExpFloat64()), 80*ms))})
		}
		pause := s.pauses[index]
		if start.Add(work).Before(pause[0]) {
			return start.Add(work)
		}
		work, start = work-max(pause[0].Sub(start), 0), selectLater(start, pause[1])
	}
}

// crossSlowMachine returns when a message arrives that leaves node after the usual wait for a core, or reaches it, with jitter.
// Messages that are sent together share both.
func (m *model) crossSlowMachine(node *modelNode, c *modelConnection, sentAt time.Time) time.Time {
	if sentAt.Sub(c.lastSend).Abs() > ms/2 {
		c.lastSend = sentAt
		delay := ms/2 + scaleDuration(750*time.Microsecond, m.random.ExpFloat64())
		c.lastArrival = selectLater(c.lastArrival, node.pauses.getFinishTime(m.now, sentAt.Add(delay), scaleDuration(ms, m.random.ExpFloat64())))
	}
	return selectLater(c.lastArrival, sentAt)
}

// newSlowMachineModel has 32 nodes a region, and the standard mix of queries.
func newSlowMachineModel(t *testing.T, seed uint64, roundTrips []time.Duration, routerSteal stealPattern) *model {
	const nodeCount = 32
	m := newModel(t, seed, []int{nodeCount, nodeCount, nodeCount}, roundTrips)
	m.read.Limit, m.feedShare, m.unprovenFeedShare, m.serviceTime = 5, matrixFeedShare, 0.02, 10*time.Microsecond
	m.routerPauses, m.queryCost = m.newPauseSchedule(routerSteal), 130*time.Microsecond
	m.tracker.Admission.GetBusyTime = func() time.Duration { return m.backlogWork }
	for _, region := range m.tracker.regions {
		for index, position := range m.random.Perm(nodeCount) {
			pattern := usualSteal
			if position == 0 {
				pattern = worstSteal
			} else if position <= 3 {
				pattern = highSteal
			}
			m.nodes[region.peers[index].ID].pauses = m.newPauseSchedule(pattern)
		}
	}
	return m
}

func TestSlowMachinesLeaveAnswersGood(t *testing.T) {
	t.Parallel()
	compareWithPolicies(t, func(policy Policy) outcomes {
		m := newSlowMachineModel(t, 1, nearRoundTrips, usualSteal)
		m.policy, m.unprovenFeedShare = policy, 0
		m.runQueries(4000, time.Second)
		return m.runQueries(4000, 3*time.Second)
	}, func(result outcomes) bool {
		return float64(result.good) >= 0.999*float64(result.queries) && result.getExtraCallShare() <= 0.05 && result.refused+result.blank == 0
	}, map[string]Policy{"no hedging": {NoHedging: true}})
}

func TestOftenPausedRouterRefusesNothing(t *testing.T) {
	t.Parallel()
	for _, knowsBusyTime := range []bool{true, false} {
		m := newSlowMachineModel(t, 1, nearRoundTrips, worstSteal)
		if !knowsBusyTime {
			m.tracker.Admission.GetBusyTime = nil
		}
		if result := m.runQueries(2000, 2*time.Second); (result.refused == 0) != knowsBusyTime {
			t.Errorf("knowsBusyTime %t: %v; expected refusals only without it", knowsBusyTime, result)
		}
	}
}

func TestRouterThatNeverCatchesUpStillRefuses(t *testing.T) {
	t.Parallel()
	const capacity = 2000
	var results [2]outcomes
	for index := range results {
		m := newSlowMachineModel(t, 1, nearRoundTrips, usualSteal)
		if m.queryCost = time.Second / capacity; index == 1 {
			m.tracker.Admission.GetBusyTime = nil
		}
		results[index] = m.runQueries(2*capacity, 2*time.Second)
	}
	if actual, reference := results[0], results[1]; actual.refused < actual.queries/2 || actual.good < reference.good*98/100 {
		t.Errorf("%v, %d good; expected the excess to be refused, and the %d good answers of a router that counts every wait", actual, actual.good, reference.good)
	}
}

func TestNoReadLeavesRegionWithoutSlowNode(t *testing.T) {
	t.Parallel()
	m := newSlowMachineModel(t, 1, nearRoundTrips, stealPattern{0.001, time.Microsecond})
	for _, node := range m.nodes {
		node.pauses, node.roundTrip = nil, node.roundTrip+ms
	}
	if result := m.runQueries(4000, 2*time.Second); result.remoteCalls > 0 || result.good != result.queries {
		t.Errorf("%v, %d remote calls; expected none, and only good answers", result, result.remoteCalls)
	}
}

// A node is 22 ms behind, which is too little to pass over it for its newest reply, and 10 ms more than region b.
func TestCallsMoveToFasterReplicaWithoutWaves(t *testing.T) {
	t.Parallel()
	const window = 200 * ms
	m := newModel(t, 1, []int{32, 32, 32}, nearRoundTrips)
	m.read.Limit, m.feedShare = 5, matrixFeedShare
	slow, usualRoundTrip := m.tracker.findPeer("a001"), m.nodes["a001"].roundTrip
	m.nodes[slow.ID].roundTrip = 22 * ms
	m.runQueries(matrixRate, 2*time.Second)
	var shares []float64
	for range 15 {
		result := m.runQueries(matrixRate, window)
		shares = append(shares, slow.history.divertedShare)
		if result.complete != result.queries || result.divertedLookups > 0 || result.getExtraCallShare() > 0.03 {
			t.Errorf("%v, %d lookups diverted; expected complete answers, at most 3%% extra calls, and only hedges of lookups in another region", result, result.divertedLookups)
		}
	}
	if slices.Min(shares) < 0.6 || slices.Max(shares)-slices.Min(shares) > 0.25 {
		t.Errorf("diverted shares %.2f, expected at least 0.6 and a range of at most 0.25", shares)
	}
	m.nodes[slow.ID].roundTrip = usualRoundTrip
	m.runQueries(matrixRate, time.Second)
	if result := m.runQueries(matrixRate, window); result.remoteCalls > 0 {
		t.Errorf("%d remote calls one second after the recovery, expected none", result.remoteCalls)
	}
}

func TestLightlyLoadedRouterShortensWaitsBesideOftenPausedNodes(t *testing.T) {
	for _, testCase := range []struct {
		hasLongTailNode  bool
		readsPerInterval time.Duration
		expected         time.Duration
	}{{false, 7, longBatchInterval}, {true, 7, maxBatchInterval}, {true, minBusyRouterCalls + 1, longBatchInterval}} {
		b := batcher{fanOut: 32, routerCount: 2, callShare: 1, overlapShare: 1, hasLongTailNode: testCase.hasLongTailNode}
		b.readSpacing = maxBatchInterval / testCase.readsPerInterval
		if actual := b.chooseInterval(); actual != testCase.expected {
			t.Errorf("%+v: interval %v", testCase, actual)
		}
	}
}
