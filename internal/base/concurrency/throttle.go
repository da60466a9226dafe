package concurrency

import (
	"runtime"
	"sync/atomic"
	"time"
)

// throttleSlice is how long a slot of a Throttle works, and how long it then pauses.
const throttleSlice = time.Millisecond

var throttledCount atomic.Int64

// CountThrottledTasks returns the number of goroutines of this process that wait for any Throttle.
func CountThrottledTasks() int64 { return throttledCount.Load() }

// Throttle runs short pieces of deferrable work, in order of arrival, on about a quarter of the processors.
// The Go scheduler has no priorities, so hundreds of such goroutines would otherwise starve an event loop.
type Throttle struct {
	slots chan time.Duration // Of each free slot, the time that it has worked since its last pause.
}

// NewThrottle returns a Throttle for the current GOMAXPROCS.
func NewThrottle() *Throttle {
	t := &Throttle{slots: make(chan time.Duration, max(runtime.GOMAXPROCS(0)/2, 1))}
	for range cap(t.slots) {
		t.slots <- 0
	}
	return t
}

// AcquireSlot waits for a slot. The caller must call release once, before it waits for anything else.
func (t *Throttle) AcquireSlot() (release func()) {
	throttledCount.Add(1)
	workTime := <-t.slots
	throttledCount.Add(-1)
	start := time.Now()
	return func() {
		workTime += time.Since(start)
		if workTime < throttleSlice {
			t.slots <- workTime
		} else {
			time.AfterFunc(throttleSlice, func() { t.slots <- 0 })
		}
	}
}
