package routing

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// This file decides when a scheduler hedges a call, and with which priority. hedging.go has the budget.

// chooseHedgeDelay returns how long beyond its round trip a call may take before it is hedged.
func (s *scheduler) chooseHedgeDelay(attempt *attempt) time.Duration {
	timeLeft := s.Timeout - attempt.SentAt.Sub(s.Start)
	if attempt.RoundTrip == 0 && !attempt.isOvertaken() {
		return s.adaptHedgeDelay(attempt, getHedgeDelay(timeLeft), timeLeft)
	}
	return getHedgeDelay(timeLeft)
}

// adaptHedgeDelay fits delay to the replies that have arrived. A call is late after twice the time that nine in ten take.
// One to a node with a long tail is hedged by the time at which the nearest other region would also have that long.
func (s *scheduler) adaptHedgeDelay(attempt *attempt, delay, timeLeft time.Duration) time.Duration {
	usualTime := s.tracker.queueDelay.estimate
	lateDelay := max(delay, min(2*usualTime, timeLeft/2))
	if len(s.tracker.regions) == 1 {
		return lateDelay
	}
	switch spareTime := timeLeft - s.tracker.regions[1].roundTrip - usualTime; {
	case spareTime < 0:
		return lateDelay
	case attempt.Peer.history.hasLongTail:
		return min(max(spareTime-usualTime, min(usualTime, spareTime), time.Microsecond), lateDelay)
	default:
		return max(delay, min(lateDelay, spareTime-usualTime))
	}
}

// waitForStop wakes the read when a silent peer would count as stopped, since the budget may then allow a hedge that it has refused.
func (s *scheduler) waitForStop(peer *Peer) {
	if peer.unansweredCount >= silenceCount {
		s.waitUntil(peer.silentSince.Add(peer.region.roundTrip + s.getSilenceTimeout(peer) + time.Microsecond))
	}
}

// hedgeAttempt asks again for the shards of an overdue attempt. If its peer has answered a later call, only this call or
// its lane has stalled, and that peer is the nearest replica to ask. Otherwise it is asked only if no other replica fits.
func (s *scheduler) hedgeAttempt(overdue *attempt, shards shard.Set) {
	if overdue.hedgeDepth == maxHedgeDepth || (s.isExpensive && !s.isUnresponsive(overdue.Peer)) {
		return
	}
	hedge := dispatch{purpose: PurposeHedge, hedgeDepth: overdue.hedgeDepth + 1, lastTier: tierServing, overdue: &overdue.Call}
	isOvertaken, isUnresponsive := overdue.isOvertaken(), s.isUnresponsive(overdue.Peer)
	isOnlySource := s.isListsOnly || (!s.isLookup && s.merged == s.unproven)
	switch {
	case isUnresponsive:
		hedge.priority = priorityEssential
	case s.isQueued(&overdue.Call):
		s.waitUntil(s.now.Add(minLaneTimeout))
		return
	case isOnlySource && (isOvertaken || !s.tracker.queueDelay.isCongested()):
		hedge.priority = priorityEssential
	case isOvertaken:
		hedge.priority = priorityStalled
	case overdue.Peer.history.hasLongTail:
		hedge.priority = priorityLongTail
	case s.waitUntil(overdue.getReplyDue().Add(2 * s.tracker.queueDelay.estimate)):
		hedge.priority = priorityPrecaution
	default:
		hedge.priority = priorityOverdue
	}
	isStalled := isUnresponsive || isOvertaken && !s.tracker.queueDelay.isCongested()
	s.hasStalledCall = s.hasStalledCall || isStalled
	if !isOvertaken || overdue.Peer.breaker.getState(s.now) != BreakerClosed {
		shards = s.assignShards(shards, hedge)
	}
	hedge.mayRepeat = true
	s.assignShards(shards, hedge)
}

// isQueued reports whether the node of call is still working through the calls before it, or has a lasting queue, in which calls overtake each other.
func (s *scheduler) isQueued(call *Call) bool {
	peer := call.Peer
	isReplying := s.now.Sub(peer.lastReadReplyAt) < minLaneTimeout
	return isReplying && (!peer.newestReadAnswered.After(call.SentAt) || peer.history.getMeanDelay() > lastingQueueDelay)
}

// assessRisk returns the priority of a hedge for a call to peer that is not overdue.
func (s *scheduler) assessRisk(peer *Peer) hedgePriority {
	switch {
	case s.hasStopped(peer):
		return priorityStalled
	case peer.history.hasLongTail, s.isLookup:
		return priorityLongTail
	default:
		return priorityPrecaution
	}
}

// hedgeRemoteAttemptEarly hedges a remote call that is not overdue yet, at the last time at which a third region can still answer.
func (s *scheduler) hedgeRemoteAttemptEarly(attempt *attempt, shards shard.Set) {
	if attempt.RoundTrip == 0 || attempt.Peer.IsRelay {
		return
	}
	farthest := s.tracker.regions[len(s.tracker.regions)-1]
	hedgeAt := s.now.Add(s.timeLeft - farthest.roundTrip - s.Timeout/8)
	// The hedge must not be in the same round as its call.
	if !s.waitUntil(selectLater(hedgeAt, attempt.SentAt.Add(time.Microsecond))) {
		s.assignShards(shards, dispatch{purpose: PurposeHedge, hedgeDepth: maxHedgeDepth, lastTier: tierServing, isRemoteOnly: true, priority: s.assessRisk(attempt.Peer)})
	}
}
