package routing

import "github.com/feeddb/feeddb/internal/model/shard"

// SampleNodeShards returns the shards of nodeCount storage nodes of the home region, each of which is equally likely.
// It returns an empty set unless the region has at least twice as many, since calling them all would cost little more.
func (t *Tracker) SampleNodeShards(nodeCount int) (shards shard.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isHomeReplica := func(peer *Peer) bool { return peer.region.isHome && peer.copyIndex == 0 && !peer.assigned.IsEmpty() }
	remainingCount := 0
	for _, peer := range t.peers {
		if isHomeReplica(peer) {
			remainingCount++
		}
	}
	if remainingCount < 2*nodeCount {
		return shards
	}
	for _, peer := range t.peers {
		if !isHomeReplica(peer) {
			continue
		}
		if t.random.IntN(remainingCount) < nodeCount {
			shards, nodeCount = shards.Union(peer.assigned), nodeCount-1
		}
		remainingCount--
	}
	return shards
}
