package routing

import (
	"math"
	"time"
)

const (
	// minAggregatedFanOut is the number of nodes in the home region from which calls go through aggregators.
	minAggregatedFanOut = 16
	// maxAggregatorSilence is the silence after which the nodes of an aggregator's group are called directly.
	maxAggregatorSilence = 4 * time.Millisecond
)

// assignAggregators makes the first node of each group its aggregator. All routers choose the
// same one, so their calls to a node share a connection.
func (r *region) assignAggregators() {
	groupSize := max(8, int(math.Sqrt(float64(len(r.peers)))))
	for index, peer := range r.peers {
		if peer.aggregator = nil; r.isHome && len(r.peers) >= minAggregatedFanOut && index%groupSize != 0 {
			peer.aggregator = r.peers[index-index%groupSize]
		}
	}
}

// chooseAggregator returns nil for a direct call. Only primary calls between responsive nodes are
// forwarded, so that a hedge or a failover never depends on an aggregator.
func (s *scheduler) chooseAggregator(call *Call) *Peer {
	via := call.Peer.aggregator
	if via == nil || !s.tracker.policy.Aggregate || call.Purpose != PurposePrimary || call.IsLookup || !s.IsUniform || call.Peer.unansweredCount >= silenceCount ||
		via.isSilent(s.now, maxAggregatorSilence) || via.isLossy(s.now) || via.breaker.getState(s.now) != BreakerClosed {
		return nil
	}
	return via
}

// GetNextHop returns the peer to which the driver sends the call.
func (c *Call) GetNextHop() *Peer {
	if c.Via != nil {
		return c.Via
	}
	return c.Peer
}
