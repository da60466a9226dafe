package routing

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
)

// The targets are the queue delays from which each class of work is limited, and so are its priority.
const (
	writeTarget   = 6 * time.Millisecond  // Writes beyond their usual rate.
	scatterTarget = 13 * time.Millisecond // Reads that call most nodes.
	readTarget    = 30 * time.Millisecond // All reads.

	// queryWeight is the weight of a read with the default deadline.
	queryWeight       = 16
	minAdmissionLimit = 6 * queryWeight
	maxAdmissionLimit = 2048 * queryWeight
	// A limit stays within twice its use, plus the reads that make burstCalls. A flood is thus bounded before a reply shows its delay.
	burstCalls = 512
	// A limit starts to fall from burstWeight above its use, so that a short or slight excess refuses nothing.
	burstWeight = 16 * queryWeight

	// A router is saturated if it has refused a read within overloadMemoryTime, and reads wait over saturatedSocketDelay for it on average.
	saturatedSocketDelay    = 8 * time.Millisecond
	maxSaturatedSocketDelay = 20 * time.Millisecond
	overloadMemoryTime      = 500 * time.Millisecond
)

// Admission refuses the reads that would be late, or would make others late. Its exported methods are safe for concurrent use.
type Admission struct {
	reads, scattered              concurrencyLimit
	isDisabled, isRouterSaturated atomic.Bool
	overloadTicks                 atomic.Int64 // What remains of overloadMemoryTime, if positive.
	// Since the last tick: the answered weight, the reads that arrived, and the sum of their waits in sockets.
	answeredWeight, arrivalCount, socketDelay atomic.Int64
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
	maxLimit := min(2*peak+max(queryWeight*burstCalls/int64(max(callsPerRead, 1)), burstWeight), maxAdmissionLimit)
	l.limit.Store(max(int64(min(scaled, float64(maxLimit))), minLimit))
}

// Admit reports whether a read that has waited socketDelay for the router may start.
// It needs nothing else from the request, so a refusal is cheap.
func (a *Admission) Admit(socketDelay time.Duration) bool {
	a.arrivalCount.Add(1)
	a.socketDelay.Add(int64(min(socketDelay, readTarget)))
	maxSocketDelay := readTarget
	if a.isRouterSaturated.Load() {
		maxSocketDelay = maxSaturatedSocketDelay
	}
	// A few overdue reads follow a pause of an idle router, and can still be answered. Many would time out behind each other.
	return a.decideAdmission(a.reads.hasCapacity() && (socketDelay <= maxSocketDelay || a.reads.inProgress.Load() < minAdmissionLimit))
}

func (a *Admission) decideAdmission(hasCapacity bool) bool {
	if hasCapacity || a.isDisabled.Load() {
		return true
	}
	a.overloadTicks.Store(int64(overloadMemoryTime / TickInterval))
	return false
}

// isOverloaded reports whether a read has been refused within overloadMemoryTime.
func (a *Admission) isOverloaded() bool { return a.overloadTicks.Load() > 0 }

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
// their delay: callDelay plus their mean wait in sockets, where the queue of a saturated router is.
func (a *Admission) endTick(callDelay time.Duration, nodeCount int) (readCount float64, delay time.Duration) {
	socketDelay, minScatterLimit := time.Duration(a.socketDelay.Swap(0)/max(a.arrivalCount.Swap(0), 1)), int64(minAdmissionLimit)
	a.isRouterSaturated.Store(socketDelay > saturatedSocketDelay && a.isOverloaded())
	if a.isRouterSaturated.Load() {
		minScatterLimit = queryWeight
	}
	delay = callDelay + socketDelay
	a.reads.adjustLimit(callDelay, readTarget, 1, minAdmissionLimit)
	a.scattered.adjustLimit(delay, scatterTarget, nodeCount, minScatterLimit)
	a.overloadTicks.Add(-1)
	return float64(a.answeredWeight.Swap(0)) / queryWeight, delay
}

// admitScatter refuses the read, or counts it as scattered, once it is known to need most shards from the nodes.
func (g *Gather) admitScatter() {
	if g.IsRelayed || g.isListsOnly || g.isTierDue || g.isScatterDecided {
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
