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
