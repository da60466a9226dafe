package routing

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// An immediate op that another region has acknowledged is not yet in the replica that this region's queries read. The batch
// therefore calls that replica with a fence (see replication.Fence), and ends only once one of these holds:
//   - The replica has replied.
//   - It has no readers and refuses the connection. Its next process needs a new proof.
//   - It has been silent for longer than its lease. If it was paused, it needs a new proof too.
//
// The region's viewer copy gets a fence of its own (see follower.CopyFence), unless the origin is at home and has confirmed that the copy has the ops.
const (
	// minFenceSilence exceeds the lease by a pause of the router that goes unnoticed.
	minFenceSilence = storageapi.ServingLease + TickInterval + pauseThreshold
	// minFenceWait exceeds the transit of a reply, so a node that is still silent resumes after the op's acknowledgement.
	minFenceWait = 50 * time.Millisecond
)

type fence struct {
	storageapi.FenceRequest
	isForCopy bool
}

// SkipFences, directly after Begin, is for an upgrade from 0.3.0, whose nodes do not know them.
func (w *Write) SkipFences() { w.skipsFences = true }

// addFences adds the calls that the acknowledged ops of the call at index need.
func (w *Write) addFences(index int, reply *storageapi.WriteReply) {
	if w.batch.IsEventual || w.skipsFences {
		return
	}
	isRemote := w.calls[index].roundTrip != 0
	if isRemote {
		w.addFencesAt(index, reply, false)
	}
	if reply.ViewerCopy == storageapi.ViewerCopyUnconfirmed || isRemote && reply.ViewerCopy == storageapi.ViewerCopyConfirmed {
		w.addFencesAt(index, reply, true)
	}
}

// addFencesAt adds those at the home region's viewer copies if isForCopy is set, and otherwise those at its full replicas.
func (w *Write) addFencesAt(index int, reply *storageapi.WriteReply, isForCopy bool) {
	origin, opIndexes := w.calls[index].Peer, w.calls[index].OpIndexes
	hasFailed, firstIndex := markFailures(reply, len(opIndexes)), len(w.calls)
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	for position, opIndex := range opIndexes {
		id := w.findShard(opIndex)
		fenced := w.tracker.viewerCopies.holders[id]
		if !isForCopy {
			fenced = w.tracker.findHomeReplica(id)
		}
		if fenced != nil && !hasFailed[position] {
			call := w.addToCall(opIndex, fenced, -1, firstIndex)
			if call.fence == nil {
				call.fence = &fence{storageapi.FenceRequest{Origin: origin.ID}, isForCopy}
			}
			call.fence.Shards.Add(id)
			w.mayBeLogged[opIndex] = true
		}
	}
}

func (w *Write) findShard(opIndex int) shard.ID {
	return shard.ForFingerprint(w.ops[opIndex].Fingerprint, len(w.tracker.replicas))
}

// handleFenceReply leaves a failed fence pending, so that checkFence repeats it.
func (w *Write) handleFenceReply(call *WriteCall, reply *storageapi.WriteReply) {
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	call.hasFailed = len(reply.Failures) > 0
	isDown := call.hasFailed && !reply.Failures[0].Unknown && call.Peer.isUnreachable
	mayHaveReaders := !call.fence.isForCopy && len(call.Peer.copies) > 1
	if !call.hasFailed || isDown && !mayHaveReaders {
		w.endCall(call)
	}
}

// checkFence ends or repeats the pending fence at index. Its ops are durable, so after a timeout their outcome is unknown.
func (w *Write) checkFence(index int, now time.Time) {
	call := &w.calls[index]
	if now.Sub(call.SendAt) < minFenceWait {
		return
	}
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	call.Peer.hastenProbe(now)
	switch {
	case call.Peer.hasBeenSilentFor(minFenceSilence, now) && !w.tracker.wasPaused(now):
		w.endCall(call)
	case now.Sub(w.start) > writeFailoverWindow+DurabilityTimeout:
		w.failCall(call, api.CodeOutcomeUnknown)
	case call.hasFailed:
		w.endCall(call)
		failed, firstIndex := *call, len(w.calls)
		for _, opIndex := range failed.OpIndexes {
			w.addToCall(opIndex, failed.Peer, -1, firstIndex).fence = failed.fence
		}
	}
}
