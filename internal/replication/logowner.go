package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// ErrLogOfAnotherNode means that a node was started on another node's log.
var ErrLogOfAnotherNode = errors.New("the log belongs to another node")

// CheckLogOwner follows Recover. It fails if the log has all replicas that shardMap gives to another node, and lacks one that this node's
// own log would have at any age: one that it has had since before the newest logged replica joined.
func (m *Machine) CheckLogOwner(shardMap *shardmap.Map) error {
	var loggedEpoch uint64
	for _, replica := range m.replicas.all {
		if replica.isLogged && replica.joinEpoch != divergedJoinEpoch {
			loggedEpoch = max(loggedEpoch, replica.joinEpoch)
		}
	}
	lacksOwnReplica, hasAllReplicas := false, map[shardmap.NodeID]bool{}
	for id, layout := range shardMap.Shards {
		for _, member := range layout.Members() {
			replica, joinEpoch := m.replicas.find(newSlot(shard.ID(id), member.Kind)), layout.JoinEpoch(member)
			hasEarlierReplicas, found := hasAllReplicas[member.Node]
			isInLog := replica != nil && replica.isLogged && replica.joinEpoch == joinEpoch
			isExpected := member.Node == m.options.Self && joinEpoch <= loggedEpoch
			hasAllReplicas[member.Node] = (hasEarlierReplicas || !found) && isInLog
			lacksOwnReplica = lacksOwnReplica || isExpected && replica == nil
		}
	}
	for _, node := range shardMap.Nodes {
		if lacksOwnReplica && hasAllReplicas[node.ID] {
			return fmt.Errorf("%w: it has the replicas of node %s, but this is node %s", ErrLogOfAnotherNode, node.ID, m.options.Self)
		}
	}
	return nil
}

// CheckLogMatchesStore follows Recover and precedes RecoverApplied. applied holds the store's version vectors, which keep every
// origin for good. It fails if the log has entries, shares no origin with them, and ends before the store's latestWrite.
// A store that was filled from snapshots also shares none with its own log until a checkpoint, but that log has the later clock.
func (m *Machine) CheckLogMatchesStore(applied []stream.Vector, latestWrite hlc.Timestamp) error {
	loggedOrigins := map[stream.Origin]bool{}
	for _, replica := range m.replicas.all {
		for _, logged := range replica.streams {
			loggedOrigins[logged.origin] = true
		}
	}
	for _, position := range slices.Concat(applied...) {
		if loggedOrigins[position.Origin] {
			return nil
		}
	}
	if len(loggedOrigins) == 0 || m.timekeeper.clock.Last() >= latestWrite {
		return nil
	}
	return fmt.Errorf("%w: it shares no stream with the store, and ends at %v, before the store's write at %v", ErrLogOfAnotherNode, m.timekeeper.clock.Last().Time().UTC(), latestWrite.Time().UTC())
}
