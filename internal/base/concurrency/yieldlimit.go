package concurrency

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// Urgent work has stalled once none has ended for stallTime. Yields are then limited until limitHoldTime after the stall.
	stallTime     = 250 * time.Millisecond
	limitHoldTime = 2 * time.Second
	// Under the limit one goroutine yields at a time. The next yield follows after minYieldGap, or after yieldGapFactor times its duration.
	minYieldGap    = 2 * time.Millisecond
	yieldGapFactor = 4
	maxYieldGap    = 20 * time.Millisecond
)

// yieldLimiter keeps yields from starving the background work for which urgent work waits.
//
// On a virtual machine whose host is busy, a yield can take milliseconds, because it wakes another thread. A checkpoint or
// an index build that yields every 200 µs then hardly advances, and a node whose writes wait for those never catches up.
// Its times are nanoseconds since processStart. Concurrent updates may be lost.
type yieldLimiter struct {
	urgentCount                           atomic.Int32
	progressAt, limitedUntil, nextYieldAt atomic.Int64
}

var yieldLimit yieldLimiter

func readClock() int64 { return int64(time.Since(processStart)) }

// BeginUrgentWork marks work that may wait for background work of any kind. EndUrgentWork must follow.
func BeginUrgentWork() { yieldLimit.beginWork(readClock()) }

// EndUrgentWork ends the work of one BeginUrgentWork.
func EndUrgentWork() { yieldLimit.endWork(readClock()) }

func (l *yieldLimiter) beginWork(now int64) {
	if l.urgentCount.Load() == 0 {
		l.progressAt.Store(now)
	}
	l.urgentCount.Add(1)
}

func (l *yieldLimiter) endWork(now int64) {
	l.progressAt.Store(now)
	l.urgentCount.Add(-1)
}

func (l *yieldLimiter) isActive(now int64) bool {
	if l.urgentCount.Load() > 0 && now-l.progressAt.Load() > int64(stallTime) {
		l.limitedUntil.Store(now + int64(limitHoldTime))
	}
	return now < l.limitedUntil.Load()
}

// beginYield reports whether the caller may yield. If so, it must call endYield afterwards.
func (l *yieldLimiter) beginYield(now int64) bool {
	dueAt := l.nextYieldAt.Load()
	return now >= dueAt && l.nextYieldAt.CompareAndSwap(dueAt, math.MaxInt64)
}

func (l *yieldLimiter) endYield(start, now int64) {
	l.nextYieldAt.Store(now + max(int64(minYieldGap), min(yieldGapFactor*(now-start), int64(maxYieldGap))))
}
