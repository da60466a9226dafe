package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// Pipeline is one of three sequences of batches. The pipelines share the log but are applied
// independently, so that a backlog does not delay live writes, and a slow installation does not delay a backlog.
type Pipeline uint8

// The pipelines.
const (
	PipelineLive        Pipeline = iota // New writes, entries pushed by their origin, and all entries of log replicas.
	PipelineBulk                        // Fetched entries.
	PipelineMaintenance                 // Snapshots, reclamation and the removal of shards, which must not overlap in one shard.
	pipelineCount
)

// maxLiveBatchSize is the size in bytes of the next live batch beyond which writes are refused
// and pushed entries are left to be fetched.
const maxLiveBatchSize = 16 << 20

// maxQueuedSize bounds, in bytes, the committed batches that wait behind the one being applied.
// Beyond it the replica stops confirming, which slows the writers to the speed of its store.
const maxQueuedSize = 512 << 10

// MaxTakenBatches is the most batches of one pipeline that are taken and not finished.
const MaxTakenBatches = 16

// maxSpareBatches bounds the finished batches whose buffers a pipeline keeps. It keeps none that is mostly unused.
const maxSpareBatches = 3

// Batch is the work of one group commit. The driver logs Record and calls Commit.
// It then performs the other fields in order and calls FinishBatch.
type Batch struct {
	// Record, if not empty, is appended to the log and fsynced. The driver then sets Location.
	Record   []byte
	Location wal.Location
	// StartsSegment makes Record the first of a log segment.
	StartsSegment bool
	// Runs holds the entries of Record that the store applies, in the order of their shards.
	Runs     []Run
	Reclaims []Reclaim
	Installs []*Snapshot
	Drops    []shard.ID
	// TruncateBefore, if not 0, is the oldest location that the log must keep once Record is durable.
	TruncateBefore wal.Location

	pipeline       Pipeline
	fullReplyCount int           // Of the fetches that added FetchSize or more to Record.
	lastOrigin     stream.Origin // Of the last run in Record.
	takenAt        time.Duration
	firstAppendAt  time.Duration
	appends        []appendedRun
	created        []*replica
	dropped        []*replica
	rejectBefore   int64
}

// appendedRun describes one run of a record.
type appendedRun struct {
	stream             *streamState
	origin             stream.Origin
	after, through     uint64
	dataStart, dataEnd int32 // Offsets in the record.
	slot               slot
	isPacked           bool
}

// canBeExtendedBy is false if run follows a gap, or the stream has unapplied entries in another pipeline.
func (s *streamState) canBeExtendedBy(run *Run, pipelineID Pipeline) bool {
	return run.after <= s.appended && s.getPreceding(pipelineID) == s.appended
}

// tryAppendRun appends the new entries of a run. It returns false if they cannot be appended yet.
func (m *Machine) tryAppendRun(stream *streamState, run *Run, pipelineID Pipeline) bool {
	if run.lastSequence() <= stream.appended {
		return true
	}
	if !stream.canBeExtendedBy(run, pipelineID) {
		return false
	}
	run.trim(stream.appended, run.lastSequence())
	m.pipelines.appendRun(m.now, stream, run, pipelineID)
	m.recordRelayableRun(stream, run)
	return true
}

func (m *Machine) logNode() {
	batch := m.pipelines.getNext(PipelineLive)
	batch.rejectBefore = m.getPromiseToLog()
	batch.Record = appendNodeItem(batch.Record, m.clock.Last(), batch.rejectBefore)
}

// MeasureUnappliedSize returns the bytes of the records in a pipeline's unfinished batches.
func (m *Machine) MeasureUnappliedSize(pipelineID Pipeline) int {
	return m.pipelines.measureUnappliedSize(pipelineID)
}

// HasBatch reports whether TakeBatch would return a batch.
func (m *Machine) HasBatch(pipelineID Pipeline) bool {
	return m.pipelines.hasBatch(m.now, pipelineID)
}

// TakeBatch returns the pipeline's next batch, or nil if there is none or the pipeline is busy.
// The batch is valid until FinishBatch.
func (m *Machine) TakeBatch(pipelineID Pipeline) *Batch {
	if !m.HasBatch(pipelineID) {
		return nil
	}
	if next := m.pipelines.getNext(pipelineID); pipelineID == PipelineLive {
		m.logNode()
	} else if len(next.Record) > 0 {
		next.Record = appendNodeItem(next.Record, m.clock.Last(), m.promise.durableRejectBefore)
		m.needsFetchPlan = true
	}
	batch, hasTasks := m.pipelines.take(m.now, pipelineID, m.log.lastLocation)
	m.collectRuns(batch)
	if hasTasks {
		m.collectTasks(batch)
	}
	return batch
}

// collectRuns fills batch.Runs by a counting sort, which keeps the order within each stream.
func (m *Machine) collectRuns(batch *Batch) {
	positions := append(m.slotPositions[:0], make([]int32, len(m.replicas.bySlot)+1)...)
	for index := range batch.appends {
		if appended := &batch.appends[index]; appended.isForStore() {
			positions[appended.slot+1]++
		}
	}
	for slot := range m.replicas.bySlot {
		positions[slot+1] += positions[slot]
	}
	runCount := int(positions[len(m.replicas.bySlot)])
	m.slotPositions, batch.Runs = positions, slices.Grow(batch.Runs, runCount)[:runCount]
	for index := range batch.appends {
		if a := &batch.appends[index]; a.isForStore() {
			batch.Runs[positions[a.slot]] = batch.getRun(a)
			positions[a.slot]++
		}
	}
}

func (b *Batch) getRun(a *appendedRun) Run {
	return Run{slot: a.slot, origin: a.origin, after: a.after, count: a.through - a.after, data: b.Record[a.dataStart:a.dataEnd], isPacked: a.isPacked}
}

func (a *appendedRun) isForStore() bool {
	return a.through > a.after && a.slot.kind() == shardmap.KindFull
}

func (b *Batch) prefetchStreams() {
	for index := range b.appends {
		b.appends[index].stream.prefetchPositions()
	}
}

// collectTasks adds the drops and installations whose replica has no unapplied entry. At most one
// installation is unfinished, because a shard stays out of service until its whole batch has finished.
func (m *Machine) collectTasks(batch *Batch) {
	canInstall := !m.pipelines.hasUnfinishedInstall()
	for _, replica := range m.replicas.all {
		switch {
		case !replica.isAwaitingTask():
		case replica.state == stateDropping:
			replica.isInBatch = true
			batch.dropped = append(batch.dropped, replica)
			if replica.isFull() {
				batch.Drops = append(batch.Drops, replica.slot.shard())
			}
		case canInstall:
			batch.Installs, canInstall = append(batch.Installs, m.startInstall(replica)), false
		}
	}
}

// Commit records that a batch's Record is durable. After a failure to perform any part of a
// batch, the Machine must receive no input but Stop.
func (m *Machine) Commit(now time.Duration, batch *Batch) {
	m.now = now
	m.recordActivity()
	m.pipelines.commit(now, batch)
	m.log.recordCommit(batch.Location, len(batch.appends) > 0)
	m.promise.recordDurable(batch.rejectBefore)
	for _, replica := range batch.created {
		replica.isLogged = true
	}
	batch.prefetchStreams()
	for _, appended := range batch.appends {
		appended.stream.commit(appended.after, appended.through, batch.Location)
		appended.stream.markAllDirty()
		m.scheduleConfirmation(appended.stream, batch.pipeline)
	}
}

// FinishBatch records that the oldest committed batch of its pipeline has been performed in full.
func (m *Machine) FinishBatch(now time.Duration, batch *Batch) {
	m.now = now
	m.pipelines.finish(batch)
	batch.prefetchStreams()
	for _, appended := range batch.appends {
		stream := appended.stream
		stream.applied = appended.through
		if stream.isFull() {
			m.appliedCount += appended.through - appended.after
		}
		if !stream.replica.canAppend() {
			m.pipelines.scheduleTasks()
		} else if len(stream.outOfOrderRuns) > 0 {
			m.drainReorderBuffer(stream)
		}
	}
	for _, snapshot := range batch.Installs {
		m.finishInstall(snapshot)
	}
	if len(batch.dropped) > 0 {
		m.replicas.remove(batch.dropped)
		m.reconcileReplicas()
	}
	m.writes.recordConfirmation()
}
