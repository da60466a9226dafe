package search

import (
	"math"
	"time"
)

// A search that misses its deadline loses all of its shards, and every node would miss it for the same query. So one that
// may be approximate watches its time. That matters while the inverted files are being built, and for a proof that is only preferred.

const (
	// maxTraversalShare is the share of its time after which a search reads only the inverted files, and maxListShare that after which it ends.
	maxTraversalShare = 1.0 / 3
	maxListShare      = 0.6
)

// timeLimit is the time from the start of a search to its deadline. The zero value is unlimited.
type timeLimit struct {
	start    time.Time
	duration time.Duration
}

func newTimeLimit(deadline time.Time) timeLimit {
	if deadline.IsZero() {
		return timeLimit{}
	}
	now := time.Now()
	return timeLimit{now, deadline.Sub(now)}
}

func (l *timeLimit) isSet() bool { return !l.start.IsZero() }

// measureRemaining returns the time until share of the limit is spent.
func (l *timeLimit) measureRemaining(share float64) time.Duration {
	if !l.isSet() {
		return math.MaxInt64
	}
	return time.Duration(share*float64(l.duration)) - time.Since(l.start)
}

func (l *timeLimit) hasSpent(share float64) bool { return l.measureRemaining(share) <= 0 }

func (s *approximator) lacksFilesAndCredit() bool {
	return s.files.areMissing && !s.ranking.HasScanCredit()
}

// isOutOfTime reports whether the search must end its traversals whatever that loses. A top tier's search has no limit: if it fails, the nodes are called.
func (s *approximator) isOutOfTime() bool {
	limit := &s.approximation.timeLimit
	return limit.isSet() && (limit.hasSpent(maxTraversalShare) || s.lacksFilesAndCredit())
}

// abandonProof ends the current group's traversal as soon as no further hit would make its result longer.
// It reports whether the search has such a result.
func (s *approximator) abandonProof() (isFull bool) {
	s.approximation.isAllowed = true
	if s.isShortOfValues() {
		s.saturateValues()
	}
	if !s.top.isFull() {
		return false
	}
	s.searchInvertedFiles()
	if s.hasTask() && s.isOutOfTime() {
		s.dropRankedTasks()
	}
	return true
}
