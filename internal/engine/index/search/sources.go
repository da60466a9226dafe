package search

import (
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
)

// sourceSet holds the sources of a plan.
type sourceSet struct {
	// conditions holds the sources with a field that can raise a score, by ascending boost.
	// The level of a condition is its index plus one; maxLevel stands for all further conditions.
	conditions []condition
	fields     []sourceField // The distinct fields of conditions, by descending boost.
	sorted     []*query.Source
	keyCount   int
	// catchAllBoost is the boost of an entity that matches no condition; -Inf if it is no candidate.
	catchAllBoost, maxBoost float64
	// levels maps the hash of a term to the highest level that may list the term, or to 0.
	levels    *[1 << 16]uint8
	boosts    [maxLevel + 1]float64 // The highest boost of each level.
	hasLevels bool
}

const (
	maxLevel = math.MaxUint8
	// maxEnumeratedKeys bounds the keys that one step of a search copies or looks up. Many conditions can use one
	// large list of the viewer, so beyond it a search tests candidates against the lists instead.
	maxEnumeratedKeys = 1 << 20
)

// sourceField is a field's part of sourceSet.levels. Parts may overlap.
type sourceField struct {
	*entity.Field
	mask, offset uint16 // The index of a hash is hash&mask | offset.
	keyCount     int
}

func (f *sourceField) findIndex(key uint64) uint16 {
	return ranking.HashTerm(entity.TermKey(f.ID, key))&f.mask | f.offset
}

// prepareSources reports whether any source can match.
func (s *sourceClassifier) prepareSources() bool {
	set, planned := &s.sources, s.plan.Sources
	set.conditions, set.sorted, set.catchAllBoost = set.conditions[:0], set.sorted[:0], math.Inf(-1)
	if len(planned) == 0 {
		set.catchAllBoost = 0
	}
	for index := range planned {
		switch source := &planned[index]; {
		case source.Operator == query.OperatorAll:
			set.catchAllBoost = max(set.catchAllBoost, source.Boost)
		case source.Operator == query.OperatorIn && len(s.scope.ResolveKeys(&source.Condition)) > 0:
			set.sorted = append(set.sorted, source)
		}
	}
	slices.SortFunc(set.sorted, func(a, b *query.Source) int { return toInt(a.Boost > b.Boost) - toInt(a.Boost < b.Boost) })
	for _, source := range set.sorted {
		if source.Boost > set.catchAllBoost {
			set.conditions = append(set.conditions, s.resolveCondition(&source.Condition, source.Boost))
		}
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
	*added = sourceField{Field: field}
	return added
}

// prepareFields derives the other members from conditions and catchAllBoost.
func (s *sourceSet) prepareFields() {
	const entriesPerKey = 48
	s.fields, s.hasLevels, s.keyCount, s.maxBoost = s.fields[:0], false, 0, s.getBoost(len(s.conditions))
	for index := len(s.conditions) - 1; index >= 0; index-- {
		s.findField(s.conditions[index].field).keyCount += s.conditions[index].keys.Len()
	}
	for index := range s.fields {
		field := &s.fields[index]
		field.mask = uint16(min(1<<bits.Len(uint(max(entriesPerKey*field.keyCount, 4000))), len(s.levels)/2) - 1)
		field.offset = uint16(index % 2 * len(s.levels) / 2)
		s.keyCount += field.keyCount
	}
}

// getBoost returns the boost of the condition whose index plus one is level, which may exceed maxLevel.
func (s *sourceSet) getBoost(level int) float64 {
	if level == 0 {
		return s.catchAllBoost
	}
	return s.conditions[level-1].boost
}

// assignLevels fills levels and boosts at its first call in a search. One that stays in a head needs neither.
func (s *sourceSet) assignLevels() {
	if s.hasLevels {
		return
	}
	s.hasLevels = true
	if s.levels == nil {
		s.levels = new([1 << 16]uint8)
	}
	for _, field := range s.fields {
		clear(s.levels[field.offset:][:int(field.mask)+1])
	}
	s.boosts[0] = s.catchAllBoost
	for index := range s.conditions {
		source, level := &s.conditions[index], uint8(min(index+1, maxLevel))
		if field := s.findField(source.field); s.keyCount > maxEnumeratedKeys && source.keys.Len()*len(s.conditions) > maxEnumeratedKeys {
			field.fillLevels(s.levels, level)
		} else {
			field.setLevel(s.levels, source.keys.Elements(), level)
		}
		s.boosts[level] = source.boost
	}
}

// fillLevels is setLevel for a list that may have any key.
func (f *sourceField) fillLevels(levels *[1 << 16]uint8, level uint8) {
	part := levels[f.offset:][:int(f.mask)+1]
	part[0] = level
	for filledCount := 1; filledCount < len(part); filledCount *= 2 {
		copy(part[filledCount:], part[:filledCount])
	}
}

//go:noinline
func (f *sourceField) setLevel(levels *[1 << 16]uint8, keys []query.EncodedKey, level uint8) {
	id, mask, offset := f.ID, f.mask, f.offset
	levels[ranking.OverflowHash&mask|offset] = level
	for index := range keys {
		levels[ranking.HashTerm(entity.TermKey(id, keys[index].Decode()))&mask|offset] = level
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
	s.assignLevels()
	clear(levels)
	for index := range s.fields {
		column := &columns.Terms[s.fields[index].ID]
		for element := range column.Width {
			s.fields[index].raiseLevels(levels, s.levels, ranks, column.Hashes.Items[element:], column.Width)
		}
	}
}

//go:noinline
func (f *sourceField) raiseLevels(levels []uint8, table *[1 << 16]uint8, ranks []uint32, hashes []uint16, stride int) {
	mask, offset := f.mask, f.offset
	levels = levels[:len(ranks)]
	for index, rank := range ranks {
		levels[index] = uint8(max(uint32(levels[index]), uint32(table[hashes[int(rank)*stride]&mask|offset])))
	}
}

// findBoost returns the highest boost among the sources that an entity matches.
func (s *sourceClassifier) findBoost(words []uint64, record entity.Record) float64 {
	set, bestIndex := &s.sources, -1
	set.assignLevels()
	for position := 0; position < len(set.fields) && bestIndex < len(set.conditions)-1; position++ {
		field := &set.fields[position]
		s.keys = field.AppendKeys(s.keys[:0], words, record)
		for _, key := range s.keys {
			index := int(set.levels[field.findIndex(key)]) - 1
			if index == maxLevel-1 {
				index = len(set.conditions) - 1
			}
			firstIndex := index
			for index > bestIndex && (set.conditions[index].field != field.Field || !set.conditions[index].keys.Contains(key)) {
				index--
			}
			bestIndex = max(bestIndex, index)
			if index < firstIndex && s.timer.chargeTime((firstIndex-index)*lookupNanoseconds) {
				break
			}
		}
	}
	if bestIndex < 0 {
		return set.catchAllBoost
	}
	return set.conditions[bestIndex].boost
}
