package search

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
)

// Estimated costs. They choose between strategies and space the readings of the clock.
const (
	postingNanoseconds   = 2
	probeNanoseconds     = 8
	columnNanoseconds    = 16
	lookupNanoseconds    = 25
	cursorNanoseconds    = 80
	candidateNanoseconds = 80
	bucketsNanoseconds   = 1500 // Of reading the limits of a column's buckets.
	segmentNanoseconds   = 3000
	// memtableCandidateNanoseconds includes reading the record, and matching it against the sources.
	memtableCandidateNanoseconds = 250
	// elementsPerNanosecond is the speed at which vector instructions read postings or bitmap words.
	elementsPerNanosecond = 2
)

const (
	clockNanoseconds = 50_000 // The estimated work between two readings of the clock.
	yieldInterval    = 200 * time.Microsecond
)

// timer enforces Scope.Deadline and calls Scope.Yield. A short search never reads the clock.
type timer struct {
	scope              *query.Scope
	total, lastReading int // The estimated work so far, and at the last reading of the clock.
	lastYield          time.Time
	hasExpired         bool
}

// chargeTime records estimated work, and reports whether the deadline has passed.
func (t *timer) chargeTime(nanoseconds int) bool {
	t.total += nanoseconds
	if t.total-t.lastReading >= clockNanoseconds {
		t.readClock()
	}
	return t.hasExpired
}

// yieldNow precedes one step that takes longer than yieldInterval.
func (t *timer) yieldNow() {
	t.lastYield = time.Now().Add(-yieldInterval)
	t.readClock()
}

func (t *timer) readClock() {
	t.lastReading = t.total
	now := time.Now()
	switch {
	case !t.scope.Deadline.IsZero() && now.After(t.scope.Deadline):
		t.hasExpired = true
	case t.lastYield.IsZero():
		t.lastYield = now
	case t.scope.Yield != nil && now.Sub(t.lastYield) >= yieldInterval:
		t.scope.Yield()
		t.lastYield = time.Now()
	}
}
