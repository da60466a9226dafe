package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// ReplicaView is a copy of the state of one replica, which the scripted traces print.
type ReplicaView struct {
	State   string // The name of its replicaState.
	UsesLog bool   // It sends its entries to its log replica.
	Streams []StreamView
	Pairs   []PairView
}

// StreamView has the positions of one stream, as in streamState.
type StreamView struct {
	Origin                              stream.Origin
	Floor, Applied, Committed, Appended uint64
	// Confirmed holds the position that each partner has reported as committed.
	Confirmed map[shardmap.NodeID]uint64
}

// PairView is a replica's knowledge of one pair, as in pairState and sealState.
type PairView struct {
	Pair                     shardmap.Pair
	CoveredAsOf              time.Duration
	IsSynchronized, IsSealed bool
}

// InspectReplica returns the state of the node's replica of a shard, or false if it has none of that kind.
func (m *Machine) InspectReplica(id shard.ID, kind shardmap.Kind) (ReplicaView, bool) {
	replica := m.replicas.find(newSlot(id, kind))
	if replica == nil {
		return ReplicaView{}, false
	}
	view := ReplicaView{State: replica.state.String(), UsesLog: slices.ContainsFunc(replica.links, (*link).isFailoverTarget)}
	for _, s := range replica.streams {
		confirmed := map[shardmap.NodeID]uint64{}
		for index, link := range replica.links {
			if link.canAcknowledge {
				confirmed[link.member.Node] = s.remotes[index].committed
			}
		}
		view.Streams = append(view.Streams, StreamView{s.origin, s.floor, s.applied, s.committed, s.appended, confirmed})
	}
	for _, state := range replica.pairs {
		isSealed := slices.ContainsFunc(replica.seals, func(seal sealState) bool { return seal.isSealed && seal.retired.Pair == state.pair })
		view.Pairs = append(view.Pairs, PairView{state.pair, state.coveredAsOf, state.isSynchronized, isSealed})
	}
	return view, true
}
