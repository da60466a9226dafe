package replication

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

func TestSlowLogDivertsACounterSetBeforeItsBarrierTimesOut(t *testing.T) {
	for _, isSlowAtSubmit := range []bool{true, false} {
		nodes := startClockedNodes(t, [2]time.Duration{})
		origin := nodes.machines[0]
		slowDownLog := func() {
			pipeline := &origin.pipelines[PipelineLive]
			pipeline.committedAt, pipeline.commitTime = nodes.now, 2*time.Second
			origin.reportLogSpeed()
		}
		if isSlowAtSubmit {
			slowDownLog()
		}
		write := &Write{Ops: []Op{{SetsCounter: true}}, After: hlc.FromTime(nodes.getTime(0)), SentAt: nodes.now, TimeLeft: 3 * time.Second}
		origin.Submit(nodes.now, write)
		slowDownLog()
		origin.Drain(nodes.now, func(*Actions) {})
		if len(origin.delayedWrites) > 0 {
			t.Fatalf("isSlowAtSubmit %t: the write still waits for its barrier", isSlowAtSubmit)
		}
		origin.pipelines[PipelineLive].commitTime = 0 // A log that is fast again must not let the set skip its barrier.
		origin.Submit(nodes.now, write)
		if failures := write.Reply.Failures; len(failures) != 1 || failures[0].Code != api.CodeOverloaded {
			t.Errorf("isSlowAtSubmit %t: failures = %+v, expected %q", isSlowAtSubmit, failures, api.CodeOverloaded)
		}
	}
}

func TestStalledCommitEndsTheBarrierOfACounterSet(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{})
	origin := nodes.machines[0]
	origin.pipelines[PipelineLive].taken = []*Batch{{takenAt: nodes.now - 2*time.Second}}
	write := &Write{Ops: []Op{{SetsCounter: true}}, After: hlc.FromTime(nodes.getTime(0)), SentAt: nodes.now, TimeLeft: 3 * time.Second}
	origin.Submit(nodes.now, write)
	if hasEnded := origin.advanceBarriers(write); !hasEnded || write.HasPassedBarriers() {
		t.Errorf("advanceBarriers = %t and HasPassedBarriers = %t, expected true and false", hasEnded, write.HasPassedBarriers())
	}
}
