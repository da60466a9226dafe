package replication

import (
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
)

// logRetainer decides which part of the log is still needed.
//
// The log is the only source for a restart's replay and for a peer's backlog. So an entry stays until
// it is in a checkpoint and on every full replica, and a segment until that holds for all of its entries.
type logRetainer struct {
	*nodeState
	reclaimer *reclaimer

	blockedPeers []shardmap.NodeID
}

// BeginCheckpoint reports whether the store holds entries that are not durable in it.
// If so, the driver makes the store durable and then calls FinishCheckpoint.
func (g *logRetainer) BeginCheckpoint() (isNeeded bool) {
	g.planRotation()
	for _, replica := range g.replicas.all {
		for _, stream := range replica.streams {
			stream.checkpointing = stream.applied
			isNeeded = isNeeded || replica.isFull() && stream.checkpointed < stream.applied
		}
	}
	return isNeeded
}

// planRotation closes a segment that holds entries, so that purged content leaves the log however little is written.
// That gains nothing while an absent peer needs older segments.
func (g *logRetainer) planRotation() {
	if g.log.needsRotation() {
		g.pipelines.getNext(PipelineLive).StartsSegment = true
		g.reclaimer.logNode()
	}
}

// FinishCheckpoint records that the entries applied before BeginCheckpoint are durable in the store.
func (g *logRetainer) FinishCheckpoint() {
	for _, replica := range g.replicas.all {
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
func (g *logRetainer) getDisposable(s *streamState) uint64 {
	replica := s.replica
	if replica.state == stateHandingOff {
		return s.floor
	}
	if !replica.isFull() {
		return max(s.floor, s.getReplicated())
	}
	disposable := s.checkpointed
	for index, link := range replica.links {
		if link.isRetained && (link.isActiveFull || !g.isCopyBlocked(link)) {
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
func (g *logRetainer) HasAbsentPeer() bool {
	isAbsent := func(link *link) bool {
		isUnreachable := link.isRetained && link.peer.unreachableTicks >= packingDelayTicks
		return isUnreachable || link.isActiveFull && g.isCopyBlocked(link)
	}
	for _, replica := range g.replicas.all {
		if slices.ContainsFunc(replica.links, isAbsent) {
			return true
		}
	}
	return false
}

func (g *logRetainer) findOldestNeeded(includesHandoffs bool) wal.Location {
	oldest := g.pipelines.limitToUncommitted(g.log.lastLocation)
	for _, replica := range g.replicas.all {
		for _, stream := range replica.streams {
			if disposable := g.getDisposable(stream); disposable < stream.committed && (includesHandoffs || replica.state != stateHandingOff) {
				oldest = min(oldest, stream.locate(disposable))
			}
		}
	}
	return oldest
}

// truncateBefore schedules the removal of the segments before that of keep, after a record that repeats
// everything that recovery would otherwise learn from them.
func (g *logRetainer) truncateBefore(keep wal.Location) {
	if !g.log.canTruncateBefore(keep) {
		return
	}
	g.log.truncateBefore(keep)
	batch := g.pipelines.getNext(PipelineLive)
	batch.TruncateBefore = keep
	g.reclaimer.logNode()
	for _, replica := range g.replicas.all {
		g.pipelines.logReplica(replica, 0)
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
