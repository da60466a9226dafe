package storagenode

import (
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/replication"
)

// minIdleTicks is the number of consecutive ticks without an applied entry or a query after which a node is idle.
const minIdleTicks = 2

// idleDetector finds the periods in which background work delays nothing.
//
// An import leaves a large write buffer and tables to compact. At their usual times and speed, that work would
// meet the traffic that follows the import, on every node at once.
type idleDetector struct {
	hasApplied    atomic.Bool // Since the last tick.
	idleTickCount int         // Only the goroutine of the ticks uses it.
}

// recordTick reports whether the node is idle.
func (d *idleDetector) recordTick(hadQueries bool) bool {
	d.idleTickCount++
	if d.hasApplied.Swap(false) || hadQueries {
		d.idleTickCount = 0
	}
	return d.idleTickCount >= minIdleTicks
}

// useIdleTime ends a tick, after which skippedCount ticks are omitted.
func (n *Node) useIdleTime(hadQueries bool, skippedCount int) {
	if !n.idleness.recordTick(hadQueries) {
		return
	}
	duration := time.Duration(1+skippedCount) * replication.TickInterval
	n.store.UseIdleTime(duration)
	if n.options.UseIdleTime != nil {
		n.options.UseIdleTime(duration)
	}
}
