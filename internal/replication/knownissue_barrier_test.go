package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

func TestKnownIssueCounterSetMissesAnUncommittedEntryWhosePushIsLost(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{})
	origin, remote := nodes.machines[0], nodes.machines[1]
	remote.Submit(nodes.now, &Write{Ops: []Op{{Payload: []byte("op")}}, SentAt: nodes.now, TimeLeft: time.Second})
	remote.peers[0].isMessageDue = true
	remote.Drain(nodes.now, func(*Actions) {}) // Drops the push, and commits nothing.
	write := &Write{Ops: []Op{{SetsCounter: true}}, After: hlc.FromTime(nodes.getTime(0)), SentAt: nodes.now, TimeLeft: time.Minute}
	origin.Submit(nodes.now, write)
	if write.HasPassedBarriers() || remote.replicas[0].ownStream.appended != 1 {
		t.Fatal("expected a barrier at the origin and one entry at its peer")
	}
	for tick := 0; tick < 100 && !write.HasPassedBarriers(); tick++ {
		nodes.now += TickInterval
		for index, sender := range nodes.machines {
			sender.Tick(nodes.now)
			sender.Drain(nodes.now, func(actions *Actions) {
				for _, message := range actions.Messages {
					assertion.RequireNoError(t, nodes.machines[1-index].Receive(nodes.now, sender.options.Self, message.Body))
				}
			})
		}
	}
	var violation error
	if write.HasPassedBarriers() {
		violation = errors.New("the set passed its barrier before the origin applied the peer's earlier entry")
	}
	assertion.ExpectFailure(t, violation)
}
