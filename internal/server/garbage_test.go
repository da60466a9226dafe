package server

import (
	"slices"
	"testing"
)

func TestCollectionsFollowOnlyTheEndOfABurst(t *testing.T) {
	const mib = 1 << 20
	repeatRate := func(sizeBytes uint64, tickCount int) []uint64 { return slices.Repeat([]uint64{sizeBytes}, tickCount) }
	for name, testCase := range map[string]struct {
		rates         []uint64
		expectedTicks []int
	}{
		"idle":                 {repeatRate(mib/10, 1000), nil},
		"steady load":          {slices.Repeat([]uint64{40 * mib, 10 * mib}, 500), nil},
		"small burst":          {slices.Concat(repeatRate(10*mib, 3), repeatRate(0, 200)), nil},
		"import":               {slices.Concat(repeatRate(100*mib, 3), repeatRate(mib/10, 500)), []int{3, 4, 6, 10, 18, 34, 66}},
		"import under queries": {slices.Concat(repeatRate(100*mib, 40), repeatRate(4*mib, 500)), []int{40, 41, 43, 47, 55, 71, 103}},
	} {
		var detector burstDetector
		var ticks []int
		for tick, rate := range testCase.rates {
			if detector.recordTick(rate) {
				ticks = append(ticks, tick)
			}
		}
		if !slices.Equal(ticks, testCase.expectedTicks) {
			t.Errorf("%s: collections at the ticks %v, expected %v", name, ticks, testCase.expectedTicks)
		}
	}
}

func TestGarbageFollowsTheScannableHeap(t *testing.T) {
	for _, testCase := range []struct {
		liveMiB, scannableMiB uint64
		expectedPercent       int
	}{{0, 0, 100}, {60, 5, 100}, {200, 5, 50}, {1000, 5, 25}, {1000, 500, 100}} {
		if percent := computeGCPercent(testCase.liveMiB<<20, testCase.scannableMiB<<20); percent != testCase.expectedPercent {
			t.Errorf("%+v: percent = %d", testCase, percent)
		}
	}
}
