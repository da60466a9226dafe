package tier

import (
	"math"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/query"
)

const (
	proofRateCount = 1024
	fullRate       = 1 << 16
	// One in probeInterval of the queries that are not worth a search gets one, so that their rate can recover.
	probeInterval = 8
	// The cost of a search that proves nothing, in calls. With a viewer it includes a second lookup.
	failedSearchCalls, failedViewerSearchCalls = 0.5, 1.5
	// callsPerYield adds the time of a long search, which the storage nodes then spend again.
	callsPerYield = 8
)

// proofRate tracks how often the copy fails to prove the pages of one shape of query. Concurrent updates may be lost.
type proofRate struct {
	failureRate, skipCount atomic.Int32
	// wastedYieldRate is the mean over all searches of the yields of a failed one, so that successes outdate the slow failures of a cold start.
	wastedYieldRate atomic.Int32
	losses          lossBudget
}

// proofRates is a hash table of shapes. Those that collide share a rate.
type proofRates [proofRateCount]proofRate

// findRate ignores the values that a query compares.
func (r *proofRates) findRate(plan *query.Plan, hasViewer bool) *proofRate {
	shape := append(append(make([]byte, 0, 128), byte(plan.Collection), byte(len(plan.Sources))), plan.Profile.Name...)
	shape = codec.AppendBool(codec.AppendBool(codec.AppendBool(shape, hasViewer), len(plan.Text) > 0), plan.PageAfter != nil)
	shape = append(codec.AppendBool(shape, plan.SumsBoosts), byte(len(plan.Caps.GroupHits)), byte(plan.Caps.ValueField))
	shape = codec.AppendBool(shape, plan.Projection.IsSet)
	shape = codec.AppendBool(codec.AppendBool(shape, plan.TextMatch.WidensMatches()), plan.TextMatch.Weight > 0)
	if similarity := &plan.Similarity; similarity.IsSet() { // The higher its weight, the fewer pages are proven.
		shape = codec.AppendBool(append(shape, byte(math.Ilogb(similarity.Weight))), similarity.MayEstimate())
	}
	for index := range plan.Filters {
		shape = append(shape, byte(plan.Filters[index].Field), byte(plan.Filters[index].Operator))
	}
	return &r[xxhash.Sum64(shape)%proofRateCount]
}

// isWorthSearching compares the calls that a proof saves with those that a failure adds.
func (r *proofRate) isWorthSearching(nodeCount int, hasViewer bool) bool {
	failureShare, failureCalls := float64(r.failureRate.Load())/fullRate, failedSearchCalls
	if hasViewer {
		failureCalls = failedViewerSearchCalls
	}
	wastedCalls := failureShare*failureCalls + callsPerYield*float64(r.wastedYieldRate.Load())/fullRate
	return (1-failureShare)*float64(nodeCount) >= wastedCalls || r.skipCount.Add(1)%probeInterval == 0
}

// hasShortFailures reports whether a failed search takes under a quarter of its time limit on average.
func (r *proofRate) hasShortFailures() bool {
	return r.wastedYieldRate.Load() <= maxYields/4*r.failureRate.Load()
}

func (r *proofRate) recordOutcome(isProven bool, yieldCount int) {
	if isProven {
		updateAverage(&r.failureRate, 0)
		updateAverage(&r.wastedYieldRate, 0)
		return
	}
	updateAverage(&r.failureRate, fullRate)
	updateAverage(&r.wastedYieldRate, int32(yieldCount*fullRate))
}

func updateAverage(average *atomic.Int32, sample int32) {
	previous := average.Load()
	if step := (sample - previous) / 32; step != 0 {
		average.Store(previous + step)
	}
}
