package routing

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minWriteRate = 256 << 10 // Bytes per second.
	// Writers always get backlogHeadroom times their usual rate, so that a backlog drains, and writeBytesPerRead (about 8 ops)
	// for each query that arrives, since a new router knows no usual rate. Refused queries count too: writes are sent again
	// until they succeed, so slowing them along with the answers only builds a backlog. journal/write-classes.md has the measurements.
	backlogHeadroom   = 1.15
	writeBytesPerRead = 1000
	// MaxSmallWriteBytes is the largest body of a write that passes waiting batches, such as a viewer's hide.
	// One may do so for each query that arrives.
	MaxSmallWriteBytes  = 512
	smallWriteBurstTime = 100 * time.Millisecond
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
	mutex            sync.Mutex
	rate, usualRate  float64       // Bytes per second. A rate of 0 means no pacing.
	readRate         float64       // Queries per second, whether answered or refused.
	balance          float64       // Bytes that may be admitted now. A large batch makes it negative.
	usualDelay       time.Duration // The mean queue delay while no writer waits, up to scatterTarget.
	lastRefill       time.Time
	smallWriteCredit float64 // The small writes that may pass now.

	// Since the last tick.
	admittedBytes    int
	hasDelayed       bool
	refusedReadCount atomic.Int64
}

// RecordRefusedRead counts a query that the router has refused as overloaded.
func (p *WritePacer) RecordRefusedRead() { p.refusedReadCount.Add(1) }

// AdmitSmallWrite reports whether a write of size bytes is admitted ahead of any waiting batches.
func (p *WritePacer) AdmitSmallWrite(size int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if size > MaxSmallWriteBytes || p.smallWriteCredit < 1 {
		return false
	}
	p.smallWriteCredit--
	p.admittedBytes += size
	return true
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
	readCount += float64(p.refusedReadCount.Swap(0))
	p.smallWriteCredit = min(p.smallWriteCredit+readCount, max(readCount, p.readRate*smallWriteBurstTime.Seconds()))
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
