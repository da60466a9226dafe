package concurrency

import (
	"testing"
	"time"
)

// simulateWork returns how long urgent work waits for background work that yields every yieldInterval.
func simulateWork(limiter *yieldLimiter, start int64, work, yieldTime time.Duration) (elapsed time.Duration, yieldCount int) {
	now := start
	limiter.beginWork(now)
	for range work / yieldInterval {
		now += int64(yieldInterval)
		if isLimited := limiter.isActive(now); !isLimited || limiter.beginYield(now) {
			now, yieldCount = now+int64(yieldTime), yieldCount+1
			if isLimited {
				limiter.endYield(now-int64(yieldTime), now)
			}
		}
	}
	limiter.endWork(now)
	return time.Duration(now - start), yieldCount
}

func TestSlowYieldsDoNotStarveWorkThatUrgentWorkWaitsFor(t *testing.T) {
	var limiter yieldLimiter
	elapsed, yieldCount := simulateWork(&limiter, 0, 10*time.Second, 3*time.Millisecond)
	if elapsed > 13*time.Second || yieldCount < 500 {
		t.Errorf("10 s of work took %v with %d yields, expected at most 13 s and at least 500 yields", elapsed, yieldCount)
	}
	if _, yieldCount = simulateWork(&limiter, int64(elapsed+limitHoldTime), 100*yieldInterval, time.Millisecond); yieldCount != 100 {
		t.Errorf("short work after the stall yielded %d times, expected 100", yieldCount)
	}
}
