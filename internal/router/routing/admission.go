package routing

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
)

// The targets are the waits for a processor from which each class of work is limited, and so are its priority.
const (
	writeTarget   = 6 * time.Millisecond  // Writes beyond their usual rate.
	scatterTarget = 13 * time.Millisecond // Reads that call most nodes.
	readTarget    = 30 * time.Millisecond // All reads.

	// queryWeight is the weight of a read with the default deadline.
	queryWeight       = 16
	minAdmissionLimit = 6 * queryWeight
	maxAdmissionLimit = 2048 * queryWeight
	// A limit stays below the use that would reach its target and below maxGrowthFactor times its use, plus the reads
	// that make burstCalls. A flood is thus bounded before a reply shows its delay.
	maxGrowthFactor = 2
	burstCalls      = 512
	// A limit starts to fall from burstWeight above its use, so that a short or slight excess refuses nothing.
	burstWeight = 16 * queryWeight

	// A saturated router's throughput is averaged over throughputWindowTicks. It is the router's capacity only while reads wait over minQueueingWait.
	throughputWindowTicks = 4
	minQueueingWait       = saturatedWait / 4
	// A router is saturated once reads have waited over saturatedWait for it in saturationTicks consecutive ticks, which the backlog
	// after a burst or a short pause does not last. It stays so until the wait has been shorter for saturationMemoryTicks.
	saturatedWait         = 8 * time.Millisecond
	saturationTicks       = 4
	saturationMemoryTicks = 20
	// A router that has had nothing to do within its last maxShortBacklog of work has processors to spare. Its reads
	// then waited for a pause, which refusals do not shorten. It still refuses those that have waited maxUsefulDelay.
	maxShortBacklog = 25 * time.Millisecond
	maxUsefulDelay  = 3 * api.DefaultDeadline
	// A router is shedding load for saturationMemoryTicks after a tick in which it refused over one read in sheddingRatio.
	sheddingRatio = 20
)

// Admission refuses the reads that would be late, or would make others late. Its exported methods are safe for concurrent use.
//
// Overload is a lack of processors, since only then does a refusal help other reads. So the signals are the time that calls
// wait for a node's processors, as their replies report it, and the time that reads wait for this router. The wait for a batch,
// the round trip, one slow node and a pause of the router are no signal.
//
// The waits for nodes move a limit. The wait for this router does not: its backlog stays in the sockets for several ticks after
// a cut, so the limit would fall to its minimum and leave the router idle. Instead a saturated router predicts each read's
// latency by Little's law, from its wait so far and the reads in progress, and refuses it if that exceeds readTarget.
//
// Batches add to both without any lack of processors: a whole interval's reads are in progress when their batch is sent, and they
// wait for each other once its replies arrive. So the targets for this router grow with the interval.
type Admission struct {
	// GetBusyTime, if set before the first read, returns the router's work since it last had none.
	GetBusyTime func() time.Duration

	reads, scattered concurrencyLimit
	isDisabled       atomic.Bool
	// Since the last tick: the answered weight, the reads that arrived and that were refused, and the sum of all waits for this router.
	answeredWeight, arrivalCount, refusedCount, routerWait atomic.Int64
	batchInterval                                          atomic.Int64 // The time.Duration between batches of reads, or 0.
	// timePerWeight is the inverse of the router's throughput, in nanoseconds, while it is saturated. Otherwise it is 0.
	timePerWeight atomic.Int64
	// Only endTick uses these.
	meanAnsweredWeight                        float64
	delayedTickCount, remainingSaturatedTicks int
	remainingSheddingTicks                    int
}

// concurrencyLimit bounds the reads of one class that are in progress. Its fields are weights.
type concurrencyLimit struct {
	limit, inProgress atomic.Int64
	peak              atomic.Int64 // Of inProgress since the last tick. Concurrent updates may be lost.
}

func (l *concurrencyLimit) hasCapacity() bool { return l.inProgress.Load() < l.limit.Load() }

func (l *concurrencyLimit) addWeight(weight int64) {
	inProgress := l.inProgress.Add(weight)
	if inProgress > l.peak.Load() {
		l.peak.Store(inProgress)
	}
}

// adjustLimit ends a tick. A saturated region's delay is proportional to the reads in progress.
// The limit goes a third of the way to target, because replies show the effect of a change only later.
func (l *concurrencyLimit) adjustLimit(delay, target time.Duration, callsPerRead int, minLimit int64) {
	limit, peak := l.limit.Load(), l.peak.Swap(l.inProgress.Load())
	if delay > target {
		limit = min(limit, peak+burstWeight)
	}
	scaled := float64(max(limit, 1)) * math.Cbrt(float64(target)/float64(delay))
	maxLimit := min(int64(float64(peak)*min(max(float64(target)/float64(delay), 1), maxGrowthFactor))+max(queryWeight*burstCalls/int64(max(callsPerRead, 1)), burstWeight), maxAdmissionLimit)
	l.limit.Store(max(int64(min(scaled, float64(maxLimit))), minLimit))
}

// Admit reports whether a read that has waited socketDelay for the router may start.
// It needs nothing else from the request, so a refusal is cheap.
func (a *Admission) Admit(socketDelay time.Duration) bool {
	a.arrivalCount.Add(1)
	a.recordRouterWait(socketDelay)
	// A few overdue reads follow a pause of an idle router, and can still be answered. Many would time out behind each other.
	// A saturated router refuses all of them: it completes a few reads so quickly that it would never clear its backlog.
	inProgress, timePerWeight := a.reads.inProgress.Load(), a.timePerWeight.Load()
	isExempt := inProgress < minAdmissionLimit && (timePerWeight == 0 || socketDelay <= readTarget)
	batchAllowance := min(time.Duration(a.batchInterval.Load())/2, time.Duration(inProgress*timePerWeight))
	isTimely := socketDelay+time.Duration(inProgress*timePerWeight) <= readTarget+batchAllowance || isExempt
	isTimely = isTimely || (socketDelay <= maxUsefulDelay && a.hasShortBacklog())
	return a.decideAdmission(isTimely && a.reads.hasCapacity())
}

// decideAdmission reports whether a read starts, and counts it otherwise.
func (a *Admission) decideAdmission(hasCapacity bool) bool {
	if hasCapacity || a.isDisabled.Load() {
		return true
	}
	a.refusedCount.Add(1)
	return false
}

func (a *Admission) hasShortBacklog() bool {
	return a.GetBusyTime != nil && a.GetBusyTime() < maxShortBacklog
}

// recordRouterWait adds a time in which a read was ready to run.
func (a *Admission) recordRouterWait(wait time.Duration) {
	a.routerWait.Add(int64(min(max(wait, 0), readTarget)))
}

// beginRead counts an admitted read, and returns the weight to pass to endRead.
// A read with a long deadline tolerates a longer queue, so it weighs less.
func (a *Admission) beginRead(deadline time.Duration) (weight int64) {
	weight = min(max(int64(queryWeight*api.DefaultDeadline/deadline), 1), queryWeight)
	a.reads.addWeight(weight)
	return weight
}

func (a *Admission) endRead(weight int64, isAnswered bool) {
	a.reads.addWeight(-weight)
	if isAnswered {
		a.answeredWeight.Add(weight)
	}
}

// endTick returns the number of answered reads, scaled to the default deadline, and
// their wait for processors: nodeWait, plus that for the router if it is saturated.
func (a *Admission) endTick(nodeWait time.Duration, nodeCount int) (readCount float64, wait time.Duration) {
	arrivalCount, minScatterLimit := max(a.arrivalCount.Swap(0), 1), int64(queryWeight)
	routerWait := max(time.Duration(a.routerWait.Swap(0)/arrivalCount-a.batchInterval.Load()/4), 0)
	a.remainingSheddingTicks = max(a.remainingSheddingTicks-1, 0)
	if a.refusedCount.Swap(0)*sheddingRatio > arrivalCount {
		a.remainingSheddingTicks = saturationMemoryTicks
	}
	// A batch of replies makes reads wait for each other. That is no overload if the router has run out of work since the last one.
	if isSaturated := a.updateSaturation(routerWait); !isSaturated || a.hasShortBacklog() {
		routerWait, minScatterLimit = 0, minAdmissionLimit
	}
	answeredWeight := float64(a.answeredWeight.Swap(0))
	a.updateTimePerWeight(answeredWeight, routerWait)
	a.reads.adjustLimit(nodeWait, readTarget, 1, minAdmissionLimit)
	a.scattered.adjustLimit(nodeWait+routerWait, scatterTarget, nodeCount, minScatterLimit)
	return answeredWeight / queryWeight, nodeWait + routerWait
}

// updateTimePerWeight takes a routerWait of 0 unless the router is saturated.
func (a *Admission) updateTimePerWeight(answeredWeight float64, routerWait time.Duration) {
	a.meanAnsweredWeight += (answeredWeight - a.meanAnsweredWeight) / throughputWindowTicks
	timePerWeight := 0.0
	if routerWait > minQueueingWait {
		timePerWeight = float64(TickInterval) / max(a.meanAnsweredWeight, 1)
	}
	a.timePerWeight.Store(int64(timePerWeight))
}

func (a *Admission) updateSaturation(routerWait time.Duration) (isSaturated bool) {
	if routerWait <= saturatedWait || a.hasShortBacklog() {
		a.delayedTickCount, a.remainingSaturatedTicks = 0, max(a.remainingSaturatedTicks-1, 0)
	} else if a.delayedTickCount++; a.delayedTickCount >= saturationTicks || a.isSaturated() {
		a.remainingSaturatedTicks = saturationMemoryTicks
	}
	return a.isSaturated()
}

func (a *Admission) isShedding() bool { return a.remainingSheddingTicks > 0 }

func (a *Admission) isSaturated() bool { return a.remainingSaturatedTicks > 0 }

// admitScatter refuses the read, or counts it as scattered, once it is known to need most shards from the nodes.
func (g *Gather) admitScatter() {
	makesNoScatter := g.IsRelayed || g.isListsOnly
	if makesNoScatter || g.isTierDue || g.isScatterDecided {
		return
	}
	g.isScatterDecided = true
	if g.scatterWeight > 0 || 2*g.Shards.Subtract(g.merged).Len() <= g.ShardCount {
		return
	}
	admission := &g.tracker.Admission
	g.result.IsRefused = !admission.decideAdmission(admission.scattered.hasCapacity())
	if !g.result.IsRefused {
		g.scatterWeight = g.weight
		admission.scattered.addWeight(g.weight)
	}
}

func (g *Gather) leaveAdmission() {
	g.tracker.Admission.scattered.addWeight(-g.scatterWeight)
	g.tracker.Admission.endRead(g.weight, !g.result.IsRefused)
	g.weight, g.scatterWeight = 0, 0
}
