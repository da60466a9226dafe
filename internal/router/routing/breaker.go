package routing

import (
	"math/rand/v2"
	"time"
)

// BreakerState is the state of the circuit breaker for one peer.
type BreakerState uint8

// The states of a breaker.
const (
	BreakerClosed BreakerState = iota
	BreakerRecovering
	BreakerOpen
)

func (s BreakerState) String() string { return [...]string{"closed", "recovering", "open"}[s] }

const (
	// A breaker opens when the moving share of calls delayed by more than slowCallDelay exceeds
	// slowShareThreshold for slowTickCount ticks. If 30% of calls are slow, that is seven standard
	// deviations away, and the backlog of one short pause does not last as long.
	slowTickCount      = 6
	slowCallDelay      = 25 * time.Millisecond
	slowShareThreshold = 0.7
	slowShareGain      = 1.0 / 32

	minHoldTime   = 100 * time.Millisecond
	maxHoldTime   = 3 * time.Second
	slowStartTime = time.Second
	// flapWindow is how long a breaker must stay closed for its hold time to return to the minimum.
	flapWindow = 5 * time.Second
)

// breaker moves reads away from a peer that is unreachable or slow. It only orders replicas.
//
// After the peer recovers, the breaker stays open for a hold time, then admits a share of reads
// that grows over slowStartTime. The hold time grows while the peer keeps failing, and is
// random, so that routers do not return to a peer together.
type breaker struct {
	slowShare float64
	slowTicks int  // Consecutive ticks with slowShare above the threshold.
	isOpen    bool // Open until beginRecovery.
	holdTime  time.Duration
	holdUntil time.Time
}

func (b *breaker) recordCall(isSlow bool) {
	b.slowShare -= b.slowShare * slowShareGain
	if isSlow {
		b.slowShare += slowShareGain
	} else if b.slowShare < 1e-6 {
		b.slowShare = 0 // Arithmetic on subnormal numbers is slow.
	}
}

// recordTick reports whether the peer has been slow for long enough to open the breaker.
func (b *breaker) recordTick() bool {
	b.slowTicks++
	if b.slowShare <= slowShareThreshold {
		b.slowTicks = 0
	}
	return b.slowTicks >= slowTickCount
}

func (b *breaker) open(now time.Time, random *rand.Rand) {
	holdTime := minHoldTime
	if now.Sub(b.holdUntil) < flapWindow {
		holdTime = min(3*b.holdTime, maxHoldTime)
	}
	b.isOpen, b.holdTime = true, scaleDuration(holdTime, 0.75+random.Float64()/2)
}

func (b *breaker) beginRecovery(now time.Time) {
	b.isOpen, b.slowShare, b.holdUntil = false, 0, now.Add(b.holdTime)
}

func (b *breaker) postponeSlowStart(now time.Time) {
	if next := now.Add(TickInterval); b.holdUntil.Before(next) && !b.isOpen {
		b.holdUntil = next
	}
}

// getAdmittedShare returns the share of reads for which the peer is preferred, from 0 to 1.
func (b *breaker) getAdmittedShare(now time.Time) float64 {
	switch {
	case b.isOpen:
		return 0
	case b.holdTime == 0:
		return 1
	default:
		return min(max(float64(now.Sub(b.holdUntil))/float64(slowStartTime), 0), 1)
	}
}

func (b *breaker) getState(now time.Time) BreakerState {
	switch b.getAdmittedShare(now) {
	case 0:
		return BreakerOpen
	case 1:
		return BreakerClosed
	default:
		return BreakerRecovering
	}
}
