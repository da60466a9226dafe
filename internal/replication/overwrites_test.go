package replication

import "testing"

func TestOverwriteLimiterRaisesOnlyTheFloorOfAHeavyTarget(t *testing.T) {
	const opsPerStep, heavyTarget = 8, 5
	var limiter overwriteLimiter
	for stampedAt := int64(1); stampedAt < 200; stampedAt++ {
		keptCount := stampedAt - limiter.recordOp(heavyTarget, overwriteStepBytes/opsPerStep, stampedAt)
		if keptCount < min(stampedAt, opsPerStep) || keptCount > 3*opsPerStep+1 {
			t.Fatalf("op %d: %d ops are above the floor, expected %d to %d", stampedAt, keptCount, opsPerStep, 3*opsPerStep+1)
		}
		if floor := limiter.recordOp(heavyTarget+overwriteSlotCount*uint64(stampedAt), 100, stampedAt); floor != 0 {
			t.Fatalf("op %d: a colliding target has the floor %d, expected 0", stampedAt, floor)
		}
	}
}
