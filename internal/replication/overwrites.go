package replication

const (
	// overwriteStepBytes of the latest ops on one register or element always stay above the floors of the next. At most three times as many do.
	overwriteStepBytes = 4 << 20
	overwriteSlotCount = 1024
)

// overwriteLimiter bounds the overwritten values that replicas keep for one register or element, which are merged
// as one record in memory. Each slot follows the target that has most of its bytes, so a collision raises no floor.
type overwriteLimiter [overwriteSlotCount]overwriteSlot

type overwriteSlot struct {
	target uint64
	// excessBytes counts the ops of target, minus those of other targets and the finished steps.
	excessBytes int
	// The last two steps ended at these Unix milliseconds. Invariant: floor <= stepEnd.
	floor, stepEnd int64
}

// recordOp returns the lowest floor, in Unix milliseconds, for an op that is stamped at stampedAt.
func (l *overwriteLimiter) recordOp(target uint64, sizeBytes int, stampedAt int64) (floor int64) {
	slot := &l[target%overwriteSlotCount]
	if slot.target != target {
		if slot.excessBytes >= sizeBytes {
			slot.excessBytes -= sizeBytes
			return 0
		}
		*slot = overwriteSlot{target: target}
	}
	slot.excessBytes += sizeBytes
	if slot.excessBytes >= 2*overwriteStepBytes {
		slot.excessBytes, slot.floor, slot.stepEnd = overwriteStepBytes, slot.stepEnd, stampedAt
	}
	return slot.floor
}
