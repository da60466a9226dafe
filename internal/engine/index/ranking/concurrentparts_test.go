package ranking

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestBuildBoundsTheWeightOfConcurrentParts(t *testing.T) {
	const maxSegmentWeight, processorCount = 1000, 32
	for partWeight, expectedCount := range map[int]int64{maxSegmentWeight: 6, maxSegmentWeight / 2: 12, 10: processorCount + 1, 10 * maxSegmentWeight: 1} {
		synctest.Test(t, func(t *testing.T) {
			b := &build{Ranking: &Ranking{group: NewGroup(maxSegmentWeight)}, parallelism: processorCount}
			var parts []*buildPart
			for range 2 * processorCount {
				parts = append(parts, &buildPart{output: &Segment{weight: partWeight}})
			}
			var startedCount atomic.Int64
			released := make(chan struct{})
			go b.forEachPart(parts, func(*buildPart) {
				startedCount.Add(1)
				<-released
			})
			synctest.Wait()
			if actualCount := startedCount.Load(); actualCount != expectedCount {
				t.Errorf("%d parts of weight %d are in progress, expected %d", actualCount, partWeight, expectedCount)
			}
			close(released)
		})
	}
}

func TestOnlyTheOldestPartGrowsBeyondTheMemoryOfABuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := newBuilderMemory(100)
		oldest, second, third := memory.addHolder(), memory.addHolder(), memory.addHolder()
		second.waitForRoom(50)
		oldest.waitForRoom(200)
		var grownCount atomic.Int64
		go func() { second.waitForRoom(90); grownCount.Add(1) }()
		go func() { third.waitForRoom(20); grownCount.Add(1) }()
		for expectedCount, next := range []*memoryHolder{oldest, second, third} {
			synctest.Wait()
			if actualCount := grownCount.Load(); actualCount != int64(expectedCount) {
				t.Errorf("%d parts have gone on after %d releases, expected %d", actualCount, expectedCount, expectedCount)
			}
			next.release()
		}
	})
}
