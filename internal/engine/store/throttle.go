package store

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	// suspensionTime is how long storeState.throttle stays off after checkpoints or compactions have fallen behind.
	suspensionTime = 5 * time.Second
	// usualSublevels is the number of checkpoints from which Pebble compacts them.
	usualSublevels = 4
	// maxThrottledSublevels is the number of large checkpoints that may wait for a throttled compaction.
	maxThrottledSublevels = 7
)

// newTableThrottle limits a checkpoint or a compaction to about a fifth of a core. At full speed either takes
// a whole core for seconds, which a busy node lacks, and its writes delay the log's fsyncs. Even a fifth
// overloads a core that is 80% busy, so there the share falls to about a thirtieth.
func newTableThrottle() *concurrency.Throttle {
	throttle := concurrency.NewThrottle(300*time.Microsecond, time.Millisecond)
	throttle.ContendedPause = 10 * time.Millisecond
	return throttle
}

// UseIdleTime saves a large write buffer before its time, and lets checkpoints and compactions run at full speed for duration.
func (c *checkpointer) UseIdleTime(duration time.Duration) {
	c.throttle.SuspendFor(duration)
	c.tableStore.compactions.setDelay(0)
	if c.bufferedBytes.Load() > c.getIdleBufferSize() {
		concurrency.TrySend(c.idleSignal)
	}
}

// postponedThrottle slows a postponed compaction to about 1 MB/s.
var postponedThrottle = concurrency.NewThrottle(100*time.Microsecond, 10*time.Millisecond)

// scanThrottle lets digests and exports run at full speed only on an idle processor.
var scanThrottle = func() *concurrency.Throttle {
	throttle := concurrency.NewThrottle(100*time.Microsecond, 2*time.Millisecond)
	throttle.UsesIdleTime = true
	return throttle
}()
