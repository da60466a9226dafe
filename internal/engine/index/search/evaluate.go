package search

import (
	"bytes"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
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

// scoredRow is a copy of a row that passes the filters on fixed-width fields.
type scoredRow struct {
	entity.Row
	template   entity.Template // Nil unless the head has a valid copy of the entity.
	baseScore  float64
	slot       entity.Slot
	pending    checks
	boost      float64   // An upper bound until evaluateRows, unless template is set.
	cosine     float64   // Set if the search has a similarity with a target.
	foundCount int       // The entries of inverted files that that search had scanned when it read the row.
	wordMemory [5]uint64 // Holds a short Words, so that the row is contiguous.
	// For a composed plan. valueRank is 1 for the first hit of a group with its value, and 0 if that has no cap.
	tag                       query.HitTag
	sourcePosition, valueRank uint16
	// inexactWordCount is the number of words of a TextMatch that the index has shown to be whole words of no field.
	inexactWordCount uint16
}

// readMatchingRow is readRow, but also returns nil for a row that fails a filter on a fixed-width field.
func (s *searcher) readMatchingRow(slot entity.Slot) *scoredRow {
	row := s.readRow(slot)
	for index := 0; index < len(s.rowFilters) && row != nil; index++ {
		if !s.rowFilters[index].matchesWords(row.Words) {
			s.counters.recordRejection(&s.rowFilters[index], s.store)
			s.rejectedCount++
			return nil
		}
	}
	return row
}

// evaluateRows empties the batch, and adds the rows that belong there to the result.
func (s *searcher) evaluateRows() {
	rows := s.takeRows(s.top.threshold)
	for _, row := range rows {
		if row.template == nil || row.pending != 0 {
			s.store.PrefetchRecord(row.Record, s.usedRecordBytes)
		}
	}
	for index, row := range rows {
		if s.timer.hasExpired {
			break
		}
		top := &s.top
		if s.isComposed {
			top = s.classifyRow(row)
		} else if row.template == nil {
			row.boost = s.findBoost(row.Words, s.store.Record(row.Record))
		}
		switch score := row.baseScore + row.boost; {
		case score < top.threshold || math.IsInf(score, -1):
		case s.hasBonus():
			rows[index] = s.insertWithBonus(top, row)
		case !s.isInPage(score, row):
		case (row.pending == 0 || s.passesChecks(row)) && s.accepted.add(row.slot):
			rows[index] = top.insert(score, row)
		}
	}
	if s.isComposed {
		s.updateThreshold()
	}
}

func (s *searcher) containsID(row *entity.Row) bool {
	if s.isComposed {
		return slices.ContainsFunc(s.groupOrder, func(index int) bool { return s.groups[index].top.containsID(row) })
	}
	return s.top.containsID(row)
}

func (s *searcher) passesChecks(row *scoredRow) bool {
	record := s.store.Record(row.Record)
	if row.pending&checkID != 0 && (s.exclusions.isExcluded(row.IDKey) || s.containsID(&row.Row)) {
		return false
	}
	if row.pending&checkFilters != 0 {
		for index := range s.recordFilters {
			if !s.meetsCondition(&s.recordFilters[index], row.Words, record) {
				return false
			}
		}
		for _, filter := range s.residualFilters {
			if !s.passesResidualFilter(filter, row.Words, record) {
				s.listed.residualRejectedCount++
				return false
			}
		}
	}
	if row.pending&checkText == 0 || !s.hasText() {
		return true
	}
	if s.words.isActive() {
		return s.matchesWords(record, int(row.inexactWordCount))
	}
	if row.Record.HasBlobs() {
		return s.matchesLargeRecord(record, row.pending == allChecks)
	}
	s.buffer = s.layout.AppendText(s.buffer[:0], record)
	s.timer.chargeTime(8 * len(s.buffer))
	if row.pending == allChecks {
		return s.analyzer.Matches(&s.text, s.buffer)
	}
	return s.analyzer.ContainsPhrases(&s.text, s.buffer)
}

// isInPage reports whether a row with score belongs to no earlier page.
func (s *searcher) isInPage(score float64, row *scoredRow) bool {
	return s.plan.PageAfter == nil || s.isAfterCursor(score, row.Record)
}

func (s *searcher) isAfterCursor(score float64, record entity.Reference) bool {
	cursor := s.plan.PageAfter
	return score < cursor.Score || (score == cursor.Score && bytes.Compare(s.store.Record(record).ID(), cursor.ID) > 0)
}
