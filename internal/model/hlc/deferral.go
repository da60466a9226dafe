package hlc

import "time"

// maxDeferredStep is below the 10 minutes by which an op_id may be ahead, so clients whose clocks have stepped are admitted.
const maxDeferredStep = 9 * time.Minute

// driftDivisor bounds the drift between two monotonic clocks to 500 ppm.
const driftDivisor = 2000

// deferStep reports whether the confirmed time must not yet move to agreed, the time of most wall clocks.
// Two silent machines may be acknowledging writes, and cannot follow a step without a majority.
func (e *Estimator) deferStep(now time.Duration, agreed time.Time) bool {
	step := agreed.Sub(e.start.Time).Abs()
	if e.start.Level == LevelConfirmed && step <= MaxSkew {
		return e.countSeparatedMachines(now, agreed) >= 2
	}
	undoesJump := agreed.Sub(e.anchor).Abs() <= MaxSkew // A minority follows that too.
	if e.start.Level != LevelConfirmed || step > maxDeferredStep || undoesJump {
		return false
	}
	if agreed.Sub(e.deferredTime).Abs() > MaxSkew {
		e.deferredTime, e.deferredAt = agreed, now
	}
	silentCount := 0
	for _, counted := range e.votes {
		if counted == nil || counted.receivedAt < e.deferredAt {
			silentCount++
		}
		if counted != nil && now-counted.receivedAt <= sampleLifetime && counted.hasFollowed(agreed) {
			return false
		}
	}
	return silentCount >= 2 || e.ownMachine == "" // A router may hear both sides of a split.
}

// countSeparatedMachines counts those whose last confirmed time agrees with the present time, but not with agreed.
// That limits the sum of the small steps that a silent machine has missed.
func (e *Estimator) countSeparatedMachines(now time.Duration, agreed time.Time) (count int) {
	for _, counted := range e.votes {
		if counted == nil || counted.reading.Level != LevelConfirmed {
			continue
		}
		tolerance := MaxSkew + (now-counted.receivedAt)/driftDivisor
		if counted.reading.Time.Sub(e.start.Time).Abs() <= tolerance && counted.reading.Time.Sub(agreed).Abs() > tolerance {
			count++
		}
	}
	return count
}

func (v *vote) hasFollowed(agreed time.Time) bool {
	return (v.isLegacy || v.reading.Level == LevelConfirmed) && v.reading.Time.Sub(agreed).Abs() <= MaxSkew
}
