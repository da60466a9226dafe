package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
)

// This file holds the strategies that propose slots, of which they prove nothing.

// addSlot queues a candidate. evaluateSlots follows the last call.
func (s *rowEvaluator) addSlot(slot entity.Slot) {
	s.slots = append(s.slots, slot)
	if len(s.slots) == maxBatchLength {
		s.evaluateSlots()
	}
}

func (s *rowEvaluator) evaluateSlots() { s.evaluateBoostedSlots(s.sources.maxBoost) }

// evaluateBoostedSlots is evaluateSlots for entities with up to maxBoost.
func (s *rowEvaluator) evaluateBoostedSlots(maxBoost float64) {
	for _, slot := range s.slots {
		s.layout.PrefetchRow(slot)
	}
	for _, slot := range s.slots {
		if row := s.readMatchingRow(slot); row != nil {
			s.keepRow(row, maxBoost, allChecks)
		}
	}
	s.evaluateRows()
	s.finishBatch()
}

func (s *rowEvaluator) finishBatch() {
	s.timer.chargeTime(len(s.slots) * candidateNanoseconds)
	s.candidateCount, s.slots = s.candidateCount+len(s.slots), s.slots[:0]
}

func (s *rowEvaluator) searchIDs() {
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

func (s *rowEvaluator) searchAllSlots() {
	for slot := entity.Slot(0); slot < s.store.SlotCount() && !s.timer.hasExpired; slot++ {
		s.addSlot(slot)
	}
	s.evaluateSlots()
}
