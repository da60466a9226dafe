package storagenode

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	// A query is delayed if it waits longer than targetQueryDelay for a processor. The merge may
	// double the usual share of delayed queries and add toleratedDelayedShare, up to maxDelayedShare.
	targetQueryDelay      = 3 * time.Millisecond
	toleratedDelayedShare = 0.03
	maxDelayedShare       = 0.5
	// The delay that counts rises to maxQueryDelay, half of a feed's deadline, as the projected length of
	// the merge goes from targetIntervals (10 s) to twice that. The promise is 30 s.
	maxQueryDelay   = 25 * time.Millisecond
	targetIntervals = 100
	// No worker gets over entriesPerWorker of the backlog, which are about 6 s of work on packs, and one alone gets at most maxSerialEntries.
	// Each further thread delays queries on a busy machine. Costlier entries get as many as end the merge within lateIntervals (20 s).
	entriesPerWorker = 12_000_000
	maxSerialEntries = 1_000_000
	lateIntervals    = 200
	// usualShareWeight is the weight of one interval without a merge in the usual share.
	usualShareWeight = 0.05

	// After an interval with too many delays the merge keeps decreaseFactor of its share of time,
	// and otherwise gains increaseStep. It always keeps minShare.
	decreaseFactor = 0.7
	increaseStep   = 0.08
	minShare       = 0.1
	// The settings of the concurrency.Throttle.
	mergeSliceTime = 250 * time.Microsecond
	maxChargedTime = 5 * time.Millisecond
	// creditPerLiveEntry entries are merged with no pause for each live entry that joins the backlog.
	// The backlog therefore shrinks at least as fast as it grew, whatever the query load.
	creditPerLiveEntry = 2
	maxCredit          = 1 << 18

	// A merge of over largeMergeEntries counts as large until largeMergeEndDelay after its end, which leaves time for the digests.
	largeMergeEntries  = 8_000_000
	largeMergeEndDelay = 10 * time.Second
)

// mergeThrottle sets the share of time for which the merge's workers run, by additive increase and
// multiplicative decrease on the measured query delay. It starts with all of it.
type mergeThrottle struct {
	concurrency.Throttle
	queryCount       atomic.Int64
	delayedCount     atomic.Int64
	extraDelay       atomic.Int64 // The time.Duration tolerated beyond targetQueryDelay.
	extraWorkerCount atomic.Int32

	mutex             sync.Mutex // Guards the fields below.
	usualDelayedShare float64
	credit            int
	progress          mergeProgress
	hasMerged         bool      // In the current interval.
	largeMergeEnd     time.Time // It includes largeMergeEndDelay.
}

func newMergeThrottle() *mergeThrottle {
	return &mergeThrottle{Throttle: concurrency.Throttle{SliceTime: mergeSliceTime, MaxChargedTime: maxChargedTime}}
}

func (t *mergeThrottle) recordDelay(delay time.Duration) {
	t.queryCount.Add(1)
	if delay > targetQueryDelay+time.Duration(t.extraDelay.Load()) {
		t.delayedCount.Add(1)
	}
}

// mergeProgress tracks one merge. It starts again after a second without progress.
type mergeProgress struct {
	backlog, peakBacklog        uint64
	intervalCount, stalledCount int
	lateFactor                  uint64 // The highest number of times that lateIntervals has fitted into the projected length.
}

func (m *mergeProgress) advanceInterval(hasMerged bool, countBacklog func() uint64) {
	m.intervalCount++
	if hasMerged {
		m.backlog, m.stalledCount = countBacklog(), 0
		m.peakBacklog = max(m.peakBacklog, m.backlog)
		return
	}
	m.stalledCount++
	if m.stalledCount > targetIntervals/10 || m.backlog == 0 {
		*m = mergeProgress{}
	}
}

// projectLength returns the number of intervals that the whole merge takes at its mean rate so far.
func (m *mergeProgress) projectLength() float64 {
	return float64(m.intervalCount-1) * float64(m.peakBacklog) / float64(max(m.peakBacklog-m.backlog, 1))
}

func (m *mergeProgress) updateWorkerCount(hasQueries bool) int {
	if isRateKnown := m.intervalCount > targetIntervals/3; isRateKnown {
		m.lateFactor = max(m.lateFactor, uint64(min(m.projectLength()/lateIntervals, maxApplyWorkers)))
	}
	if !hasQueries {
		return maxApplyWorkers
	}
	workerCount := uint64(1)
	if m.peakBacklog > maxSerialEntries {
		workerCount = max((m.peakBacklog+entriesPerWorker-1)/entriesPerWorker, 2)
	}
	return int(min(workerCount*(1+m.lateFactor), maxApplyWorkers))
}

// getWorkerCount returns the number of goroutines that should merge.
func (t *mergeThrottle) getWorkerCount() int { return 1 + int(t.extraWorkerCount.Load()) }

// endInterval adjusts the share. deferredCount is the number of live entries that joined the backlog.
func (t *mergeThrottle) endInterval(deferredCount int, countBacklog func() uint64) {
	queryCount := t.queryCount.Swap(0)
	delayedShare := float64(t.delayedCount.Swap(0)) / float64(max(queryCount, 1))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasMerged {
		t.usualDelayedShare += (delayedShare - t.usualDelayedShare) * usualShareWeight
	}
	t.progress.advanceInterval(t.hasMerged, countBacklog)
	if t.hasMerged && t.progress.peakBacklog > largeMergeEntries {
		t.largeMergeEnd = time.Now().Add(largeMergeEndDelay)
	}
	length := t.progress.projectLength()
	t.extraWorkerCount.Store(int32(t.progress.updateWorkerCount(queryCount > 0) - 1))
	t.extraDelay.Store(int64(min(max(length/targetIntervals-1, 0), 1) * float64(maxQueryDelay-targetQueryDelay)))
	if delayedShare > min(2*t.usualDelayedShare+toleratedDelayedShare, maxDelayedShare) {
		t.SetShare(max(t.Share()*decreaseFactor, minShare))
	} else {
		t.SetShare(min(t.Share()+increaseStep, 1))
	}
	t.credit, t.hasMerged = min(t.credit+creditPerLiveEntry*deferredCount, maxCredit), false
}

// recordMerge takes the number of entries of a slice, which is 0 for packs. It reports whether credit exempts them from a pause.
func (t *mergeThrottle) recordMerge(entryCount int) (isExempt bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasMerged, isExempt = true, t.credit > 0 && entryCount > 0
	if isExempt {
		t.credit -= entryCount
	}
	return isExempt
}

func (t *mergeThrottle) isInLargeMerge() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Now().Before(t.largeMergeEnd)
}

// IsInLargeMerge reports whether the node merges a backlog that takes several seconds, or has just done so.
func (n *Node) IsInLargeMerge() bool { return n.throttle.isInLargeMerge() }
