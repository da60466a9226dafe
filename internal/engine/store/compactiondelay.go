package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxDelayedSublevels is the number of small checkpoints that share one compaction.
	maxDelayedSublevels = 14
	// compactionDelayTime outlasts the interval between two checkpoints, the second of which renews the delay or ends it.
	compactionDelayTime = time.Minute
	// The CPU time of a read in one further sublevel, and of a compaction for each byte that it rewrites.
	sublevelReadTime      = 10 * time.Microsecond
	compactionTimePerByte = 8 * time.Nanosecond
)

// compactionDelay lets more checkpoints share a compaction than Pebble's four, if they are small.
//
// Every checkpoint overlaps the whole base level, so a compaction costs the same however little they hold. A node under
// steady traffic would rewrite that level every two minutes. A delay only costs the reads, which visit more sublevels, so it
// ends once they have lost as much time as the compaction takes. journal/background-work.md has the measurements.
//
// checkpointer.checkpointMutex guards it.
type compactionDelay struct {
	readCount     uint64 // At the previous checkpoint.
	sublevelCount int    // At the previous checkpoint.
	lostTime      time.Duration
}

// tableState is what a checkpoint finds before it ingests its tables.
type tableState struct {
	sublevelCount  int
	rewrittenBytes int64  // By a compaction of all sublevels.
	readCount      uint64 // Since the store was opened.
}

// recordCheckpoint reports whether the compaction of the sublevels can wait for another checkpoint.
func (d *compactionDelay) recordCheckpoint(state tableState) (canWait bool) {
	if state.sublevelCount < d.sublevelCount {
		d.lostTime = 0
	}
	d.lostTime += time.Duration(state.readCount-d.readCount) * time.Duration(state.sublevelCount) * sublevelReadTime
	d.readCount, d.sublevelCount = state.readCount, state.sublevelCount
	return state.sublevelCount < maxDelayedSublevels && d.lostTime < time.Duration(state.rewrittenBytes)*compactionTimePerByte
}

func measureRewrittenBytes(metrics *pebble.Metrics) (sizeBytes int64) {
	for level := 1; level < len(metrics.Levels) && sizeBytes == 0; level++ {
		sizeBytes = metrics.Levels[level].TablesSize
	}
	return sizeBytes + metrics.Levels[0].TablesSize
}

// paceCompactions precedes the ingestion of a checkpoint of savedBytes. It delays the next compaction, or lifts the throttle
// if compactions have fallen behind. The caller holds checkpointMutex.
func (c *checkpointer) paceCompactions(savedBytes int64) {
	metrics := c.tableStore.database.Metrics()
	state := tableState{
		sublevelCount: int(metrics.Levels[0].Sublevels), rewrittenBytes: measureRewrittenBytes(metrics),
		readCount: c.metrics.entityReadCount.Load() + c.metrics.identityLoadCount.Load() + c.lists.Statistics().MissCount,
	}
	canWait, isSmall := c.compactionDelay.recordCheckpoint(state), savedBytes < c.options.WriteBufferBytes/2
	delay, maxSublevels := time.Duration(0), maxThrottledSublevels
	if isSmall && !c.throttle.IsSuspended() {
		maxSublevels += maxDelayedSublevels - usualSublevels
		if canWait && c.savedIndexes.getDiskHeadroom() > state.rewrittenBytes {
			delay = compactionDelayTime
		}
	}
	c.tableStore.compactions.setDelay(delay)
	if excess := state.sublevelCount + 1 - maxSublevels; excess > 0 {
		c.throttle.SuspendFor(time.Duration(excess) * suspensionTime)
	}
}
