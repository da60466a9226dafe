package replication

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// A node that has run on another disk in between may hold entries that no member has, although its promises on that disk
// have let the members reclaim. No horizon exceeds a member's promise, so a recovered promise below a horizon shows
// such a disk, or a backup. A replica is unverified until a member has the entries that it recovered, as it has those of a backup.

// divergedJoinEpoch is in no shard map, so a replica that has logged it is dropped again after a restart.
const divergedJoinEpoch = math.MaxInt64

// markReplicasUnverified follows the recovery of the log and of the store's horizons.
func (m *Machine) markReplicasUnverified() {
	m.unverified.rejectBefore = m.promise.rejectBefore
	for _, replica := range m.replicas.all {
		if committed := replica.getCommitted(); !replica.isRemoved() && len(committed) > 0 {
			replica.unverifiedEntries, m.unverified.slots = committed, append(m.unverified.slots, replica.slot)
		}
	}
}

// inheritUnverified makes an empty log replica unverified like its partner at source, which has recovered rejectBefore.
// It knows no horizon, so it must neither verify the partner's entries by copying them, nor relay them.
func (m *Machine) inheritUnverified(source *link, rejectBefore int64) {
	replica := source.replica
	hasOtherPromise := len(m.unverified.slots) > 0 && m.unverified.rejectBefore != rejectBefore
	if !source.canAcknowledge || !replica.isEmptyLog() || hasOtherPromise {
		return
	}
	for _, stream := range replica.streams {
		replica.unverifiedEntries.Advance(stream.origin, stream.remotes[source.index].committed)
	}
	if replica.unverifiedEntries != nil {
		m.unverified.rejectBefore, m.unverified.slots = rejectBefore, append(m.unverified.slots, replica.slot)
	}
}

// isEmptyLog reports whether the replica is a log replica with no entry and no horizon, which has inherited nothing yet.
func (r *replica) isEmptyLog() bool {
	hasEntries := r.unverifiedEntries != nil || slices.ContainsFunc(r.streams, func(s *streamState) bool { return s.committed > 0 })
	return !r.isFull() && r.remoteHorizon == 0 && !hasEntries
}

func (m *Machine) clearUnverified(replica *replica) {
	replica.unverifiedEntries = nil
	m.unverified.slots = slices.DeleteFunc(m.unverified.slots, func(s slot) bool { return s == replica.slot })
	if m.getPromiseToLog() > m.promise.durableRejectBefore {
		m.logNode()
	}
}

// getPromiseToLog keeps the recovered promise while a replica is unverified, so that another restart finds it too.
func (m *Machine) getPromiseToLog() int64 {
	if len(m.unverified.slots) > 0 {
		return min(m.unverified.rejectBefore, m.promise.rejectBefore)
	}
	return m.promise.rejectBefore
}

// advancePromise raises rejectBefore once the entries that may precede the new value are replicated.
// Otherwise the disk of a cut-off node could hold both an entry below a later horizon and a promise that is not.
func (m *Machine) advancePromise() {
	if !m.promise.hasProposal() {
		if m.promise.propose(m.computeMaxRejectBefore()); !m.promise.hasProposal() {
			return
		}
		for _, replica := range m.replicas.all {
			replica.reclaim.entriesBeforePromise = replica.reclaim.entriesBeforePromise[:0]
			for _, stream := range replica.streams {
				replica.reclaim.entriesBeforePromise.Advance(stream.origin, stream.appended)
			}
		}
	}
	if !slices.ContainsFunc(m.replicas.all, (*replica).delaysPromise) {
		m.raiseRejectBefore(m.promise.nextRejectBefore)
	}
}

// delaysPromise reports whether fewer than two full replicas are known to hold an entry of entriesBeforePromise.
func (r *replica) delaysPromise() bool {
	if r.isRemoved() || len(r.layout.Full) < 2 {
		return false
	}
	return slices.ContainsFunc(r.reclaim.entriesBeforePromise, func(position stream.Position) bool {
		return r.getStream(position.Origin).getReplicated() < position.Sequence
	})
}

// getReportedHorizon returns the least horizon for a status. A full replica has all entries that the members held when its horizon was proved.
func (r *replica) getReportedHorizon() int64 {
	if r.isFull() {
		return max(r.loadedHorizon, r.reclaim.horizon)
	}
	return r.remoteHorizon
}

func (r *replica) getHighestHorizon() int64 { return max(r.getReportedHorizon(), r.remoteHorizon) }

// getStatusHorizon includes the members' horizons once the replica has caught up with all full replicas but target, and at least one.
// Otherwise a horizon whose owner has lost its disk would exclude an unverified target, which would never start its handoff.
func (m *Machine) getStatusHorizon(target *link) int64 {
	replica := target.replica
	isOtherFull := func(link *link) bool { return link != target && link.isFull() }
	isAhead := func(link *link) bool { return isOtherFull(link) && !m.isSynchronized(link) }
	if replica.isInitialized && slices.ContainsFunc(replica.links, isOtherFull) && !slices.ContainsFunc(replica.links, isAhead) {
		return replica.getHighestHorizon()
	}
	return replica.getReportedHorizon()
}

// raiseRemoteHorizon logs the horizon of a log replica, which has no store to recover one from.
func (m *Machine) raiseRemoteHorizon(replica *replica, horizon int64) {
	if horizon > replica.remoteHorizon {
		replica.remoteHorizon = horizon
		if !replica.isFull() {
			m.pipelines.logReplica(replica, 0)
		}
	}
}

// mayHaveDiverged reports whether the sender's replica in senderSlot may hold entries that the horizon of receiver has ruled out.
func (u *unverifiedReplicas) mayHaveDiverged(senderSlot slot, receiver *replica) bool {
	return slices.Contains(u.slots, senderSlot) && u.rejectBefore < receiver.getHighestHorizon()
}

// verifyEntries compares an unverified replica with the positions and the horizon of a member. A diverged replica is handed
// off, which checks the age of each entry, and is then created again. The result is false if report must be ignored.
func (m *Machine) verifyEntries(source *link, report *statusReport, sender *unverifiedReplicas) bool {
	replica := source.replica
	isSourceVerified := !slices.Contains(sender.slots, report.key.senderSlot())
	if !isSourceVerified {
		m.inheritUnverified(source, sender.rejectBefore)
	}
	m.raiseRemoteHorizon(replica, report.horizon)
	if replica.unverifiedEntries == nil {
		return true
	}
	isBehindHorizon, isCovered := m.unverified.rejectBefore < report.horizon, source.hasCommitted(replica.unverifiedEntries)
	lacksEntries := func(l *link) bool { return l.isFull() && !l.hasCommitted(replica.unverifiedEntries) }
	isOnAllFullReplicas := replica.isFull() && !slices.ContainsFunc(replica.links, lacksEntries)
	isConclusive := isBehindHorizon || isSourceVerified || isOnAllFullReplicas
	switch {
	case isCovered && isConclusive:
		m.clearUnverified(replica)
		for _, stream := range replica.streams { // The members may have ignored these positions.
			stream.markAllDirty()
		}
	case isBehindHorizon && (source.isFull() || source.canAcknowledge):
		replica.joinEpoch, m.hasDivergedReplica = divergedJoinEpoch, true
		m.pipelines.logReplica(replica, 0)
		m.pipelines.scheduleCommit(m.now, 0)
	}
	return isCovered || !isBehindHorizon
}

// followsLastPromise reports whether op was stamped after the promises on which the horizon of receiver rests. That holds for
// every op that a diverged replica has acknowledged since it returned, and the horizon cannot rise before its handoff ends.
func (m *Machine) followsLastPromise(receiver *replica, op *operation.Op, timestamp hlc.Timestamp) bool {
	horizon := receiver.getHighestHorizon()
	return horizon > 0 && timestamp.UnixMilli() >= horizon+m.options.RetryWindow.Milliseconds() &&
		op.ClearedThrough == 0 && (op.Identity.IsZero() || op.Identity.UnixMilli() >= horizon)
}

// dropDivergedReplicas changes the links, so it follows the handling of a whole message.
func (m *Machine) dropDivergedReplicas() {
	if m.hasDivergedReplica {
		// With a new incarnation, peers stop waiting for the positions that the replicas have reported.
		m.hasDivergedReplica, m.incarnation = false, m.options.Random()|1
		m.reconcileReplicas()
	}
}
