package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// A node that is often paused, or always behind, would use up the hedge budget. So the router keeps each node's recent delays,
// and gives a share of its calls to another region's replica if that one is expected to answer sooner.
//
// The share is a continuous function of a moving average, and moving calls away does not change the delay that a slow machine
// adds. So the load does not return in waves. journal/slow-machines.md has the measurements.
const (
	// historyTime is the time constant of the moving averages.
	historyTime = 500 * time.Millisecond
	// maxTickWeight bounds the weight of one tick's calls, so that a few later calls can outweigh many earlier ones.
	maxTickWeight = 4
	// priorWeight counts as that many calls without delay. One late call of a few is then no evidence, and an old history fades.
	priorWeight = 4
	// A node keeps all its calls while no other replica is expected to answer sooner, and none from maxCompletionGap on.
	maxCompletionGap = 8 * time.Millisecond
	// lastingQueueDelay is the mean delay of a node that is nearly full.
	lastingQueueDelay = 10 * time.Millisecond
	// A node has a long tail if over longTailShare of its calls take over minSilence longer than the region's median.
	longTailShare = 0.02
	// A reply may take transferTimePerByte for each byte beyond usualReplyBytes.
	usualReplyBytes     = 64 << 10
	transferTimePerByte = 50 * time.Nanosecond
)

// delayTotals holds weighted sums over calls.
type delayTotals struct{ weight, delay, lateWeight float64 }

func (t *delayTotals) addScaled(other delayTotals, factor float64) {
	*t = delayTotals{t.weight + other.weight*factor, t.delay + other.delay*factor, t.lateWeight + other.lateWeight*factor}
}

// delayHistory describes how long one peer's calls take beyond the round trip and their execution. It is guarded by Tracker.mutex.
type delayHistory struct {
	tick, recent delayTotals
	tail         tailHistory
	// Invariant: 0 <= divertedShare <= 1. It is the share of reads that prefer another replica.
	divertedShare float64
	hasLongTail   bool
}

// recordReply is recordCall for a call that the peer has answered.
func (h *delayHistory) recordReply(delay, medianDelay time.Duration) {
	h.recordCall(delay, medianDelay)
	if delay < maxTailDelay {
		h.tail.recordCall(delay - max(medianDelay, h.getMeanDelay()))
	}
}

func (h *delayHistory) recordCall(delay, medianDelay time.Duration) {
	h.tick.weight++
	h.tick.delay += float64(min(max(delay, 0), minLongSilence))
	if delay > medianDelay+minSilence {
		h.tick.lateWeight++
	}
}

// estimateTransferTime returns the part of a reply's delay that any replica would have had, and that is no evidence against its node.
func estimateTransferTime(reply *storageapi.QueryReply) time.Duration {
	sizeBytes := len(reply.Hits.Data) + len(reply.Drawn.Hits.Data)
	for _, list := range reply.ViewerLists {
		sizeBytes += len(list)
	}
	return time.Duration(max(sizeBytes-usualReplyBytes, 0)) * transferTimePerByte
}

func (h *delayHistory) endTick() {
	h.tail.endTick()
	h.recent.addScaled(h.recent, -TickInterval.Seconds()/historyTime.Seconds())
	h.recent.addScaled(h.tick, min(1, maxTickWeight/h.tick.weight))
	h.tick = delayTotals{}
	if h.recent.weight < 1e-6 {
		h.recent = delayTotals{} // Arithmetic on subnormal numbers is slow.
	}
}

func (h *delayHistory) getMeanDelay() time.Duration {
	return time.Duration(h.recent.delay / (h.recent.weight + priorWeight))
}

func (h *delayHistory) getLateShare() float64 {
	return h.recent.lateWeight / (h.recent.weight + priorWeight)
}

func findLowerMedian[T cmp.Ordered](values []T) (median T) {
	if slices.Sort(values); len(values) > 0 {
		median = values[(len(values)-1)/2]
	}
	return median
}

// updateDivertedShares ends a tick. Only the delay above that of the home region's median node counts,
// because load that delays all nodes, or the router itself, would only move to the other regions.
func (t *Tracker) updateDivertedShares() {
	delays, lateShares, squares := make([]time.Duration, 0, 64), make([]float64, 0, 64), make([]float64, 0, 64)
	for _, peer := range t.peers {
		peer.history.endTick()
		if peer.region.isHome && !peer.isUnreachable {
			delays, lateShares = append(delays, peer.history.getMeanDelay()), append(lateShares, peer.history.getLateShare())
			squares = append(squares, peer.history.tail.getMeanSquare())
		}
	}
	usualDelay, usualLateShare, usualSquare := findLowerMedian(delays), findLowerMedian(lateShares), findLowerMedian(squares)
	estimateCompletion := func(p *Peer) time.Duration { return p.region.roundTrip + max(p.history.getMeanDelay(), usualDelay) }
	divertedCount := 0
	t.batcher.hasLongTailNode = false
	for _, peer := range t.peers {
		gap := t.findTailGap(peer, usualDelay, usualSquare)
		if peer.history.getMeanDelay() > usualDelay+minLaneTimeout && !t.queueDelay.isCongested() {
			gap = max(gap, t.findGapToBestReplica(peer, estimateCompletion))
		}
		peer.history.divertedShare = min(float64(gap)/float64(maxCompletionGap), 1)
		peer.history.hasLongTail = peer.history.getLateShare() > longTailShare+2*usualLateShare
		t.batcher.hasLongTailNode = t.batcher.hasLongTailNode || (peer.region.isHome && peer.history.hasLongTail)
		if peer.region.isHome && gap > 0 {
			divertedCount++
		}
	}
	t.hasRemoteRoutes.Store(divertedCount >= minRemoteRouteCount)
}

// findGapToBestReplica returns how much sooner the best other replica of peer's first shard answers by estimateTime, or 0.
func (t *Tracker) findGapToBestReplica(peer *Peer, estimateTime func(*Peer) time.Duration) (gap time.Duration) {
	for id := range peer.assigned.All() {
		for _, other := range t.replicas[id] {
			if !other.isUnreachable {
				gap = max(gap, estimateTime(peer)-estimateTime(other))
			}
		}
		break
	}
	return gap
}

// getPreferredShare returns the share of reads for which peer is the first choice among the replicas at its distance.
func (p *Peer) getPreferredShare(now time.Time) float64 {
	return p.breaker.getAdmittedShare(now) * (1 - p.history.divertedShare)
}
