package routing

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// An immediate op that another node has acknowledged is not yet in the replica that this region's queries read. The batch
// therefore calls that replica with a fence (see replication.Fence), and ends only once one of these holds:
//   - The replica has replied, to the router or to a witness (see witness.go).
//   - It has no readers, and refuses the connections of the router and of a partner. Its next process needs a new proof.
//   - It has been silent to the router and to its partners for longer than its lease. If it was paused, it needs a new proof too.
//
// The region's viewer copy gets a fence of its own (see follower.CopyFence), unless the origin is at home and has confirmed that the copy has the ops.
// So does each old and new replica of a moving shard (see moves.go).
const (
	// minFenceSilence exceeds the lease by a pause of the router that goes unnoticed.
	minFenceSilence = storageapi.ServingLease + TickInterval + pauseThreshold
	// minFenceWait exceeds the transit of a reply, so a node that is still silent resumes after the op's acknowledgement.
	minFenceWait = 50 * time.Millisecond
	// maxFenceAge is the age of a batch at which the ops that still wait for a fence fail. They are durable, so their outcome is unknown.
	maxFenceAge = writeFailoverWindow + DurabilityTimeout
)

type fence struct {
	storageapi.FenceRequest
	isForCopy bool
	witness   *Peer // Forwards the fence. It is nil for a direct call.
}

// unfencedOps are the ops that one origin has acknowledged.
type unfencedOps struct {
	origin      *Peer
	opIndexes   []int
	viewerCopy  storageapi.ViewerCopyState
	layoutEpoch uint64
}

// encodeCall returns the node to call, and the method and body of that call.
func (f *fence) encodeCall(target *Peer, buffer []byte) (callee *Peer, method uint8, body []byte) {
	if method = storageapi.MethodFence; f.isForCopy {
		method = storageapi.MethodCopyFence
	}
	if f.witness == nil {
		return target, method, f.AppendTo(buffer)
	}
	request := storageapi.ForwardRequest{Target: target.ID, Method: method, Body: f.AppendTo(nil)}
	return f.witness, storageapi.MethodForward, request.AppendTo(buffer)
}

// AllowOldNodes, directly after Begin, is for an upgrade from 0.3.0, whose nodes refuse fences and are no witnesses.
// One that is stopping feeds the top tiers for 600 ms after writes have left it. So a refused fence is repeated until
// its node is unreachable, for at most a lease, and the silence that this router sees ends a fence.
func (w *Write) AllowOldNodes() { w.allowsOldNodes = true }

// FindNewerMapSource returns a node whose shard map the batch waits for, if there is one.
func (w *Write) FindNewerMapSource() (_ shardmap.NodeID, found bool) {
	if len(w.opsAwaitingMap) == 0 {
		return "", false
	}
	return w.opsAwaitingMap[0].origin.ID, true
}

// addFences adds the calls that the acknowledged ops of the call at index need.
func (w *Write) addFences(index int, reply *storageapi.WriteReply, now time.Time) {
	call := &w.calls[index]
	hasNeverMoved, isAtHome := reply.LayoutEpoch == 0, call.roundTrip == 0
	isVisible := hasNeverMoved && isAtHome && reply.ViewerCopy != storageapi.ViewerCopyUnconfirmed
	if w.batch.IsEventual || isVisible {
		return
	}
	ops := unfencedOps{call.Peer, call.OpIndexes, reply.ViewerCopy, reply.LayoutEpoch}
	if len(reply.Failures) > 0 {
		ops.opIndexes = nil
		for position, hasFailed := range markFailures(reply, len(call.OpIndexes)) {
			if !hasFailed {
				ops.opIndexes = append(ops.opIndexes, call.OpIndexes[position])
			}
		}
	}
	if len(ops.opIndexes) > 0 && !w.fenceOps(ops, now) {
		w.opsAwaitingMap = append(w.opsAwaitingMap, ops)
	}
}

// fenceOps returns false while the ops must wait for a newer shard map.
func (w *Write) fenceOps(ops unfencedOps, now time.Time) (isHandled bool) {
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	if ops.layoutEpoch <= w.tracker.moves.mapEpoch {
		w.addFencesAt(ops, false, now)
		if ops.viewerCopy != storageapi.ViewerCopyUnaffected {
			w.addFencesAt(ops, true, now)
		}
		return true
	}
	hasTimedOut := now.Sub(w.start) > maxFenceAge
	for _, opIndex := range ops.opIndexes {
		if w.mayBeLogged[opIndex] = true; hasTimedOut {
			w.recordFailure(opIndex, api.CodeOutcomeUnknown)
		}
	}
	return hasTimedOut
}

// addFencesAt adds those at the home region's viewer copies if isForCopy is set, and otherwise those at its full replicas.
func (w *Write) addFencesAt(ops unfencedOps, isForCopy bool, now time.Time) {
	firstIndex := len(w.calls)
	for _, opIndex := range ops.opIndexes {
		id := w.findShard(opIndex)
		addFence := func(target fenceTarget) {
			if isOrigin := target == (fenceTarget{ops.origin, false}); isOrigin || target.peer == nil || target.isCopy != isForCopy {
				return
			}
			call := w.addToCall(opIndex, target.peer, -1, firstIndex)
			if call.fence == nil {
				call.fence = &fence{storageapi.FenceRequest{Origin: ops.origin.ID}, isForCopy, target.peer.indirect.findWitness(now)}
			}
			call.fence.Shards.Add(id)
			w.mayBeLogged[opIndex] = true
		}
		home, moving := w.tracker.findHomeReplica(id), w.tracker.moves.targets[id]
		addFence(fenceTarget{home, false})
		if isConfirmed := ops.viewerCopy == storageapi.ViewerCopyConfirmed && ops.origin == home && len(moving) == 0; !isConfirmed {
			addFence(fenceTarget{w.tracker.viewerCopies.holders[id], true})
		}
		for _, target := range moving {
			addFence(target)
		}
	}
}

func (w *Write) fenceOpsAwaitingMap(now time.Time) {
	w.opsAwaitingMap = slices.DeleteFunc(w.opsAwaitingMap, func(ops unfencedOps) bool { return w.fenceOps(ops, now) })
}

func (w *Write) findShard(opIndex int) shard.ID {
	return shard.ForFingerprint(w.ops[opIndex].Fingerprint, len(w.tracker.replicas))
}

// handleFenceReply leaves a failed fence pending, so that checkFence repeats it.
func (w *Write) handleFenceReply(call *WriteCall, reply *storageapi.WriteReply, now time.Time) {
	if call.hasFailed = len(reply.Failures) > 0; !call.hasFailed {
		w.endCall(call)
		return
	}
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	mayHaveReaders := !call.fence.isForCopy && len(call.Peer.copies) > 1
	switch failure := reply.Failures[0]; {
	case w.allowsOldNodes:
		if call.Peer.isUnreachable || now.Sub(w.start) > storageapi.ServingLease {
			w.endCall(call)
		}
	case failure.Unknown, !call.Peer.isUnreachable, mayHaveReaders, call.Peer.indirect.findWitness(now) != nil:
	case failure == storageapi.FailureTargetDown:
		w.endCall(call)
	case call.fence.witness == nil:
		if partner := w.tracker.choosePartner(call.Peer, 0, now); partner != nil {
			w.repeatFence(call, partner)
		}
	}
}

// checkFence ends or repeats the pending fence at index.
func (w *Write) checkFence(index int, now time.Time) {
	call := &w.calls[index]
	if now.Sub(call.SendAt) < minFenceWait {
		return
	}
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	call.Peer.hastenProbe(now)
	isSilent := call.Peer.hasExpiredLease(now) || w.allowsOldNodes && call.Peer.hasBeenSilentFor(minFenceSilence, now)
	switch witness := call.Peer.indirect.findWitness(now); {
	case isSilent && !w.tracker.wasPaused(now):
		w.endCall(call)
	case now.Sub(w.start) > maxFenceAge:
		w.failCall(call, api.CodeOutcomeUnknown)
	case call.hasFailed, witness != nil && witness != call.fence.witness:
		w.repeatFence(call, witness)
	}
}

// repeatFence invalidates call.
func (w *Write) repeatFence(call *WriteCall, witness *Peer) {
	w.endCall(call)
	ended, repeated, firstIndex := *call, *call.fence, len(w.calls)
	repeated.witness = witness
	for _, opIndex := range ended.OpIndexes {
		w.addToCall(opIndex, ended.Peer, -1, firstIndex).fence = &repeated
	}
}
