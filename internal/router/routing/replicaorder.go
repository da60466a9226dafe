package routing

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// ReplicaState is what a router last learned about one replica of a shard. A lower one is preferred.
type ReplicaState uint8

// The states.
const (
	ReplicaCurrent ReplicaState = iota
	ReplicaStale
	ReplicaNotServing
)

// ListReachableReplicas returns the reachable full replicas of a shard, by their state and then nearest first, and the state of the first.
func (t *Tracker) ListReachableReplicas(id shard.ID) (nodes []shardmap.NodeID, bestState ReplicaState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if int(id) >= len(t.replicas) {
		return nil, ReplicaNotServing // SetMap has not been called.
	}
	peers := slices.DeleteFunc(slices.Clone(t.replicas[id]), func(peer *Peer) bool { return peer.isUnreachable })
	slices.SortStableFunc(peers, func(a, b *Peer) int {
		return cmp.Or(cmp.Compare(a.getReplicaState(id), b.getReplicaState(id)), slices.Index(t.regions, a.region)-slices.Index(t.regions, b.region))
	})
	bestState = ReplicaNotServing
	for _, peer := range peers {
		nodes, bestState = append(nodes, peer.ID), min(bestState, peer.getReplicaState(id))
	}
	return nodes, bestState
}

func (p *Peer) getReplicaState(id shard.ID) ReplicaState {
	switch {
	case p.current.Contains(id):
		return ReplicaCurrent
	case p.serving.Contains(id):
		return ReplicaStale
	default:
		return ReplicaNotServing
	}
}
