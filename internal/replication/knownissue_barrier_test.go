package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

func TestKnownIssueCounterSetMissesAnEntryBehindACutLink(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{})
	origin, remote := nodes.machines[0], nodes.machines[1]
	remote.Submit(nodes.now, &Write{Ops: []Op{{Payload: []byte("op")}}, SentAt: nodes.now, TimeLeft: time.Second})
	write := &Write{Ops: []Op{{SetsCounter: true}}, After: hlc.FromTime(nodes.getTime(0)), SentAt: nodes.now, TimeLeft: time.Minute}
	if origin.Submit(nodes.now, write); write.HasPassedBarriers() {
		t.Fatal("expected a barrier at the origin")
	}
	origin.Drain(nodes.now+maxHeartbeatGap+TickInterval, func(*Actions) {})
	var violation error
	if write.HasPassedBarriers() {
		violation = errors.New("the set passed its barrier before the origin applied the silent peer's earlier entry")
	}
	assertion.ExpectFailure(t, violation)
}
