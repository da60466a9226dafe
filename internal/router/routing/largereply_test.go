package routing

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

func TestLargeRepliesDoNotMoveReadsToAnotherRegion(t *testing.T) {
	for sizeBytes, isExpectedSlow := range map[int]bool{1 << 10: true, 8 << 20: false} {
		m := newModel(t, 1, threeNodes, []time.Duration{0, ms, ms})
		m.runQueries(100, time.Second)
		peer, reply := m.tracker.peers[0], storageapi.QueryReply{}
		reply.Coverage.Serving, reply.Hits.Data = peer.assigned, make([]byte, sizeBytes)
		for range 20 {
			m.tracker.ObserveReply(&Call{Peer: peer, Shards: peer.assigned, SentAt: m.now.Add(-80 * ms)}, &reply, m.now)
			m.tracker.updateDivertedShares()
		}
		if share := peer.history.divertedShare; (share > 0) != isExpectedSlow {
			t.Errorf("after replies of %d bytes in 80 ms, %.2f of the node's reads are diverted", sizeBytes, share)
		}
	}
}
