package routing

import (
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
)

const (
	// A queue longer than the deadline gives no replies to measure. One is presumed for timeoutMemoryTicks
	// after a tick in which several reads, and more than timeoutShare of them, timed out with no shard.
	timeoutShare       = 0.02
	timeoutMemoryTicks = 20

	// congestionMemoryTicks spans a read with the default deadline.
	congestionMemoryTicks = 3

	// queryWeight is the weight of a query with the default deadline.
	queryWeight       = 16
	maxAdmissionLimit = 2048 * queryWeight

	// A burst may fill most of the deadline. While more than overloadShare of the reads exceed the limit,
	// the allowed latency and the least limit fall to their sustained values within tighteningTime.
	overloadShare    = 0.05
	sustainedLatency = 16 * time.Millisecond
	burstLatency     = 30 * time.Millisecond
	// socketShare is the part of the allowed latency that a read may spend waiting for the router.
	socketShare       = 0.67
	minBurstLimit     = 32 * queryWeight
	minSustainedLimit = 6 * queryWeight
	minSevereLimit    = 2 * queryWeight // Replaces minSustainedLimit while half of the reads exceed the limit.
	tighteningTime    = 400 * time.Millisecond
	// sheddingPressure is the pressure from which an excess counts as overload.
	sheddingPressure = 0.25

	// Writers are slowed once backlogShare of the reads expect over backlogLatency, which is before any read is refused.
	backlogLatency = 12 * time.Millisecond
	backlogShare   = 0.2

	// throughputDecayTime is the time constant with which the estimate follows a falling throughput.
	throughputDecayTime = 200 * time.Millisecond
)

// load is the verdict on the reads of one tick.
type load uint8

const (
	loadLight load = iota // Too few reads to judge.
	loadNormal
	loadCongested
)

// Admission refuses a read if the region is congested and the reads in progress exceed a limit.
// By Little's law, a limit of throughput × latency holds the admitted reads at that latency.
// Neither condition suffices alone: a busy region can be congested and in time, and reads that
// wait for a stalled node are in progress but use nothing. Its exported methods are safe for concurrent use.
type Admission struct {
	isCongested   atomic.Bool
	isHalfDelayed atomic.Bool // At least half of the region's nodes have a queue.
	isOverloaded  atomic.Bool // pressure >= sheddingPressure
	// All are weights. idleLimit is the part of the limit that does not depend on the latency.
	weightPerSecond, idleLimit, minLimit, inProgress atomic.Int64
	abandoned                                        atomic.Int64 // The part of inProgress that has timed out. Each tick releases half.
	scattered                                        atomic.Int64 // The part of inProgress that calls most nodes although the top tier is on.
	// timeoutCount counts the reads that timed out with no shard since the last tick. timeoutTicks is what remains of timeoutMemoryTicks.
	timeoutCount, timeoutTicks atomic.Int64
	congestedTicks             atomic.Int64 // What remains of congestionMemoryTicks.
	// overdueAllowance is the weight that may still start in this tick after waiting over burstLatency for the router.
	overdueAllowance atomic.Int64
	// Since the last tick: the finished weight, and the reads that arrived to congestion beyond each limit.
	completed, backlogCount, excessCount atomic.Int64
	weightedIdleTime                     atomic.Int64 // Of the reads that finished since the last tick.
	allowedLatency                       atomic.Int64 // A time.Duration.

	// Guarded by Tracker.mutex.
	throughput float64 // Weight per second.
	readRate   float64 // In queries with the default deadline per second. Unlike throughput, it is an unbiased mean.
	excessRate float64 // Like readRate, for the reads beyond the limit.
	idleWeight float64 // The mean weight in progress during the idleTime of endRead.
	pressure   float64 // From 0, with no recent excess, to 1 in a sustained overload.
}

// Admit reports whether a read that has waited socketDelay for the router may start.
// It needs nothing else from the request, so a refusal is cheap.
func (a *Admission) Admit(socketDelay time.Duration) bool {
	inProgress := a.inProgress.Load()
	if inProgress >= maxAdmissionLimit {
		return false
	}
	// The queue of a router that is itself saturated is in its sockets, where inProgress does not count it.
	if latency := a.getAllowedLatency(); socketDelay < scaleDuration(latency, socketShare) {
		if inProgress < a.getLimit(backlogLatency-socketDelay) || (!a.hasQueue() && socketDelay < latency/3) {
			return true
		}
		a.backlogCount.Add(1)
		if inProgress < a.getLimit(latency-socketDelay) {
			return true
		}
	}
	a.excessCount.Add(1)
	// A few overdue reads follow a pause of an idle router, and can still be answered. Many would time out behind each other.
	if isEnabled("overdue_allowance") && socketDelay > burstLatency && a.overdueAllowance.Add(-queryWeight) < 0 {
		return false
	}
	return inProgress < a.minLimit.Load()
}

// getLimit returns the weight in progress at which a read takes latency.
func (a *Admission) getLimit(latency time.Duration) int64 {
	return a.idleLimit.Load() + int64(float64(a.weightPerSecond.Load())*latency.Seconds())
}

func (a *Admission) getAllowedLatency() time.Duration { return time.Duration(a.allowedLatency.Load()) }

// beginRead counts an admitted read, and returns the weight to pass to endRead.
// A read with a long deadline tolerates a longer queue, so it weighs less.
func (a *Admission) beginRead(deadline time.Duration) (weight int64) {
	weight = min(max(int64(queryWeight*api.DefaultDeadline/deadline), 1), queryWeight)
	a.inProgress.Add(weight)
	return weight
}

// endRead records that a read has finished. idleTime is the part of its latency that does not count against the limit.
func (a *Admission) endRead(weight int64, idleTime time.Duration) {
	if isEnabled("idle_allowance") && idleTime > 0 {
		a.weightedIdleTime.Add(weight * int64(idleTime))
	}
	a.inProgress.Add(-weight)
	a.completed.Add(weight)
}

// abandonRead records that a read has timed out with no reply. Its calls are probably
// still queued, so it stays in progress until adjustLimits releases it.
func (a *Admission) abandonRead(weight int64) { a.abandoned.Add(weight) }

func (a *Admission) setCongested(isCongested bool) {
	if a.isCongested.Swap(isCongested) {
		a.congestedTicks.Store(congestionMemoryTicks)
	}
}

// isRecentlyCongested reports whether a queue may explain the delay of a read that is in progress.
func (a *Admission) isRecentlyCongested() bool {
	return a.isCongested.Load() || isEnabled("congestion_memory") && a.congestedTicks.Load() > 0
}

// hasQueue stays true during an overload, because behind a queue that exceeds the deadline only the calls that pass it reply.
func (a *Admission) hasQueue() bool {
	return a.isRecentlyCongested() || a.isShedding() || isEnabled("timeout_queue") && a.timeoutTicks.Load() > 0
}

func (a *Admission) evaluateTimeouts(completed int64) {
	if float64((a.timeoutCount.Swap(0)-1)*queryWeight) > timeoutShare*float64(completed) {
		a.timeoutTicks.Store(timeoutMemoryTicks)
	} else if a.timeoutTicks.Load() > 0 {
		a.timeoutTicks.Add(-1)
	}
}

// adjustLimits ends a tick of length elapsed.
func (a *Admission) adjustLimits(elapsed time.Duration) load {
	completed, backlogCount, excessCount := a.completed.Swap(0), a.backlogCount.Swap(0), a.excessCount.Swap(0)
	a.evaluateTimeouts(completed)
	if a.congestedTicks.Load() > 0 {
		a.congestedTicks.Add(-1)
	}
	released := (a.abandoned.Load() + 1) / 2
	a.abandoned.Add(-released)
	a.inProgress.Add(-released)
	followRate(&a.throughput, float64(completed), elapsed)
	updateMeanRate(&a.readRate, float64(completed)/queryWeight, elapsed)
	updateMeanRate(&a.excessRate, float64(excessCount), elapsed)
	followRate(&a.idleWeight, time.Duration(a.weightedIdleTime.Swap(0)).Seconds(), elapsed)

	step := TickInterval.Seconds() / tighteningTime.Seconds()
	if excessShare := float64(excessCount*queryWeight) / float64(completed+minSustainedLimit); excessShare <= overloadShare {
		step = -step / 2
	} else if a.pressure > 0 { // One tick can be a pause of the machine.
		step = max(step, excessShare)
	}
	a.pressure = min(max(a.pressure+step, 0), 1)
	if !isEnabled("pressure") {
		a.pressure = 0
	}
	a.isOverloaded.Store(a.pressure >= sheddingPressure)
	latency := burstLatency - scaleDuration(burstLatency-sustainedLatency, a.pressure)
	a.allowedLatency.Store(int64(latency))
	// severity rises from 0 to 1 as the excess grows from a third to half of the reads. Below that, its rules would cause the excess.
	severity := min(max(2*a.excessRate/max(a.readRate, 1)-1, 0), 1)
	if !isEnabled("severity") {
		severity = 0
	}
	weightPerSecond := a.throughput
	if a.isRecentlyCongested() { // With a few reads in each tick, the peaks are twice the mean.
		weightPerSecond -= severity * max(a.throughput-a.readRate*queryWeight, 0)
	}
	a.weightPerSecond.Store(int64(weightPerSecond))
	a.idleLimit.Store(queryWeight + int64(a.idleWeight))
	if a.overdueAllowance.Swap(minBurstLimit) < -minBurstLimit {
		a.overdueAllowance.Store(0)
	}
	minLimit := minSustainedLimit - severity*(minSustainedLimit-minSevereLimit)
	a.minLimit.Store(minBurstLimit - int64(a.pressure*(minBurstLimit-minLimit)))

	switch isLight := a.throughput < minPacedReadRate*queryWeight; {
	case a.isShedding() || (!isLight && float64((backlogCount+excessCount)*queryWeight) > backlogShare*float64(completed)):
		return loadCongested
	case isLight:
		return loadLight
	default:
		return loadNormal
	}
}

func updateMeanRate(mean *float64, amount float64, elapsed time.Duration) {
	*mean += (amount - *mean*elapsed.Seconds()) / max(throughputDecayTime, elapsed).Seconds()
}

// followRate moves estimate toward amount per second of elapsed, quickly if that is higher.
func followRate(estimate *float64, amount float64, elapsed time.Duration) {
	change := amount/elapsed.Seconds() - *estimate
	*estimate += max(change/2, change*min(elapsed.Seconds()/throughputDecayTime.Seconds(), 0.25))
}

func (a *Admission) isShedding() bool { return a.isOverloaded.Load() }
