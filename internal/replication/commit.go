package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// committer passes the batches of pipelineSet to the driver, and advances the streams as each is committed and applied.
type committer struct {
	*nodeState
	timekeeper   *timekeeper
	reclaimer    *reclaimer
	sequencer    *sequencer
	earlyApplier *earlyApplier
	writer       *writer
	snapshotter  *snapshotter
	sender       *sender
	configurator *configurator

	appliedCount  uint64
	slotPositions []int32 // Reused by collectRuns.
}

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
	// Runs holds the entries that the store applies, in the order of their shards. It skips those that it has.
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
	earlyEnds      []probeTarget // Of the Runs that earlyApplier has added.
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

// MeasureUnappliedSize returns the bytes of the records in a pipeline's unfinished batches.
func (c *committer) MeasureUnappliedSize(pipelineID Pipeline) int {
	return c.pipelines.measureUnappliedSize(pipelineID)
}

// HasBatch reports whether TakeBatch would return a batch.
func (c *committer) HasBatch(pipelineID Pipeline) bool {
	return c.pipelines.hasBatch(c.now, pipelineID)
}

// TakeBatch returns the pipeline's next batch, or nil if there is none or the pipeline is busy.
// The batch is valid until FinishBatch.
func (c *committer) TakeBatch(pipelineID Pipeline) *Batch {
	if !c.HasBatch(pipelineID) {
		return nil
	}
	if next := c.pipelines.getNext(pipelineID); pipelineID == PipelineLive {
		c.reclaimer.logNode()
	} else if len(next.Record) > 0 {
		next.Record = appendNodeItem(next.Record, c.timekeeper.clock.Last(), c.reclaimer.promise.durableRejectBefore)
		c.scheduleFetchPlan()
	}
	batch, hasTasks := c.pipelines.take(c.now, pipelineID, c.log.lastLocation)
	c.collectRuns(batch)
	if hasTasks {
		c.earlyApplier.collectEarlyRuns(batch)
		c.collectTasks(batch)
	}
	return batch
}

// collectRuns fills batch.Runs by a counting sort, which keeps the order within each stream.
func (c *committer) collectRuns(batch *Batch) {
	positions := append(c.slotPositions[:0], make([]int32, len(c.replicas.bySlot)+1)...)
	for index := range batch.appends {
		if appended := &batch.appends[index]; appended.isForStore() {
			positions[appended.slot+1]++
		}
	}
	for slot := range c.replicas.bySlot {
		positions[slot+1] += positions[slot]
	}
	runCount := int(positions[len(c.replicas.bySlot)])
	c.slotPositions, batch.Runs = positions, slices.Grow(batch.Runs, runCount)[:runCount]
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
func (c *committer) collectTasks(batch *Batch) {
	canInstall := !c.pipelines.hasUnfinishedInstall()
	for _, replica := range c.replicas.all {
		switch {
		case !replica.isAwaitingTask():
		case replica.state == stateDropping:
			replica.isInBatch = true
			batch.dropped = append(batch.dropped, replica)
			if replica.isFull() {
				batch.Drops = append(batch.Drops, replica.slot.shard())
			}
		case canInstall:
			batch.Installs, canInstall = append(batch.Installs, c.snapshotter.startInstall(replica)), false
		}
	}
}

// Commit records that a batch's Record is durable. After a failure to perform any part of a
// batch, the Machine must receive no input but Stop.
func (c *committer) Commit(now time.Duration, batch *Batch) {
	c.setNow(now)
	c.recordActivity()
	c.pipelines.commit(now, batch)
	c.log.recordCommit(batch.Location, len(batch.appends) > 0)
	c.reclaimer.promise.recordDurable(batch.rejectBefore)
	for _, replica := range batch.created {
		replica.isLogged = true
	}
	batch.prefetchStreams()
	for _, appended := range batch.appends {
		appended.stream.commit(appended.after, appended.through, batch.Location)
		appended.stream.markAllDirty()
		c.sender.scheduleConfirmation(appended.stream, batch.pipeline)
	}
}

// FinishBatch records that the oldest committed batch of its pipeline has been performed in full.
func (c *committer) FinishBatch(now time.Duration, batch *Batch) {
	c.setNow(now)
	c.pipelines.finish(batch)
	batch.prefetchStreams()
	for _, appended := range batch.appends {
		stream := appended.stream
		stream.applied = appended.through
		if stream.isFull() {
			c.appliedCount += appended.through - appended.after
		}
		if !stream.replica.canAppend() {
			c.pipelines.scheduleTasks()
		} else if len(stream.outOfOrderRuns) > 0 {
			c.sequencer.drainReorderBuffer(stream)
		}
	}
	c.earlyApplier.finishEarlyRuns(batch)
	for _, snapshot := range batch.Installs {
		c.snapshotter.finishInstall(snapshot)
	}
	if len(batch.dropped) > 0 {
		c.replicas.remove(batch.dropped)
		c.configurator.reconcileReplicas()
	}
	c.writer.writes.recordConfirmation()
}
