package search

import (
	"iter"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// residualFilter is a filter that no posting list proves, so it is tested on each candidate.
// An entity passes if it meets all conditions of one alternative.
type residualFilter [][]condition

func (s *filterChecker) resolveResidualFilter(planned *query.Condition) (resolved residualFilter) {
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

// addSourceFilter requires one of sources, for a search that needs no boosts. It reports whether anything can match.
func (s *filterChecker) addSourceFilter(sources []query.Source) bool {
	var filter residualFilter
	for index := range sources {
		if sources[index].Operator == query.OperatorAll {
			return true
		}
		resolved := s.resolveCondition(&sources[index].Condition, 0)
		if resolved.operator == query.OperatorText {
			resolved.text = new(text.Query)
			s.analyzer.ParseQuery(s.store.Secret, resolved.text, sources[index].Text)
		}
		if !resolved.matchesNothing() {
			filter = append(filter, []condition{resolved})
		}
	}
	if len(filter) > 0 {
		s.residualFilters = append(s.residualFilters, filter)
	}
	return len(filter) > 0 || len(sources) == 0
}

func (s *filterChecker) passesResidualFilter(filter residualFilter, words []uint64, record entity.Record) bool {
	isUnmet := func(c condition) bool { return !s.meetsCondition(&c, words, record) }
	return slices.ContainsFunc(filter, func(alternative []condition) bool { return !slices.ContainsFunc(alternative, isUnmet) })
}

// meetsCondition is false once the search has expired.
func (s *filterChecker) meetsCondition(c *condition, words []uint64, record entity.Record) bool {
	switch {
	case c.operator == query.OperatorExists, c.operator == query.OperatorNotExists:
		return !s.timer.chargeTime(lookupNanoseconds) && c.field.HasValue(words, record) == (c.operator == query.OperatorExists)
	case c.operator == query.OperatorText:
		return s.containsText(record, c.field.ID, c.text)
	case c.field.IsFixedWidth():
		return !s.timer.chargeTime(lookupNanoseconds) && c.matchesWords(words)
	default:
		s.keys = c.field.AppendKeys(s.keys[:0], words, record)
		return !s.timer.chargeTime(len(s.keys)*lookupNanoseconds) && c.matchesKeys(s.keys)
	}
}

// planResidualFilters adds a clause for each filter whose alternatives all have posting lists,
// and reports whether anything can still match.
func (s *segmentPlanner) planResidualFilters(plan *segmentPlan) bool {
	for _, filter := range s.residualFilters {
		plan.pending |= checkFilters
		if !s.planAlternatives(plan, filter) {
			return false
		}
	}
	return true
}

// planAlternatives adds the clause of one filter, if it is worth one, and reports whether anything can still match.
func (s *segmentPlanner) planAlternatives(plan *segmentPlan, filter residualFilter) bool {
	if !s.isWorthAClause(plan, filter) {
		return true
	}
	union := s.newClause(false)
	for _, alternative := range filter {
		switch listed := s.findListedCondition(plan, alternative); {
		case listed.text != nil:
			union.lists = appendShortestList(union.lists, plan, listed.text)
		case listed.field.HasTerms():
			s.finder.addTermLists(union, plan, listed)
		default:
			for bucket := range s.findBuckets(plan, listed) {
				union.lists = append(union.lists, bucket.List())
			}
		}
	}
	return plan.addClause(union)
}

// appendShortestList appends the list of the rarest of words, which has at least one term, unless the segment lacks one of them.
func appendShortestList(lists []segment.List, plan *segmentPlan, words *text.Query) []segment.List {
	var rarest *segment.Term
	for _, word := range words.Terms {
		term := plan.segment.FindTerm(entity.TermKey(entity.TextField, word))
		if term == nil {
			return lists
		}
		if rarest == nil || plan.segment.CountRanks(term) < plan.segment.CountRanks(rarest) {
			rarest = term
		}
	}
	return append(lists, plan.segment.List(rarest))
}

// isWorthAClause is false if buckets would hold over a quarter of the ranks, because a page then ends after few candidates.
func (s *segmentPlanner) isWorthAClause(plan *segmentPlan, filter residualFilter) bool {
	lookupCount, bucketRankCount := plan.lookupCount, 0
	for _, alternative := range filter {
		switch listed := s.findListedCondition(plan, alternative); {
		case listed == nil:
			return false
		case listed.text != nil:
			lookupCount += len(listed.text.Terms)
		case listed.field.HasTerms():
			lookupCount += listed.keys.Len()
		default:
			for bucket := range s.findBuckets(plan, listed) {
				if bucketRankCount += len(bucket.Postings); bucketRankCount > int(plan.rankCount)/4 {
					return false
				}
			}
		}
	}
	return lookupCount <= maxEnumeratedKeys
}

// findListedCondition returns a condition whose every match is in the list of one of its terms or buckets, or nil.
func (s *segmentPlanner) findListedCondition(plan *segmentPlan, conditions []condition) (listed *condition) {
	for index := range conditions {
		switch candidate := &conditions[index]; {
		case candidate.operator == query.OperatorIn && candidate.field.HasTerms():
			return candidate
		case candidate.text != nil && len(candidate.text.Terms) > 0 && !plan.segment.LacksWords:
			return candidate
		case s.hasBuckets(plan, candidate):
			listed = candidate
		}
	}
	return listed
}

// hasBuckets reports whether buckets hold every match of c. A segment that is older than the field has none, and no value.
func (s *segmentPlanner) hasBuckets(plan *segmentPlan, c *condition) bool {
	switch {
	case c.field.Type != schema.TypeNumber && c.field.Type != schema.TypeTimestamp:
		return false
	case c.operator == query.OperatorNotExists:
		return len(plan.segment.Buckets(s.layout.FindRangeColumn(c.field.ID))) > 0
	default:
		return c.operator == query.OperatorIn || c.operator == query.OperatorRange
	}
}

// findBuckets iterates over the buckets that may hold a match of an In, Range or NotExists condition.
func (s *segmentPlanner) findBuckets(plan *segmentPlan, listed *condition) iter.Seq[*segment.Bucket] {
	return func(yield func(*segment.Bucket) bool) {
		buckets := plan.segment.Buckets(s.layout.FindRangeColumn(listed.field.ID))
		s.timer.chargeTime(bucketsNanoseconds)
		for index := range buckets {
			if bucket := &buckets[index]; listed.mayMatchBucket(bucket) && !yield(bucket) {
				return
			}
		}
	}
}

func (c *condition) mayMatchBucket(bucket *segment.Bucket) bool {
	holdsAbsentValues := bucket.Maximum == 0
	if c.operator == query.OperatorNotExists {
		return holdsAbsentValues
	}
	return !holdsAbsentValues && c.overlaps(bucket.Minimum, bucket.Maximum)
}
