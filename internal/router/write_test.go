package router

import (
	"math"
	"testing"
	"time"
)

func TestBatchLeavesThePacerBeforeItsExpiry(t *testing.T) {
	now, clusterTime := time.Unix(1e9, 0), time.Unix(2e9, 0)
	for expiresAt, expectedTimeLeft := range map[int64]time.Duration{
		0:                              maxPacingDelay - time.Second,
		math.MaxInt64:                  maxPacingDelay - time.Second,
		clusterTime.UnixMilli() + 1000: time.Second - minTimeToExpiry,
		1:                              -minTimeToExpiry,
	} {
		if timeLeft := computePacingDeadline(now.Add(-time.Second), expiresAt, now, clusterTime).Sub(now); timeLeft != expectedTimeLeft {
			t.Errorf("expiresAt %d: the batch may wait %v more, expected %v", expiresAt, timeLeft, expectedTimeLeft)
		}
	}
}
