package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// summedCandidateNanoseconds is the cost of reading the row and the record of a candidate, and of finding all of its sources.
const summedCandidateNanoseconds = 250

// queueSumScan queues a sumScan of the current group, unless reading the rows of all its matches costs less.
func (s *searcher) queueSumScan(plan *segmentPlan) bool {
	matchCount := plan.matchRate * float64(plan.rankCount-min(plan.firstRank, plan.rankCount))
	if s.matcher.keyCount > maxEnumeratedKeys || matchCount*summedCandidateNanoseconds < float64(s.matcher.keyCount*lookupNanoseconds) {
		return false
	}
	scan := s.sumScans.allocate()
	scan.reset(s.computeConstantBoost(), s.sources.maxBoost, plan.postingBits)
	if !s.planGroupRanks(scan, plan) {
		return false
	}
	candidateRate := plan.matchRate
	if scan.hasGroup {
		candidateRate *= min(float64(scan.group.rankCount)/float64(plan.rankCount), 1)
	}
	s.planAddends(scan, plan)
	if !scan.finish(plan.segment.WordCount()) || !scan.isCheaperThanRows(candidateRate) {
		return false
	}
	for _, clause := range plan.clauses {
		clause.postings = nil // A window needs its bitmap.
	}
	added := task{plan: plan, boost: s.sources.maxBoost}
	added.cursor = s.openCursor(&added)
	added.cursor.sums, added.cursor.intersectedCount, added.cursor.chunkLength = scan, len(plan.clauses), minWindowWords
	s.queueTask(added, plan.firstRank)
	return true
}

func (s *searcher) hasWeights() bool { return s.isComposed && s.matcher.hasWeights }

// getAddedBoost returns what a source adds in a sumScan. Without summed boosts, the sum of the positive ones bounds the highest.
func (s *searcher) getAddedBoost(position int) float64 {
	if boost := s.getSource(position).Boost; boost > 0 || s.plan.SumsBoosts {
		return boost
	}
	return 0
}

// computeConstantBoost returns the bound of the sources that have no posting lists.
func (s *searcher) computeConstantBoost() float64 {
	boost := s.matcher.testedBoost
	for _, position := range s.matcher.testedPositions {
		if source := s.getSource(position); source.Operator == query.OperatorAll {
			boost += s.getAddedBoost(position) - source.Boost
		}
	}
	return boost
}

// planGroupRanks gives scan the ranks that match a source of the current group, unless the sums bound the others as well. It returns false if posting lists cannot tell them.
func (s *searcher) planGroupRanks(scan *sumScan, plan *segmentPlan) (isExact bool) {
	catchAllBoost := s.sources.catchAllBoost
	if catchAllBoost >= 0 || (s.plan.SumsBoosts && !math.IsInf(catchAllBoost, -1)) {
		return true
	}
	if slices.ContainsFunc(s.sources.conditions, func(source condition) bool { return !source.field.HasTerms() }) {
		return false
	}
	scan.hasGroup, scan.catchAllBoost = true, catchAllBoost
	for index := range s.sources.conditions {
		source := &s.sources.conditions[index]
		for key, list := range s.findLists(plan, source) {
			if source.field != s.top.valueField {
				key = 0
			}
			scan.group.addList(valueList{list, key}, plan.segment.WordCount())
		}
	}
	return true
}

// planAddends gives scan the sources that an entity of the current group can match.
func (s *searcher) planAddends(scan *sumScan, plan *segmentPlan) {
	m, positions := &s.matcher, s.current.positions
	for index, position := range m.positions {
		source, boost := &m.conditions[index], s.getAddedBoost(position)
		switch {
		case position < positions[0] || boost == 0 || source.operator == query.OperatorText:
		case !source.field.HasTerms():
			scan.minBoost += max(boost, 0)
		case s.getSource(position).IsWeighted:
			s.planWeights(scan, plan, source, s.getSource(position))
		case position == positions[0] && len(positions) == 1: // Every rank of the group has it.
			scan.minBoost += boost
		case boost > 0 && source.hasDisjointLists():
			for key, list := range s.findLists(plan, source) {
				scan.addends.addList(addendList{List: list, key: key, boost: boost, field: source.field.ID}, s.getMaxValues(source.field))
			}
		default:
			ranks := s.newClause(false)
			s.addTermLists(ranks, plan, source)
			scan.deferBoost(ranks, boost)
		}
	}
}

// planWeights adds the keys that have positive weights. Leaving out the others, and the clamp of their sum, only raises the bound.
func (s *searcher) planWeights(scan *sumScan, plan *segmentPlan, resolved *condition, source *query.Source) {
	weights := s.scope.ResolveWeights(&source.Condition)
	for key, list := range s.findLists(plan, resolved) {
		index, _ := resolved.keys.Search(key)
		if gain := weights.GetWeight(index).ComputeGain(source.Boost); gain > 0 {
			scan.addends.addList(addendList{List: list, key: key, boost: gain, field: source.Field}, s.getMaxValues(resolved.field))
		}
	}
}

// hasDisjointLists reports whether no entity has two of the condition's keys.
func (c *condition) hasDisjointLists() bool {
	return c.field.Type != schema.TypeKeywords || c.keys.Len() == 1
}

// getMaxValues returns the number of keys that an entity other than an outlier can have in field.
func (s *searcher) getMaxValues(field *entity.Field) int {
	switch count := s.valueCounts[field.ID]; {
	case field.Type != schema.TypeKeywords:
		return 1
	case count == math.MaxUint8 || !s.plan.SumsBoosts: // Only a search with summed boosts reads the outliers.
		return math.MaxInt32
	default:
		return max(int(count), 1)
	}
}

// proposeSums advances a cursor with a sumScan by one window.
func (s *searcher) proposeSums(cursor *cursor) {
	earlierCount, scratch := s.proposed.count(), &s.scratch
	window, nanoseconds := cursor.sums.readWindow(cursor, s.top.threshold, &s.skipper.fullValues, scratch)
	start, words := window.start, window.words
	s.timer.chargeTime(nanoseconds)
	for offset := 0; offset < len(words); {
		count, readCount := simd.ListBits(scratch.ranks[:], words[offset:], uint32(64*(start+offset)), 3*maxTargetMatchCount)
		for _, rank := range s.filterByCounters(cursor, scratch.ranks[:count]) {
			sum := simd.AddSaturating(window.sums[rank-window.getFirstRank()], window.assumedWeight)
			s.proposed.add(candidate{cursor.segment.Bound(rank) + cursor.sums.getBoost(sum), rank, cursor.index})
		}
		offset += readCount
	}
	cursor.nextRank = uint32(64 * (start + len(words)))
	if s.proposed.count()-earlierCount < maxWindowMatches {
		cursor.chunkLength = min(2*cursor.chunkLength, maxWindowWords)
	}
}
