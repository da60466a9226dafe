package hlc

import (
	"slices"
	"time"
)

// maxUncertainty covers the 500 ms of skew under which writes must keep their order, and the error of a sample.
const maxUncertainty = 550 * time.Millisecond

// EstimateUncertainty returns how far the time can be behind or ahead of that of a node which has heard all machines.
func (e *Estimator) EstimateUncertainty(now time.Duration) (maxLag, maxLead time.Duration) {
	if e.start.Level != LevelConfirmed {
		return maxUncertainty, maxUncertainty
	}
	var offsets []time.Duration
	for _, counted := range e.votes {
		if counted != nil && now-counted.receivedAt <= sampleLifetime {
			offsets = append(offsets, counted.wall.Sub(e.start.Time))
		}
	}
	quorum := len(e.votes)/2 + 1
	if len(offsets) < quorum {
		return 0, maxUncertainty // The time is copied from a peer, and the missing votes may allow an earlier one.
	}
	slices.Sort(offsets)
	return min(max(offsets[quorum-1], 0), maxUncertainty), min(max(-offsets[len(offsets)-quorum], 0), maxUncertainty)
}

func (e *Estimator) recordStep(now time.Duration, previousStartTime time.Time) {
	if e.start.Time.Sub(previousStartTime) <= MaxSkew {
		return
	}
	if e.minStartTime.IsZero() || previousStartTime.Before(e.minStartTime) {
		e.minStartTime = previousStartTime
	}
	e.steppedAt = now
}

// MeasureStepSince bounds how far the time has stepped forward since asOf, on this node or on a peer that followed later.
func (e *Estimator) MeasureStepSince(asOf time.Duration) time.Duration {
	if e.minStartTime.IsZero() || asOf > e.steppedAt+MaxSkew {
		return 0
	}
	return max(e.start.Time.Sub(e.minStartTime), 0)
}
