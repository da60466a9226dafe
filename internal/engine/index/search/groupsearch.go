package search

import (
	"math"
	"math/bits"

	"github.com/feeddb/feeddb/internal/engine/index/head"
)

// This file traverses the groups of a composed plan one after another. groups.go explains their results.

// searchGroups is the search of a ranking for a composed plan.
func (s *searcher) searchGroups(heads *head.Cache) {
	s.sources.conditions = append(s.sources.conditions[:0], s.matcher.conditions...)
	s.sources.prepareFields()
	s.openView(heads)
	if s.head != nil {
		s.openScans()
		s.prepareSummedBounds()
	}
	openedHead := s.head
	for count, index := range s.groupOrder {
		isAttemptDue := count < 8 || bits.OnesCount(uint(count)) == 1 // Each attempt reads the hits of all groups.
		if s.mayOverfill && count > 0 && isAttemptDue {
			s.findPageEnd()
		}
		s.selectGroup(&s.groups[index])
		isComplete := s.traverseGroup()
		s.head = openedHead // A restart bypasses the head for one group only.
		if isComplete || s.timer.chargeTime(cursorNanoseconds+s.sources.keyCount*postingNanoseconds*toInt(s.sources.hasLevels)) {
			return
		}
	}
	s.selectGroup(nil)
	s.searchMemtables()
}

// traverseGroup is searchSegments for the current group. A bound can be far above the boosts that occur, so it evaluates
// candidates at once: waiting until no task has a higher bound would leave it without a threshold for most of its work.
// It returns true if it has completed all groups, with the entities of the memtables.
func (s *searcher) traverseGroup() (isComplete bool) {
	s.beginTraversal()
	s.beginApproximation()
	if s.shouldEstimateThreshold() {
		s.searchHeadByEstimate()
	}
	schedule := newSkipSchedule(s.candidateCount, s.timer.total, s.top.limit)
	for s.hasTask() {
		s.runGroupRound()
		switch {
		case !s.hasTask():
		case s.approximation.isCheckDue():
			s.reconsiderTraversal()
		case s.shouldScanCounters():
			s.selectGroup(nil)
			s.approximation.tail.Loss = math.Inf(1)
			s.scanCounters()
			return true
		case s.isReplanDue():
			s.replanWords()
		case schedule.candidates.advance(s.candidateCount + s.skipper.skippedCount/skipsPerCandidate):
			s.skipMoreTerms(true)
		case schedule.nanoseconds.advance(s.timer.total):
			s.skipMoreTerms(false)
		}
	}
	s.finishApproximation()
	if s.reportsCosts {
		s.reportVisits()
	}
	return false
}

// runGroupRound proposes some candidates, and evaluates all of them.
func (s *traverser) runGroupRound() {
	s.proposeRound(max(s.estimateMissingCount(), s.top.limit/2))
	if s.plan.SumsBoosts && (s.head == nil || s.hasLeftHead) {
		s.lowerSummedBounds(s.proposed.boosted)
		s.lowerSummedBounds(s.proposed.unboosted)
	}
	s.selectCandidates(s.top.threshold)
	s.proposed.reset()
	s.evaluateEligible()
}
