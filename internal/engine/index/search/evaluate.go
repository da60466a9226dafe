package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// maxBatchLength is the number of candidates whose cache misses are overlapped.
const maxBatchLength = 64

// An entity may have changed since it was indexed. So rowEvaluator copies the current rows of a batch of candidates,
// and filters and scores each from that copy. Only it turns a candidate into a hit.
type rowEvaluator struct {
	sourceClassifier

	accepted        slotSet
	candidateCount  int
	rejectedCount   int // Of the candidates, by rowFilters.
	usedRecordBytes int // An estimate of the prefix of a record that the search reads.
	buffer          []byte
	slots           []entity.Slot // Of the batch that is being evaluated.
	rowBatch

	// Later layers set these. The cosine of a row depends on them, and is recorded in them.
	headDefinition head.Definition
	approximation  approximation
	files          fileSearch
}

// resetEvaluation follows prepareText.
func (s *rowEvaluator) resetEvaluation() {
	s.usedRecordBytes = s.estimateUsedRecordBytes()
	s.accepted.reset(s.limit)
	s.resetRows(s.layout, &s.scorer)
	s.slots, s.candidateCount, s.rejectedCount = s.slots[:0], 0, 0
}

// estimateUsedRecordBytes relies on records starting with the id and the keywords.
func (s *rowEvaluator) estimateUsedRecordBytes() int {
	if s.plan.Similarity.IsSet() {
		return entity.TypicalRecordBytes + s.plan.Similarity.Dimensions
	}
	isLong := func(id schema.FieldID) bool {
		return s.layout.Fields[id].Type == schema.TypeText || s.layout.Fields[id].Type == schema.TypeJSON
	}
	if s.text.NeedsVerification() || s.words.isActive() || slices.ContainsFunc(s.plan.Fields, isLong) {
		return entity.TypicalRecordBytes
	}
	return 32
}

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
func (s *rowEvaluator) readMatchingRow(slot entity.Slot) *scoredRow {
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
func (s *rowEvaluator) evaluateRows() {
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

func (s *rowEvaluator) containsID(row *entity.Row) bool {
	if s.isComposed {
		return slices.ContainsFunc(s.groupOrder, func(index int) bool { return s.groups[index].top.containsID(row) })
	}
	return s.top.containsID(row)
}

func (s *rowEvaluator) passesChecks(row *scoredRow) bool {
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
