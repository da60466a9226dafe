package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/query"
)

// Filters differ in what a test costs: some need only a candidate's row, and others its record.
// filterChecker resolves the plan's filters once, and separates them by that cost.
type filterChecker struct {
	textMatcher

	rowFilters, recordFilters []condition
	residualFilters           []residualFilter
	counters                  counterFilters // Of rowFilters.
	listed                    listedFilter
	exclusions                exclusionSet
	requiredTerms             []uint64 // Dictionary keys that every match has.
}

// resetRequiredTerms follows prepareText.
func (s *filterChecker) resetRequiredTerms() {
	s.requiredTerms = s.requiredTerms[:0]
	for _, term := range s.text.Terms {
		s.requiredTerms = append(s.requiredTerms, entity.TermKey(entity.TextField, term))
	}
}

// condition is a source or filter whose field and keys are resolved.
type condition struct {
	field            *entity.Field
	operator         query.Operator
	keys             query.KeyList
	minimum, maximum uint64 // The lowest and highest key that an In or Range condition accepts.
	boost            float64
	text             *text.Query // Of a source with query.OperatorText.
}

func (s *filterChecker) resolveCondition(planned *query.Condition, boost float64) condition {
	resolved := condition{
		field: &s.layout.Fields[planned.Field], operator: planned.Operator, keys: s.scope.ResolveKeys(planned),
		minimum: planned.Minimum, maximum: planned.Maximum, boost: boost,
	}
	if keys := resolved.keys; resolved.operator == query.OperatorIn && keys.Len() > 0 {
		resolved.minimum, resolved.maximum = keys.At(0), keys.At(keys.Len()-1)
	}
	return resolved
}

func (c *condition) matchesNothing() bool {
	hasNoKey := c.operator == query.OperatorIn && c.keys.Len() == 0
	hasEmptyRange := c.operator == query.OperatorRange && c.minimum > c.maximum
	return hasNoKey || hasEmptyRange
}

// prepareFilters reports whether every filter can match.
func (s *filterChecker) prepareFilters() bool {
	s.rowFilters, s.recordFilters, s.residualFilters = s.rowFilters[:0], s.recordFilters[:0], nil
	for index := range s.plan.Filters {
		switch planned := &s.plan.Filters[index]; planned.Operator {
		case query.OperatorAll:
			continue
		case query.OperatorExists, query.OperatorNotExists, query.OperatorAny:
			filter := s.resolveResidualFilter(planned)
			if len(filter) == 0 {
				return false
			}
			s.residualFilters = append(s.residualFilters, filter)
			continue
		}
		switch filter := s.resolveCondition(&s.plan.Filters[index], 0); {
		case filter.matchesNothing():
			return false
		case filter.operator == query.OperatorNotIn && filter.keys.Len() == 0:
		case filter.field.IsFixedWidth():
			if s.addRowFilter(filter).matchesNothing() {
				return false
			}
		default:
			s.recordFilters = append(s.recordFilters, filter)
			if filter.operator == query.OperatorIn && filter.keys.Len() == 1 {
				s.requiredTerms = append(s.requiredTerms, entity.TermKey(filter.field.ID, filter.minimum))
			}
		}
	}
	if s.plan.Similarity.RequiresVector() {
		s.requireVector()
	}
	s.counters.reset(s.rowFilters)
	s.findListedFilter()
	return true
}

// addRowFilter intersects ranges on one field, because each half of a narrow window is wide.
func (s *filterChecker) addRowFilter(added condition) *condition {
	for index := range s.rowFilters {
		if filter := &s.rowFilters[index]; filter.field == added.field && filter.operator == query.OperatorRange && added.operator == query.OperatorRange {
			filter.minimum, filter.maximum = max(filter.minimum, added.minimum), min(filter.maximum, added.maximum)
			return filter
		}
	}
	s.rowFilters = append(s.rowFilters, added)
	return &s.rowFilters[len(s.rowFilters)-1]
}

// matchesWords tests a condition on a fixed-width field.
func (c *condition) matchesWords(words []uint64) bool {
	key, present := c.field.Key(words)
	if c.operator == query.OperatorRange {
		return present && c.minimum <= key && key <= c.maximum
	}
	return (present && c.keys.Contains(key)) == (c.operator == query.OperatorIn)
}

// matchesKeys tests an In or NotIn condition on the keys of a value's elements.
func (c *condition) matchesKeys(keys []uint64) bool {
	return slices.ContainsFunc(keys, c.keys.Contains) == (c.operator == query.OperatorIn)
}

// overlaps reports whether an In or Range condition accepts any key from minimum to maximum.
func (c *condition) overlaps(minimum, maximum uint64) bool {
	if c.operator == query.OperatorRange {
		return c.minimum <= maximum && minimum <= c.maximum
	}
	index, _ := c.keys.Search(minimum)
	return index < c.keys.Len() && c.keys.At(index) <= maximum
}
