package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
)

// residualFilter is a filter that no posting list proves, so it is tested on each candidate.
// An entity passes if it meets all conditions of one alternative.
type residualFilter [][]condition

func (s *searcher) resolveResidualFilter(planned *query.Condition) (resolved residualFilter) {
	if planned.Operator != query.OperatorAny {
		return residualFilter{{s.resolveCondition(planned, 0)}}
	}
	for _, alternative := range planned.Alternatives {
		conditions := make([]condition, len(alternative))
		for index := range alternative {
			conditions[index] = s.resolveCondition(&alternative[index], 0)
		}
		if !slices.ContainsFunc(conditions, func(c condition) bool { return c.matchesNothing() }) {
			resolved = append(resolved, conditions)
		}
	}
	return resolved
}

func (s *searcher) passesResidualFilter(filter residualFilter, words []uint64, record entity.Record) bool {
	isUnmet := func(c condition) bool { return !s.meetsCondition(&c, words, record) }
	return slices.ContainsFunc(filter, func(alternative []condition) bool { return !slices.ContainsFunc(alternative, isUnmet) })
}

// meetsCondition is false once the search has expired.
func (s *searcher) meetsCondition(c *condition, words []uint64, record entity.Record) bool {
	switch {
	case c.operator == query.OperatorExists, c.operator == query.OperatorNotExists:
		return !s.timer.chargeTime(lookupNanoseconds) && c.field.HasValue(words, record) == (c.operator == query.OperatorExists)
	case c.field.IsFixedWidth():
		return !s.timer.chargeTime(lookupNanoseconds) && c.matchesWords(words)
	default:
		s.keys = c.field.AppendKeys(s.keys[:0], words, record)
		return !s.timer.chargeTime(len(s.keys)*lookupNanoseconds) && c.matchesKeys(s.keys)
	}
}

// planResidualFilters adds a clause for each filter whose alternatives all require one of some terms,
// and reports whether anything can still match.
func (s *searcher) planResidualFilters(plan *segmentPlan) bool {
	for _, filter := range s.residualFilters {
		plan.pending |= checkFilters
		if keyCount, hasTerms := filter.countRequiredKeys(); !hasTerms || plan.lookupCount+keyCount > maxEnumeratedKeys {
			continue
		}
		union := s.newClause(false)
		for _, alternative := range filter {
			s.finder.addTermLists(union, plan, findTermCondition(alternative))
		}
		if !plan.addClause(union) {
			return false
		}
	}
	return true
}

func (f residualFilter) countRequiredKeys() (keyCount int, hasTerms bool) {
	for _, alternative := range f {
		required := findTermCondition(alternative)
		if required == nil {
			return 0, false
		}
		keyCount += required.keys.Len()
	}
	return keyCount, true
}

// findTermCondition returns a condition whose every match has the term of one of its keys, or nil.
func findTermCondition(conditions []condition) *condition {
	for index := range conditions {
		if candidate := &conditions[index]; candidate.operator == query.OperatorIn && candidate.field.HasTerms() {
			return candidate
		}
	}
	return nil
}
