package search

import (
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/ranking"
	"github.com/feeddb/feeddb/internal/query"
)

// sourceSet holds the sources of a plan.
type sourceSet struct {
	// conditions holds the sources with a field that can raise a score, by ascending boost.
	// The level of a condition is its index plus one; maxLevel stands for all further conditions.
	conditions []condition
	fields     []sourceField // The distinct fields of conditions, by descending boost.
	sorted     []*query.Source
	keyCount   int
	// fallbackBoost is the boost of an entity that matches no condition; -Inf if it is no candidate.
	fallbackBoost, maxBoost float64
	boosts                  [maxLevel + 1]float64 // The highest boost of each level.
}

const maxLevel = math.MaxUint8

// sourceField maps a term's hash to the highest level that may list the term, or to 0.
type sourceField struct {
	*entity.Field
	levels   *[1 << 16]uint8 // Indexed by hash&mask.
	mask     uint16
	keyCount int
	lanes    []int // The lanes of the head that hold the field.
}

func (f *sourceField) findLevel(key uint64) *uint8 {
	return &f.levels[ranking.HashTerm(entity.TermKey(f.ID, key))&f.mask]
}

// prepareSources reports whether any source can match.
func (s *searcher) prepareSources() bool {
	set, planned := &s.sources, s.plan.Sources
	set.conditions, set.sorted, set.keyCount, set.fallbackBoost = set.conditions[:0], set.sorted[:0], 0, math.Inf(-1)
	if len(planned) == 0 {
		set.fallbackBoost = 0
	}
	for index := range planned {
		switch source := &planned[index]; {
		case source.Operator == query.OperatorAll:
			set.fallbackBoost = max(set.fallbackBoost, source.Boost)
		case source.Operator == query.OperatorIn && len(s.scope.ResolveKeys(&source.Condition)) > 0:
			set.sorted = append(set.sorted, source)
		}
	}
	slices.SortFunc(set.sorted, func(a, b *query.Source) int { return toInt(a.Boost > b.Boost) - toInt(a.Boost < b.Boost) })
	for _, source := range set.sorted {
		if source.Boost > set.fallbackBoost {
			set.conditions = append(set.conditions, s.resolveCondition(&source.Condition, source.Boost))
		}
	}
	if set.maxBoost = set.fallbackBoost; len(set.conditions) > 0 {
		set.maxBoost = set.conditions[len(set.conditions)-1].boost
	}
	set.prepareFields()
	return !math.IsInf(set.maxBoost, -1)
}

// findField returns the element of fields for field, which it adds if there is none.
func (s *sourceSet) findField(field *entity.Field) *sourceField {
	for index := range s.fields {
		if s.fields[index].Field == field {
			return &s.fields[index]
		}
	}
	s.fields = slices.Grow(s.fields, 1)[:len(s.fields)+1]
	added := &s.fields[len(s.fields)-1]
	added.Field, added.keyCount, added.lanes = field, 0, added.lanes[:0]
	return added
}

func (s *sourceSet) prepareFields() {
	const entriesPerKey = 48
	s.fields = s.fields[:0]
	for index := len(s.conditions) - 1; index >= 0; index-- {
		s.findField(s.conditions[index].field).keyCount += s.conditions[index].keys.Len()
	}
	for index := range s.fields {
		field := &s.fields[index]
		if field.levels == nil {
			field.levels = new([1 << 16]uint8)
		}
		field.mask = uint16(min(1<<bits.Len(uint(max(entriesPerKey*field.keyCount, 4000))), len(field.levels)) - 1)
		s.keyCount += field.keyCount
	}
}

func (s *sourceSet) assignLevels() {
	for index := range s.fields {
		clear(s.fields[index].levels[:int(s.fields[index].mask)+1])
	}
	s.boosts[0] = s.fallbackBoost
	for index := range s.conditions {
		source, level := &s.conditions[index], uint8(min(index+1, maxLevel))
		field, keys := s.findField(source.field), source.keys
		for position := range keys.Len() {
			*field.findLevel(keys.At(position)) = level
		}
		field.levels[ranking.OverflowHash&field.mask] = level
		s.boosts[level] = source.boost
	}
}

// hasColumns reports whether columns can bound the boosts of a segment's entities.
func (s *sourceSet) hasColumns(columns *ranking.Columns) bool {
	for index := range s.fields {
		if id := s.fields[index].ID; int(id) >= len(columns.Terms) || columns.Terms[id].Width == 0 {
			return false
		}
	}
	return len(s.fields) > 0
}

// findLevels stores the level of each rank in levels, which has the same length.
func (s *sourceSet) findLevels(levels []uint8, ranks []uint32, columns *ranking.Columns) {
	clear(levels)
	for index := range s.fields {
		column := &columns.Terms[s.fields[index].ID]
		for element := range column.Width {
			s.fields[index].raiseLevels(levels, ranks, column.Hashes.Items[element:], column.Width)
		}
	}
}

//go:noinline
func (f *sourceField) raiseLevels(levels []uint8, ranks []uint32, hashes []uint16, stride int) {
	table, mask := f.levels, f.mask
	levels = levels[:len(ranks)]
	for index, rank := range ranks {
		levels[index] = uint8(max(uint32(levels[index]), uint32(table[hashes[int(rank)*stride]&mask])))
	}
}

// loadKeys returns the query keys of an entity's field. The result is valid until the next call.
func (s *searcher) loadKeys(row *scoredRow, field *sourceField) []uint64 {
	s.keys = s.keys[:0]
	if row.values == nil {
		s.keys = field.AppendKeys(s.keys, row.Words, s.store.Record(row.Record))
		return s.keys
	}
	for _, lane := range field.lanes {
		s.keys = append(s.keys, row.values.Key(lane))
	}
	return s.keys
}

// findBoost returns the highest boost among the sources that an entity matches.
func (s *searcher) findBoost(row *scoredRow) float64 {
	set, bestIndex := &s.sources, -1
	for position := 0; position < len(set.fields) && bestIndex < len(set.conditions)-1; position++ {
		field := &set.fields[position]
		for _, key := range s.loadKeys(row, field) {
			index := int(*field.findLevel(key)) - 1
			if index == maxLevel-1 {
				index = len(set.conditions) - 1
				s.timer.spend(index * lookupNanoseconds)
			}
			for index > bestIndex && (set.conditions[index].field != field.Field || !set.conditions[index].keys.Contains(key)) {
				index--
			}
			bestIndex = max(bestIndex, index)
		}
	}
	if bestIndex < 0 {
		return set.fallbackBoost
	}
	return set.conditions[bestIndex].boost
}
