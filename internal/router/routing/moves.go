package routing

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// While a shard or its viewer copy moves, the routers of a region learn of each step at different times. Some read the old node
// and some the new one, so an immediate write fences both.
//
// A new replica first serves with a proof that is newer than its joining. That proof lacks only writes whose origin knew of the move,
// and the origin's reply makes the router wait for that shard map. An old replica is fenced until it has reported a map without it.

// fenceTarget is a node of the home region, as a full replica or, if isCopy is set, as a viewer copy.
type fenceTarget struct {
	peer   *Peer
	isCopy bool
}

// moves is what a Tracker knows about the moves in its home region. It is guarded by Tracker.mutex.
type moves struct {
	mapEpoch uint64
	// targets holds, for each shard, the replicas that are not active, but that a router with another map may read.
	targets [][]fenceTarget
	// unreadPeers holds those of their peers from which this router reads nothing.
	unreadPeers []*Peer
}

// listInactiveMembers returns the members that are joining, or have been replaced and may not know it.
func listInactiveMembers(replicas shardmap.Replicas) []shardmap.Member {
	members := replicas.ListJoiningMembers()
	for _, retired := range replicas.Retired {
		members = append(members, retired.Pair[:]...)
	}
	for _, former := range replicas.Former {
		if !former.IsStopped {
			members = append(members, former.Members[0].Member, former.Members[1].Member)
		}
	}
	return slices.DeleteFunc(members, func(member shardmap.Member) bool {
		if member.Kind == shardmap.KindFull {
			return slices.Contains(replicas.Full, member.Node)
		}
		return slices.Contains(replicas.Log, member.Node)
	})
}

// listUnreadCopies returns the log replicas whose nodes have no full replica. One may not know that it has lost its last, and still serve its viewer copy.
func (t *Tracker) listUnreadCopies(replicas shardmap.Replicas) (members []shardmap.Member) {
	for _, node := range replicas.Log {
		if t.findPeer(node) == nil {
			members = append(members, shardmap.Member{Node: node, Kind: shardmap.KindLog})
		}
	}
	return members
}

// assignMoves follows the assignment of Tracker.peers, and precedes that of Tracker.probed.
func (t *Tracker) assignMoves(shardMap *shardmap.Map) {
	t.moves = moves{mapEpoch: shardMap.Epoch, targets: make([][]fenceTarget, len(shardMap.Shards))}
	for id, replicas := range shardMap.Shards {
		for _, member := range append(listInactiveMembers(replicas), t.listUnreadCopies(replicas)...) {
			if node, _ := shardMap.FindNode(member.Node); node.Region != t.homeRegion {
				continue
			}
			target := fenceTarget{t.ensureFencedPeer(member.Node), member.Kind == shardmap.KindLog}
			if !slices.Contains(t.moves.targets[id], target) {
				t.moves.targets[id] = append(t.moves.targets[id], target)
			}
		}
	}
}

func (t *Tracker) ensureFencedPeer(id shardmap.NodeID) *Peer {
	if peer := cmp.Or(t.findPeer(id), findPeerIn(t.moves.unreadPeers, id)); peer != nil {
		return peer
	}
	peer := cmp.Or(findPeerIn(t.probed, id), &Peer{ID: id})
	peer.assign(shard.Set{})
	peer.region = t.ensureRegion(t.homeRegion)
	t.moves.unreadPeers = append(t.moves.unreadPeers, peer)
	return peer
}

// findPeerIn returns the storage node with id among peers, or nil.
func findPeerIn(peers []*Peer, id shardmap.NodeID) *Peer {
	if index := slices.IndexFunc(peers, func(peer *Peer) bool { return peer.ID == id && !peer.IsRelay }); index >= 0 {
		return peers[index]
	}
	return nil
}
