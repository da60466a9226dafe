package storagenode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/replication"
)

// pacingScenario models a machine on which every query is delayed while the merge takes more than
// idleShare of the time, and usualDelayedPercent of them otherwise. An entry takes 1 us to merge.
type pacingScenario struct {
	idleShare           float64
	usualDelayedPercent int
	liveEntriesPerTick  int
	backlog             uint64 // It never shrinks, so any backlog puts the merge behind schedule.
	extraDelay          time.Duration
}

// measureMergeShare returns the merge's share of 20 s that follow 10 s without a merge.
func (s pacingScenario) measureMergeShare() (meanShare float64) {
	const idleTicks, mergeTicks, sliceTime = 100, 200, sliceLength * time.Microsecond
	throttle := newMergeThrottle()
	for tick := range idleTicks + mergeTicks {
		var busyTime time.Duration
		for elapsed := time.Duration(0); tick >= idleTicks && elapsed < replication.TickInterval; busyTime += sliceTime {
			elapsed += sliceTime
			if isExempt := throttle.recordMerge(sliceLength); !isExempt {
				elapsed += throttle.ComputePause(sliceTime)
			}
		}
		share := min(float64(busyTime)/float64(replication.TickInterval), 1)
		for query := range 100 {
			if share > s.idleShare || query < s.usualDelayedPercent {
				throttle.recordDelay(2*targetQueryDelay + s.extraDelay)
			} else {
				throttle.recordDelay(0)
			}
		}
		throttle.endInterval(s.liveEntriesPerTick, func() uint64 { return s.backlog })
		meanShare += share / mergeTicks
	}
	return meanShare
}

func TestMergeThrottleUsesIdleTimeAndYieldsToQueries(t *testing.T) {
	for _, testCase := range []struct {
		pacingScenario
		minShare, maxShare float64
	}{
		{pacingScenario{idleShare: 1}, 0.99, 1.01},
		{pacingScenario{idleShare: 0.5}, 0.4, 0.5},
		{pacingScenario{idleShare: 0.5, usualDelayedPercent: 20}, 0.4, 0.5},
		{pacingScenario{idleShare: 0}, 0.09, 0.12},
		{pacingScenario{idleShare: 1, usualDelayedPercent: 100}, 0.09, 0.12},
		{pacingScenario{idleShare: 0, liveEntriesPerTick: 15_000}, 0.3, 0.4},
		{pacingScenario{idleShare: 0, backlog: 1e6}, 0.985, 1.01}, // The first intervals have no projection.
		{pacingScenario{idleShare: 0, backlog: 1e6, extraDelay: maxQueryDelay}, 0.09, 0.12},
	} {
		if share := testCase.measureMergeShare(); share < testCase.minShare || share > testCase.maxShare {
			t.Errorf("%+v: merge share = %.3f", testCase, share)
		}
	}
}

func TestLongerMergesGetMoreWorkersAndThenDelayQueries(t *testing.T) {
	for _, testCase := range []struct {
		tickCount          uint64
		backlog            uint64
		workerCount        int
		minDelay, maxDelay time.Duration
	}{
		{50, 1e6, 1, 0, 0}, {50, 2e6, 2, 0, 0}, {90, 40e6, 4, 0, 0}, {150, 20e6, 2, 10 * time.Millisecond, 12 * time.Millisecond},
		{1100, 1e6, 6, 22 * time.Millisecond, 22 * time.Millisecond}, {300, 20e6, 4, 22 * time.Millisecond, 22 * time.Millisecond},
	} {
		throttle := newMergeThrottle()
		for tick := range uint64(40) {
			throttle.recordDelay(0)
			throttle.recordMerge(0)
			throttle.endInterval(0, func() uint64 { return testCase.backlog - testCase.backlog*tick/testCase.tickCount })
		}
		if delay := time.Duration(throttle.extraDelay.Load()); throttle.getWorkerCount() != testCase.workerCount || delay < testCase.minDelay || delay > testCase.maxDelay {
			t.Errorf("%+v: workers = %d and extra delay = %v", testCase, throttle.getWorkerCount(), delay)
		}
		throttle.endInterval(0, nil)
		if throttle.getWorkerCount() != maxApplyWorkers {
			t.Errorf("%d workers without queries, expected %d", throttle.getWorkerCount(), maxApplyWorkers)
		}
	}
}

func TestMergeIsLargeByItsPeakBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := newMergeThrottle()
		for index, step := range []struct {
			backlog  uint64
			pause    time.Duration
			expected bool
		}{
			{largeMergeEntries, 0, false}, {largeMergeEntries + 1, 0, true},
			{1, largeMergeEndDelay - 1, true}, {1, largeMergeEndDelay, false},
		} {
			throttle.recordMerge(0)
			throttle.endInterval(0, func() uint64 { return step.backlog })
			time.Sleep(step.pause)
			if actual := throttle.isInLargeMerge(); actual != step.expected {
				t.Errorf("step %d: isInLargeMerge is %t, expected %t", index, actual, step.expected)
			}
		}
	})
}
