package simulation

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const slowCommitDelay = 500 * time.Millisecond

// startSlowLog returns a node whose commits are slow and follow each other, and the origin of the writes that it turns away.
func (w *world) startSlowLog() (home, origin *node) {
	home, _, _, _ = w.startOneShard(time.Hour)
	origin = w.findNode("b0")
	w.runUntil(settlingTime)
	home.commitDelay = slowCommitDelay
	for range 10 {
		w.submitAndRequireAcknowledgement(origin, 0, w.createOp(w.history.entities[0], 0))
		w.runUntil(w.now + slowCommitDelay/4)
	}
	return home, origin
}

// measureFence returns how long a fence for the writes of origin takes at home.
func (w *world) measureFence(home, origin *node) time.Duration {
	startedAt, hasEnded := w.now, false
	request := storageapi.FenceRequest{Origin: origin.ID, Shards: shard.SetOf(0)}
	home.process.run(func() { home.process.beginFence(request.AppendTo(nil), func([]byte) { hasEnded = true }) })
	for !hasEnded {
		w.runUntil(w.now + time.Millisecond)
	}
	return w.now - startedAt
}

func TestFenceDoesNotWaitForASlowLog(t *testing.T) {
	runScript(t, func(w *world) {
		home, origin := w.startSlowLog()
		for range 20 {
			written := w.createOp(w.history.entities[0], 0)
			w.submitAndRequireAcknowledgement(origin, 0, written)
			elapsed, coverage := w.measureFence(home, origin), home.process.getCoverage()
			if hasOp := written.isIn(home.process.store.Applied(0)); elapsed > slowCommitDelay/2 || !hasOp || coverage.Stale.Contains(0) {
				w.failf("read your writes", "the fence of op %d took %v, with hasOp = %t and the stale shards %v", written.index, elapsed, hasOp, coverage.Stale)
			}
		}
		home.commitDelay = 0
	})
}

func TestCrashAfterACheckpointOfEntriesThatWereAppliedEarly(t *testing.T) {
	runScript(t, func(w *world) {
		home, origin := w.startSlowLog()
		written := w.createOp(w.history.entities[0], 0)
		w.submitAndRequireAcknowledgement(origin, 0, written)
		w.measureFence(home, origin)
		if view, _ := home.process.machine.InspectReplica(0, 0); view.Streams[0].Committed == view.Streams[0].Appended {
			w.failf("scenario", "%s has committed op %d: %+v", home.ID, written.index, view.Streams)
		}
		if err := home.process.store.checkpoint(); err != nil {
			w.failf("storage", "%v", err)
		}
		home.commitDelay = 0
		w.stopNode(home, true, time.Second)
		w.runUntil(w.now + settlingTime)
		w.submitAndRequireAcknowledgement(home, 0, w.createOp(w.history.entities[0], 0))
	})
}
