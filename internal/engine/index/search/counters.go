package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// minCounterRejections is the number of rows that the filters reject before a search uses their bitmaps.
	minCounterRejections = 32
	sampledGroupCount    = 16
	// The costs of a scan for each group, for each bitmap of a group that it reads, and for each selected slot.
	groupNanoseconds, groupBitmapNanoseconds, selectedSlotNanoseconds = 3, 30, 40
	// prefetchedGroupCount is the number of groups by which the prefetches of a scan precede its reads.
	prefetchedGroupCount = 6
)

// counterFilters applies the filters on counters, which have no posting lists. A search goes through up to three stages:
//
//  1. It tests the rows of its candidates, which is fastest if most of them pass.
//  2. Once rows are rejected, it first probes the bitmaps of the counters for each rank that a cursor reads.
//  3. Once it has taken half as long as that would, it scans those bitmaps instead of the ranking. That costs
//     one bit a slot and filter, and one row a match.
type counterFilters struct {
	selector      entity.CounterSelector
	rejectedCount int
	// scanNanoseconds is the estimated cost of stage 3. It is 0 in stage 1.
	scanNanoseconds int
}

func (f *counterFilters) reset(filters []condition) {
	f.selector.Reset()
	f.rejectedCount, f.scanNanoseconds = 0, 0
	for index := range filters {
		if filter := &filters[index]; filter.isCounterRange() {
			f.selector.AddRange(filter.field, int64(filter.minimum^1<<63), int64(filter.maximum^1<<63))
		}
	}
}

func (c *condition) isCounterRange() bool {
	return c.field.Type == schema.TypeCounter && c.operator != query.OperatorNotIn
}

// recordRejection counts a row that filter has rejected.
func (f *counterFilters) recordRejection(filter *condition, store *entity.Store) {
	if !filter.isCounterRange() || f.selector.IsEmpty() {
		return
	}
	if f.rejectedCount++; f.rejectedCount == minCounterRejections {
		f.scanNanoseconds = 1 + f.estimateScan(store, selectedSlotNanoseconds)
	}
}

// estimateScan returns the cost of a scan, from a sample of its groups. Each selected slot costs slotNanoseconds.
func (f *counterFilters) estimateScan(store *entity.Store, slotNanoseconds float64) (nanoseconds int) {
	groupCount := int(store.SlotCount()+entity.GroupSlots-1) / entity.GroupSlots
	sampleCount := min(groupCount, sampledGroupCount)
	findGroup := func(sample int) entity.Slot {
		return entity.Slot((2*sample+1)*groupCount/(2*sampleCount)) * entity.GroupSlots
	}
	for sample := range sampleCount {
		f.selector.PrefetchGroup(findGroup(sample))
	}
	var selected entity.GroupBitmap
	for sample := range sampleCount {
		nanoseconds += groupNanoseconds
		first := findGroup(sample)
		if !f.selector.MaySelectGroup(first) {
			continue
		}
		nanoseconds += f.selector.CountBitmaps() * groupBitmapNanoseconds
		if f.selector.ReadGroup(store, &selected, first) {
			nanoseconds += int(float64(simd.CountBits(selected[:])) * slotNanoseconds)
		}
	}
	return nanoseconds * groupCount / max(sampleCount, 1)
}

// filterRanks removes, from stage 2 on, the ranks of target that the bitmaps reject. slots is scratch space.
func (f *counterFilters) filterRanks(ranks []uint32, target *ranking.Segment, slots *[maxChunkLength]uint32) (_ []uint32, nanoseconds int) {
	if f.scanNanoseconds == 0 {
		return ranks, 0
	}
	for index, rank := range ranks {
		slots[index] = target.Slot(rank)
	}
	return ranks[:f.selector.KeepSelected(slots[:len(ranks)], ranks)], 2 * len(ranks) * probeNanoseconds
}

// isScanDue reports whether a search that has taken nanoseconds goes on to stage 3.
func (f *counterFilters) isScanDue(nanoseconds int) bool {
	return f.scanNanoseconds > 0 && 2*nanoseconds >= f.scanNanoseconds
}

// scanCounters completes a search, whatever it has read so far.
func (s *traverser) scanCounters() {
	s.visitCounterSlots(func(slots []entity.Slot) {
		for _, slot := range slots {
			s.addSlot(slot)
		}
	})
	s.evaluateSlots()
}

// visitCounterSlots passes all slots that the bitmaps select to visit.
func (s *traverser) visitCounterSlots(visit func(slots []entity.Slot)) {
	selector, slotCount := &s.counters.selector, s.store.SlotCount()
	var selected entity.GroupBitmap
	for first := entity.Slot(0); first < slotCount && !s.timer.chargeTime(groupNanoseconds); first += entity.GroupSlots {
		if ahead := first + prefetchedGroupCount*entity.GroupSlots; ahead < slotCount && selector.MaySelectGroup(ahead) {
			selector.PrefetchGroup(ahead)
		}
		if !selector.MaySelectGroup(first) {
			continue
		}
		s.timer.chargeTime(selector.CountBitmaps() * groupBitmapNanoseconds)
		if !selector.ReadGroup(s.store, &selected, first) {
			continue
		}
		for offset := 0; offset < len(selected); {
			count, readCount := simd.ListBits(s.scratch.ranks[:], selected[offset:], first+entity.Slot(64*offset), maxTargetMatchCount)
			visit(s.scratch.ranks[:count])
			offset += readCount
		}
	}
}
