package replication

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/wal"
)

// BeginCheckpoint reports whether the store holds entries that are not durable in it.
// If so, the driver makes the store durable and then calls FinishCheckpoint.
func (m *Machine) BeginCheckpoint() (isNeeded bool) {
	m.planRotation()
	for _, replica := range m.replicas.all {
		for _, stream := range replica.streams {
			stream.checkpointing = stream.applied
			isNeeded = isNeeded || replica.isFull() && stream.checkpointed < stream.applied
		}
	}
	return isNeeded
}

// planRotation closes a segment that holds entries, so that purged content leaves the log however little is written.
// That gains nothing while an absent peer needs older segments.
func (m *Machine) planRotation() {
	if m.log.needsRotation() {
		m.pipelines.getNext(PipelineLive).StartsSegment = true
		m.logNode()
	}
}

// FinishCheckpoint records that the entries applied before BeginCheckpoint are durable in the store.
func (m *Machine) FinishCheckpoint() {
	for _, replica := range m.replicas.all {
		for _, stream := range replica.streams {
			stream.checkpointed = stream.checkpointing
		}
	}
}

// getDisposable returns the position up to which no replica needs the stream's entries from this log.
//
// A full replica keeps entries for an absent peer without limit. Dropping them would leave the peer
// to install a snapshot, and two replicas that each lack the other's truncated entries could never merge.
// It keeps none for a joining replica that cannot copy: that has no entries of its own, and installs a snapshot later.
func (m *Machine) getDisposable(s *streamState) uint64 {
	replica := s.replica
	if replica.state == stateHandingOff {
		return s.floor
	}
	if !replica.isFull() {
		return max(s.floor, s.getReplicated())
	}
	disposable := s.checkpointed
	for index, link := range replica.links {
		if link.isRetained && (link.isActiveFull || !m.isCopyBlocked(link)) {
			disposable = min(disposable, s.remotes[index].committed)
		}
	}
	if replica.snapshot != nil {
		return s.floor
	}
	return max(s.floor, disposable)
}

// HasAbsentPeer reports whether the log grows because a replica that needs its entries has been unreachable for a while,
// or has no room to copy its shard.
func (m *Machine) HasAbsentPeer() bool {
	isAbsent := func(link *link) bool {
		isUnreachable := link.isRetained && link.peer.unreachableTicks >= packingDelayTicks
		return isUnreachable || link.isActiveFull && m.isCopyBlocked(link)
	}
	for _, replica := range m.replicas.all {
		if slices.ContainsFunc(replica.links, isAbsent) {
			return true
		}
	}
	return false
}

func (m *Machine) findOldestNeeded(includesHandoffs bool) wal.Location {
	oldest := m.pipelines.limitToUncommitted(m.log.lastLocation)
	for _, replica := range m.replicas.all {
		for _, stream := range replica.streams {
			if disposable := m.getDisposable(stream); disposable < stream.committed && (includesHandoffs || replica.state != stateHandingOff) {
				oldest = min(oldest, stream.locate(disposable))
			}
		}
	}
	return oldest
}

// planTruncation schedules the removal of unneeded segments, after a record that repeats
// everything that recovery would otherwise learn from them.
func (m *Machine) planTruncation() {
	if !m.log.canTruncateBefore(m.log.lastLocation) {
		return
	}
	m.beginRelocation()
	keep := m.findOldestNeeded(true)
	for _, read := range m.salvageReads {
		keep = min(keep, read.location)
	}
	if !m.log.canTruncateBefore(keep) {
		return
	}
	m.log.truncateBefore(keep)
	batch := m.pipelines.getNext(PipelineLive)
	batch.TruncateBefore = keep
	m.logNode()
	for _, replica := range m.replicas.all {
		m.pipelines.logReplica(replica, 0)
		for _, stream := range replica.streams {
			stream.truncate(keep.Segment())
			floor := Run{slot: replica.slot, origin: stream.origin, after: min(stream.floor, stream.replicatedFloor)}
			batch.Record = floor.appendItem(batch.Record, &batch.lastOrigin)
		}
	}
}

func (s *streamState) truncate(firstSegment uint32) {
	s.index = slices.DeleteFunc(s.index, func(point indexPoint) bool { return point.location.Segment() < firstSegment })
	floor := s.committed
	if len(s.index) > 0 {
		floor = s.index[0].after
	}
	// A floor that rises is at most getDisposable, and that of a log replica is a watermark.
	if floor != s.floor || !s.isFull() || floor <= s.getReplicated() {
		s.replicatedFloor = max(s.replicatedFloor, floor)
	}
	if floor != s.floor {
		s.floor = floor
		s.markAllDirty()
	}
}
