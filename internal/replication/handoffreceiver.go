package replication

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
)

// handoffReceiver is the other side of departures.
//
// A departed replica may return after any time, with entries whose identities or tombstones the members have reclaimed.
// Merging those could count an increment twice, so each entry's age is checked, unlike that of a member's.
type handoffReceiver struct {
	*nodeState
	timekeeper *timekeeper
	reclaimer  *reclaimer
	sequencer  *sequencer

	lateHandoff probeTarget // The end of the last handoff that was admitted despite rejectBefore.
}

// ReceiveHandoff appends the entries in the body of a Handoff, which it does not keep, and returns the reply.
func (h *handoffReceiver) ReceiveHandoff(from shardmap.NodeID, body []byte) ([]byte, error) {
	reader := codec.NewReader(body)
	readVersion(reader)
	epoch, catalogVersion, senderSlot, joinEpoch := reader.Uvarint(), reader.Uvarint(), slot(reader.Bounded(maxSlot)), reader.Uvarint()
	runs, err := DecodeRuns(nil, reader.Raw(reader.Len()))
	err = cmp.Or(reader.Err(), err)
	if err != nil {
		return nil, fmt.Errorf("decode handoff from %s: %w", from, err)
	}
	isAhead := epoch > h.shardMap.Epoch || catalogVersion > h.catalogVersion
	if isAhead {
		h.actions.Refresh = from
	}
	replica := h.replicas.find(newSlot(senderSlot.shard(), shardmap.KindFull))
	if isAhead || !replica.canAppend() || !replica.isActive {
		return nil, ErrShardUnavailable
	}
	sender := shardmap.Join{Member: shardmap.Member{Node: from, Kind: senderSlot.kind()}, Epoch: joinEpoch}
	isAwaited := h.shardMap.Shards[senderSlot.shard()].HasFormerMember(sender)
	reply := handoffReply{committed: replica.getCommitted(), rejectBefore: h.reclaimer.promise.rejectBefore}
	if isAwaited {
		reply.rejectBefore = 0 // A salvage can merge entries of any age.
	}
	mayAdmit := replica.canAdmitHandoff(sender.Member)
	for index := 0; index < len(runs) && mayAdmit && !h.pipelines.isLiveFull(); index++ {
		runs[index].slot = replica.slot
		reply.refusals.Advance(runs[index].origin, h.admitRun(replica.getStream(runs[index].origin), runs[index], sender, isAwaited))
	}
	return reply.encode(), nil
}

// canAdmitHandoff reports whether the replica has heard from a peer, before which rejectBefore and the shard map may be those of an old disk.
// Serving cannot be required: if sender has rejoined the shard, the replica may be waiting for its drop.
// A rejoined sender may be the only other full replica, so any other member then counts as that peer.
func (r *replica) canAdmitHandoff(sender shardmap.Member) bool {
	hasRejoined := sender.Kind == shardmap.KindFull && slices.Contains(r.layout.Full, sender.Node)
	hasOtherPeer := slices.ContainsFunc(r.links, func(l *link) bool { return l.member.Node != sender.Node })
	isHeard := func(l *link) bool { return (l.isActiveFull || hasRejoined) && l.synchronizedAsOf > 0 }
	return hasRejoined && !hasOtherPeer || slices.ContainsFunc(r.links, isHeard)
}

// admitRun appends a run's new entries. Unless reclamation has waited for the sender (isAwaited), it stops at the
// first that needs an identity or tombstone below rejectBefore. It returns the reason if the stream has ended for good.
func (h *handoffReceiver) admitRun(stream *streamState, run Run, sender shardmap.Join, isAwaited bool) (refusal uint64) {
	isAtEnd := max(stream.appended, stream.getHighestRemote()) == stream.committed
	if hasGap := run.after > stream.appended; hasGap && isAtEnd && h.hasAllEntries(stream.replica, sender.Member) {
		return refusalGap
	} else if hasGap {
		return refusalNone
	}
	var op operation.Op
	isLate := false
	for entry, err := range run.Entries() {
		if err != nil {
			return refusalNone
		}
		if entry.Sequence > stream.appended && !h.options.canMerge(&op, &entry, h.reclaimer.promise.rejectBefore) {
			isRecent := sender.Epoch == divergedJoinEpoch && h.followsLastPromise(stream.replica, &op, entry.Timestamp)
			if (isAwaited || isRecent) && h.options.canMerge(&op, &entry, 0) {
				isLate = true
			} else if entry.Sequence-1 == stream.appended && isAtEnd {
				return refusalExpired
			} else if entry.Sequence-1 == stream.appended {
				return refusalNone
			} else {
				run.trim(run.after, entry.Sequence-1)
				break
			}
		}
		h.timekeeper.clock.Observe(entry.Timestamp)
	}
	if h.sequencer.tryAppendRun(stream, &run, PipelineLive) && isLate {
		h.lateHandoff = probeTarget{stream, stream.appended}
	}
	return refusalNone
}

// hasAllEntries reports whether no member is expected to fill a gap in the replica's streams. If sender is a log replica
// that is being recreated, a proof may be waiting for its handoff, so catching up with the full replicas is enough.
func (h *handoffReceiver) hasAllEntries(replica *replica, sender shardmap.Member) bool {
	isRecreated := sender.Kind == shardmap.KindLog && slices.Contains(replica.layout.Members(), sender)
	isBehind := func(link *link) bool { return link.isFull() && !h.isGivenUp(link) && !h.isSynchronized(link) }
	return h.now-replica.currentAsOf <= StaleAfter || isRecreated && !slices.ContainsFunc(replica.links, isBehind)
}

// hasUncommittedLateHandoff reports whether the committed positions omit an entry below rejectBefore.
// The node then sends no status, on which a peer could base a reclamation.
func (h *handoffReceiver) hasUncommittedLateHandoff() bool {
	return h.lateHandoff.stream != nil && h.lateHandoff.stream.committed < h.lateHandoff.sequence
}

// followsLastPromise reports whether op was stamped after the promises on which the horizon of receiver rests. That holds for
// every op that a diverged replica has acknowledged since it returned, and the horizon cannot rise before its handoff ends.
func (h *handoffReceiver) followsLastPromise(receiver *replica, op *operation.Op, timestamp hlc.Timestamp) bool {
	horizon := receiver.getHighestHorizon()
	hasRecentIdentity := op.Identity.IsZero() || op.Identity.UnixMilli() >= horizon
	isStampedLater := horizon > 0 && timestamp.UnixMilli() >= horizon+h.options.RetryWindow.Milliseconds()
	return isStampedLater &&
		op.ClearedThrough == 0 && hasRecentIdentity
}
