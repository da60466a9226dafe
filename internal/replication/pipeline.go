package replication

import (
	"iter"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/wal"
)

// pipelineSet holds the batches on their way to the log and the store. A batch passes through three stages:
//
//	next ──take──► taken, logging ──commit──► taken, committed ──finish──► spares
//
// A pipeline logs one batch at a time, and all that arrives meanwhile shares the next fsync. Committed batches queue
// for the store, so a slow apply delays no confirmation until that queue is full.
//
// Other code adds to the batch that getNext returns. Only the methods of pipelineSet and pipeline move a batch on.
type pipelineSet [pipelineCount]pipeline

type pipeline struct {
	next                    Batch
	dueAt                   deadline      // When next is taken. Only the live pipeline waits.
	takenAt                 time.Duration // Of the newest batch.
	committedAt, commitTime time.Duration // The end and the duration of the last commit.
	taken                   []*Batch      // Not finished, oldest first. Invariant: at most MaxTakenBatches, of which only the last can be uncommitted.
	spares                  []*Batch      // Finished; their buffers are reused.
	isLogging               bool          // The newest of taken is not committed.
	takenAfter              wal.Location  // A lower bound on that batch's location.
	width                   int           // The number of full replies that one bulk batch should hold, if above 1.
	hasTasks                bool          // scheduleTasks has been called since the last batch.
}

func (p *pipelineSet) getNext(id Pipeline) *Batch { return &p[id].next }

// getLogging returns the batch that is taken and not committed, or nil.
func (p *pipelineSet) getLogging(id Pipeline) *Batch {
	if pipeline := &p[id]; pipeline.isLogging {
		return pipeline.taken[len(pipeline.taken)-1]
	}
	return nil
}

// listUnfinished iterates over a pipeline's taken batches, oldest first, and then its next one.
func (p *pipelineSet) listUnfinished(id Pipeline) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		for _, batch := range p[id].taken {
			if !yield(batch) {
				return
			}
		}
		yield(&p[id].next)
	}
}

// appendRun adds a run that follows the stream's appended position, or raises it, to a pipeline.
func (p *pipelineSet) appendRun(now time.Duration, stream *streamState, run *Run, id Pipeline) {
	batch := p.getNext(id)
	if len(batch.appends) == 0 {
		batch.firstAppendAt = now
	}
	batch.Record = run.appendItem(batch.Record, &batch.lastOrigin)
	end := int32(len(batch.Record))
	batch.appends = append(batch.appends, appendedRun{stream, run.origin, run.after, run.lastSequence(), end - int32(len(run.data)), end, run.slot, run.isPacked})
	stream.appended, stream.pipeline = run.lastSequence(), id
}

func (p *pipelineSet) logReplica(replica *replica, flags byte) {
	batch := p.getNext(PipelineLive)
	batch.Record = appendReplicaItem(batch.Record, replica, flags)
}

// scheduleTasks makes the next maintenance batch look for drops, installations and entries to apply early.
func (p *pipelineSet) scheduleTasks() { p[PipelineMaintenance].hasTasks = true }

// scheduleCommit starts the next live commit within delay, or as soon after that as the pipeline allows.
func (p *pipelineSet) scheduleCommit(now, delay time.Duration) {
	if live := &p[PipelineLive]; len(live.next.Record) >= undelayedSize {
		live.dueAt.advanceTo(now)
	} else if len(live.next.Record) > 0 {
		live.dueAt.advanceTo(max(now+delay, live.takenAt+minCommitInterval))
	}
}

func (p *pipelineSet) scheduleLazyCommit(now time.Duration) {
	p.scheduleCommit(now, max(lazyCommitDelay, p[PipelineLive].takenAt+lazyCommitInterval-now))
}

// getCommitDeadline returns when the next live batch is due, if that is after now, and otherwise 0.
func (p *pipelineSet) getCommitDeadline(now time.Duration) deadline {
	if dueAt := p[PipelineLive].dueAt; !dueAt.hasPassed(now) {
		return dueAt
	}
	return 0
}

func (p *pipelineSet) hasBatch(now time.Duration, id Pipeline) bool {
	pipeline := &p[id]
	if id == PipelineLive {
		return pipeline.dueAt.hasPassed(now) && pipeline.canTakeBatch()
	}
	return pipeline.hasWork() && pipeline.canTakeBatch()
}

func (l *pipeline) hasWork() bool {
	return len(l.next.Record) > 0 || len(l.next.Reclaims) > 0 || l.hasTasks
}

func (l *pipeline) canTakeBatch() bool {
	takenSize := 0
	for _, batch := range l.taken[min(1, len(l.taken)):] {
		takenSize += len(batch.Record)
	}
	return !l.isLogging && len(l.taken) < MaxTakenBatches && takenSize < maxQueuedSize
}

// take moves the next batch to taken. It will be logged after lastLocation. hasTasks reports a call of scheduleTasks since the last batch.
func (p *pipelineSet) take(now time.Duration, id Pipeline, lastLocation wal.Location) (batch *Batch, hasTasks bool) {
	l := &p[id]
	if len(l.spares) == 0 {
		l.spares = append(l.spares, new(Batch))
	}
	batch, hasTasks = l.spares[0], l.hasTasks
	*batch, l.next = l.next, Batch{Record: batch.Record[:0], Runs: batch.Runs[:0], appends: batch.appends[:0]}
	batch.pipeline, batch.takenAt = id, now
	l.taken, l.spares = append(l.taken, batch), slices.Delete(l.spares, 0, 1)
	l.isLogging, l.takenAt, l.takenAfter, l.dueAt, l.hasTasks = true, now, lastLocation, 0, false
	return batch, hasTasks
}

func (p *pipelineSet) commit(now time.Duration, batch *Batch) {
	l := &p[batch.pipeline]
	l.isLogging, l.committedAt, l.commitTime = false, now, now-batch.takenAt
}

// finish removes the oldest batch of its pipeline. The batch stays intact until the next take.
func (p *pipelineSet) finish(batch *Batch) {
	l := &p[batch.pipeline]
	l.taken = slices.Delete(l.taken, 0, 1)
	if len(l.spares) < maxSpareBatches && cap(batch.Record) <= 8*max(len(batch.Record), undelayedSize) {
		l.spares = append(l.spares, batch)
	}
}

func (p *pipelineSet) isLiveFull() bool { return len(p[PipelineLive].next.Record) >= maxLiveBatchSize }

// isLiveStalled reports whether the oldest unfinished live batch was taken over maxAge ago.
func (p *pipelineSet) isLiveStalled(now, maxAge time.Duration) bool {
	taken := p[PipelineLive].taken
	return len(taken) > 0 && now-taken[0].takenAt > maxAge
}

// hasOverdueCommit reports whether a live entry has been uncommitted for over maxCommitDelay.
func (p *pipelineSet) hasOverdueCommit(now time.Duration) bool {
	isOverdue := func(batch *Batch) bool {
		return batch != nil && len(batch.appends) > 0 && now-batch.firstAppendAt > maxCommitDelay
	}
	return isOverdue(p.getNext(PipelineLive)) || isOverdue(p.getLogging(PipelineLive))
}

// estimateCommitTime predicts the duration of a live commit from the last one and the one in progress.
func (p *pipelineSet) estimateCommitTime(now time.Duration) (estimate time.Duration) {
	live := &p[PipelineLive]
	if now-live.committedAt < commitTimeValidity {
		estimate = live.commitTime
	}
	if live.isLogging {
		estimate = max(estimate, now-live.takenAt)
	}
	return estimate
}

func (p *pipelineSet) hasUnfinishedInstall() bool {
	return slices.ContainsFunc(p[PipelineMaintenance].taken, func(batch *Batch) bool { return len(batch.Installs) > 0 })
}

// limitToUncommitted returns location, or a lower bound on that of an uncommitted batch if that is lower.
func (p *pipelineSet) limitToUncommitted(location wal.Location) wal.Location {
	for id := range p {
		if p[id].isLogging {
			location = min(location, p[id].takenAfter)
		}
	}
	return location
}

func (p *pipelineSet) measureUnappliedSize(id Pipeline) int {
	size := len(p[id].next.Record)
	for _, batch := range p[id].taken {
		size += len(batch.Record)
	}
	return size
}

func (p *pipelineSet) getWidth(id Pipeline) int { return p[id].width }

func (p *pipelineSet) setBulkWidth(width int) { p[PipelineBulk].width = width }
