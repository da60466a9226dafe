package routing

import "time"

const (
	// The region is congested while the latest replies of more than congestedShare of its reachable nodes
	// waited over a third of the allowed latency. One slow node, or a minority of stalled calls, is not congestion.
	congestedShare = 0.6
	// delayMemoryTime defines the latest replies. A call on an idle lane can pass a queue, so one is not enough.
	delayMemoryTime = 2 * time.Millisecond
	// delayExpiryTime is the age at which a node's last reply says nothing about its queue.
	delayExpiryTime = 100 * time.Millisecond
)

// recordQueueDelay decides whether a node of the home region has a queue. Its latest replies show that first, but may all
// have passed the queue on idle lanes. The mean shows it then. Stalled calls time out, and so do not raise the mean.
func (t *Tracker) recordQueueDelay(call *Call, delay time.Duration, isOverloaded bool, now time.Time) {
	peer, allowedLatency := call.Peer, t.Admission.getAllowedLatency()
	peer.meanDelay, peer.lastReadReply = peer.meanDelay+(delay-peer.meanDelay)/16, now
	if !(peer.isLossy(now) && call.isOvertaken()) {
		t.hedging.recordDelay(delay)
		if isOverloaded || delay > allowedLatency/3 {
			peer.lastDelayedReply = now
		}
	}
	isDelayed := now.Sub(peer.lastDelayedReply) < delayMemoryTime || isEnabled("mean_delay") && peer.meanDelay > allowedLatency/4
	if peer.isDelayed == isDelayed || t.findPeer(peer.ID) != peer {
		return
	}
	peer.isDelayed = isDelayed
	if isDelayed {
		t.delayedCount++
	} else {
		t.delayedCount--
	}
	t.updateCongestion()
}

// countDelayedPeers first discards expired delays.
func (t *Tracker) countDelayedPeers(now time.Time) {
	t.delayedCount, t.homeCount = 0, 0
	for _, peer := range t.peers {
		if now.Sub(peer.lastReadReply) > delayExpiryTime {
			peer.isDelayed, peer.meanDelay = false, 0
		}
		if peer.isDelayed {
			t.delayedCount++
		}
		if peer.region.isHome && !peer.isUnreachable {
			t.homeCount++
		}
	}
	t.updateCongestion()
}

func (t *Tracker) updateCongestion() {
	t.Admission.isHalfDelayed.Store(isEnabled("half_delayed") && 2*t.delayedCount >= max(t.homeCount, 1))
	t.Admission.setCongested(isEnabled("congestion_vote") && float64(t.delayedCount) > congestedShare*float64(t.homeCount))
}

// leaveAdmission decides which part of the read's time counts against the allowed latency.
//
// Without congestion at most half of sustainedLatency does, whether the read stalled or was expensive, so the limit grows
// until nothing is refused. With it no call counts as stalled, because queued calls look alike.
// Half of the nodes suffice for that, since the queue of two overloaded copies moves between them.
func (g *Gather) leaveAdmission(now time.Time) {
	admission, idleTime := &g.tracker.Admission, g.maxRoundTrip+g.batchWait
	if !admission.isRecentlyCongested() && !admission.isHalfDelayed.Load() && len(g.attempts) > 0 {
		idleTime = max(idleTime, now.Sub(g.attempts[0].SentAt)-sustainedLatency/2)
	}
	admission.scattered.Add(-g.scatterWeight)
	if g.result.IsRefused {
		admission.inProgress.Add(-g.weight) // It adds nothing to the throughput.
	} else if isEnabled("abandoned_reads") && g.merged.IsEmpty() && now.Sub(g.Start) > burstLatency && admission.hasQueue() {
		admission.abandonRead(g.weight)
	} else {
		admission.endRead(g.weight, idleTime)
	}
	g.weight, g.scatterWeight = 0, 0
}

// hasRegionTimedOut reports whether no node answered a finished read. It ignores reads that can time out
// in a healthy region: those that depend on one node, are expensive or have a short deadline.
func (g *Gather) hasRegionTimedOut() bool {
	return g.result.Reasons&ReasonTimeout != 0 && g.merged.IsEmpty() && g.IsUniform && !g.ViewerRequired && !g.isExpensive && g.initialTimeout > burstLatency
}
