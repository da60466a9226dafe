package search

import "github.com/feeddb/feeddb/internal/engine/index/simd"

// summedCandidateNanoseconds is the cost of reading the row and the record of a candidate, and of finding all of its sources.
const summedCandidateNanoseconds = 250

// queueSumScan queues a sumScan of the current group, unless reading the rows of all its matches costs less.
func (s *segmentPlanner) queueSumScan(plan *segmentPlan) bool {
	matchCount := plan.matchRate * float64(plan.rankCount-min(plan.firstRank, plan.rankCount))
	if s.matcher.keyCount > maxEnumeratedKeys || matchCount*summedCandidateNanoseconds < float64(s.matcher.keyCount*lookupNanoseconds) {
		return false
	}
	planner := sumPlanner{
		query: s.plan, scope: s.scope, valueCounts: s.valueCounts, matcher: &s.matcher, group: s.current, sources: &s.sources,
		target: plan, finder: &s.finder, clauses: &s.clauses, scan: s.sumScans.allocate(),
	}
	if !planner.planScan() {
		return false
	}
	for _, clause := range plan.clauses {
		clause.postings = nil // A window needs its bitmap.
	}
	added := task{plan: plan, boost: s.sources.maxBoost}
	added.cursor = s.openCursor(&added)
	added.cursor.sums, added.cursor.intersectedCount, added.cursor.chunkLength = planner.scan, len(plan.clauses), minWindowWords
	s.queueTask(added, plan.firstRank)
	return true
}

func (s *sourceClassifier) hasWeights() bool { return s.isComposed && s.matcher.hasWeights }

// proposeSums advances a cursor with a sumScan by one window.
func (s *segmentPlanner) proposeSums(cursor *cursor) {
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
