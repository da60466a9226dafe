package search

import (
	"cmp"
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
	conditions []condition
	fields     []*entity.Field // The distinct fields of conditions, by descending boost.
	keyCount   int
	// fallbackBoost is the boost of an entity that matches no condition; -Inf if it is no candidate.
	fallbackBoost, maxBoost float64

	// levels maps the top bits of a term's hash to one more than the index of the last condition
	// that may list the term, or to 0. maxLevel stands for all further conditions.
	levels []uint8
	shift  uint8
	boosts [maxLevel + 1]float64 // The highest boost of each level.
}

const maxLevel = math.MaxUint8

// prepareSources reports whether any source can match.
func (s *searcher) prepareSources() bool {
	set, planned := &s.sources, s.plan.Sources
	set.conditions, set.fields, set.keyCount, set.fallbackBoost = set.conditions[:0], set.fields[:0], 0, math.Inf(-1)
	if len(planned) == 0 {
		set.fallbackBoost = 0
	}
	for index := range planned {
		if planned[index].Operator == query.OperatorAll {
			set.fallbackBoost = max(set.fallbackBoost, planned[index].Boost)
		}
	}
	for index := range planned {
		if source := &planned[index]; source.Boost > set.fallbackBoost && source.Operator == query.OperatorIn {
			if resolved := s.resolveCondition(&source.Condition, source.Boost); !resolved.matchesNothing() {
				set.conditions, set.keyCount = append(set.conditions, resolved), set.keyCount+resolved.keys.Len()
			}
		}
	}
	slices.SortFunc(set.conditions, func(a, b condition) int { return cmp.Compare(a.boost, b.boost) })
	for index := len(set.conditions) - 1; index >= 0; index-- {
		if field := set.conditions[index].field; !slices.Contains(set.fields, field) {
			set.fields = append(set.fields, field)
		}
	}
	set.assignLevels()
	return !math.IsInf(set.maxBoost, -1)
}

func (s *sourceSet) assignLevels() {
	const entriesPerKey = 32
	sizeBits := min(bits.Len(uint(max(entriesPerKey*s.keyCount, 1<<16/ranking.MinTermHash))), 16)
	s.levels, s.shift = slices.Grow(s.levels[:0], 1<<sizeBits)[:1<<sizeBits], uint8(16-sizeBits)
	clear(s.levels)
	s.boosts[0], s.maxBoost = s.fallbackBoost, s.fallbackBoost
	for index := range s.conditions {
		source, level := &s.conditions[index], uint8(min(index+1, maxLevel))
		for position := range source.keys.Len() {
			*s.findLevel(source.field, source.keys.At(position)) = level
		}
		s.boosts[level], s.maxBoost, s.levels[ranking.OverflowHash>>s.shift] = source.boost, source.boost, level
	}
}

func (s *sourceSet) findLevel(field *entity.Field, key uint64) *uint8 {
	return &s.levels[ranking.HashTerm(entity.TermKey(field.ID, key))>>(s.shift%16)]
}

// hasColumns reports whether columns can bound the boosts of a segment's entities.
func (s *sourceSet) hasColumns(columns *ranking.Columns) bool {
	for _, field := range s.fields {
		if int(field.ID) >= len(columns.Terms) || columns.Terms[field.ID].Width == 0 {
			return false
		}
	}
	return len(s.fields) > 0
}

// findLevels stores the level of each rank in levels, which has the same length.
func (s *sourceSet) findLevels(levels []uint8, ranks []uint32, columns *ranking.Columns) {
	clear(levels)
	for _, field := range s.fields {
		column := &columns.Terms[field.ID]
		for element := range column.Width {
			s.raiseLevels(levels, ranks, column.Hashes.Items[element:], column.Width)
		}
	}
}

func (s *sourceSet) raiseLevels(levels []uint8, ranks []uint32, hashes []uint16, stride int) {
	table, shift := s.levels, s.shift%16
	levels = levels[:len(ranks)]
	for index, rank := range ranks {
		levels[index] = uint8(max(uint32(levels[index]), uint32(table[uint32(hashes[int(rank)*stride])>>shift])))
	}
}

// findBoost returns the highest boost among the sources that an entity matches.
func (s *searcher) findBoost(words []uint64, record entity.Record) float64 {
	set, bestIndex := &s.sources, -1
	for _, field := range set.fields {
		if bestIndex == len(set.conditions)-1 {
			break
		}
		s.keys = field.AppendKeys(s.keys[:0], words, record)
		for _, key := range s.keys {
			index := int(*set.findLevel(field, key)) - 1
			if index == maxLevel-1 {
				index = len(set.conditions) - 1
				s.timer.spend(index * lookupNanoseconds)
			}
			for index > bestIndex && (set.conditions[index].field != field || !set.conditions[index].keys.Contains(key)) {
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
