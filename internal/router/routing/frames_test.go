package routing

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// delegateCalls leaves the calls for which q waits to its batch, as the router does. Every test of the model thus runs the delegation.
func (m *model) delegateCalls(q *modelQuery) bool {
	if !q.Delegate(&q.delegation, m.now) {
		return false
	}
	batchTime := q.delegation.BatchTime
	q.isDelegating = true
	if m.batches == nil {
		m.batches = map[time.Time][]*modelQuery{}
	}
	if m.batches[batchTime] = append(m.batches[batchTime], q); len(m.batches[batchTime]) == 1 {
		m.scheduleAt(batchTime.Add(m.timerDelay), func() { m.sendBatch(batchTime) })
	}
	return true
}

func (m *model) sendBatch(batchTime time.Time) {
	queries := m.batches[batchTime]
	delete(m.batches, batchTime)
	var delegations []*Delegation
	for _, q := range queries {
		delegations = append(delegations, &q.delegation)
	}
	routes := m.tracker.PlanRoutes(delegations, m.now)
	callCounts := make([]int, len(routes))
	for _, q := range queries {
		delegation := &q.delegation
		q.isDelegating = false
		if len(delegation.Routes) > 0 {
			q.ResumeAfterDelegation(delegation)
		}
		var asked shard.Set
		for index := range delegation.Routes {
			call := delegation.DescribeCall(&delegation.Routes[index])
			mayLeaveRegion := m.tracker.hasRemoteRoutes.Load() && !call.IsLookup
			if call.Shards.Overlaps(&asked) || (!call.Peer.region.isHome && !mayLeaveRegion) {
				m.Fatalf("the route to %s overlaps another or leaves the region", call.Peer.ID)
			}
			asked = asked.Union(call.Shards)
			callCounts[delegation.Routes[index].Position]++
			q.AdoptCall(&call)
			m.delegatedCalls++
			m.sendCall(q, call)
			if m.sendTimes != nil && !call.IsLookup {
				m.sendTimes[m.now] = true
			}
		}
		switch {
		case delegation.IsComplete != (asked == q.getLookupShards()):
			m.Fatalf("IsComplete is %t with %d shards asked", delegation.IsComplete, asked.Len())
		case delegation.IsComplete:
			m.wakeQuery(q, delegation.ResumeAt.Add(m.timerDelay))
		default:
			m.advanceQuery(q)
		}
	}
	for position, count := range callCounts {
		if routes[position].CallCount != count {
			m.Fatalf("route %d has a CallCount of %d, expected %d", position, routes[position].CallCount, count)
		}
	}
}

func newBatchingModel(t *testing.T) *model {
	m := newModel(t, 1, []int{32, 32, 32}, nearRoundTrips)
	m.feedShare, m.serviceTime, m.policy.NoAdmission = 0.87, 5*time.Microsecond, true
	m.runQueries(4000, 200*ms)
	return m
}

func TestBatchesMakeTheCallsOfAHealthyRegion(t *testing.T) {
	t.Parallel()
	result := newBatchingModel(t).runQueries(4000, 200*ms)
	if primaryCount := result.calls[PurposePrimary]; result.complete != result.queries || result.delegatedCalls < primaryCount*95/100 {
		t.Errorf("%v; %d of %d calls were delegated, expected 95%% and complete answers", result, result.delegatedCalls, primaryCount)
	}
}

func TestReadsCallForTheShardsThatHaveNoRoute(t *testing.T) {
	t.Parallel()
	m := newBatchingModel(t)
	m.nodes["a003"].isKilled = true
	m.nodes["a007"].stale.Add(7)
	m.runQueries(4000, 200*ms)
	result := m.runQueries(4000, 200*ms)
	if result.complete != result.queries || result.stale > 0 || result.delegatedCalls < result.calls[PurposePrimary]/2 {
		t.Errorf("%v; %d calls were delegated, expected most, and complete and current answers", result, result.delegatedCalls)
	}
}

func TestOnlyALightlyLoadedRouterLeavesANodeWithALongTailOutOfItsFrames(t *testing.T) {
	for _, testCase := range []struct {
		callSpacing          time.Duration
		isShedding, expected bool
	}{{3 * ms, false, false}, {3 * ms, true, true}, {ms / 2, false, true}} {
		tracker := Tracker{batcher: batcher{fanOut: 32, callShare: 1, readSpacing: testCase.callSpacing, isShedding: testCase.isShedding, hasLongTailNode: true}}
		if actual := tracker.suitsFrames(&Peer{history: delayHistory{hasLongTail: true}}, time.Unix(1e9, 0)); actual != testCase.expected {
			t.Errorf("%+v: suitsFrames = %v", testCase, actual)
		}
	}
}

func TestRepliesOutOfOrderShowPacketLossOnlyIfTheNodeKeepsUp(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{ms: true, 2 * minStallTime: false} {
		start := time.Unix(1e9, 0)
		peer := Peer{newestAnswered: start.Add(longBatchInterval), newestDelay: delay, laneSet: laneSet{lanes: []lane{{sentCount: minStalledCalls, waitingSince: start}}}}
		now := peer.newestAnswered.Add(delay)
		if peer.findLane(now, -1, minLaneTimeout); peer.isLossy(now) != expected {
			t.Errorf("the later call waited %v: isLossy = %v, expected %v", delay, !expected, expected)
		}
	}
}
