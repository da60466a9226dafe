package replication

import (
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// SetBlockedPeers sets the nodes that copy no new shard, because they lack memory or disk space.
func (g *logRetainer) SetBlockedPeers(nodes []shardmap.NodeID) { g.blockedPeers = nodes }

// isCopyBlocked reports whether the member of link has never reported a freshness proof, and its node copies nothing.
func (g *logRetainer) isCopyBlocked(link *link) bool {
	return link.status.currentAsOf <= 0 && slices.Contains(g.blockedPeers, link.member.Node)
}

// CountStoredShards returns the number of full replicas that have applied an entry or a snapshot.
func (m *Machine) CountStoredShards() (count int) {
	for _, replica := range m.replicas.all {
		if replica.isFull() && slices.ContainsFunc(replica.streams, func(s *streamState) bool { return s.applied > 0 }) {
			count++
		}
	}
	return count
}
