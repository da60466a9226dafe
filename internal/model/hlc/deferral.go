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
		return e.deferSmallStep(now, agreed)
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

// deferSmallStep limits the sum of the steps of up to MaxSkew that two silent machines have missed.
// A node follows a peer in reach that has made the step, and a router waits for one.
func (e *Estimator) deferSmallStep(now time.Duration, agreed time.Time) bool {
	separatedCount, hasConfirmedPeer := 0, false
	for _, counted := range e.votes {
		if counted == nil || counted.reading.Level != LevelConfirmed {
			continue
		}
		skewBefore, skewAfter := counted.reading.Time.Sub(e.start.Time).Abs(), counted.reading.Time.Sub(agreed).Abs()
		if now-counted.receivedAt <= sampleLifetime {
			if 2*skewAfter < skewBefore {
				return false
			}
			hasConfirmedPeer = true
		}
		if tolerance := MaxSkew + (now-counted.receivedAt)/driftDivisor; skewBefore <= tolerance && skewAfter > tolerance {
			separatedCount++
		}
	}
	return separatedCount >= 2 || hasConfirmedPeer && e.ownMachine == ""
}

func (v *vote) hasFollowed(agreed time.Time) bool {
	return v.reading.Level == LevelConfirmed && v.reading.Time.Sub(agreed).Abs() <= MaxSkew
}
