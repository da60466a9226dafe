package search

import (
	"math"
	"math/bits"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
)

// condition is a source or filter whose field and keys are resolved.
type condition struct {
	field            *entity.Field
	operator         query.Operator
	keys             query.KeyList
	minimum, maximum uint64
	boost            float64
}

func (s *searcher) resolveCondition(planned *query.Condition, boost float64) condition {
	return condition{
		field: &s.layout.Fields[planned.Field], operator: planned.Operator, keys: s.scope.ResolveKeys(planned),
		minimum: planned.Minimum, maximum: planned.Maximum, boost: boost,
	}
}

func (c *condition) matchesNothing() bool {
	return (c.operator == query.OperatorIn && c.keys.Len() == 0) || (c.operator == query.OperatorRange && c.minimum > c.maximum)
}

// prepareSources reports whether any source can match.
func (s *searcher) prepareSources() bool {
	s.sources, s.fallbackBoost = s.sources[:0], math.Inf(-1)
	if len(s.plan.Sources) == 0 {
		s.fallbackBoost = 0
	}
	for index := range s.plan.Sources {
		if source := &s.plan.Sources[index]; source.Operator == query.OperatorAll {
			s.fallbackBoost = max(s.fallbackBoost, source.Boost)
		}
	}
	s.maxBoost = s.fallbackBoost
	for index := range s.plan.Sources {
		planned := &s.plan.Sources[index]
		if !(planned.Boost > s.fallbackBoost) {
			continue
		}
		if source := s.resolveCondition(&planned.Condition, planned.Boost); !source.matchesNothing() {
			position := len(s.sources)
			for s.sources = append(s.sources, source); position > 0 && s.sources[position-1].boost < source.boost; position-- {
				s.sources[position] = s.sources[position-1]
			}
			s.sources[position], s.maxBoost = source, max(s.maxBoost, source.boost)
		}
	}
	return !math.IsInf(s.maxBoost, -1)
}

// prepareFilters reports whether every filter can match.
func (s *searcher) prepareFilters() bool {
	s.rowFilters, s.recordFilters = s.rowFilters[:0], s.recordFilters[:0]
	for index := range s.plan.Filters {
		if s.plan.Filters[index].Operator == query.OperatorAll {
			continue
		}
		switch filter := s.resolveCondition(&s.plan.Filters[index], 0); {
		case filter.matchesNothing():
			return false
		case filter.operator == query.OperatorNotIn && filter.keys.Len() == 0:
		case filter.field.IsFixedWidth():
			s.rowFilters = append(s.rowFilters, filter)
		default:
			s.recordFilters = append(s.recordFilters, filter)
		}
	}
	return true
}

// matchesWords tests a condition on a fixed-width field.
func (c *condition) matchesWords(words []uint64) bool {
	key, present := c.field.Key(words)
	if c.operator == query.OperatorRange {
		return present && c.minimum <= key && key <= c.maximum
	}
	return (present && c.keys.Contains(key)) == (c.operator == query.OperatorIn)
}

func (c *condition) matches(words []uint64, record entity.Record) bool {
	if c.field.IsFixedWidth() {
		return c.matchesWords(words)
	}
	if body, present := record.Body(c.field); present {
		for keyword := range c.field.Keywords(body) {
			if containsFingerprint(c.keys, shard.Fingerprint(keyword)) {
				return c.operator == query.OperatorIn
			}
		}
	}
	return c.operator == query.OperatorNotIn
}

// overlaps reports whether an In or Range condition accepts any key from minimum to maximum.
func (c *condition) overlaps(minimum, maximum uint64) bool {
	if c.operator == query.OperatorRange {
		return c.minimum <= maximum && minimum <= c.maximum
	}
	index, _ := c.keys.Search(minimum)
	return index < c.keys.Len() && c.keys.At(index) <= maximum
}

// containsFingerprint is KeyList.Contains for uniformly distributed keys. Interpolation nearly always
// narrows the search to a few neighbouring keys, which are compared without branches.
func containsFingerprint(list query.KeyList, key uint64) bool {
	const windowLength = 8
	length := list.Len()
	if length < windowLength {
		for index := range length {
			if list.At(index) == key {
				return true
			}
		}
		return false
	}
	estimateIndex := func(key uint64) int {
		index, _ := bits.Mul64(key, uint64(length))
		return int(index)
	}
	expected := estimateIndex(key)
	index := expected
	for remaining := length; remaining > windowLength; remaining >>= 5 {
		index = min(max(index+expected-estimateIndex(list.At(index)), 0), length-1)
	}
	start := min(max(index-windowLength/2, 0), length-windowLength)
	window := list[8*start:][:8*windowLength]
	if (key < window.At(0) && start > 0) || (key > window.At(windowLength-1) && start < length-windowLength) {
		return list.Contains(key)
	}
	return min(window.At(0)^key, window.At(1)^key, window.At(2)^key, window.At(3)^key,
		window.At(4)^key, window.At(5)^key, window.At(6)^key, window.At(7)^key) == 0
}
