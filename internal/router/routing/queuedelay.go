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
	// maxCountedTransit bounds the part of a call's delay outside its node that counts as load. Without any,
	// the signal is 0 after each cut of a limit, which then rises at once and oscillates.
	maxCountedTransit = 3 * time.Millisecond
)

// delayEstimator summarizes the delays of the calls of the last tick. Its fields are guarded by Tracker.mutex.
type delayEstimator struct {
	sampleCounts          [delayBucketCount]float64
	totalCount            float64
	estimate              time.Duration
	median, upperQuartile time.Duration
}

func (d *delayEstimator) recordCall(delay time.Duration) {
	d.sampleCounts[min(max(delay/delayBucketWidth, 0), delayBucketCount-1)]++
	d.totalCount++
}

func (d *delayEstimator) findQuantile(share float64) time.Duration {
	remainingCount, index := share*d.totalCount, 0
	for ; index < delayBucketCount && d.sampleCounts[index] < remainingCount; index++ {
		remainingCount -= d.sampleCounts[index]
	}
	return time.Duration(index) * delayBucketWidth
}

func (d *delayEstimator) endTick() {
	if d.totalCount < 1 {
		*d = delayEstimator{}
		return
	}
	d.median, d.upperQuartile = d.findQuantile(0.5), d.findQuantile(0.75)
	d.estimate = min(d.findQuantile(tailQuantile), maxTailFactor*d.median)
	carriedShare := min(0.5, maxCarriedSamples/d.totalCount)
	for index := range d.sampleCounts {
		d.sampleCounts[index] *= carriedShare
	}
	d.totalCount *= carriedShare
}

// getLoad is the estimate of the waits for nodes. It is higher if one node of a few has a long queue, which every scattered read joins.
func (d *delayEstimator) getLoad() time.Duration { return max(d.estimate, d.upperQuartile/2) }

// getOverdueDelay returns the delay of a call that the region's queues no longer explain.
func (d *delayEstimator) getOverdueDelay() time.Duration { return d.estimate * 3 / 2 }

// isCongested reports whether further calls would only lengthen the queues.
func (d *delayEstimator) isCongested() bool { return d.estimate > scatterTarget }
