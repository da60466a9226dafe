package concurrency

import (
	"runtime"
	"sync/atomic"
	"time"
)

// queueSliceTime is how long a slot of a ThrottledQueue works, and how long it then pauses.
const queueSliceTime = time.Millisecond

var throttledCount atomic.Int64

// CountThrottledTasks returns the number of goroutines of this process that wait in any ThrottledQueue.
func CountThrottledTasks() int64 { return throttledCount.Load() }

// ThrottledQueue runs short pieces of deferrable work, in order of arrival, on about a quarter of the processors.
// Hundreds of such goroutines would starve an event loop, so they share a few slots, which pause in their stead.
type ThrottledQueue struct {
	throttle *Throttle
	slots    chan time.Duration // Of each free slot, the time that it has worked since its last pause.
}

// NewThrottledQueue returns a ThrottledQueue for the current GOMAXPROCS.
func NewThrottledQueue() *ThrottledQueue {
	q := &ThrottledQueue{NewThrottle(queueSliceTime, queueSliceTime), make(chan time.Duration, max(runtime.GOMAXPROCS(0)/2, 1))}
	for range cap(q.slots) {
		q.slots <- 0
	}
	return q
}

// AcquireSlot waits for a slot. The caller must call release once, before it waits for anything else.
func (q *ThrottledQueue) AcquireSlot() (release func()) {
	throttledCount.Add(1)
	busyTime := <-q.slots
	throttledCount.Add(-1)
	start := time.Now()
	return func() {
		busyTime += time.Since(start)
		if busyTime < q.throttle.SliceTime {
			q.slots <- busyTime
		} else {
			time.AfterFunc(q.throttle.ComputePause(busyTime), func() { q.slots <- 0 })
		}
	}
}
