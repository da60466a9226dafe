package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// maxNegatedKeys is the length of the longest not_in list that becomes a clause.
// A longer one, such as a viewer's blocked creators, is tested on the candidates.
const maxNegatedKeys = 32

// maxTrimmedBuckets is the width, in buckets of average size, of the widest range that becomes one list.
const maxTrimmedBuckets = 4

// The cheapest way to find the matches differs from segment to segment, and most segments never reach the result.
// So segmentPlanner queues a task for each, and chooses its posting lists only when that task runs.
type segmentPlanner struct {
	rowEvaluator

	wordlessState
	traversal
}

// segmentPlan is the way in which a search reads one segment.
type segmentPlan struct {
	segment      *ranking.Segment
	rankCount    uint32
	isOpen       bool
	clauses      []*clause // By ascending count.
	firstRank    uint32    // No lower rank is in all clauses.
	matchRate    float64   // The share of the ranks that is in all clauses, if those are independent.
	postingBits  uint32    // Part of the posting of every match.
	pending      checks
	skippedTerms []uint64 // The ascending dictionary keys that a clause excludes.
	// usesColumns is set while one cursor reads all ranks and takes their boosts from the columns.
	usesColumns bool
	// With lostBoost, no entry from lostRank on can reach the result.
	lostBoost   float64
	lostRank    uint32
	lookupCount int
	words       *wordPlan // Nil unless the search has a query.TextMatch.
}

func (s *segmentPlanner) newPlan(target *ranking.Segment, firstRank uint32) *segmentPlan {
	plan := s.plans.allocate()
	*plan = segmentPlan{
		segment: target, rankCount: uint32(target.Len()), firstRank: firstRank,
		clauses: plan.clauses[:0], matchRate: 1, lostRank: math.MaxUint32,
	}
	return plan
}

// openSegment plans a segment and queues its cursors.
func (s *segmentPlanner) openSegment(plan *segmentPlan) {
	plan.isOpen = true
	if s.defersSegment(plan) || !s.planClauses(plan) {
		return
	}
	if s.isComposed {
		s.planSkippedTerms(plan)
	}
	s.skipEarlierPages(plan)
	// Columns know no weights. A search with a similarity ends sooner if the sources' own cursors have read their matches.
	plan.usesColumns = !s.hasWeights() && !s.approximation.isAllowed && s.sources.hasColumns(&plan.segment.Columns)
	if plan.usesColumns {
		s.queueTask(task{plan: plan, boost: s.sources.maxBoost}, plan.firstRank)
	} else {
		s.queueSources(plan)
	}
}

// planClauses adds the clauses of the text and the filters, and reports whether anything can match.
func (s *segmentPlanner) planClauses(plan *segmentPlan) bool {
	s.timer.chargeTime(segmentNanoseconds + len(s.text.Terms)*lookupNanoseconds)
	if !s.planListedFilter(plan) || !s.planText(plan) || !s.planFilters(plan, s.recordFilters) {
		return false
	}
	return s.planFilters(plan, s.rowFilters) && s.planResidualFilters(plan)
}

// addClause adds a clause whose lists are complete, and reports whether anything can still match.
func (p *segmentPlan) addClause(added *clause) bool {
	p.firstRank = max(p.firstRank, added.finish(int(p.rankCount)))
	if len(added.lists) == 0 && len(added.members) == 0 {
		return added.isNegated
	}
	added.firstWord = int(p.firstRank / 64)
	if len(added.lists) == 1 && !added.isNegated {
		p.postingBits |= added.lists[0].PostingBits
	}
	p.matchRate *= float64(added.count) / float64(p.rankCount)
	position := len(p.clauses)
	for p.clauses = append(p.clauses, added); position > 0 && p.clauses[position-1].count > added.count; position-- {
		p.clauses[position] = p.clauses[position-1]
	}
	p.clauses[position] = added
	return true
}

func (s *segmentPlanner) newClause(isNegated bool) *clause {
	allocated := s.clauses.allocate()
	allocated.reset(isNegated, &s.timer)
	return allocated
}

func (s *segmentPlanner) planText(plan *segmentPlan) bool {
	if !s.planTerms(plan) {
		return false
	}
	return !s.words.isActive() || plan.segment.LacksWords || s.planWords(plan)
}

// planTerms adds the clauses of the words that every match has.
func (s *segmentPlanner) planTerms(plan *segmentPlan) bool {
	if plan.segment.LacksWords && s.hasText() {
		plan.pending, s.hasMetWordless = allChecks, true
		return true
	}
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

func (s *segmentPlanner) planFilters(plan *segmentPlan, filters []condition) bool {
	for index := range filters {
		filter := &filters[index]
		isNegated := filter.operator == query.OperatorNotIn
		switch {
		case !filter.field.HasTerms():
			if filter.field.Type != schema.TypeCounter && !isNegated && !s.planRange(plan, filter) {
				return false
			}
		case filter.operator == query.OperatorRange:
		case isNegated && filter.keys.Len() > maxNegatedKeys, plan.hasTooManyKeys(filter):
			plan.pending |= checkFilters
		default:
			values := s.newClause(isNegated)
			s.finder.addTermLists(values, plan, filter)
			if !plan.addClause(values) {
				return false
			}
		}
	}
	return true
}

// hasTooManyKeys reports whether looking up the keys of filter exceeds maxEnumeratedKeys, or costs more than testing all rows.
func (p *segmentPlan) hasTooManyKeys(filter *condition) bool {
	keyCount := filter.keys.Len()
	return p.lookupCount+keyCount > maxEnumeratedKeys || (keyCount > maxHeadFilterKeys && isScanCheaper(keyCount*lookupNanoseconds, float64(p.rankCount)))
}

func isScanCheaper(nanoseconds int, candidateCount float64) bool {
	return candidateCount*candidateNanoseconds < float64(nanoseconds)
}

func (p *segmentPlan) isSkipped(key uint64) bool {
	_, found := slices.BinarySearch(p.skippedTerms, key)
	return found
}

// planRange adds the buckets that a filter on a number or timestamp overlaps, or the complement of
// the other buckets if those are smaller. The rows decide within the buckets at the ends.
func (s *segmentPlanner) planRange(plan *segmentPlan, filter *condition) bool {
	column := s.layout.FindRangeColumn(filter.field.ID)
	if plan.prefersRows(column, filter) {
		return true
	}
	buckets := plan.segment.Buckets(column)
	count, head := 0, plan.rankCount
	for index := range buckets {
		if bucket := &buckets[index]; filter.mayMatchBucket(bucket) {
			count, head = count+len(bucket.Postings), min(head, bucket.Head)
		}
	}
	plan.firstRank = max(plan.firstRank, head)
	if listedCount := min(count, int(plan.rankCount)-count); isScanCheaper(listedCount*postingNanoseconds, plan.matchRate*float64(plan.rankCount)) {
		return true
	}
	values := s.newClause(2*count > int(plan.rankCount))
	if count > 0 && count*len(buckets) <= maxTrimmedBuckets*int(plan.rankCount) && !values.isNegated {
		values.setTrimmedBuckets(buckets, filter.minimum, filter.maximum)
		return plan.addClause(values)
	}
	for index := range buckets {
		if bucket := &buckets[index]; filter.mayMatchBucket(bucket) != values.isNegated {
			values.lists = append(values.lists, bucket.List())
		}
	}
	return plan.addClause(values)
}

// prefersRows reports whether testing the rows of the matches so far costs less than the clause of a filter on a range column.
// That is the case if there are very few, or if the filter passes nearly all ranks, as the cutoff of a retention does.
func (p *segmentPlan) prefersRows(column int, filter *condition) bool {
	matchCount := p.matchRate * float64(p.rankCount)
	if isScanCheaper(bucketsNanoseconds, matchCount) {
		return true
	}
	passesMostRanks := filter.operator == query.OperatorRange && p.segment.HasMostKeysIn(column, filter.minimum, filter.maximum)
	return passesMostRanks && isScanCheaper(int(p.rankCount)*postingNanoseconds, matchCount)
}

// shouldUsePostings reports whether reading columns has wasted as much time as the posting lists
// of all sources cost, and whether the rest of the cursor's segment would do so again.
func (s *segmentPlanner) shouldUsePostings(scan *cursor) bool {
	remainingCount := float64(scan.plan.rankCount-scan.nextRank) * scan.plan.matchRate
	return s.hasWastedPostingsCost(s.scannedCount*columnNanoseconds) &&
		remainingCount*columnNanoseconds > float64(s.sources.keyCount*lookupNanoseconds)
}

// hasWastedPostingsCost reports whether the sources' posting lists would have proposed the selected
// candidates in less than scanNanoseconds.
func (s *segmentPlanner) hasWastedPostingsCost(scanNanoseconds int) bool {
	return scanNanoseconds > segmentNanoseconds+(s.sources.keyCount+2*s.selectedCount)*cursorNanoseconds
}

// queueSources queues a cursor for each term of each source. Where the clauses leave so few ranks that
// testing them is cheaper, a source is instead left to the cursor over all of those ranks.
func (s *segmentPlanner) queueSources(plan *segmentPlan) {
	if (s.plan.SumsBoosts || s.hasWeights()) && s.queueSumScan(plan) {
		return
	}
	sources := s.sources.conditions
	for index := range sources {
		if source := &sources[index]; source.text == nil {
			plan.segment.PrefetchTerm(entity.TermKey(source.field.ID, source.keys.At(0)))
		}
	}
	scanBoost, firstTask := s.sources.catchAllBoost, len(s.tasks)
	for index := len(sources) - 1; index >= 0; index-- {
		if !s.queueSource(plan, &sources[index]) {
			scanBoost = sources[index].boost // The remaining sources have no higher boost.
			break
		}
	}
	if len(s.tasks) > firstTask {
		for _, clause := range plan.clauses {
			clause.postings = nil // Many cursors probe the clause, which is faster in its bitmap.
		}
	}
	for index := firstTask; index < len(s.tasks); index++ {
		plan.segment.PrefetchList(s.tasks[index].term)
	}
	if !math.IsInf(scanBoost, -1) {
		s.queueTask(task{plan: plan, boost: scanBoost}, plan.firstRank)
	}
}

func (s *segmentPlanner) queueSource(plan *segmentPlan, source *condition) bool {
	if plan.segment.Bound(plan.firstRank)+source.boost < s.top.threshold {
		return true
	}
	if source.text != nil {
		return s.queueTextSource(plan, source)
	}
	matchCount := float64(plan.rankCount) * plan.matchRate
	if !source.field.HasTerms() || s.sources.keyCount > maxEnumeratedKeys || isScanCheaper(source.keys.Len()*lookupNanoseconds, matchCount) {
		return false
	}
	terms := s.finder.findTerms(plan, source)
	if maxListCost := plan.segment.WordCount() * postingNanoseconds; isScanCheaper(len(terms)*maxListCost/8, matchCount) {
		cost := 0
		for _, term := range terms {
			cost += cursorNanoseconds + min(plan.segment.CountRanks(term)*postingNanoseconds, maxListCost)
		}
		if isScanCheaper(cost, matchCount) {
			return false
		}
	}
	for _, term := range terms {
		s.queueTask(task{plan: plan, term: term, boost: source.boost}, max(term.Head(), plan.firstRank))
	}
	return true
}

// skipEarlierPages raises firstRank past the hits of earlier pages if the order of ranks is the
// order of hits, so that paging through a whole collection takes linear time.
func (s *segmentPlanner) skipEarlierPages(plan *segmentPlan) {
	hasBoosts := len(s.sources.conditions) > 0 || s.sources.catchAllBoost != 0 || s.plan.SumsBoosts
	isInRankOrder := s.ranking.HasConstantScores() && !hasBoosts && !s.hasBonus()
	if s.plan.PageAfter == nil || !isInRankOrder {
		return
	}
	for end := plan.rankCount; plan.firstRank+maxBatchLength < end; {
		middle := (plan.firstRank + end) / 2
		if row := s.readCurrentRow(plan.segment, middle, middle+maxBatchLength/2); row != nil &&
			!s.isAfterCursor(s.scorer.Score(s.scorer.Sum(row.Words), &row.Row), row.Record) {
			plan.firstRank = middle
		} else {
			end = middle
		}
	}
}

// readCurrentRow returns the row of the first current entry from rank start to before end, or nil.
func (s *rowEvaluator) readCurrentRow(target *ranking.Segment, start, end uint32) *scoredRow {
	for rank := start; rank < end; rank++ {
		if row := s.readRow(target.Slot(rank)); row != nil && s.ranking.LoadGeneration(row.slot) <= target.Generation {
			return row
		}
	}
	return nil
}
