package replica

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A query is delayed if it waits longer than targetQueryDelay for a processor.
	targetQueryDelay = 2 * time.Millisecond
	// The merge slows down when more than one query in delayedQueryDivisor is delayed.
	delayedQueryDivisor = 50
	pacingInterval      = 20 * time.Millisecond
	// maxIdleShare leaves the merge a share of its workers' time at any query load.
	maxIdleShare = 0.95
	// After an interval with delays the merge keeps decreaseFactor of its share; otherwise it gains increaseStep.
	decreaseFactor = 0.7
	increaseStep   = 0.05
	// maxChargedTime keeps a slice that was preempted or blocked from causing a long pause.
	maxChargedTime = 5 * time.Millisecond
)

// pacer sets the share of time for which the merge's workers run, by additive increase and
// multiplicative decrease on the measured query delay. Its zero value allows all of it.
type pacer struct {
	queryCount   atomic.Int64
	delayedCount atomic.Int64

	mutex      sync.Mutex // Guards the fields below.
	idleShare  float64
	adjustedAt time.Time
}

func (p *pacer) recordDelay(delay time.Duration) {
	p.queryCount.Add(1)
	if delay > targetQueryDelay {
		p.delayedCount.Add(1)
	}
}

// computePause returns how long a worker sleeps after it has run for busyTime.
func (p *pacer) computePause(now time.Time, busyTime time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.adjustedAt) >= pacingInterval {
		p.adjustedAt = now
		if p.delayedCount.Swap(0)*delayedQueryDivisor > p.queryCount.Swap(0) {
			p.idleShare = min(1-(1-p.idleShare)*decreaseFactor, maxIdleShare)
		} else {
			p.idleShare = max(p.idleShare-increaseStep, 0)
		}
	}
	return time.Duration(float64(min(busyTime, maxChargedTime)) * p.idleShare / (1 - p.idleShare))
}
