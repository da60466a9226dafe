package storagenode

import (
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/replication"
)

const (
	// maxInlineSize is the size in bytes up to which applying a live batch costs less than waking a goroutine.
	maxInlineSize     = 4 << 10
	maxPrefetchedSize = 64 << 10
)

// lane executes the batches of one replication.Lane in two stages. One goroutine logs and
// confirms a batch while another applies the previous one, so a slow store delays no confirmation.
type lane struct {
	node      *Node
	id        replication.Lane
	signal    chan struct{} // Holds a value while the Machine has a batch.
	committed chan *replication.Batch
	// queuedCount counts the unfinished batches sent to committed. While it is 0, applier is idle.
	queuedCount atomic.Int32
	applier     *applier
}

func newLane(node *Node, id replication.Lane, pacer *pacer) *lane {
	return &lane{
		node: node, id: id, applier: newApplier(pacer),
		signal: make(chan struct{}, 1), committed: make(chan *replication.Batch, replication.MaxTakenBatches),
	}
}

func (l *lane) runLogStage() {
	for waitFor(l.node, l.signal) {
		switch batch := l.commitBatch(); {
		case batch == nil:
		case l.id == replication.LaneLive && len(batch.Record) <= maxInlineSize && l.queuedCount.Load() == 0:
			l.finishBatch(batch)
		default:
			l.queuedCount.Add(1)
			l.committed <- batch
		}
	}
}

func (l *lane) runApplyStage() {
	for l.node.ctx.Err() == nil {
		select {
		case batch := <-l.committed:
			l.finishBatch(batch)
			l.queuedCount.Add(-1)
		case <-l.node.ctx.Done():
		}
	}
}

// commitBatch logs the next batch and returns it, or nil if it committed none.
func (l *lane) commitBatch() (batch *replication.Batch) {
	n := l.node
	n.update(func(time.Duration) {
		batch = n.machine.TakeBatch(l.id)
		select {
		case <-l.signal: // It announced this batch.
		default:
		}
	})
	if batch == nil {
		return nil
	}
	startedAt := time.Now()
	if err := n.storage.Log(batch); err != nil {
		n.fail(err)
		return nil
	}
	n.metrics.commitSeconds.Observe(time.Since(startedAt).Seconds())
	if !n.update(func(now time.Duration) { n.machine.Commit(now, batch) }) {
		return nil
	}
	return batch
}

func (l *lane) finishBatch(batch *replication.Batch) {
	n, startedAt := l.node, time.Now()
	prefetch.Slice(batch.Record[:min(len(batch.Record), maxPrefetchedSize)]) // The runs read it out of order.
	if err := n.storage.Execute(batch, l.applier.apply); err != nil {
		n.fail(err)
		return
	}
	if l.id == replication.LaneLive {
		n.metrics.applySeconds.Observe(time.Since(startedAt).Seconds())
	}
	if batch.TruncateBefore != 0 {
		n.truncateBefore.Store(uint64(batch.TruncateBefore))
		concurrency.TrySend(n.truncationSignal)
	}
	n.update(func(now time.Duration) { n.machine.FinishBatch(now, batch) })
}
