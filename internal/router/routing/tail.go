package routing

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/api"
)

// A scatter ends with its last reply, so what matters of a node is its tail. A shared machine that is paused for a third of the time
// answers sooner on average than another region does, but a few such nodes make most scatters late, and use up the hedge budget.
// The pauses of the last seconds predict the next ones well. So a wide region also compares replicas by a high quantile of their
// completion time, which it estimates from the squares of their delays. journal/tail-aware-replicas.md has the measurements.
const (
	tailHistoryTime = 2 * time.Second
	// tailPriorWeight is a tenth of a busy node's history. A router with few calls thus keeps them in its region.
	tailPriorWeight = 32
	// A call that takes maxTailDelay has met a stall of its node or a lost packet, which does not predict another.
	maxTailDelay = 50 * time.Millisecond
	// tailFactor is the number of deviations from the mean delay to about the 99th percentile.
	tailFactor = 4
	// minRemoteRouteCount is the number of diverted nodes from which the calls to their replicas wait for a batch, and share frames.
	minRemoteRouteCount = 2
)

// tailHistory sums the squares of what one peer's calls took beyond their mean, or beyond the region's median call if that is longer.
// It is guarded by Tracker.mutex.
type tailHistory struct {
	tickWeight, tickSquares float64
	weight, squares         float64
}

func (h *tailHistory) recordCall(excessDelay time.Duration) {
	excess := float64(max(excessDelay, 0))
	h.tickWeight, h.tickSquares = h.tickWeight+1, h.tickSquares+excess*excess
}

func (h *tailHistory) endTick() {
	decay, scale := 1-TickInterval.Seconds()/tailHistoryTime.Seconds(), min(1, maxTickWeight/h.tickWeight)
	*h = tailHistory{weight: h.weight*decay + h.tickWeight*scale, squares: h.squares*decay + h.tickSquares*scale}
	if h.weight < 1e-6 {
		*h = tailHistory{} // Arithmetic on subnormal numbers is slow.
	}
}

func (h *tailHistory) getMeanSquare() float64 { return h.squares / (h.weight + tailPriorWeight) }

// isAlternativeTo excludes a region that is too far to leave time for a tail of its own. It also excludes
// the home replica for a remote peer, which is called only if that one is not.
func (p *Peer) isAlternativeTo(peer *Peer) bool {
	return p.region.roundTrip <= api.DefaultDeadline/2 && (peer.region.isHome || !p.region.isHome)
}

// findTailGap returns by how much another replica's tail is clearly shorter than peer's, or 0.
// It leaves out the figures of the median node, since a pause of the router delays the replies of all nodes.
func (t *Tracker) findTailGap(peer *Peer, usualDelay time.Duration, usualSquare float64) time.Duration {
	estimateTail := func(p *Peer) time.Duration {
		if p != peer && !p.isAlternativeTo(peer) {
			return time.Hour
		}
		deviation := math.Sqrt(max(p.history.tail.getMeanSquare()-usualSquare, 0))
		return p.region.roundTrip + max(p.history.getMeanDelay()-usualDelay, 0) + time.Duration(tailFactor*deviation)
	}
	if t.batcher.fanOut < minBatchedFanOut || estimateTail(peer) <= peer.region.roundTrip+minLaneTimeout {
		return 0
	}
	return max(t.findGapToBestReplica(peer, estimateTail)-minLaneTimeout, 0)
}
