package routing

import (
	"sync/atomic"
	"time"
)

const (
	// minRouterDelay is how late a call of Advance must be to show that the router did not run.
	minRouterDelay = 5 * time.Millisecond
	// maxExtension is how much of the slack after its deadline a read may then use.
	maxExtension = 6 * time.Millisecond
	// MaxReplyDelay is how long after a call's deadline a Gather can still use its reply.
	MaxReplyDelay = 2 * maxExtension
	// deadlineSlack is how long after its deadline an answer is still on time.
	deadlineSlack = 10 * time.Millisecond
	// maxEarlyFinish bounds how long before its deadline a read gives up overdue calls.
	maxEarlyFinish = 10 * time.Millisecond
	// minCallTime is the least time in which a round of calls is attempted.
	minCallTime = time.Millisecond
	// A pause of minLongPause leaves a backlog, so lateTimeoutFactor then multiplies the timeout of a read while it would be blank.
	minLongPause      = 100 * time.Millisecond
	lateTimeoutFactor = 3
)

// timerDelay describes how late the router has woken its reads. Concurrent updates may be lost.
type timerDelay struct{ peak, mean atomic.Int64 }

// getPeak returns a decaying maximum, which includes the router's recent pauses.
func (d *timerDelay) getPeak() time.Duration { return time.Duration(d.peak.Load()) }

// getDelay returns how long before its deadline a read must finish: the peak, unless most timers are punctual.
// One pause does not predict another, and finishing early makes an answer incomplete.
func (d *timerDelay) getDelay() time.Duration {
	return min(3*time.Duration(d.mean.Load()), d.getPeak(), maxEarlyFinish)
}

func (d *timerDelay) recordDelay(delay time.Duration) {
	if delay > d.getPeak() {
		d.peak.Store(int64(min(delay, minLongPause)))
	}
	if mean := d.mean.Load(); delay >= 0 { // A reply has woken the read otherwise.
		d.mean.Store(mean + (int64(min(delay, maxEarlyFinish))-mean)/16)
	}
}

// recordTick halves the delays in about five ticks.
func (d *timerDelay) recordTick() {
	d.peak.Store(d.peak.Load() * 7 / 8)
	d.mean.Store(d.mean.Load() * 7 / 8)
}

// timing holds what a Gather needs to adapt Read.Start and Read.Timeout to delays of the router itself.
type timing struct {
	initialTimeout  time.Duration
	initialDeadline time.Time
	blankDeadline   time.Time // If it is later than Start + Timeout, it applies while nothing is merged.
	wakeAt          time.Time // When Advance is due.
	lastReplyAt     time.Time // Of the replies since the last Advance.
	hasAdvanced     bool
	isRestarted     bool
}

// recordRouterWait tells Admission how long ago a reply or the timer made this Advance due. Admit has counted the wait for the first one.
func (g *Gather) recordRouterWait(now time.Time) {
	dueAt := g.wakeAt
	if !g.lastReplyAt.IsZero() {
		dueAt = selectEarlier(dueAt, g.lastReplyAt)
	}
	if g.hasAdvanced {
		g.tracker.Admission.recordRouterWait(now.Sub(dueAt))
	}
	g.lastReplyAt, g.hasAdvanced = time.Time{}, true
}

// Deadline returns the time by which the read finishes.
func (g *Gather) Deadline() time.Time {
	deadline := g.Start.Add(g.Timeout)
	if g.blankDeadline.After(deadline) && g.merged.IsEmpty() {
		return g.blankDeadline
	}
	return deadline
}

// getCutoff returns the last time at which a round of calls in the home region can safely start.
func (g *Gather) getCutoff() time.Time { return g.Start.Add(g.Timeout * 4 / 5) }

// getFinishTime returns when the read stops waiting for overdue calls. That precedes
// the deadline by the recent delay of timers, so that the answer is written in time.
func (g *Gather) getFinishTime() time.Time {
	deadline := g.Deadline()
	finishAt := deadline.Add(-min(g.tracker.timerDelay.getDelay(), g.Timeout/5))
	if g.merged.IsEmpty() {
		finishAt = selectLater(finishAt, g.Start.Add(g.Timeout))
	}
	for index := range g.attempts {
		if attempt := &g.attempts[index]; attempt.isPending && attempt.Purpose == PurposeHedge {
			finishAt = selectLater(finishAt, attempt.getReplyDue().Add(g.Timeout/16))
		} else if attempt.isPending {
			finishAt = selectLater(finishAt, attempt.getReplyDue().Add(g.Timeout/4))
		}
	}
	return selectEarlier(deadline, finishAt)
}

// recoverLostTime keeps a delay of the router itself from making the answer blank.
func (g *Gather) recoverLostTime(now time.Time) {
	if g.isRestarted {
		return
	}
	g.blankDeadline = g.initialDeadline.Add(maxExtension)
	switch timeLeft, hasCalls := g.initialDeadline.Sub(now), len(g.attempts) > 0; {
	case timeLeft <= -MaxReplyDelay, timeLeft+deadlineSlack < minCallTime && !hasCalls:
		g.restartRead(now)
	case hasCalls: // Their replies may be waiting in the router's sockets.
	case timeLeft < g.Timeout/4:
		g.Start, g.Timeout = now, min(g.Timeout, max(timeLeft+maxExtension, maxExtension/2), timeLeft+deadlineSlack)
	default:
		g.Start, g.Timeout = now, timeLeft
	}
}

// hasResumedSince reports whether a long pause of the router has ended after start.
func (t *Tracker) hasResumedSince(start time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.resumedAt.After(start)
}

// restartRead gives a read that is late in any case the time that it had left when the router stopped. Its calls have expired.
func (g *Gather) restartRead(now time.Time) {
	g.isRestarted, g.Start, g.Timeout = true, now, min(g.initialTimeout, max(g.initialDeadline.Sub(g.wakeAt), 0)+maxExtension)
	if now.Sub(g.wakeAt) >= minLongPause || g.tracker.hasResumedSince(g.wakeAt.Add(-minLongPause)) {
		g.Timeout, g.blankDeadline = g.initialTimeout, now.Add(lateTimeoutFactor*g.initialTimeout)
	}
	if g.hasCopiedLists {
		g.discardCopiedLists()
	}
	for index := range g.attempts {
		g.attempts[index] = attempt{Call: g.attempts[index].Call}
	}
	g.firstIndex, g.lookupState = len(g.attempts), lookupState{isLookupPending: g.HasViewer}
}
