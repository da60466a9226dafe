package replica

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A query is delayed if it waits longer than targetQueryDelay for a processor. The merge may
	// double the usual share of delayed queries and add toleratedDelayedShare, up to maxDelayedShare.
	targetQueryDelay      = 3 * time.Millisecond
	toleratedDelayedShare = 0.03
	maxDelayedShare       = 0.5
	// A merge that is behind schedule tolerates delays up to maxQueryDelay, which still fit a query's deadline.
	// The schedule removes the backlog evenly over scheduledIntervals, a third of the promised 30 s.
	maxQueryDelay      = 12 * time.Millisecond
	scheduledIntervals = 100
	// usualShareWeight is the weight of one interval without a merge in the usual share.
	usualShareWeight = 0.05

	// After an interval with too many delays the merge keeps decreaseFactor of its share of time,
	// and otherwise gains increaseStep. It always keeps 1 - maxIdleShare.
	decreaseFactor = 0.7
	increaseStep   = 0.08
	maxIdleShare   = 0.9
	// maxChargedTime keeps a slice that was preempted or blocked from causing a long pause.
	maxChargedTime = 5 * time.Millisecond
	// creditPerLiveEntry entries are merged with no pause for each live entry that joins the backlog.
	// The backlog therefore shrinks at least as fast as it grew, whatever the query load.
	creditPerLiveEntry = 2
	maxCredit          = 1 << 18
)

// pacer sets the share of time for which the merge's workers run, by additive increase and
// multiplicative decrease on the measured query delay. Its zero value allows all of it.
type pacer struct {
	queryCount      atomic.Int64
	delayedCount    atomic.Int64
	endangeredCount atomic.Int64 // Of the queries delayed beyond maxQueryDelay.

	mutex             sync.Mutex // Guards the fields below.
	idleShare         float64
	usualDelayedShare float64
	credit            int
	schedule          mergeSchedule
	hasMerged         bool // In the current interval.
}

func (p *pacer) recordDelay(delay time.Duration) {
	p.queryCount.Add(1)
	if delay > targetQueryDelay {
		p.delayedCount.Add(1)
	}
	if delay > maxQueryDelay {
		p.endangeredCount.Add(1)
	}
}

// mergeSchedule tracks one merge. It starts again after a second without progress.
type mergeSchedule struct {
	peakBacklog                 uint64
	intervalCount, stalledCount uint64
}

func (s *mergeSchedule) advanceInterval(hasMerged bool, countBacklog func() uint64) (isBehind bool) {
	if s.intervalCount++; !hasMerged {
		if s.stalledCount++; s.stalledCount > scheduledIntervals/10 || s.peakBacklog == 0 {
			*s = mergeSchedule{}
		}
		return s.peakBacklog > 0
	}
	backlog := countBacklog()
	s.peakBacklog, s.stalledCount = max(s.peakBacklog, backlog), 0
	return (s.peakBacklog-backlog)*scheduledIntervals < s.peakBacklog*(s.intervalCount-1)
}

// endInterval adjusts the share. deferredCount is the number of live entries that joined the backlog.
func (p *pacer) endInterval(deferredCount int, countBacklog func() uint64) {
	queryCount := float64(max(p.queryCount.Swap(0), 1))
	delayedShare, endangeredShare := float64(p.delayedCount.Swap(0))/queryCount, float64(p.endangeredCount.Swap(0))/queryCount
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasMerged {
		p.usualDelayedShare += (delayedShare - p.usualDelayedShare) * usualShareWeight
	}
	if isBehind := p.schedule.advanceInterval(p.hasMerged, countBacklog); isBehind {
		delayedShare = endangeredShare
	}
	if delayedShare > min(2*p.usualDelayedShare+toleratedDelayedShare, maxDelayedShare) {
		p.idleShare = min(1-(1-p.idleShare)*decreaseFactor, maxIdleShare)
	} else {
		p.idleShare = max(p.idleShare-increaseStep, 0)
	}
	p.credit, p.hasMerged = min(p.credit+creditPerLiveEntry*deferredCount, maxCredit), false
}

// computePause returns how long a worker sleeps after it has merged entryCount entries in busyTime.
func (p *pacer) computePause(entryCount int, busyTime time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasMerged = true; p.credit > 0 && entryCount > 0 {
		p.credit -= entryCount
		return 0
	}
	return time.Duration(float64(min(busyTime, maxChargedTime)) * p.idleShare / (1 - p.idleShare))
}
