package replication

import (
	"time"

	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/wal"
)

// Lane is one of two sequences of batches. The lanes share the log but are applied
// independently, so that a backlog does not delay live writes.
type Lane uint8

// The lanes.
const (
	LaneLive Lane = iota // New writes, entries pushed by their origin, and all entries of log replicas.
	LaneBulk             // Fetched entries, snapshots, reclamation and the removal of shards.
	laneCount
)

// maxLiveBatchSize is the size in bytes of the next live batch beyond which writes are refused
// and pushed entries are left to be fetched.
const maxLiveBatchSize = 16 << 20

// Batch is the disk work of one group commit. The driver performs its fields in order.
type Batch struct {
	// Record, if not empty, is appended to the log and fsynced. The driver then sets Location.
	Record   []byte
	Location wal.Location
	// Runs holds the entries of Record that the store applies.
	Runs     []Run
	Reclaims []Reclaim
	Installs []*Snapshot
	Drops    []shard.ID
	// TruncateBefore, if not 0, is the oldest location that the log must keep once Record is durable.
	TruncateBefore wal.Location

	lane         Lane
	appends      []appendedRun
	created      []*replica
	dropped      []*replica
	rejectBefore int64
}

// appendedRun describes one run of a record.
type appendedRun struct {
	stream             *streamState
	after, through     uint64
	dataStart, dataEnd int32 // Offsets in the record.
}

// lane alternates between two batches, so that their buffers are reused.
type lane struct {
	next, taken Batch
	isBusy      bool // taken has not been committed.
	takenAt     time.Duration
	takenAfter  wal.Location // A lower bound on taken's location.
	hasTasks    bool         // A replica may be waiting for a drop or an installation.
}

// appendRun adds a run that follows the stream's appended position, or raises it, to a lane.
func (m *Machine) appendRun(stream *streamState, run *Run, laneID Lane) {
	batch := &m.lanes[laneID].next
	batch.Record = run.appendTo(append(batch.Record, itemRun))
	end := int32(len(batch.Record))
	batch.appends = append(batch.appends, appendedRun{stream, run.after, run.through(), end - int32(len(run.data)), end})
	stream.appended, stream.lane = run.through(), laneID
}

// tryAppendRun appends the new entries of a run. It returns false if they cannot be appended yet:
// they follow a gap, or the stream has uncommitted entries in the other lane.
func (m *Machine) tryAppendRun(stream *streamState, run *Run, laneID Lane) bool {
	if run.through() <= stream.appended {
		return true
	}
	if run.after > stream.appended || stream.appended > stream.committed && stream.lane != laneID {
		return false
	}
	run.trim(stream.appended, run.through())
	m.appendRun(stream, run, laneID)
	return true
}

func (m *Machine) isLiveLaneFull() bool {
	return len(m.lanes[LaneLive].next.Record) >= maxLiveBatchSize
}

func (m *Machine) logReplica(replica *replica, flags byte) {
	batch := &m.lanes[LaneLive].next
	batch.Record = appendReplicaItem(batch.Record, replica, flags)
}

func (m *Machine) logNode() {
	batch := &m.lanes[LaneLive].next
	batch.Record, batch.rejectBefore = appendNodeItem(batch.Record, m.clock.Last(), m.rejectBefore), m.rejectBefore
}

// HasBatch reports whether TakeBatch would return a batch.
func (m *Machine) HasBatch(laneID Lane) bool {
	lane := &m.lanes[laneID]
	return !lane.isBusy && (len(lane.next.Record) > 0 || len(lane.next.Reclaims) > 0 || lane.hasTasks)
}

// TakeBatch returns the lane's next batch, or nil if there is none or the last is not committed.
// The batch is valid until Commit. Taking a live batch also sends its new writes to the replicas
// that do not have them yet, so that their fsyncs overlap the local one.
func (m *Machine) TakeBatch(laneID Lane) *Batch {
	if !m.HasBatch(laneID) {
		return nil
	}
	lane := &m.lanes[laneID]
	if laneID == LaneLive {
		m.logNode()
		for _, peer := range m.peers {
			peer.isMessageDue = peer.isMessageDue || len(peer.pushedRuns) > 0
		}
	} else if len(lane.next.Record) > 0 {
		lane.next.Record = appendNodeItem(lane.next.Record, m.clock.Last(), m.durableRejectBefore)
	}
	lane.next, lane.taken = Batch{Record: lane.taken.Record[:0], Runs: lane.taken.Runs[:0], appends: lane.taken.appends[:0]}, lane.next
	lane.isBusy, lane.takenAt, lane.takenAfter = true, m.now, m.lastLocation
	batch := &lane.taken
	batch.lane = laneID
	for _, appended := range batch.appends {
		run := Run{appended.stream.replica.slot, appended.stream.origin, appended.after, appended.through - appended.after, batch.Record[appended.dataStart:appended.dataEnd]}
		if run.isForStore() {
			batch.Runs = append(batch.Runs, run)
		}
	}
	if lane.hasTasks {
		lane.hasTasks = false
		m.collectTasks(batch)
	}
	return batch
}

// collectTasks adds the drops and installations whose replica has no uncommitted entry.
func (m *Machine) collectTasks(batch *Batch) {
	for _, replica := range m.replicas {
		switch {
		case replica.canAppend() || replica.hasUncommitted():
		case replica.isDropping:
			batch.dropped = append(batch.dropped, replica)
			if replica.isFull() {
				batch.Drops = append(batch.Drops, replica.slot.shard())
			}
		default:
			batch.Installs = append(batch.Installs, m.startInstall(replica))
		}
	}
}

// Commit records that the driver has performed a batch. After a failure to perform one,
// the Machine must receive no further input.
func (m *Machine) Commit(now time.Duration, batch *Batch) {
	m.now = now
	m.lanes[batch.lane].isBusy = false
	m.lastLocation = max(m.lastLocation, batch.Location)
	m.durableRejectBefore = max(m.durableRejectBefore, batch.rejectBefore)
	for _, replica := range batch.created {
		replica.isLogged = true
	}
	for index := range batch.appends {
		m.commitRun(&batch.appends[index], batch)
	}
	for _, snapshot := range batch.Installs {
		m.finishInstall(snapshot)
	}
	if len(batch.dropped) > 0 {
		m.removeReplicas(batch.dropped)
	}
	m.hasConfirmation = true
	m.needsFetchPlan = m.needsFetchPlan || batch.lane == LaneBulk
}

func (m *Machine) commitRun(appended *appendedRun, batch *Batch) {
	stream, replica := appended.stream, appended.stream.replica
	stream.commit(appended.after, appended.through, batch.Location)
	stream.markAllDirty()
	if replica.isFull() {
		m.appliedCount += appended.through - appended.after
	}
	// Only a replica that may be waiting for this confirmation hears of it before the next heartbeat.
	if batch.lane == LaneBulk || !replica.isFull() {
		for _, link := range replica.links {
			if link.canAcknowledge && link.isFull() && (replica.isFull() || link.status.usesLog) {
				link.peer.isMessageDue = true
			}
		}
	} else if stream.originPeer != nil {
		stream.originPeer.isMessageDue = true
	}
	if !replica.canAppend() {
		m.lanes[LaneBulk].hasTasks = true
	} else if len(stream.stashed) > 0 {
		m.drainStash(stream)
	}
}
