package search

import (
	"bytes"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/head"
)

// maxBatchLength is the number of candidates whose cache misses are overlapped.
const maxBatchLength = 64

// checks is the set of conditions that the index has not proven for a candidate.
type checks uint8

const (
	checkFilters checks = 1 << iota
	checkText
	// checkID covers the shard mask and the exclusions, and that an entity that is removed and added
	// during a search can appear in two slots.
	checkID

	allChecks = checkFilters | checkText | checkID
)

// scoredRow is a copy of a row that passes the filters on fixed-width fields and may reach the result.
type scoredRow struct {
	entity.Row
	values    head.Copy // Nil unless the head has a valid copy of the entity.
	baseScore float64
	slot      entity.Slot
	pending   checks
}

func (s *searcher) prepareRows() {
	wordCount := s.layout.WordCount
	if s.rowCount = 0; len(s.words) != maxBatchLength*wordCount {
		s.words = slices.Grow(s.words[:0], maxBatchLength*wordCount)[:maxBatchLength*wordCount]
		for index := range s.rows {
			s.rows[index].Words = s.words[index*wordCount:][:wordCount]
		}
	}
}

// readRow copies a row to the end of the batch, and returns nil if the slot is free.
func (s *searcher) readRow(slot entity.Slot) *scoredRow {
	row := &s.rows[s.rowCount]
	if row.slot, row.values = slot, nil; !s.layout.ReadRow(slot, &row.Row) {
		return nil
	}
	return row
}

// keepRow adds the result of readRow to the batch if it can reach the result with boost.
func (s *searcher) keepRow(row *scoredRow, boost float64, pending checks) {
	for index := range s.rowFilters {
		if !s.rowFilters[index].matchesWords(row.Words) {
			s.rowFilters[index].rejectionCount++
			return
		}
	}
	row.baseScore, row.pending = s.scorer.Score(s.scorer.Sum(row.Words), row.Words), pending
	if row.baseScore+boost >= s.top.threshold {
		s.rowCount++
	}
}

// evaluateRows empties the batch, and adds the rows that belong there to the result.
func (s *searcher) evaluateRows() {
	rows := s.rows[:s.rowCount]
	for index := range rows {
		if row := &rows[index]; row.values == nil || row.pending != 0 {
			s.store.PrefetchRecord(row.Record, s.usedRecordBytes)
		}
	}
	for index := range rows {
		row := &rows[index]
		score := row.baseScore + s.findBoost(row)
		if score >= s.top.threshold && !math.IsInf(score, -1) && s.isAfterCursor(score, row.Record) &&
			(row.pending == 0 || s.passesChecks(row)) && s.accepted.add(row.slot) {
			s.top.insert(score, row)
		}
	}
	s.rowCount = 0
}

func (s *searcher) passesChecks(row *scoredRow) bool {
	record := s.store.Record(row.Record)
	if row.pending&checkID != 0 && (s.exclusions.isExcluded(row.IDKey) || s.top.containsID(row.IDKey, record.ID())) {
		return false
	}
	if row.pending&checkFilters != 0 {
		for index := range s.recordFilters {
			filter := &s.recordFilters[index]
			if s.keys = filter.field.AppendKeys(s.keys[:0], row.Words, record); !filter.matchesKeys(s.keys) {
				return false
			}
		}
	}
	if row.pending&checkText == 0 || len(s.text.Terms) == 0 {
		return true
	}
	s.buffer = s.layout.AppendText(s.buffer[:0], record)
	if s.timer.spend(8 * len(s.buffer)); row.pending == allChecks {
		return s.analyzer.Matches(&s.text, s.buffer)
	}
	return s.analyzer.ContainsPhrases(&s.text, s.buffer)
}

func (s *searcher) isAfterCursor(score float64, record entity.Reference) bool {
	cursor := s.plan.PageAfter
	return cursor == nil || score < cursor.Score || (score == cursor.Score && bytes.Compare(s.store.Record(record).ID(), cursor.ID) > 0)
}
