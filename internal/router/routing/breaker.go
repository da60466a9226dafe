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
	minHoldTime   = 100 * time.Millisecond
	maxHoldTime   = 3 * time.Second
	slowStartTime = time.Second
	// flapWindow is how long a breaker must stay closed for its hold time to return to the minimum.
	flapWindow = 5 * time.Second
)

// breaker moves reads away from a peer that is unreachable. It only orders replicas.
//
// After the peer recovers, the breaker stays open for a hold time, then admits a share of reads
// that grows over slowStartTime. The hold time grows while the peer keeps failing, and is
// random, so that routers do not return to a peer together.
type breaker struct {
	isOpen    bool // Open until beginRecovery.
	holdTime  time.Duration
	holdUntil time.Time
}

func (b *breaker) open(now time.Time, random *rand.Rand) {
	holdTime := minHoldTime
	if now.Sub(b.holdUntil) < flapWindow {
		holdTime = min(3*b.holdTime, maxHoldTime)
	}
	b.isOpen, b.holdTime = true, scaleDuration(holdTime, 0.75+random.Float64()/2)
}

func (b *breaker) beginRecovery(now time.Time) {
	b.isOpen, b.holdUntil = false, now.Add(b.holdTime)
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

func (b *breaker) getState(now time.Time) BreakerState { return describeShare(b.getAdmittedShare(now)) }

// describeShare returns the state of a peer that is preferred for share of the reads.
func describeShare(share float64) BreakerState {
	switch share {
	case 0:
		return BreakerOpen
	case 1:
		return BreakerClosed
	default:
		return BreakerRecovering
	}
}
