package routing

import (
	"math"
	"sync"
	"time"
)

const (
	minWriteRate = 64 << 10 // Bytes per second.
	// writeHeadroom is the multiple of the sustained rate that is admitted without any wait.
	writeHeadroom = 2
	// Few batches vary more, so a low rate has lowRateHeadroom instead, within these bounds.
	lowRateHeadroom        = 3
	minLowRate, maxLowRate = 256 << 10, 1 << 20
	// A burst of writes runs at once and delays the reads behind it, so it is short.
	// It holds writeBurstTime of the rate, and lowRateBurstTime of its part up to maxLowRate.
	writeBurstTime   = 10 * time.Millisecond
	lowRateBurstTime = 125 * time.Millisecond
	// The rate of waiting writers doubles in writeDoublingTime. It takes cautiousDoublingTime while calls
	// wait over busyCallDelay and, beyond the headroom, for cautionTime after it was lowered.
	writeDoublingTime    = 250 * time.Millisecond
	cautiousDoublingTime = 3 * time.Second
	cautionTime          = time.Second
	busyCallDelay        = 4 * time.Millisecond
	sustainedRateTime    = 3 * time.Second
	// maxDelayGrowth is the factor by which writers beyond the headroom may raise the delay of busy calls.
	maxDelayGrowth = 1.5
	// backlogHeadroom is the multiple of the sustained rate that congestion leaves, so that a backlog drains.
	backlogHeadroom = 1.15
	// minPacedReadRate is the rate of queries per second below which a router does not pace.
	minPacedReadRate = 30
	// writeBytesPerRead is the writers' share of a congested region: about 6 ops for each query that it answers.
	writeBytesPerRead = 600
)

// WritePacer slows writers so that they do not make reads late. Their rate may rise only
// gradually, and congestion returns it to the rate that was recently sustained without congestion,
// or to the writers' share if that is higher. So steady writers are never slowed.
// A router that serves few reads does not pace. WritePacer is safe for concurrent use.
type WritePacer struct {
	mutex               sync.Mutex
	rate, sustainedRate float64 // Bytes per second. A rate of 0 means no pacing.
	balance             float64 // Bytes that may be admitted now. A large batch makes it negative.
	lastRefill          time.Time

	lastDecrease time.Time
	baseDelay    time.Duration // The mean delay of calls while writers are within the headroom.
	windowStart  time.Time
	windowBytes  int
	hasDelayed   bool // In the current window.
}

// Admit admits a batch of size bytes and returns 0, or returns the time after which to ask again.
func (p *WritePacer) Admit(size int, now time.Time) (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rate > 0 {
		burstBytes := p.rate*writeBurstTime.Seconds() + min(p.rate, maxLowRate)*lowRateBurstTime.Seconds()
		p.balance = min(p.balance+p.rate*now.Sub(p.lastRefill).Seconds(), burstBytes)
		p.lastRefill = now
		if p.balance < 0 {
			p.hasDelayed = true
			return min(scaleDuration(time.Second, -p.balance/p.rate)+time.Millisecond, TickInterval)
		}
		p.balance = max(p.balance-float64(size), -p.rate/2) // No batch delays the next by over half a second.
	}
	p.windowBytes += size
	return 0
}

// adjustRate ends a tick. callDelay is a high quantile of the time that read calls wait in queues.
func (p *WritePacer) adjustRate(now time.Time, load load, readRate float64, callDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	elapsed := min(max(now.Sub(p.windowStart), TickInterval), time.Second).Seconds()
	// A backlog that is being drained says nothing about what can be sustained.
	if !p.hasDelayed {
		p.sustainedRate += (float64(p.windowBytes) - p.sustainedRate*elapsed) / sustainedRateTime.Seconds()
	}
	minimum := max(backlogHeadroom*p.sustainedRate, writeBytesPerRead*readRate, minWriteRate)
	headroom := max(writeHeadroom*p.sustainedRate, minimum, min(max(lowRateHeadroom*minimum, minLowRate), maxLowRate))
	isBeyondHeadroom := p.hasDelayed && p.rate > headroom
	if !isBeyondHeadroom {
		p.baseDelay += scaleDuration(callDelay-p.baseDelay, elapsed)
	}
	switch {
	case load == loadLight:
		p.rate = 0
	case load == loadCongested:
		p.rate, p.lastDecrease = max(p.rate*2/3, minimum), now
	case !p.hasDelayed:
		p.rate = max(headroom, p.rate*math.Exp2(-elapsed))
	case isBeyondHeadroom && callDelay > max(busyCallDelay, scaleDuration(p.baseDelay, maxDelayGrowth)):
		p.rate, p.lastDecrease = max(p.rate*math.Exp2(-elapsed/writeDoublingTime.Seconds()), minimum), now
	case callDelay > busyCallDelay || (isBeyondHeadroom && now.Sub(p.lastDecrease) < cautionTime):
		p.rate = max(p.rate*math.Exp2(elapsed/cautiousDoublingTime.Seconds()), minimum)
	default:
		p.rate = max(p.rate*math.Exp2(elapsed/writeDoublingTime.Seconds()), minimum)
	}
	p.windowStart, p.windowBytes, p.hasDelayed = now, 0, false
}
