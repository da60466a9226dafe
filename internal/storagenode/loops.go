package storagenode

import (
	"math/rand/v2"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/replication"
)

// checkpointInterval is the mean time between checkpoints. It bounds the size of the log.
const checkpointInterval = 30 * time.Second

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
	for concurrency.WaitForTick(n.ctx, replication.TickInterval) {
		for skippedCount := n.tick(); skippedCount > 0 && n.waitWhileIdle(skippedCount); {
			skippedCount = n.tick()
		}
	}
}

// tick returns the number of following ticks that the Machine does not need.
func (n *Node) tick() (skippedCount int) {
	if err := n.store.Err(); err != nil {
		n.fail(err)
	}
	hadQueries := n.throttle.queryCount.Load() > 0
	n.update(func(now time.Duration) {
		n.updateCopyLimit()
		n.machine.SetBlockedPeers(n.capacity.listBlockedNodes())
		n.machine.Tick(now)
		n.throttle.endInterval(n.machine.TakeDeferredCount(), func() uint64 { return n.machine.Status().BacklogEntries })
		n.machine.SetMergeWidth(n.throttle.getWorkerCount())
		n.publishClock()
		n.capacity.hasAbsentPeer.Store(n.machine.HasAbsentPeer())
		skippedCount = n.machine.SkipIdleTicks()
		n.isSkippingTicks = skippedCount > 0
	})
	n.useIdleTime(hadQueries, skippedCount)
	return skippedCount
}

// waitWhileIdle waits for the tick that follows skippedCount others. It returns false if the Machine becomes active before.
func (n *Node) waitWhileIdle(skippedCount int) bool {
	select {
	case <-time.After(concurrency.UntilNextTick(time.Duration(1+skippedCount) * replication.TickInterval)):
		return true
	case <-n.activitySignal:
	case <-n.ctx.Done():
	}
	return false
}

// runTruncations deletes log segments outside the live pipeline, since each deletion needs an fsync.
func (n *Node) runTruncations() {
	for waitFor(n, n.truncationSignal) {
		if err := n.storage.Truncate(wal.Location(n.truncateBefore.Load())); err != nil {
			n.fail(err)
		}
	}
}

// waitForCheckpoint jitters the interval, so that the replicas of a shard do not checkpoint together. It returns false once the node has stopped.
func (n *Node) waitForCheckpoint() bool {
	select {
	case <-time.After(checkpointInterval/2 + rand.N(checkpointInterval)):
	case <-n.catchUp.checkpointSignal:
	case <-n.ctx.Done():
	}
	return n.ctx.Err() == nil
}

func (n *Node) runCheckpoints() {
	for n.waitForCheckpoint() {
		isNeeded, coveredBytes := false, int64(0)
		n.update(func(time.Duration) {
			isNeeded, coveredBytes = n.machine.BeginCheckpoint(), n.catchUp.appliedBytes.Load()
		})
		if isNeeded {
			if _, err := n.store.CheckpointThrottled(n.ctx); err != nil {
				n.options.Logger.Error("checkpoint failed; the log grows until one succeeds", "error", err)
				continue
			}
			n.update(func(time.Duration) { n.machine.FinishCheckpoint() })
		}
		n.catchUp.appliedBytes.Add(-coveredBytes)
	}
}
