package search

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
)

// topHits holds the best hits so far. Candidates arrive nearly in order, so it is a sorted array.
type topHits struct {
	store *entity.Store
	limit int
	// minScore is the lowest score that can still enter, and threshold the lowest base score plus boost that can, with a bonus up to maxBonus.
	minScore, threshold, maxBonus float64
	hits                          []hit
	// If sortsInBulk is set, only the first limit hits are in order, and only while there are that many.
	sortsInBulk bool
	// At most valueHits hits share a value of valueField, unless that is nil.
	valueField *entity.Field
	valueHits  int
}

type hit struct {
	score float64
	row   *scoredRow
}

func (t *topHits) reset(store *entity.Store, limit int, minScore, maxBonus float64) {
	*t = topHits{store: store, limit: limit, maxBonus: maxBonus, hits: t.hits[:0]}
	t.setMinScore(minScore)
}

func (t *topHits) setMinScore(minScore float64) {
	t.minScore, t.threshold = minScore, t.toThreshold(minScore)
}

// toThreshold returns the bound below which an entity cannot reach score.
func (t *topHits) toThreshold(score float64) float64 { return query.SubtractBonus(score, t.maxBonus) }

func (t *topHits) isFull() bool { return len(t.hits) >= t.limit }

// compareID compares the id of the hit at index with the id in a record.
func (t *topHits) compareID(index int, record entity.Reference) int {
	return bytes.Compare(t.store.Record(t.hits[index].row.Record).ID(), t.store.Record(record).ID())
}

func (t *topHits) containsID(row *entity.Row) bool {
	if t.sortsInBulk {
		return false
	}
	for index, hit := range t.hits {
		if hit.row.IDKey == row.IDKey && t.compareID(index, row.Record) == 0 {
			return true
		}
	}
	return false
}

// insert takes the ownership of row. In exchange it returns a row that it does not use, or nil.
func (t *topHits) insert(score float64, row *scoredRow) (unused *scoredRow) {
	if t.sortsInBulk {
		t.appendUnsorted(score, row)
		return nil
	}
	if t.valueField != nil && !t.limitValue(hit{score, row}) {
		return row
	}
	t.hits = append(t.hits, hit{})
	hits, position := t.hits, len(t.hits)-1
	for ; position > 0 && hits[position-1].score < score; position-- {
		hits[position] = hits[position-1]
	}
	if position > 0 && hits[position-1].score == score {
		position = t.shiftTies(position, score, row.Record)
	}
	hits[position] = hit{score, row}
	if len(hits) >= t.limit {
		t.setMinScore(hits[t.limit-1].score)
	}
	if len(hits) > t.limit {
		unused, t.hits = hits[t.limit].row, t.hits[:t.limit]
	}
	return unused
}

// limitValue reports whether added is among the best valueHits hits with its value. If so, it removes the hit that no longer is.
func (t *topHits) limitValue(added hit) bool {
	if added.row.template == nil {
		added.row.tag.ValueKey = t.valueField.ComputeValueKey(t.store.Record(added.row.Record))
	}
	key := added.row.tag.ValueKey
	if key == 0 {
		return true
	}
	added.row.valueRank = 1
	for index, kept := range t.hits {
		switch isLast := int(kept.row.valueRank) == t.valueHits; {
		case kept.row.tag.ValueKey != key:
		case compareHits(t.store, kept, added) < 0:
			added.row.valueRank++
			if isLast {
				return false
			}
		case isLast:
			t.hits = slices.Delete(t.hits, index, index+1)
			return true
		default:
			kept.row.valueRank++
		}
	}
	return true
}

// raiseMinScore removes the hits below minScore, and admits no others.
func (t *topHits) raiseMinScore(minScore float64) {
	for len(t.hits) > 0 && t.hits[len(t.hits)-1].score < minScore {
		t.hits = t.hits[:len(t.hits)-1]
	}
	t.setMinScore(max(t.minScore, minScore))
}

// markOmissions tags the hits after which the limit or valueHits may have left out matches.
func (t *topHits) markOmissions() {
	for index, kept := range t.hits {
		if t.valueField != nil && int(kept.row.valueRank) == t.valueHits {
			kept.row.tag.Omissions |= query.OmitsValueInGroup
		}
		if index+1 == t.limit {
			kept.row.tag.Omissions |= query.OmitsGroup
		}
	}
}

func compareHits(store *entity.Store, a, b hit) int {
	if a.score != b.score {
		return toInt(a.score < b.score) - toInt(a.score > b.score)
	}
	return bytes.Compare(store.Record(a.row.Record).ID(), store.Record(b.row.Record).ID())
}

func sortHits(store *entity.Store, hits []hit) {
	slices.SortFunc(hits, func(a, b hit) int { return compareHits(store, a, b) })
}

// shiftTies moves the gap in hits before the tied hits whose ids exceed that in record, and returns its position.
func (t *topHits) shiftTies(gap int, score float64, record entity.Reference) int {
	if t.compareID(gap-1, record) <= 0 {
		return gap
	}
	position := sort.Search(gap-1, func(index int) bool { return t.hits[index].score == score && t.compareID(index, record) > 0 })
	copy(t.hits[position+1:], t.hits[position:gap])
	return position
}

// slotSet is a linear-probing hash set. An entry is a slot plus one.
type slotSet struct {
	entries []uint32
	count   int
}

func (s *slotSet) reset(expectedCount int) {
	size := 4 << bits.Len(uint(min(expectedCount, 1024)))
	s.entries, s.count = slices.Grow(s.entries[:0], size)[:size], 0
	clear(s.entries)
}

// add inserts slot and reports whether it is new.
func (s *slotSet) add(slot entity.Slot) bool {
	if 2*s.count > len(s.entries) {
		previous := s.entries
		s.entries, s.count = make([]uint32, 4*len(previous)), 0
		for _, entry := range previous {
			if entry != 0 {
				s.add(entry - 1)
			}
		}
	}
	for position := uint64(slot) * 0x9e3779b97f4a7c15 >> 32; ; position++ {
		switch entry := &s.entries[position&uint64(len(s.entries)-1)]; *entry {
		case 0:
			*entry = slot + 1
			s.count++
			return true
		case slot + 1:
			return false
		}
	}
}
