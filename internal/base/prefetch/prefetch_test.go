package prefetch

import "testing"

func TestPrefetchAcceptsAnyAddressAndAllocatesNothing(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		var local [100]int
		Line[int](nil)
		Value[[100]int](nil)
		Slice[int](nil)
		Slice(local[:])
		Range(&local, 1<<20)
	})
	if allocationCount != 0 {
		t.Errorf("allocationCount = %v, expected 0", allocationCount)
	}
}
