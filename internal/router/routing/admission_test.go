package routing

import (
	"testing"
	"time"
)

func TestTransitIsNoOverload(t *testing.T) {
	m := newModel(t, 1, []int{32, 32, 32}, []time.Duration{14 * ms, 40 * ms, 50 * ms})
	m.read.Limit, m.feedShare = 5, matrixFeedShare
	m.runQueries(matrixRate, 200*ms)
	if result := m.runQueries(matrixRate, time.Second); result.complete != result.queries {
		t.Errorf("%v; expected all to be complete, since the nodes are idle", result)
	}
}

func TestWaitsOfLongSearchesAreOverload(t *testing.T) {
	m := newModel(t, 1, threeNodes, farRoundTrips)
	m.read.Limit, m.read.HasViewer, m.serviceTime, m.reportsYieldTime = 5, false, 2*ms, true
	const capacity, duration = 500, 2
	m.runQueries(2*capacity, time.Second)
	result := m.runQueries(2*capacity, duration*time.Second)
	if result.complete < 0.9*capacity*duration || result.complete+result.refused != result.queries {
		t.Errorf("%v; expected 90%% of the capacity, and the others refused", result)
	}
}

func TestOnlyLastingWaitForRouterLowersLimits(t *testing.T) {
	const readCount = 100
	var admission Admission
	for range readCount {
		admission.beginRead(queryTimeout)
	}
	runTicks := func(tickCount int, wait time.Duration) (isAdmitted bool) {
		for range tickCount {
			admission.Admit(0)
			admission.recordRouterWait(wait)
			admission.endTick(0, 32)
		}
		return admission.Admit(0)
	}
	for _, step := range []struct {
		tickCount        int
		wait             time.Duration
		expectedAdmitted bool
	}{{10, 0, true}, {saturationTicks - 1, readTarget, true}, {1, 0, true}, {saturationTicks, readTarget, false}, {2, 0, true}, {1, readTarget, false}} {
		if isAdmitted := runTicks(step.tickCount, step.wait); isAdmitted != step.expectedAdmitted {
			t.Errorf("step %+v: isAdmitted = %t", step, isAdmitted)
		}
	}
}

func TestLateTimersCountAsWaitForRouter(t *testing.T) {
	m := newModel(t, 1, []int{32, 32, 32}, nearRoundTrips)
	m.read.Limit, m.feedShare, m.timerDelay = 5, matrixFeedShare, 2*saturatedWait
	m.runQueries(matrixRate, 300*ms)
	if !m.tracker.Admission.isSaturated() {
		t.Errorf("%v; expected a router whose batches leave %v late to be saturated", m.outcomes, m.timerDelay)
	}
}

func TestSaturatedRouterRefusesOverdueReadsWithNoneInProgress(t *testing.T) {
	const backlogDelay = time.Second
	var admission Admission
	admission.endTick(0, 32)
	if !admission.Admit(backlogDelay) {
		t.Error("the first read after a pause is refused, expected it to be admitted")
	}
	for range saturationTicks {
		admission.Admit(backlogDelay)
		admission.endTick(0, 32)
	}
	for socketDelay, expectedAdmitted := range map[time.Duration]bool{readTarget: true, readTarget + ms: false, backlogDelay: false} {
		if isAdmitted := admission.Admit(socketDelay); isAdmitted != expectedAdmitted {
			t.Errorf("socketDelay %v at a saturated router: isAdmitted = %t", socketDelay, isAdmitted)
		}
	}
}
