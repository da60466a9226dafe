package replica

import (
	"math/rand/v2"
	"time"

	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/wal"
)

const (
	// commitInterval is the least time between the starts of two live group commits. It bounds the
	// CPU spent on fsyncs and messages, and adds up to twice its value to the latency of a write.
	commitInterval = 4 * time.Millisecond
	// checkpointInterval is the mean time between checkpoints. It bounds the size of the log.
	checkpointInterval = 30 * time.Second
)

// waitFor receives from a channel, or returns false once the node has stopped.
func waitFor[T any](n *Node, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-n.ctx.Done():
		return false
	}
}

func (n *Node) runTicks() {
	ticker := time.NewTicker(replication.TickInterval)
	defer ticker.Stop()
	for waitFor(n, ticker.C) {
		if err := n.store.Err(); err != nil {
			n.fail(err)
		}
		n.update(func(now time.Duration) {
			n.machine.Tick(now)
			n.clockCorrection.Store(int64(n.machine.ClockCorrection()))
		})
	}
}

func (n *Node) runLiveLane() {
	applier := newApplier(nil)
	var startedAt time.Time
	for waitFor(n, n.laneSignals[replication.LaneLive]) {
		time.Sleep(commitInterval - time.Since(startedAt))
		if now := time.Now(); n.commitBatch(replication.LaneLive, applier) {
			startedAt = now
			n.metrics.commitSeconds.Observe(time.Since(now).Seconds())
		}
	}
}

func (n *Node) runBulkLane() {
	applier := newApplier(&n.pacer)
	for waitFor(n, n.laneSignals[replication.LaneBulk]) {
		n.commitBatch(replication.LaneBulk, applier)
	}
}

// commitBatch executes the lane's next batch, and returns false if it committed none.
func (n *Node) commitBatch(lane replication.Lane, applier *applier) bool {
	var batch *replication.Batch
	n.update(func(time.Duration) {
		batch = n.machine.TakeBatch(lane)
		select {
		case <-n.laneSignals[lane]: // It announced this batch.
		default:
		}
	})
	if batch == nil {
		return false
	}
	if err := n.storage.Execute(batch, applier.apply); err != nil {
		n.fail(err)
		return false
	}
	if batch.TruncateBefore != 0 {
		n.truncateBefore.Store(uint64(batch.TruncateBefore))
		sendSignal(n.truncationSignal)
	}
	return n.update(func(now time.Duration) { n.machine.Commit(now, batch) })
}

// runTruncations deletes log segments outside the live lane, since each deletion needs an fsync.
func (n *Node) runTruncations() {
	for waitFor(n, n.truncationSignal) {
		if err := n.storage.Truncate(wal.Location(n.truncateBefore.Load())); err != nil {
			n.fail(err)
		}
	}
}

// runCheckpoints jitters its interval, so that the replicas of a shard do not checkpoint together.
func (n *Node) runCheckpoints() {
	for waitFor(n, time.After(checkpointInterval/2+rand.N(checkpointInterval))) {
		isNeeded := false
		if n.update(func(time.Duration) { isNeeded = n.machine.BeginCheckpoint() }); !isNeeded {
			continue
		}
		if _, err := n.store.Checkpoint(); err != nil {
			n.options.Logger.Error("checkpoint failed; the log grows until one succeeds", "error", err)
		} else {
			n.update(func(time.Duration) { n.machine.FinishCheckpoint() })
		}
	}
}
