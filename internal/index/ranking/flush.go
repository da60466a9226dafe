package ranking

import (
	"math/bits"
	"slices"
)

const (
	// While no search arrives, as during an import, up to maxDeferredMemtables sealed memtables become
	// one segment. Each entity is then indexed about twice less.
	maxDeferredMemtables = 32
	// A flush beyond maxBackgroundFlushes runs on the writer's goroutine, which bounds the memtables.
	maxBackgroundFlushes = 2
)

// Flush turns the sealed memtables into a segment if that is due. The caller holds no entity's lock.
func (r *Ranking) Flush() {
	searchedGeneration := Generation(r.searchedGeneration.Load())
	r.flushAtLeast(int(min((r.View().Generation()-searchedGeneration)/4, maxDeferredMemtables)))
}

func (r *Ranking) flushAtLeast(memtableCount int) {
	r.mutex.Lock()
	if r.sealedWeight < max(memtableCount, 1)*memtableWeight || r.isClosed.Load() {
		r.mutex.Unlock()
		return
	}
	memtables, isBehind := r.sealed, r.flushCount >= maxBackgroundFlushes
	r.sealed, r.sealedWeight, r.flushCount = nil, 0, r.flushCount+1
	r.builds.Add(1)
	r.mutex.Unlock()
	if isBehind {
		r.runFlush(memtables)
	} else {
		go r.runFlush(memtables)
	}
}

// runFlush builds a segment from memtables with consecutive generations.
func (r *Ranking) runFlush(memtables []*Memtable) {
	defer r.builds.Done()
	r.store.WaitForWriters() // Insert precedes the write of the row.
	slots := make([]uint32, 0, len(memtables)*memtableWeight)
	for _, memtable := range memtables {
		for _, taggedSlot := range memtable.slots[:memtable.length.Load()] {
			slots = append(slots, bits.RotateLeft32(taggedSlot, 1)) // Sorting then makes the entries of one slot adjacent.
		}
	}
	slices.Sort(slots)
	slots = slices.CompactFunc(slots, func(a, b uint32) bool { return a>>1 == b>>1 })
	build := build{Ranking: r, parallelism: 1, memtables: memtables}
	build.collect(len(slots), memtables[len(memtables)-1].generation, func(index int) uint32 { return bits.RotateLeft32(slots[index], -1) })
	build.finish()
	r.startMerges(busyMergeRatio)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flushCount--
}
