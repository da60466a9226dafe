package store

import (
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	// A goroutine that writes a table works for throttleSlice, and then sleeps for throttlePause or only yields.
	throttleSlice = 300 * time.Microsecond
	throttlePause = time.Millisecond
	// suspensionTime is how long the throttle stays off after checkpoints or compactions have fallen behind.
	suspensionTime = 5 * time.Second
	// maxThrottledSublevels is the number of checkpoints that may wait for a throttled compaction.
	maxThrottledSublevels = 7
)

// throttle limits a checkpoint or a compaction to about a fifth of a core. At full speed either takes
// a whole core for seconds, which a busy node lacks, and its writes delay the log's fsyncs.
type throttle struct {
	waiterCount    atomic.Int32 // Of the calls that wait for tables.
	suspendedUntil atomic.Int64 // Nanoseconds since processStart.
}

var processStart = time.Now()

func (t *throttle) suspendFor(duration time.Duration) {
	if until := int64(time.Since(processStart) + duration); until > t.suspendedUntil.Load() {
		t.suspendedUntil.Store(until)
	}
}

// addWaiter turns the throttle off until removeWaiter is called.
func (t *throttle) addWaiter() (removeWaiter func()) {
	t.waiterCount.Add(1)
	return func() { t.waiterCount.Add(-1) }
}

// endSlice pauses if the slice that began at sliceStart is over, and then starts the next.
func (t *throttle) endSlice(sliceStart *time.Duration) {
	now := time.Since(processStart)
	if now-*sliceStart < throttleSlice {
		return
	}
	if t.waiterCount.Load() > 0 || int64(now) < t.suspendedUntil.Load() {
		concurrency.Yield()
	} else {
		time.Sleep(throttlePause)
	}
	*sliceStart = time.Since(processStart)
}
