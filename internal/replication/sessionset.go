package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// sessionSet holds the sessions with the nodes that share a shard with this one. Only its own methods change its fields.
type sessionSet struct {
	peers []*peer // In the order of creation.
	byID  map[shardmap.NodeID]*peer
	// messageCount counts the messages to all nodes, so no sequence number of an ended session exceeds it.
	messageCount uint64
}

// find returns nil if there is no session with the node.
func (s *sessionSet) find(id shardmap.NodeID) *peer { return s.byID[id] }

func (s *sessionSet) findOrCreate(now time.Duration, id shardmap.NodeID) *peer {
	if s.byID == nil {
		s.byID = map[shardmap.NodeID]*peer{}
	}
	if s.byID[id] == nil {
		// The node may remember an earlier session with this incarnation, so sequence numbers must not restart.
		s.byID[id] = &peer{id: id, acceptedAt: now, sentSequence: s.messageCount, fetchTimeout: minFetchTimeout}
		s.peers = append(s.peers, s.byID[id])
	}
	return s.byID[id]
}

func (s *sessionSet) countMessage() { s.messageCount++ }

// indexLinks rebuilds each peer's list of links from replicas, and removes the peers that have none.
func (s *sessionSet) indexLinks(replicas []*replica, shardCount int) {
	for _, peer := range s.peers {
		peer.links, peer.linksByKey = peer.links[:0], make([]*link, 4*shardCount)
	}
	for _, replica := range replicas {
		for _, link := range replica.links {
			link.peer.links = append(link.peer.links, link)
			link.peer.linksByKey[newLinkKey(link.getKey().receiverSlot(), replica.slot.kind())] = link
		}
	}
	s.peers = slices.DeleteFunc(s.peers, func(peer *peer) bool {
		if len(peer.links) == 0 {
			peer.abandonFetches()
			delete(s.byID, peer.id)
		}
		return len(peer.links) == 0
	})
}
