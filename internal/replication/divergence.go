package replication

import (
	"math"
	"slices"
)

// divergedJoinEpoch is in no shard map, so a replica that has logged it is dropped again after a restart.
const divergedJoinEpoch = math.MaxInt64

// diskVerifier finds the replicas whose disk has diverged.
//
// A node that has run on another disk in between may hold entries that no member has, although its promises on that disk
// have let the members reclaim. No horizon exceeds a member's promise, so a recovered promise below a horizon shows
// such a disk, or a backup. A replica is unverified until a member has the entries that it recovered, as it has those of a backup.
type diskVerifier struct {
	*nodeState
	reclaimer *reclaimer

	hasDivergedReplica bool // A replica has divergedJoinEpoch and is not removed yet.
}

// markReplicasUnverified follows the recovery of the log and of the store's horizons.
func (v *diskVerifier) markReplicasUnverified() {
	v.unverified.setRejectBefore(v.reclaimer.promise.rejectBefore)
	for _, replica := range v.replicas.all {
		if committed := replica.getCommitted(); !replica.isRemoved() && len(committed) > 0 {
			replica.unverifiedEntries = committed
			v.unverified.add(replica.slot)
		}
	}
}

// inheritUnverified makes an empty log replica unverified like its partner at source, which has recovered rejectBefore.
// It knows no horizon, so it must neither verify the partner's entries by copying them, nor relay them.
func (v *diskVerifier) inheritUnverified(source *link, rejectBefore int64) {
	replica := source.replica
	hasOtherPromise := len(v.unverified.slots) > 0 && v.unverified.rejectBefore != rejectBefore
	if !source.canAcknowledge || !replica.isEmptyLog() || hasOtherPromise {
		return
	}
	for _, stream := range replica.streams {
		replica.unverifiedEntries.Advance(stream.origin, stream.remotes[source.index].committed)
	}
	if replica.unverifiedEntries != nil {
		v.unverified.setRejectBefore(rejectBefore)
		v.unverified.add(replica.slot)
	}
}

// isEmptyLog reports whether the replica is a log replica with no entry and no horizon, which has inherited nothing yet.
func (r *replica) isEmptyLog() bool {
	hasEntries := r.unverifiedEntries != nil || slices.ContainsFunc(r.streams, func(s *streamState) bool { return s.committed > 0 })
	return !r.isFull() && r.remoteHorizon == 0 && !hasEntries
}

func (v *diskVerifier) clearUnverified(replica *replica) {
	replica.unverifiedEntries = nil
	v.unverified.remove(replica.slot)
	if v.reclaimer.getPromiseToLog() > v.reclaimer.promise.durableRejectBefore {
		v.reclaimer.logNode()
	}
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
func (v *diskVerifier) getStatusHorizon(target *link) int64 {
	replica := target.replica
	isOtherFull := func(link *link) bool { return link != target && link.isFull() }
	isAhead := func(link *link) bool { return isOtherFull(link) && !v.isSynchronized(link) }
	if replica.isInitialized && slices.ContainsFunc(replica.links, isOtherFull) && !slices.ContainsFunc(replica.links, isAhead) {
		return replica.getHighestHorizon()
	}
	return replica.getReportedHorizon()
}

// raiseRemoteHorizon logs the horizon of a log replica, which has no store to recover one from.
func (v *diskVerifier) raiseRemoteHorizon(replica *replica, horizon int64) {
	if horizon > replica.remoteHorizon {
		replica.remoteHorizon = horizon
		if !replica.isFull() {
			v.pipelines.logReplica(replica, 0)
		}
	}
}

func (u *unverifiedReplicas) setRejectBefore(unixMilli int64) { u.rejectBefore = unixMilli }

func (u *unverifiedReplicas) add(added slot) { u.slots = append(u.slots, added) }

func (u *unverifiedReplicas) remove(removed slot) {
	u.slots = slices.DeleteFunc(u.slots, func(s slot) bool { return s == removed })
}

// mayHaveDiverged reports whether the sender's replica in senderSlot may hold entries that the horizon of receiver has ruled out.
func (u *unverifiedReplicas) mayHaveDiverged(senderSlot slot, receiver *replica) bool {
	return slices.Contains(u.slots, senderSlot) && u.rejectBefore < receiver.getHighestHorizon()
}

// verifyEntries compares an unverified replica with the positions and the horizon of a member. A diverged replica is handed
// off, which checks the age of each entry, and is then created again. The result is false if report must be ignored.
func (v *diskVerifier) verifyEntries(source *link, report *statusReport, sender *unverifiedReplicas) bool {
	replica := source.replica
	isSourceVerified := !slices.Contains(sender.slots, report.key.senderSlot())
	if !isSourceVerified {
		v.inheritUnverified(source, sender.rejectBefore)
	}
	v.raiseRemoteHorizon(replica, report.horizon)
	if replica.unverifiedEntries == nil {
		return true
	}
	isBehindHorizon, isCovered := v.unverified.rejectBefore < report.horizon, source.hasCommitted(replica.unverifiedEntries)
	lacksEntries := func(l *link) bool { return l.isFull() && !l.hasCommitted(replica.unverifiedEntries) }
	isOnAllFullReplicas := replica.isFull() && !slices.ContainsFunc(replica.links, lacksEntries)
	isConclusive := isBehindHorizon || isSourceVerified || isOnAllFullReplicas
	switch {
	case isCovered && isConclusive:
		v.clearUnverified(replica)
		for _, stream := range replica.streams { // The members may have ignored these positions.
			stream.markAllDirty()
		}
	case isBehindHorizon && (source.isFull() || source.canAcknowledge):
		replica.joinEpoch, v.hasDivergedReplica = divergedJoinEpoch, true
		v.pipelines.logReplica(replica, 0)
		v.pipelines.scheduleCommit(v.now, 0)
	}
	return isCovered || !isBehindHorizon
}

// takeDivergence reports whether verifyEntries has found a diverged replica since the last call.
func (v *diskVerifier) takeDivergence() (hasDivergedReplica bool) {
	hasDivergedReplica, v.hasDivergedReplica = v.hasDivergedReplica, false
	return hasDivergedReplica
}
