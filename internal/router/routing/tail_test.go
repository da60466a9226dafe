package routing

import (
	"testing"
	"time"
)

// newSharedMachineModel has 64 nodes a region, of which 5 are paused for half of the time and 8 for a fifth. All queries are scatters.
func newSharedMachineModel(t *testing.T, seed uint64, roundTrips []time.Duration) *model {
	const nodeCount = 64
	m := newModel(t, seed, []int{nodeCount, nodeCount, nodeCount}, roundTrips)
	m.read.Limit, m.serviceTime = 5, 10*time.Microsecond
	for _, region := range m.tracker.regions {
		for index, position := range m.random.Perm(nodeCount) {
			pattern := usualSteal
			if position < 5 {
				pattern = stealPattern{0.5, 12 * ms}
			} else if position < 13 {
				pattern = highSteal
			}
			m.nodes[region.peers[index].ID].pauses = m.newPauseSchedule(pattern)
		}
	}
	return m
}

// By mean delays alone, 64 to 75% of these scatters are complete.
func TestScattersAvoidOftenPausedNodes(t *testing.T) {
	t.Parallel()
	m := newSharedMachineModel(t, 1, nearRoundTrips)
	m.runQueries(800, 2*time.Second)
	result := m.runQueries(800, 2*time.Second)
	if result.good < result.queries*9/10 || result.getExtraCallShare() > 0.05 || result.remoteCalls > result.queries*13 {
		t.Errorf("%v, %d remote calls; expected 90%% good, at most 5%% extra calls, and no more remote calls than slow nodes", result, result.remoteCalls)
	}
}
