package storagenode

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/replication"
)

const (
	// maxInlineSize is the size in bytes up to which applying a live batch costs less than waking a goroutine.
	maxInlineSize     = 16 << 10
	maxPrefetchedSize = 64 << 10
)

// pipeline executes the batches of one replication.Pipeline in two stages. One goroutine logs and
// confirms a batch while another applies the previous one, so a slow store delays no confirmation.
type pipeline struct {
	node        *Node
	id          replication.Pipeline
	batchSignal chan struct{} // Wakes the log stage while the Machine has a batch.
	committed   chan *replication.Batch
	// queuedCount counts the unfinished batches sent to committed. While it is 0, applier is idle.
	queuedCount atomic.Int32
	applier     *applier

	// applications has an element for each unfinished batch and one for the next. That of a batch
	// without immediate writes of this node is nil. It is guarded by Node.mutex.
	applications []*application
}

func newPipeline(node *Node, id replication.Pipeline, throttle *mergeThrottle) *pipeline {
	return &pipeline{
		node: node, id: id, applier: newApplier(throttle), applications: []*application{nil},
		batchSignal: make(chan struct{}, 1), committed: make(chan *replication.Batch, replication.MaxTakenBatches),
	}
}

func (l *pipeline) runLogStage() {
	for l.node.ctx.Err() == nil {
		if batch := l.takeBatch(); batch != nil {
			l.executeBatch(batch)
		} else {
			waitFor(l.node, l.batchSignal)
		}
	}
}

func (l *pipeline) takeBatch() *replication.Batch {
	n := l.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.stopCause != nil || !n.machine.HasBatch(l.id) {
		return nil
	}
	batch := n.machine.TakeBatch(l.id)
	l.applications = append(l.applications, nil)
	n.scheduleDrain(n.drainMachine(n.uptime.Elapsed()))
	return batch
}

func (l *pipeline) executeBatch(batch *replication.Batch) {
	switch {
	case !l.commitBatch(batch):
	case l.id == replication.PipelineLive && len(batch.Record) <= maxInlineSize && l.queuedCount.Load() == 0:
		l.finishBatch(batch)
	default:
		l.queuedCount.Add(1)
		l.committed <- batch
	}
}

func (l *pipeline) runApplyStage() {
	for l.node.ctx.Err() == nil {
		select {
		case batch := <-l.committed:
			l.finishBatch(batch)
			l.queuedCount.Add(-1)
		case <-l.node.ctx.Done():
		}
	}
}

// commitBatch logs a batch. It returns false if the node has stopped.
func (l *pipeline) commitBatch(batch *replication.Batch) bool {
	n, startedAt := l.node, time.Now()
	if err := n.storage.Log(batch); err != nil {
		n.fail(err)
		return false
	}
	n.metrics.commitSeconds.Observe(time.Since(startedAt).Seconds())
	return n.update(func(now time.Duration) { n.machine.Commit(now, batch) })
}

func (l *pipeline) finishBatch(batch *replication.Batch) {
	n, startedAt := l.node, time.Now()
	prefetch.Slice(batch.Record[:min(len(batch.Record), maxPrefetchedSize)]) // The runs read it out of order.
	if err := n.storage.Execute(batch, l.applier.apply); err != nil {
		n.fail(err)
		return
	}
	if len(batch.Runs) > 0 {
		n.idleness.hasApplied.Store(true)
	}
	if l.id == replication.PipelineLive {
		n.metrics.applySeconds.Observe(time.Since(startedAt).Seconds())
	}
	if batch.TruncateBefore != 0 {
		n.truncateBefore.Store(uint64(batch.TruncateBefore))
		concurrency.TrySend(n.truncationSignal)
	}
	for _, snapshot := range batch.Installs {
		horizon := n.store.Horizon(snapshot.Shard)
		n.measureResources() // The next copy may start before the next capacity check.
		n.update(func(time.Duration) {
			n.machine.RecordHorizon(snapshot.Shard, horizon)
			n.updateCopyLimit()
		})
	}
	n.update(func(now time.Duration) {
		if l.id == replication.PipelineBulk {
			n.catchUp.appliedBytes.Add(int64(len(batch.Record)))
		}
		n.machine.FinishBatch(now, batch)
		l.recordApplication()
	})
}

func (l *pipeline) getNextApplication() *application {
	last := len(l.applications) - 1
	if l.applications[last] == nil {
		l.applications[last] = new(application)
	}
	return l.applications[last]
}

// recordApplication is called when the oldest batch has finished.
func (l *pipeline) recordApplication() {
	if oldest, holdReply := l.applications[0], l.node.options.BeforeWriteReply; oldest != nil && holdReply != nil {
		oldest.finishedAt = time.Now()
		holdReply(oldest.collections, oldest.finishedAt, func() {})
	}
	l.applications = slices.Delete(l.applications, 0, 1)
}
