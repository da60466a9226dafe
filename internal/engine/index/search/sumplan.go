package search

import (
	"math"
	"slices"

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
	required, isExact := s.planGroupRanks(plan)
	if !isExact {
		return false
	}
	candidateRate := plan.matchRate
	if required != nil {
		required.finish(int(plan.rankCount))
		candidateRate *= float64(required.count) / float64(plan.rankCount)
	}
	scan := s.sumScans.allocate()
	s.planAddends(scan, plan, required)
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

// planGroupRanks returns the ranks that match a source of the current group, or nil for all ranks.
// isExact is false if posting lists cannot tell them.
func (s *searcher) planGroupRanks(plan *segmentPlan) (ranks *clause, isExact bool) {
	if !math.IsInf(s.sources.catchAllBoost, -1) {
		return nil, true
	}
	if slices.ContainsFunc(s.sources.conditions, func(source condition) bool { return !source.field.HasTerms() }) {
		return nil, false
	}
	ranks = s.newClause(false)
	for index := range s.sources.conditions {
		s.addTermLists(ranks, plan, &s.sources.conditions[index])
	}
	return ranks, true
}

// planAddends resets scan to the sources that an entity of the current group can match. required is the result of planGroupRanks.
func (s *searcher) planAddends(scan *sumScan, plan *segmentPlan, required *clause) {
	m, positions := &s.matcher, s.current.positions
	scan.reset(m.testedBoost, s.sources.maxBoost)
	scan.required = required
	for index, position := range m.positions {
		source, boost := &m.conditions[index], s.getSource(position).Boost
		switch {
		case position < positions[0] || boost == 0 || source.operator == query.OperatorText:
		case !source.field.HasTerms():
			scan.minBoost += max(boost, 0)
		case position == positions[0] && len(positions) == 1: // Every rank of required has it.
			scan.minBoost += boost
		default:
			ranks := s.newClause(false)
			s.addTermLists(ranks, plan, source)
			scan.addBoost(ranks, source.field.Type != schema.TypeKeywords, boost)
		}
	}
}

// proposeSums advances a cursor with a sumScan by one window.
func (s *searcher) proposeSums(cursor *cursor) {
	start, earlierCount, scratch := int(cursor.nextRank/64), s.proposed.count(), &s.scratch
	words := scratch.words[:min(cursor.chunkLength, cursor.segment.WordCount()-start)]
	cursor.intersectWords(words, start)
	assumedWeight, nanoseconds := cursor.sums.selectRanks(words, start, cursor.segment.Bound(cursor.nextRank), s.top.threshold, &scratch.sumScratch)
	s.timer.chargeTime(nanoseconds)
	for offset := 0; offset < len(words); {
		count, readCount := simd.ListBits(scratch.ranks[:], words[offset:], uint32(64*(start+offset)), 3*maxTargetMatchCount)
		for _, rank := range s.filterByCounters(cursor, scratch.ranks[:count]) {
			sum := simd.AddSaturating(scratch.sums[int(rank)-64*start], assumedWeight)
			s.proposed.add(candidate{cursor.segment.Bound(rank) + cursor.sums.getBoost(sum), rank, cursor.index})
		}
		offset += readCount
	}
	cursor.nextRank = uint32(64 * (start + len(words)))
	if s.proposed.count()-earlierCount < maxWindowMatches {
		cursor.chunkLength = min(2*cursor.chunkLength, maxWindowWords)
	}
}
