package search

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/head"
)

// topHits holds the best hits so far. Candidates arrive nearly in order, so it is a sorted array.
type topHits struct {
	store *entity.Store
	limit int
	// threshold is the lowest score that can still enter.
	threshold float64
	hits      []hit
	// rows holds for each hit its id key, its record's reference and wordCount words, and values its copy.
	rows      []uint64
	values    []head.Copy
	wordCount int
}

type hit struct {
	score    float64
	rowIndex int
}

func (t *topHits) reset(store *entity.Store, limit, wordCount int, threshold float64) {
	*t = topHits{store: store, limit: limit, threshold: threshold, hits: t.hits[:0], rows: t.rows[:0], values: t.values[:0], wordCount: wordCount}
}

func (t *topHits) isFull() bool { return len(t.hits) == t.limit }

func (t *topHits) getStoredRow(rowIndex int) []uint64 {
	return t.rows[rowIndex*(2+t.wordCount):][:2+t.wordCount]
}

func (t *topHits) getRow(stored hit) entity.Row {
	row := t.getStoredRow(stored.rowIndex)
	return entity.Row{IDKey: row[0], Record: entity.Reference(row[1]), Words: row[2:]}
}

// compareID compares the id of the hit at index with the id in a record.
func (t *topHits) compareID(index int, record entity.Reference) int {
	return bytes.Compare(t.store.Record(t.getRow(t.hits[index]).Record).ID(), t.store.Record(record).ID())
}

func (t *topHits) containsID(idKey uint64, id []byte) bool {
	for offset := 0; offset < len(t.rows); offset += 2 + t.wordCount {
		if t.rows[offset] == idKey && bytes.Equal(t.store.Record(entity.Reference(t.rows[offset+1])).ID(), id) {
			return true
		}
	}
	return false
}

func (t *topHits) insert(score float64, row *scoredRow) {
	position := len(t.hits)
	for position > 0 && t.hits[position-1].score < score {
		position--
	}
	if position > 0 && t.hits[position-1].score == score && t.compareID(position-1, row.Record) > 0 {
		position = sort.Search(position-1, func(index int) bool {
			return t.hits[index].score == score && t.compareID(index, row.Record) > 0
		})
	}
	if position == t.limit {
		return
	}
	if !t.isFull() {
		t.hits, t.values = append(t.hits, hit{rowIndex: len(t.hits)}), append(t.values, nil)
		t.rows = slices.Grow(t.rows, 2+t.wordCount)[:len(t.rows)+2+t.wordCount]
	}
	last := len(t.hits) - 1
	rowIndex := t.hits[last].rowIndex
	copy(t.hits[position+1:], t.hits[position:])
	t.hits[position], t.values[rowIndex] = hit{score, rowIndex}, row.values
	stored := t.getStoredRow(rowIndex)
	stored[0], stored[1] = row.IDKey, uint64(row.Record)
	copy(stored[2:], row.Words)
	if t.isFull() {
		t.threshold = t.hits[last].score
	}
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
