package routing

import (
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
)

const (
	// The region is congested while more than congestedShare of the calls wait longer than
	// congestionDelay. One slow node, or a minority of stalled calls, stays below that share.
	congestionDelay  = 5 * time.Millisecond
	congestedShare   = 0.6
	minWindowCalls   = 48
	maxWindowTime    = 250 * time.Millisecond
	sheddingHoldTime = 500 * time.Millisecond

	// queryWeight is the weight of a query with the default deadline.
	queryWeight       = 16
	minAdmissionLimit = 6 * queryWeight
	maxAdmissionLimit = 2048 * queryWeight
	// resumeAdmissionLimit applies after a start or a pause, when all waiting requests arrive at once.
	resumeAdmissionLimit = 192 * queryWeight
	// targetLatency is the latency that the admitted queries have under overload.
	targetLatency = 12 * time.Millisecond
)

// congestion counts the delayed calls of the current window.
type congestion struct {
	callCount, delayedCount int
	windowStart             time.Time
	ignoreBefore            time.Time // Calls sent earlier were delayed by a pause of the router.
}

func (c *congestion) recordCall(isDelayed bool) {
	c.callCount++
	if isDelayed {
		c.delayedCount++
	}
}

// load is the verdict on one window.
type load uint8

const (
	loadLight load = iota // Too few calls to judge.
	loadNormal
	loadCongested
)

// closeWindow ends the window if it has enough calls for a verdict, or is too old.
func (c *congestion) closeWindow(now time.Time) (verdict load, isClosed bool) {
	switch {
	case c.callCount < minWindowCalls && now.Sub(c.windowStart) < maxWindowTime:
		return loadLight, false
	case c.callCount < minWindowCalls/2:
		verdict = loadLight
	case float64(c.delayedCount) > congestedShare*float64(c.callCount):
		verdict = loadCongested
	default:
		verdict = loadNormal
	}
	c.callCount, c.delayedCount, c.windowStart = 0, 0, now
	return verdict, true
}

// Admission limits the total weight of the reads in progress. The limit falls while the region is
// congested, so that excess reads are refused at once and the admitted ones finish in time.
// Its exported methods are safe for concurrent use.
type Admission struct {
	limit, inProgress atomic.Int64
	completed         atomic.Int64 // Weight released in the current window.
	hasRefused        atomic.Bool  // In the current window.

	// Guarded by Tracker.mutex.
	windowStart, lastRefusal time.Time
	wasCongested             bool
}

// Admit reports whether a read may start. It needs nothing from the request, so a refusal is cheap.
func (a *Admission) Admit() bool {
	if a.inProgress.Load() < a.limit.Load() {
		return true
	}
	a.hasRefused.Store(true)
	return false
}

// Begin counts an admitted read, and returns the weight to pass to End.
// A read with a long deadline tolerates a longer queue, so it weighs less.
func (a *Admission) Begin(deadline time.Duration) (weight int64) {
	weight = min(max(int64(queryWeight*api.DefaultDeadline/deadline), 1), queryWeight)
	a.inProgress.Add(weight)
	return weight
}

// End records that a read has finished.
func (a *Admission) End(weight int64) {
	a.inProgress.Add(-weight)
	a.completed.Add(weight)
}

func (a *Admission) adjustLimit(now time.Time, isCongested bool) {
	limit, completed, hasRefused := a.limit.Load(), a.completed.Swap(0), a.hasRefused.Swap(false)
	switch {
	case isCongested && a.wasCongested:
		// By Little's law, this much concurrency sustains the window's throughput at targetLatency.
		sustainable := int64(float64(completed) * targetLatency.Seconds() / max(now.Sub(a.windowStart), TickInterval).Seconds())
		limit = min(limit, max(sustainable, min(limit/2, 2*a.inProgress.Load())))
	case isCongested: // A single congested window can be a burst or a pause.
	case hasRefused:
		limit += limit/16 + queryWeight/2
	case !a.isShedding(now):
		limit *= 2
	}
	if hasRefused {
		a.lastRefusal = now
	}
	a.windowStart, a.wasCongested = now, isCongested
	a.limit.Store(min(max(limit, minAdmissionLimit), maxAdmissionLimit))
}

func (a *Admission) isShedding(now time.Time) bool { return now.Sub(a.lastRefusal) < sheddingHoldTime }
