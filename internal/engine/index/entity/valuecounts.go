package entity

import (
	"cmp"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// MaxOutliers bounds the rows that each search with summed boosts reads besides its candidates.
	MaxOutliers = 64
	// maxOutlierBytes is the size of the values of the largest outlier. A top tier must be able to copy it.
	maxOutlierBytes = 16 << 10
)

// ValueLimits bounds the number of keywords in one entity, and so the sum of its boosts. It is immutable.
//
// A plain maximum would let one entity with many keywords loosen the bound of all others. So a few
// such entities are listed instead: a search reads their rows, and a top tier copies them whatever their scores.
//
// Invariant: every record that was stored satisfies Counts, or its slot is in Outliers. Counts never falls.
type ValueLimits struct {
	Counts   query.ValueCounts
	Outliers []Outlier // At most MaxOutliers. An entity stays listed when it loses keywords.
}

// Outlier is an entity that has had up to Count values in Field, which exceeds ValueLimits.Counts.
type Outlier struct {
	Slot  Slot
	Field schema.FieldID
	Count uint8
}

var initialValueLimits ValueLimits

// HasOutlier reports whether the entity in slot may exceed Counts.
func (l *ValueLimits) HasOutlier(slot Slot) bool {
	return slices.ContainsFunc(l.Outliers, func(listed Outlier) bool { return listed.Slot == slot })
}

func (l *ValueLimits) isWithinCounts(entity Outlier) bool {
	return entity.Count <= max(l.Counts[entity.Field], 1)
}

// holdsFor reports whether the invariant holds for added. An entity that is too large must not rely on Outliers.
func (l *ValueLimits) holdsFor(added Outlier, isTooLarge bool) bool {
	isListed := func(listed Outlier) bool { return listed.sharesValue(added) && listed.Count >= added.Count }
	return l.isWithinCounts(added) || (!isTooLarge && slices.ContainsFunc(l.Outliers, isListed))
}

func (o Outlier) sharesValue(other Outlier) bool {
	return o.Slot == other.Slot && o.Field == other.Field
}

// extend returns limits that also hold for added. With too many outliers, it raises Counts to the lowest of them.
func (l *ValueLimits) extend(added Outlier, isTooLarge bool) *ValueLimits {
	extended := &ValueLimits{l.Counts, append(slices.DeleteFunc(slices.Clone(l.Outliers), added.sharesValue), added)}
	if isTooLarge {
		extended.Counts[added.Field] = added.Count
	} else if len(extended.Outliers) > MaxOutliers {
		lowest := slices.MinFunc(extended.Outliers, func(a, b Outlier) int { return cmp.Compare(a.Count, b.Count) })
		extended.Counts[lowest.Field] = lowest.Count
	}
	extended.Outliers = slices.DeleteFunc(extended.Outliers, extended.isWithinCounts)
	return extended
}

// LoadValueLimits returns limits that hold for every record that was stored so far. It returns the same pointer until they change.
func (s *Store) LoadValueLimits() *ValueLimits {
	return cmp.Or(s.valueLimits.Load(), &initialValueLimits)
}

func (s *Store) recordValueCounts(slot Slot, record Record) {
	fields := s.Layout().recordFields
	for position, body := range record.values() {
		if position >= len(fields) || fields[position].Type != schema.TypeKeywords {
			continue
		}
		count := 0
		for range fields[position].Keywords(body) {
			count++
		}
		if added := (Outlier{slot, fields[position].ID, uint8(min(count, math.MaxUint8))}); !s.LoadValueLimits().isWithinCounts(added) {
			s.extendValueLimits(added, record.MeasureValues() > maxOutlierBytes)
		}
	}
}

// removeOutlier follows the removal of the entity in slot.
func (s *Store) removeOutlier(slot Slot) {
	for previous := s.LoadValueLimits(); previous.HasOutlier(slot); previous = s.LoadValueLimits() {
		remaining := slices.DeleteFunc(slices.Clone(previous.Outliers), func(listed Outlier) bool { return listed.Slot == slot })
		s.valueLimits.CompareAndSwap(previous, &ValueLimits{previous.Counts, remaining})
	}
}

func (s *Store) extendValueLimits(added Outlier, isTooLarge bool) {
	for {
		previous := s.valueLimits.Load()
		limits := cmp.Or(previous, &initialValueLimits)
		if limits.holdsFor(added, isTooLarge) {
			return
		}
		s.valueLimits.CompareAndSwap(previous, limits.extend(added, isTooLarge))
	}
}
