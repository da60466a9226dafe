package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// An op takes effect at the lowest timestamp of its copies. A copy that is logged after the acknowledgement must not
// lower it, so a write with such an op is delayed until every peer would issue a higher timestamp. That takes no time
// while the clocks agree and no token has put the timestamps ahead.

// recordTime updates timeAtStart from peerTime, which is at most maxAge old at now. A delayed message changes it least.
// An asymmetric route makes it wrong by less than a client's request takes on that route.
func (p *peer) recordTime(now time.Duration, peerTime time.Time, maxAge time.Duration) {
	minDelay := min(p.roundTrip, maxAge) / 2
	age := min(max(p.timeAtStart.Add(now).Sub(peerTime), minDelay), maxAge-minDelay)
	p.timeAtStart = peerTime.Add(age - now)
}

// estimateUncertainty returns how far the node's time can be behind or ahead of that of the peers that it has not heard since its start.
func (k *timekeeper) estimateUncertainty() (maxLag, maxLead time.Duration) {
	isUnheard := func(peer *peer) bool { return peer.incarnation == 0 && peer.id != k.options.Self }
	if k.time.getLevel(k.now) == hlc.LevelUnknown || !slices.ContainsFunc(k.sessions.peers, isUnheard) {
		return 0, 0
	}
	return k.time.estimateUncertainty(k.now)
}

// computeReplyTime returns when each peer's timestamps exceed those of write. It ignores
// a peer that cannot get there before the write times out.
func (k *timekeeper) computeReplyTime(write *Write) (replyAt time.Duration) {
	maxReplyAt := write.SentAt + write.TimeLeft*9/10
	for _, peer := range k.sessions.peers {
		if peer.clock >= write.Reply.Timestamp || peer.id == k.options.Self {
			continue
		}
		timeAtStart := peer.timeAtStart
		if timeAtStart.IsZero() {
			timeAtStart = write.minTimeAtStart
		}
		if reachedAt := write.Reply.Timestamp.Time().Sub(timeAtStart); reachedAt < maxReplyAt || k.isReachable(peer) {
			replyAt = max(replyAt, min(reachedAt, maxReplyAt)+time.Millisecond)
		}
	}
	return replyAt
}

// replyToWrite passes a write whose Reply is final to the driver, at once or from tryReleaseWrite.
func (w *writer) replyToWrite(write *Write) {
	if !write.hasProvisionalStamp || len(write.Reply.Failures) == len(write.Ops) || w.timekeeper.computeReplyTime(write) <= w.now {
		w.actions.Writes = append(w.actions.Writes, write)
		return
	}
	w.writes.addDelayed(write)
	delay := w.timekeeper.computeReplyTime(write) - w.now
	for _, peer := range w.sessions.peers {
		if peer.clock < write.Reply.Timestamp && peer.roundTrip < delay && w.isReachable(peer) {
			peer.requestPositions()
		}
	}
}

func (w *writer) tryReleaseWrite(write *Write) (retryAt time.Duration, isReleased bool) {
	if write.NeedsPreparation {
		if !w.advanceBarriers(write) {
			return write.deadline, false
		}
	} else if replyAt := w.timekeeper.computeReplyTime(write); replyAt > w.now {
		return replyAt, false
	} else {
		w.failOpsOfRemovedReplicas(write)
	}
	w.actions.Writes = append(w.actions.Writes, write)
	return 0, true
}

// failOpsOfRemovedReplicas covers a node that has learned during the delay that no proof counts its pair.
func (w *writer) failOpsOfRemovedReplicas(write *Write) {
	for index := range write.Ops {
		replica := w.replicas.find(newSlot(write.Ops[index].Shard, shardmap.KindFull))
		hasFailed := func(failure storageapi.WriteFailure) bool { return failure.Index == index }
		if (replica == nil || replica.isRemoved()) && !slices.ContainsFunc(write.Reply.Failures, hasFailed) {
			write.Reply.Failures = append(write.Reply.Failures, storageapi.WriteFailure{Index: index, Unknown: true, Code: api.CodeOutcomeUnknown})
		}
	}
}

// withdrawAcknowledgements makes the outcome of a dropped replica's ops unknown in the replies that still wait for the clocks of peers.
// Its pair may have been removed long before, so that no freshness proof covers them.
func (w *writer) withdrawAcknowledgements(replica *replica) {
	for _, write := range w.writes.delayed {
		for index := 0; index < len(write.Ops) && replica.isFull() && !write.NeedsPreparation; index++ {
			isSameOp := func(failure storageapi.WriteFailure) bool { return failure.Index == index }
			if write.Ops[index].Shard == replica.slot.shard() && !slices.ContainsFunc(write.Reply.Failures, isSameOp) {
				write.Reply.Failures = append(write.Reply.Failures, storageapi.WriteFailure{Index: index, Unknown: true, Code: api.CodeOutcomeUnknown})
			}
		}
	}
}
