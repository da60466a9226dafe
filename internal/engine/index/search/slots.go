package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
)

// This file holds the strategies that propose slots, of which they prove nothing.

// addSlot queues a candidate. evaluateSlots follows the last call.
func (s *searcher) addSlot(slot entity.Slot) {
	s.slots = append(s.slots, slot)
	if len(s.slots) == maxBatchLength {
		s.evaluateSlots()
	}
}

func (s *searcher) evaluateSlots() { s.evaluateBoostedSlots(s.sources.maxBoost) }

// evaluateBoostedSlots is evaluateSlots for entities with up to maxBoost.
func (s *searcher) evaluateBoostedSlots(maxBoost float64) {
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
	s.searchWordRanking()
	earlierCount, earlierTime, start, end := s.candidateCount, s.timer.total, s.memtableStart, s.view.EndSequence()
	if s.approximation.isApplied { // It may have ended in the head although entries below that can enter.
		start = 0
	}
	for sequence, entry := range s.view.FindEntries(start, end, &s.signature, &s.entryIndexes) {
		if isInHead := sequence < s.memtableStart && entry.Bound > s.head.ResumeBound; isInHead {
			continue
		}
		if entry.Bound+s.sources.maxBoost < s.top.threshold || (s.words.isActive() && !s.mayMatchEntry(sequence, entry.Bound)) {
			continue
		}
		// A large entity is costly to evaluate, and can have thousands of entries.
		if !entry.Record.IsLarge() || !s.ranking.IsReplacedBefore(entry.Slot(), sequence, end) {
			s.addSlot(entry.Slot())
			if s.timer.hasExpired {
				break
			}
		}
	}
	s.evaluateSlots()
	count := s.candidateCount - earlierCount
	if nanoseconds := s.timer.total - earlierTime; s.words.isActive() && nanoseconds > maxBatchLength*candidateNanoseconds {
		s.ranking.AddMemtableCost(nanoseconds)
	} else if count > maxBatchLength {
		s.ranking.AddMemtableCost(count * candidateNanoseconds)
	}
	if s.head != nil && !s.hasLeftHead && end > s.memtableStart {
		s.headEntry.AddMemtableCost(count*memtableCandidateNanoseconds + int(end-s.memtableStart)*postingNanoseconds)
	}
}
