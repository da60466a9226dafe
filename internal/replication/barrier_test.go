package replication

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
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
		if len(origin.writes.delayed) > 0 {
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

func TestAnswerToABarrierCarriesEveryPush(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{})
	origin, remote := nodes.machines[0], nodes.machines[1]
	deliverMessages := func(sender, receiver *Machine) {
		sender.Drain(nodes.now, func(actions *Actions) {
			for _, message := range actions.Messages {
				if err := receiver.Receive(nodes.now, sender.options.Self, message.Body); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
	for range 2 { // The second write is within pushInterval of the first.
		remote.Submit(nodes.now, &Write{Ops: []Op{{Payload: []byte("op")}}, SentAt: nodes.now, TimeLeft: time.Second})
		remote.sessions.peers[0].isMessageDue = true
		deliverMessages(remote, origin)
	}
	origin.Submit(nodes.now, &Write{Ops: []Op{{SetsCounter: true}}, After: hlc.FromTime(nodes.getTime(0)), SentAt: nodes.now, TimeLeft: 3 * time.Second})
	deliverMessages(origin, remote)
	deliverMessages(remote, origin)
	if actual := origin.replicas.all[0].links[0].pushedStream.getLastReceived(); actual != 2 {
		t.Errorf("getLastReceived = %d after the answer, expected 2", actual)
	}
}

func TestCounterSetAwaitsAnUncommittedEntryWhosePushIsLost(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{})
	origin, remote := nodes.machines[0], nodes.machines[1]
	for range 2 { // The first entry is in the batch that is being logged, and the second in the next one.
		remote.Submit(nodes.now, &Write{Ops: []Op{{Payload: []byte("op")}}, SentAt: nodes.now, TimeLeft: time.Second})
		remote.sessions.peers[0].isMessageDue = true
		remote.Drain(nodes.now, func(*Actions) {}) // Drops the push, and commits nothing.
		nodes.now += lazyCommitInterval
		remote.TakeBatch(PipelineLive)
	}
	write := &Write{Ops: []Op{{SetsCounter: true}}, After: hlc.FromTime(nodes.getTime(0)), SentAt: nodes.now, TimeLeft: time.Minute}
	origin.Submit(nodes.now, write)
	if write.HasPassedBarriers() || remote.replicas.all[0].ownStream.appended != 2 || !remote.pipelines[PipelineLive].isLogging {
		t.Fatal("expected a barrier at the origin, and 2 entries and a commit in progress at its peer")
	}
	for range 100 {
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
	if write.HasPassedBarriers() {
		t.Fatal("the set passed its barrier before the origin applied the peer's earlier entries")
	}
	batch := origin.TakeBatch(PipelineLive)
	origin.Commit(nodes.now, batch)
	origin.FinishBatch(nodes.now, batch)
	origin.Drain(nodes.now, func(*Actions) {})
	if applied := origin.replicas.all[0].getStream(remote.replicas.all[0].origin).applied; applied != 2 || !write.HasPassedBarriers() {
		t.Errorf("applied = %d and HasPassedBarriers = %t after the origin's commit, expected 2 and true", applied, write.HasPassedBarriers())
	}
}
