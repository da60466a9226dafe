package routing

import (
	"testing"

	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

func TestTimeoutsCountAsQueueDelayOnlyIfTheNodeReplies(t *testing.T) {
	for _, isReplying := range []bool{false, true} {
		m := newModel(t, 1, threeNodes, farRoundTrips)
		call := &Call{Peer: m.tracker.peers[0], SentAt: m.now}
		call.Peer.recordSend(m.now)
		if isReplying {
			m.tracker.ObserveProbe(call.Peer, &storageapi.HealthReply{}, m.now, m.now.Add(ms))
		}
		timeoutAt := m.now.Add(queryTimeout + MaxReplyDelay)
		m.tracker.ObserveTimeout(call, timeoutAt)
		m.tracker.Tick(timeoutAt, m.policy)
		if m.tracker.queueDelay.isCongested() != isReplying {
			t.Errorf("isReplying = %t: the queue delay is %v", isReplying, m.tracker.queueDelay.estimate)
		}
	}
}
