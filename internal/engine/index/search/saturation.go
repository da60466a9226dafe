package search

import "slices"

// A result stays short if its matches have too few values for the cap of each. It then has no threshold, so no estimate can
// end its search, and with a high weight no bound rules out a value either. Such a search first reads the matches of all other
// values. The result is then saturated: a further hit can only replace one of its own value, so it counts as full.

// isShortOfValues reports whether the cap of the values has rejected so many matches that the result may never be full.
func (s *approximator) isShortOfValues() bool {
	return !s.top.isFull() && s.approximation.readCount >= minReadCount && s.top.findLastOfFullValue() != nil
}

// saturateValues makes the current group's result full or saturated, and starts its traversal again.
func (s *approximator) saturateValues() {
	a := &s.approximation
	a.isApplied, a.nextCheckCount = true, noCheck
	s.skipper.skipsEveryFullValue = true
	s.restartInSegments()
	schedule := geometricTrigger{start: s.candidateCount}
	for s.hasTask() && !s.top.isFull() && !s.shouldScanCounters() {
		if schedule.advance(s.candidateCount) {
			s.skipMoreTerms(true)
		}
		s.runGroupRound()
	}
	s.skipper.skipsEveryFullValue, s.skipper.isSaturated = false, !s.hasTask()
	s.updateThreshold()
	s.restartInSegments()
	a.nextCheckCount = a.readCount + 1
}

func (s *approximator) restartInSegments() {
	s.head, s.memtableStart, s.skipper.terms, s.skipper.hasSourceTerms = nil, 0, s.skipper.terms[:0], false
	s.resetTraversal()
	s.queueSegments(nil)
}

// findLastOfFullValue returns the worst hit whose value has reached its cap, or nil.
func (t *topHits) findLastOfFullValue() *hit {
	for index, kept := range slices.Backward(t.hits) {
		if t.valueHits > 0 && int(kept.row.valueRank) == t.valueHits {
			return &t.hits[index]
		}
	}
	return nil
}

// treatAsFull gives a copy of a saturated result the limit and the threshold that apply to the unread entities.
func (t *topHits) treatAsFull() {
	if last := t.findLastOfFullValue(); last != nil && !t.isFull() {
		t.limit = len(t.hits)
		t.setMinScore(max(t.minScore, last.score))
	}
}
