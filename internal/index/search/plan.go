package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/ranking"
	"github.com/feeddb/feeddb/internal/index/segment"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
)

// maxNegatedKeys is the length of the longest not_in list that becomes a clause.
// A longer one, such as a viewer's blocked creators, is tested on the candidates.
const maxNegatedKeys = 32

// segmentPlan is the way in which a search reads one segment.
type segmentPlan struct {
	segment   *ranking.Segment
	rankCount uint32
	clauses   []*clause // By ascending count.
	firstRank uint32    // No lower rank is in all clauses.
	pending   checks
	// What the segment has cost that a merge would save.
	lookupCount, outdatedCount int
}

// openSegment plans a segment and queues its cursors.
func (s *searcher) openSegment(target *ranking.Segment) {
	plan := s.plans.allocate()
	*plan = segmentPlan{segment: target, rankCount: uint32(target.Len()), clauses: plan.clauses[:0]}
	if s.planText(plan) && s.planFilters(plan, s.rowFilters) && s.planFilters(plan, s.recordFilters) {
		s.planSources(plan)
	}
	s.timer.spend(segmentNanoseconds + plan.lookupCount*lookupNanoseconds)
}

// addClause adds a clause whose lists are complete, and reports whether anything can still match.
func (p *segmentPlan) addClause(added *clause) bool {
	p.firstRank = max(p.firstRank, added.finish(int(p.rankCount)))
	if len(added.lists) == 0 {
		return added.isNegated
	}
	position := len(p.clauses)
	for p.clauses = append(p.clauses, added); position > 0 && p.clauses[position-1].count > added.count; position-- {
		p.clauses[position] = p.clauses[position-1]
	}
	p.clauses[position] = added
	return true
}

func (s *searcher) newClause(isNegated bool) *clause {
	allocated := s.clauses.allocate()
	allocated.reset(isNegated)
	return allocated
}

func (s *searcher) planText(plan *segmentPlan) bool {
	if s.text.NeedsVerification() {
		plan.pending |= checkText
	}
	plan.lookupCount += len(s.text.Terms)
	for _, term := range s.text.Terms {
		plan.segment.PrefetchTerm(entity.TermKey(entity.TextField, term))
	}
	s.terms = s.terms[:0]
	for _, term := range s.text.Terms {
		found := plan.segment.FindTerm(entity.TermKey(entity.TextField, term))
		if found == nil {
			return false
		}
		plan.segment.PrefetchList(found)
		s.terms = append(s.terms, found)
	}
	for _, term := range s.terms {
		word := s.newClause(false)
		word.lists = append(word.lists, plan.segment.List(term))
		plan.addClause(word)
	}
	return true
}

func (s *searcher) planFilters(plan *segmentPlan, filters []condition) bool {
	for index := range filters {
		filter := &filters[index]
		isNegated := filter.operator == query.OperatorNotIn
		switch {
		case !filter.field.HasTerms():
			if filter.field.Type != schema.TypeCounter && !isNegated && !s.planRange(plan, filter) {
				return false
			}
		case filter.operator == query.OperatorRange:
		case (isNegated && filter.keys.Len() > maxNegatedKeys) || isScanCheaper(filter.keys.Len()*lookupNanoseconds, float64(plan.rankCount)):
			plan.pending |= checkFilters
		default:
			values := s.newClause(isNegated)
			for _, term := range s.findTerms(plan, filter) {
				values.lists = append(values.lists, plan.segment.List(term))
			}
			if !plan.addClause(values) {
				return false
			}
		}
	}
	return true
}

func isScanCheaper(nanoseconds int, candidateCount float64) bool {
	return candidateCount*candidateNanoseconds < float64(nanoseconds)
}

// findTerms returns the dictionary entries of a condition's keys. The result is valid until the next call.
func (s *searcher) findTerms(plan *segmentPlan, condition *condition) []*segment.Term {
	target, field, terms := plan.segment.Segment, condition.field.ID, s.terms[:0]
	plan.lookupCount += condition.keys.Len()
	for keys := range slices.Chunk(condition.keys, 8*2*maxBatchLength) {
		for index := range keys.Len() {
			target.PrefetchTerm(entity.TermKey(field, keys.At(index)))
		}
		for index := range keys.Len() {
			if term := target.FindTerm(entity.TermKey(field, keys.At(index))); term != nil {
				terms = append(terms, term)
			}
		}
	}
	s.terms = terms
	return terms
}

// planRange adds the buckets that a filter on a number or timestamp overlaps, or the complement of
// the other buckets if those are smaller. The rows decide within the buckets at the ends.
func (s *searcher) planRange(plan *segmentPlan, filter *condition) bool {
	buckets := plan.segment.Buckets(slices.IndexFunc(s.layout.RangeFields, func(field entity.Field) bool { return field.ID == filter.field.ID }))
	overlaps := func(bucket *segment.Bucket) bool {
		return bucket.Maximum != 0 && filter.overlaps(bucket.Minimum, bucket.Maximum)
	}
	count, head := 0, plan.rankCount
	for index := range buckets {
		if bucket := &buckets[index]; overlaps(bucket) {
			count, head = count+len(bucket.Ranks), min(head, bucket.Head)
		}
	}
	plan.firstRank = max(plan.firstRank, head)
	values := s.newClause(2*count > int(plan.rankCount))
	for index := range buckets {
		if bucket := &buckets[index]; overlaps(bucket) != values.isNegated {
			values.lists = append(values.lists, bucket.List())
		}
	}
	return plan.addClause(values)
}

// planSources queues a cursor for each term of each source. Where the clauses leave so few ranks that
// testing them is cheaper, a source is instead left to the cursor over all of those ranks.
func (s *searcher) planSources(plan *segmentPlan) {
	matchCount := float64(plan.rankCount)
	for _, clause := range plan.clauses {
		matchCount *= float64(clause.count) / float64(plan.rankCount)
	}
	for index := range s.sources {
		if source := &s.sources[index]; source.keys.Len() > 0 {
			plan.segment.PrefetchTerm(entity.TermKey(source.field.ID, source.keys.At(0)))
		}
	}
	scanBoost, queueLength := s.fallbackBoost, len(s.queue)
	for index := range s.sources {
		if source := &s.sources[index]; !s.queueSource(plan, source, matchCount) {
			// The remaining sources have no higher boost, so the same cursor covers them.
			scanBoost = source.boost
			plan.pending |= checkSources
			break
		}
	}
	hasTermCursors := len(s.queue) > queueLength
	if !math.IsInf(scanBoost, -1) {
		s.queueTask(task{plan: plan, boost: scanBoost}, plan.segment.Bound(plan.firstRank)+scanBoost)
	}
	if hasTermCursors {
		for _, clause := range plan.clauses {
			clause.ranks = nil // Many cursors probe the clause, which is faster in its bitmap.
		}
	}
}

func (s *searcher) queueSource(plan *segmentPlan, source *condition, matchCount float64) bool {
	if plan.segment.Bound(plan.firstRank)+source.boost < s.top.threshold {
		return true
	}
	if !source.field.HasTerms() || source.operator != query.OperatorIn || isScanCheaper(source.keys.Len()*lookupNanoseconds, matchCount) {
		return false
	}
	terms := s.findTerms(plan, source)
	if maxListCost := plan.segment.WordCount() * postingNanoseconds; isScanCheaper(len(terms)*maxListCost/8, matchCount) {
		cost := 0
		for _, term := range terms {
			cost += min(int(plan.segment.List(term).Count)*postingNanoseconds, maxListCost)
		}
		if isScanCheaper(cost, matchCount) {
			return false
		}
	}
	for _, term := range terms {
		s.queueTask(task{plan: plan, term: term, boost: source.boost}, plan.segment.Bound(max(term.Head(), plan.firstRank))+source.boost)
	}
	return true
}

// openCursor returns the cursor of a task that has a plan.
func (s *searcher) openCursor(task *task) *cursor {
	plan, opened := task.plan, s.cursors.allocate()
	*opened = cursor{plan: plan, boost: task.boost, clauses: plan.clauses, nextRank: plan.firstRank, chunkLength: minChunkLength, buffer: opened.buffer}
	if task.term != nil {
		list := plan.segment.List(task.term)
		opened.ranks, opened.bitmap, opened.nextRank = list.Ranks, list.Bitmap, max(list.Head, plan.firstRank)
	} else if len(plan.clauses) > 0 && plan.clauses[0].ranks != nil {
		opened.ranks, opened.clauses, opened.chunkLength = plan.clauses[0].ranks, plan.clauses[1:], maxBatchLength
	}
	if opened.isSparse = opened.ranks != nil; opened.isSparse && opened.ranks[0] < plan.firstRank {
		opened.ranks = opened.ranks[findRank(opened.ranks[:min(len(opened.ranks), int(plan.firstRank))], plan.firstRank):]
	}
	return opened
}
