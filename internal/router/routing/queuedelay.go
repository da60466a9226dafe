package routing

import "time"

const (
	delayBucketWidth = time.Millisecond / 2
	delayBucketCount = 128
	// A tick passes half of its samples on to the next, up to maxCarriedSamples. That steadies the quantiles of a few calls.
	maxCarriedSamples = 64
	// The estimate is the tailQuantile of the delays, since a read waits for its slowest call. It is at most
	// maxTailFactor times the median, so a slow node or a minority of stalled calls does not raise it.
	tailQuantile  = 0.9
	maxTailFactor = 3
)

// queueDelay is the one measure of the home region's load: the time that calls waited in queues during the last tick.
// Its fields are guarded by Tracker.mutex.
type queueDelay struct {
	sampleCounts [delayBucketCount]float64
	totalCount   float64
	estimate     time.Duration
}

func (d *queueDelay) recordCall(delay time.Duration) {
	d.sampleCounts[min(max(delay/delayBucketWidth, 0), delayBucketCount-1)]++
	d.totalCount++
}

func (d *queueDelay) findQuantile(share float64) time.Duration {
	remainingCount, index := share*d.totalCount, 0
	for ; index < delayBucketCount && d.sampleCounts[index] < remainingCount; index++ {
		remainingCount -= d.sampleCounts[index]
	}
	return time.Duration(index) * delayBucketWidth
}

func (d *queueDelay) endTick() {
	if d.totalCount < 1 {
		*d = queueDelay{}
		return
	}
	d.estimate = min(d.findQuantile(tailQuantile), maxTailFactor*d.findQuantile(0.5))
	carriedShare := min(0.5, maxCarriedSamples/d.totalCount)
	for index := range d.sampleCounts {
		d.sampleCounts[index] *= carriedShare
	}
	d.totalCount *= carriedShare
}

// getOverdueDelay returns the delay of a call that the region's queues no longer explain.
func (d *queueDelay) getOverdueDelay() time.Duration { return d.estimate * 3 / 2 }

// isCongested reports whether further calls would only lengthen the queues.
func (d *queueDelay) isCongested() bool { return d.estimate > scatterTarget }
