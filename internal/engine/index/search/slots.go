package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// This file holds the strategies that propose slots, of which they prove nothing.

// addSlot queues a candidate. evaluateSlots follows the last call.
func (s *searcher) addSlot(slot entity.Slot) {
	s.slots = append(s.slots, slot)
	if len(s.slots) == maxBatchLength {
		s.evaluateSlots()
	}
}

func (s *searcher) evaluateSlots() {
	for _, slot := range s.slots {
		s.layout.PrefetchRow(slot)
	}
	for _, slot := range s.slots {
		if row := s.readMatchingRow(slot); row != nil {
			s.keepRow(row, s.sources.maxBoost, allChecks)
		}
	}
	s.evaluateRows()
	s.finishBatch()
}

func (s *searcher) finishBatch() {
	s.timer.chargeTime(len(s.slots) * candidateNanoseconds)
	s.candidateCount, s.slots = s.candidateCount+len(s.slots), s.slots[:0]
}

func (s *searcher) searchIDs() {
	for ids := range slices.Chunk(s.plan.IDs, min(entity.MaxPrefetchedIDs, maxBatchLength)) {
		s.slots = s.store.PrefetchIDs(s.slots, ids)[:0]
		for _, id := range ids {
			handle := s.store.Lock(id)
			handle.Unlock()
			if handle.Exists {
				s.slots = append(s.slots, handle.Slot)
			}
		}
		s.evaluateSlots()
		if s.timer.chargeTime(len(ids) * candidateNanoseconds) {
			return
		}
	}
}

func (s *searcher) searchAllSlots() {
	for slot := entity.Slot(0); slot < s.store.SlotCount() && !s.timer.hasExpired; slot++ {
		s.addSlot(slot)
	}
	s.evaluateSlots()
}

// searchMemtables runs after searchSegments, which relies on it for the entities whose entries
// became outdated while it ran.
func (s *searcher) searchMemtables() {
	earlierCount, end := s.candidateCount, s.view.EndSequence()
	for sequence, entry := range s.view.FindEntries(s.memtableStart, end, &s.signature, &s.entryIndexes) {
		// A large entity is costly to evaluate, and can have thousands of entries.
		if entry.Bound+s.sources.maxBoost >= s.top.threshold && !(entry.Record.IsLarge() && s.ranking.IsReplacedBefore(entry.Slot(), sequence, end)) {
			s.addSlot(entry.Slot())
			if s.timer.hasExpired {
				break
			}
		}
	}
	s.evaluateSlots()
	if count := s.candidateCount - earlierCount; count > maxBatchLength {
		s.ranking.AddMemtableCost(count * candidateNanoseconds)
	}
}

const (
	zoneNanoseconds   = 320
	rejectionsPerZone = zoneNanoseconds / candidateNanoseconds
	// minZoneRejections is the number of candidates that a filter rejects before its zones are counted.
	minZoneRejections = 256
)

// searchZones completes the search if a filter on a counter matches so few zones of slots that
// reading them costs about as much as the candidates that it has rejected. It reports whether it did.
func (s *searcher) searchZones() bool {
	for index := range s.rowFilters {
		filter := &s.rowFilters[index]
		if filter.field.Type != schema.TypeCounter || filter.operator == query.OperatorNotIn ||
			filter.rejectionCount < max(minZoneRejections, 2*rejectionsPerZone*filter.zoneLimit) {
			continue
		}
		filter.zoneLimit = filter.rejectionCount / rejectionsPerZone
		if zones, ok := s.listZones(filter); ok {
			s.readZones(filter, zones)
			return true
		}
	}
	return false
}

func (s *searcher) listZones(filter *condition) (zones []entity.Slot, ok bool) {
	slotCount := s.store.SlotCount()
	magnitudes := entity.NewMagnitudes(int64(filter.minimum^1<<63), int64(filter.maximum^1<<63))
	for zone := range filter.field.FindZones(magnitudes, slotCount) {
		// Most filters match evenly, so a count far above the limit's share so far predicts that it is exceeded.
		share := filter.zoneLimit/8 + 2*filter.zoneLimit*int(zone)/int(slotCount)
		zones = append(zones, zone)
		if len(zones) > min(share, filter.zoneLimit) {
			return nil, false
		}
	}
	return zones, true
}

func (s *searcher) readZones(filter *condition, zones []entity.Slot) {
	for batch := range slices.Chunk(zones, maxBatchLength/entity.ZoneSlots) {
		var totals [maxBatchLength]int64
		findSlot := func(index int) entity.Slot {
			return batch[index/entity.ZoneSlots] + entity.Slot(index%entity.ZoneSlots)
		}
		for index := range len(batch) * entity.ZoneSlots {
			totals[index] = s.layout.LoadCounter(findSlot(index), filter.field)
		}
		for index, total := range totals[:len(batch)*entity.ZoneSlots] {
			if key := query.IntegerKey(total); filter.minimum <= key && key <= filter.maximum {
				s.addSlot(findSlot(index))
			}
		}
		if s.timer.chargeTime(len(batch) * zoneNanoseconds) {
			break
		}
	}
	s.evaluateSlots()
}
