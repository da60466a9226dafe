package routing

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// ListAvoidedNodes returns the storage nodes of the home region for which some reads go to another region.
// With two such nodes a feed can need two remote round trips, one for its viewer and one for the other shards.
func (t *Tracker) ListAvoidedNodes(now time.Time) (avoided []shardmap.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isPreferred := func(peer *Peer) bool {
		servesAllShards := peer.hasReplied() && !peer.isUnreachable && peer.serving == peer.assigned
		return servesAllShards && peer.breaker.getState(now) == BreakerClosed && peer.history.divertedShare < 1
	}
	for _, replicas := range t.replicas {
		for _, peer := range replicas {
			if peer.region.isHome && !slices.ContainsFunc(peer.copies, isPreferred) {
				avoided = append(avoided, peer.ID)
			}
		}
	}
	slices.Sort(avoided)
	return slices.Compact(avoided)
}
