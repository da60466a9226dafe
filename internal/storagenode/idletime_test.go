package storagenode

import "testing"

func TestNodeIsIdleOnlyWithoutEntriesAndQueries(t *testing.T) {
	var detector idleDetector
	for index, tick := range []struct{ hasApplied, hadQueries, expected bool }{
		{true, false, false}, {false, false, false}, {false, true, false}, {false, false, false}, {false, false, true}, {false, false, true}, {true, false, false},
	} {
		detector.hasApplied.Store(tick.hasApplied)
		if actual := detector.recordTick(tick.hadQueries); actual != tick.expected {
			t.Errorf("tick %d, %+v: isIdle = %v", index, tick, actual)
		}
	}
}
