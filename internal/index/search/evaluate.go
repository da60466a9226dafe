package search

import (
	"bytes"
	"math"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/shard"
)

// maxBatchLength is the number of candidates whose cache misses are overlapped.
const maxBatchLength = 64

// checks is the set of conditions that posting lists have not proven for a candidate.
type checks uint8

const (
	checkSources checks = 1 << iota
	checkFilters
	checkText
	checkDuplicateID // An entity that is removed and added during a search can appear in two slots.

	allChecks = checkSources | checkFilters | checkText | checkDuplicateID
)

// addSlot queues a candidate of which nothing is known. evaluateSlots follows the last call.
func (s *searcher) addSlot(slot entity.Slot) {
	if s.slots = append(s.slots, slot); len(s.slots) == maxBatchLength {
		s.evaluateSlots()
	}
}

func (s *searcher) evaluateSlots() {
	for _, slot := range s.slots {
		s.layout.PrefetchRow(slot)
	}
	for _, slot := range s.slots {
		s.store.PrefetchRecord(s.layout.LoadReference(slot))
	}
	for _, slot := range s.slots {
		if !s.timer.spend(candidateNanoseconds) && s.layout.ReadRow(slot, &s.row) && s.admitRow(slot) {
			s.evaluateRow(s.computeBaseScore(), s.maxBoost, allChecks)
		}
	}
	s.candidateCount, s.slots = s.candidateCount+len(s.slots), s.slots[:0]
}

func (s *searcher) computeBaseScore() float64 {
	return s.scorer.Score(s.scorer.Sum(s.row.Words), s.row.Words)
}

// admitRow applies the shard mask, the exclusions and the filters on fixed-width fields to s.row.
// It admits a slot only at its first visit, which has the highest boost: a later one could otherwise
// accept, with a lower boost, an entity whose counters have changed or that was on an earlier page.
func (s *searcher) admitRow(slot entity.Slot) bool {
	if s.isExcluded(s.row.Fingerprint) || !s.visited.add(slot) {
		return false
	}
	for index := range s.rowFilters {
		if !s.rowFilters[index].matchesWords(s.row.Words) {
			return false
		}
	}
	return true
}

func (s *searcher) isExcluded(fingerprint uint64) bool {
	if !s.scope.Shards.Contains(shard.ForFingerprint(fingerprint, s.store.ShardCount)) {
		return true
	}
	for _, list := range s.plan.ExcludedLists {
		if containsFingerprint(s.scope.ViewerList(list), fingerprint) {
			return true
		}
	}
	return len(s.plan.ExcludedIDs) > 0 && containsFingerprint(s.plan.ExcludedIDs, fingerprint)
}

// evaluateRow adds the eligible entity in s.row to the result if it belongs there.
// With checkSources, boost is an upper bound.
func (s *searcher) evaluateRow(baseScore, boost float64, pending checks) {
	if baseScore+boost < s.top.threshold {
		return
	}
	if pending != 0 {
		record := s.store.Record(s.row.Record)
		if pending&checkSources != 0 {
			boost = s.findBoost(record, baseScore)
		}
		if math.IsInf(boost, -1) || baseScore+boost < s.top.threshold || !s.passesChecks(record, pending) {
			return
		}
	}
	if score := baseScore + boost; s.isAfterCursor(score) {
		s.top.insert(score, &s.row)
	}
}

// findBoost returns the highest boost among the sources that match s.row.
// It returns a lower one if that boost cannot reach the threshold.
func (s *searcher) findBoost(record entity.Record, baseScore float64) float64 {
	for index := range s.sources {
		source := &s.sources[index]
		if baseScore+source.boost < s.top.threshold {
			break
		}
		if s.timer.spend(lookupNanoseconds); source.matches(s.row.Words, record) {
			return source.boost
		}
	}
	return s.fallbackBoost
}

func (s *searcher) passesChecks(record entity.Record, pending checks) bool {
	if pending&checkFilters != 0 {
		for index := range s.recordFilters {
			if !s.recordFilters[index].matches(s.row.Words, record) {
				return false
			}
		}
	}
	if pending&checkText != 0 && len(s.text.Terms) > 0 {
		s.buffer = s.layout.AppendText(s.buffer[:0], record)
		if s.timer.spend(8*len(s.buffer)) || !s.analyzer.Matches(&s.text, s.buffer) {
			return false
		}
	}
	return pending&checkDuplicateID == 0 || !s.top.containsID(s.row.Fingerprint, record.ID())
}

func (s *searcher) isAfterCursor(score float64) bool {
	cursor := s.plan.PageAfter
	return cursor == nil || score < cursor.Score ||
		(score == cursor.Score && bytes.Compare(s.store.Record(s.row.Record).ID(), cursor.ID) > 0)
}
