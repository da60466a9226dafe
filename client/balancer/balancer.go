// Package balancer decides which router gets a client's next request, and when a read is also sent to a second one.
// It has no I/O and no clock. The client and the benchmark's load generator share it; programs need not import it.
//
// A router on a shared machine can be paused for half of the time and still be ready. An equal share of the reads
// would make many of them late, and no share would hide its recovery and move its load in waves. So a router's share
// falls gradually as its latency rises above that of the best one, and while more of its reads nearly miss their deadline.
// journal/router-choice.md has the measurements.
package balancer

import (
	"math"
	"sync"
	"time"
)

const (
	// decayTime is the age at which a read counts 1/e as much as a new one.
	decayTime = 2 * time.Second
	// maxSample keeps one long query from marking its router as slow for many times decayTime.
	maxSample = 250 * time.Millisecond
	// resolution is added to every latency, so that smaller differences move no load.
	resolution = 2 * time.Millisecond
	// tolerance is the ratio to the best latency up to which a router has the full weight. Beyond it,
	// the weight falls with the fourth power of the ratio.
	tolerance = 1.25
	// minIdleWeight lets a router with no request in flight show that it has recovered.
	minIdleWeight = 0.02

	// A read is a near miss from nearMissShare of its deadline. Pauses cause many of those, and hardly move the latency.
	nearMissShare = 0.8
	// A router's share of near misses counts priorReadCount further reads, and is at least minMissShare. A few are then no evidence.
	priorReadCount = 50
	minMissShare   = 0.01
	// A router's penalty rises while it has over twice the best one's share of near misses, and falls otherwise. It changes by at most 1 in
	// each penaltyTime, because the other routers may lack the room for its load. Its weight is divided by e to that power.
	penaltyTime = 1500 * time.Millisecond
	maxPenalty  = 4

	// readsPerHedge limits hedges to 4% of the reads, and maxHedgeCredit limits a burst to 100 hedges.
	readsPerHedge  = 25
	maxHedgeCredit = 100 * readsPerHedge
	// hedgeDeadlineShare is the part of a read's deadline that passes before it is hedged.
	hedgeDeadlineShare = 0.4
)

type routerState struct {
	// squareSum, missCount and sampleCount are decayed to sampledAt. Squares give weight to the slowest reads.
	squareSum, missCount, sampleCount float64
	sampledAt                         time.Time
	inFlightCount                     int
	// silentSince is when the router last responded, or when inFlightCount last left 0 if that is later.
	silentSince time.Time
	// lastSelection is the value of Balancer.selectionCount at the router's last selection.
	lastSelection int64
	penalty       float64
	penalizedAt   time.Time
}

// estimateLatency returns seconds. A paused router sends no samples, so the time for which it has owed a response counts too.
func (r *routerState) estimateLatency(now time.Time) float64 {
	latency := math.Sqrt(r.squareSum / max(1, r.sampleCount))
	if r.inFlightCount > 0 {
		latency = max(latency, now.Sub(r.silentSince).Seconds())
	}
	return latency + resolution.Seconds()
}

func (r *routerState) estimateMissShare() float64 {
	return minMissShare + r.missCount/(r.sampleCount+priorReadCount)
}

func (r *routerState) updatePenalty(bestMissShare float64, now time.Time) {
	if now.After(r.penalizedAt) {
		direction := min(math.Log2(r.estimateMissShare()/bestMissShare)-1, 1)
		step := min(now.Sub(r.penalizedAt), penaltyTime).Seconds() / penaltyTime.Seconds()
		r.penalty, r.penalizedAt = min(max(r.penalty+direction*step, 0), maxPenalty), now
	}
}

func (r *routerState) computeWeight(bestLatency float64, now time.Time) float64 {
	ratio := min(1, tolerance*bestLatency/r.estimateLatency(now))
	weight := ratio * ratio * ratio * ratio / math.Exp(r.penalty)
	if r.inFlightCount == 0 {
		return max(weight, minIdleWeight)
	}
	return weight
}

// Balancer identifies routers by their indexes. It is safe for concurrent use.
type Balancer struct {
	mutex          sync.Mutex
	routers        []routerState
	selectionCount int64
	hedgeCredit    int // In reads.
}

// New returns a Balancer that rotates over routerCount routers until their latencies differ, and that allows one hedge.
func New(routerCount int) *Balancer {
	return &Balancer{routers: make([]routerState, routerCount), hedgeCredit: readsPerHedge}
}

// SelectRouter returns the candidate with the highest product of its weight and the selections since its last one.
// candidates must not be empty.
func (b *Balancer) SelectRouter(candidates []int, now time.Time) (selected int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.selectionCount++
	_, bestLatency := b.findFastest(candidates, now)
	highestPriority, bestMissShare := -1.0, math.Inf(1)
	for _, index := range candidates {
		bestMissShare = min(bestMissShare, b.routers[index].estimateMissShare())
	}
	for _, index := range candidates {
		router := &b.routers[index]
		router.updatePenalty(bestMissShare, now)
		if priority := float64(b.selectionCount-router.lastSelection) * router.computeWeight(bestLatency, now); priority > highestPriority {
			selected, highestPriority = index, priority
		}
	}
	b.routers[selected].lastSelection = b.selectionCount
	return selected
}

func (b *Balancer) findFastest(candidates []int, now time.Time) (fastest int, lowestLatency float64) {
	lowestLatency = math.Inf(1)
	for _, index := range candidates {
		if latency := b.routers[index].estimateLatency(now); latency < lowestLatency {
			fastest, lowestLatency = index, latency
		}
	}
	return fastest, lowestLatency
}

// RecordReturn follows the successful probe of a router that was unavailable. That router has no connections, and after a restart
// its top tier is empty. So it gets maxPenalty, from which its share rises to the full one in about 6 s.
func (b *Balancer) RecordReturn(index int, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.routers[index].penalty, b.routers[index].penalizedAt = maxPenalty, now
}

// BeginRequest must precede every attempt of any kind, and EndRequest must follow it.
func (b *Balancer) BeginRequest(index int, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	router := &b.routers[index]
	if router.inFlightCount++; router.inFlightCount == 1 {
		router.silentSince = now
	}
}

// EndRequest ends an attempt. hasResponse is false if it failed or was cancelled before a response arrived.
func (b *Balancer) EndRequest(index int, hasResponse bool, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	router := &b.routers[index]
	if router.inFlightCount--; hasResponse {
		router.silentSince = now
	}
}

// RecordRead adds the latency of one attempt of a read. Pass the deadline as the latency of one
// that the router failed or refused, or a router that refuses quickly would attract more reads.
func (b *Balancer) RecordRead(index int, latency, deadline time.Duration, now time.Time) {
	sample := min(latency, deadline, maxSample).Seconds()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	router, decay := &b.routers[index], 1.0
	if now.After(router.sampledAt) {
		decay, router.sampledAt = math.Exp(-now.Sub(router.sampledAt).Seconds()/decayTime.Seconds()), now
	}
	router.squareSum, router.sampleCount = router.squareSum*decay+sample*sample, router.sampleCount*decay+1
	if router.missCount *= decay; latency.Seconds() >= nearMissShare*deadline.Seconds() {
		router.missCount++
	}
}

// PlanHedge adds one read to the budget, and returns how long to wait for its answer before calling SelectHedge.
// alternatives are the other routers of its region, and must not be empty. Where they are slow too, the wait is longer.
func (b *Balancer) PlanHedge(alternatives []int, deadline time.Duration, now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hedgeCredit = min(b.hedgeCredit+1, maxHedgeCredit)
	_, latency := b.findFastest(alternatives, now)
	return time.Duration(max(hedgeDeadlineShare*deadline.Seconds(), 2*latency) * float64(time.Second))
}

// SelectHedge returns the fastest of alternatives, unless the budget is used up.
func (b *Balancer) SelectHedge(alternatives []int, now time.Time) (selected int, isAllowed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hedgeCredit < readsPerHedge {
		return 0, false
	}
	b.hedgeCredit -= readsPerHedge
	selected, _ = b.findFastest(alternatives, now)
	return selected, true
}
