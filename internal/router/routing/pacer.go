package routing

import (
	"math"
	"sync"
	"time"
)

const (
	minWriteRate = 256 << 10 // Bytes per second.
	// Writers always get backlogHeadroom times their usual rate, so that a backlog drains,
	// and writeBytesPerRead (about 9 ops) for each answered query, since a new router knows no usual rate.
	backlogHeadroom   = 1.15
	writeBytesPerRead = 1000
	// writeHeadroom is the multiple of that share that an uncongested region admits without any wait.
	writeHeadroom = 2
	// A burst of writes runs at once and delays the reads behind it, so it holds only minBurstBytes and writeBurstTime of the rate.
	minBurstBytes  = 64 << 10
	writeBurstTime = 25 * time.Millisecond
	// writeDoublingTime applies to waiting writers while no queue delays reads.
	writeDoublingTime = 250 * time.Millisecond
	// usualRateTime and readRateTime are the time constants of two moving averages.
	usualRateTime = 3 * time.Second
	readRateTime  = 200 * time.Millisecond
	// Writers may raise the usual delay by maxDelayGrowth. A network's jitter alone can exceed writeTarget.
	maxDelayGrowth = 1.5
	// minPacedReadRate is the rate of queries per second below which a router does not pace.
	minPacedReadRate = 30
)

// WritePacer slows writers so that they do not make reads late. Their rate may rise only gradually,
// and a queue delay above writeTarget returns it to their guaranteed share. So steady writers are never slowed.
// WritePacer is safe for concurrent use.
type WritePacer struct {
	mutex           sync.Mutex
	rate, usualRate float64       // Bytes per second. A rate of 0 means no pacing.
	readRate        float64       // Answered queries per second.
	balance         float64       // Bytes that may be admitted now. A large batch makes it negative.
	usualDelay      time.Duration // The mean queue delay while no writer waits, up to scatterTarget.
	lastRefill      time.Time

	// Since the last tick.
	admittedBytes int
	hasDelayed    bool
}

// Admit admits a batch of size bytes and returns 0, or returns the time after which to ask again.
func (p *WritePacer) Admit(size int, now time.Time) (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rate > 0 {
		burstBytes := minBurstBytes + p.rate*writeBurstTime.Seconds()
		p.balance = min(p.balance+p.rate*now.Sub(p.lastRefill).Seconds(), burstBytes)
		p.lastRefill = now
		if p.balance < 0 {
			p.hasDelayed = true
			return min(scaleDuration(time.Second, -p.balance/p.rate)+time.Millisecond, TickInterval)
		}
		p.balance = max(p.balance-float64(size), -p.rate/2) // No batch delays the next by over half a second.
	}
	p.admittedBytes += size
	return 0
}

// adjustRate ends a tick of length elapsed, in which readCount reads were answered and waited delay in queues.
func (p *WritePacer) adjustRate(elapsed time.Duration, readCount float64, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	updateMeanRate(&p.readRate, readCount, elapsed, readRateTime)
	if !p.hasDelayed { // A backlog that is being drained says nothing about the usual rate.
		updateMeanRate(&p.usualRate, float64(p.admittedBytes), elapsed, usualRateTime)
		p.usualDelay += scaleDuration(min(delay, scatterTarget)-p.usualDelay, TickInterval.Seconds()/usualRateTime.Seconds())
	}
	share := max(backlogHeadroom*p.usualRate, writeBytesPerRead*p.readRate, minWriteRate)
	target := max(writeTarget, scaleDuration(p.usualDelay, maxDelayGrowth))
	growth := math.Exp2((1 - delay.Seconds()/target.Seconds()) * TickInterval.Seconds() / writeDoublingTime.Seconds())
	switch {
	case p.readRate < minPacedReadRate:
		p.rate = 0
	case p.hasDelayed || delay > target:
		p.rate = max(p.rate*growth, share)
	default:
		p.rate = max(p.rate*math.Exp2(-elapsed.Seconds()), writeHeadroom*share)
	}
	p.admittedBytes, p.hasDelayed = 0, false
}

func updateMeanRate(mean *float64, amount float64, elapsed, timeConstant time.Duration) {
	*mean += (amount - *mean*elapsed.Seconds()) / max(timeConstant, elapsed).Seconds()
}
