package bench

import (
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

var (
	// queryGates apply to a phase in which every answer should be good.
	queryGates = []gateFunc{checkGoodShare, checkLateAnswers, checkBlankFeeds}
	// availabilityGates apply to a phase in which answers may be stale.
	availabilityGates = []gateFunc{checkCompleteShare, checkLateAnswers, checkBlankFeeds}
)

func checkCompleteShare(r *PhaseResult) Gate {
	percent := r.Queries.computeCompletePercent()
	return newGate("complete", percent >= minGoodPercent, "%.4f%% of answers have no missing shard, limit %v%%", percent, minGoodPercent)
}

func (c *QueryCounts) computeCompletePercent() float64 {
	return computePercent(c.Offered-c.Incomplete-c.Failed-c.Unsent, c.Offered)
}

func checkCompleteFeeds(r *PhaseResult) Gate {
	percent := r.Feeds.computeCompletePercent()
	return newGate("complete_feeds", percent >= 99, "%.2f%%, limit 99%%; %.2f%% in the failed node's region", percent, r.FaultyRegionFeeds.computeCompletePercent())
}

func checkExtraCalls(r *PhaseResult) Gate {
	percent := 100 * divide(r.Servers.Hedges, r.Servers.Calls-r.Servers.Hedges)
	return newGate("extra_calls", percent <= 5, "%.2f%%, limit 5%%", percent)
}

func checkExtraRequests(r *PhaseResult) Gate {
	return newGate("extra_requests", r.getClientHedgePercent() <= 5, "%.2f%%, limit 5%%", r.getClientHedgePercent())
}

// newRecoveryGate limits the time from the start of a phase to the end of the last
// TimelineInterval in which under 99% of the answers were good.
func newRecoveryGate(limit time.Duration) gateFunc {
	return func(r *PhaseResult) Gate {
		var recovery time.Duration
		for index, point := range r.Timeline {
			if 100*point.Good < 99*point.Offered {
				recovery = time.Duration(index+1) * TimelineInterval
			}
		}
		return newGate("recovery", recovery <= limit, "at least 99%% good from %v on, limit %v", recovery, limit)
	}
}

func checkWriteRecovery(r *PhaseResult) Gate {
	slowestMs := 0.0
	for _, region := range r.WriteLatency {
		slowestMs = max(slowestMs, region.Max)
	}
	return newGate("write_recovery", slowestMs <= 1000 && r.Writes.Unsent == 0, "slowest batch %.0f ms (limit 1000), %d ops unsent", slowestMs, r.Writes.Unsent)
}

func checkEventualFaultWrites(r *PhaseResult) Gate { return checkFaultWrites(r, workload.Eventual) }

func checkImmediateFaultWrites(r *PhaseResult) Gate { return checkFaultWrites(r, workload.Immediate) }

func checkFaultWrites(r *PhaseResult, visibility workload.Visibility) Gate {
	p99Ms := r.findWorstWriteP99(visibility)
	return newGate(visibility.String()+"_writes", p99Ms < 300 && r.Writes.Unsent == 0, "p99 %.0f ms (limit 300), %d ops unsent", p99Ms, r.Writes.Unsent)
}

func checkRefusals(r *PhaseResult) Gate {
	return newGate("refusals", r.Queries.Failed == 0, "%d", r.Queries.Failed)
}

func checkOverloadWrites(r *PhaseResult) Gate {
	p99Ms := max(r.findWorstWriteP99(workload.Immediate), r.findWorstWriteP99(workload.Eventual))
	return newGate("overload_writes", p99Ms < 1000 && r.Writes.Unsent == 0, "p99 %.0f ms (limit 1000), %d ops unsent", p99Ms, r.Writes.Unsent)
}

// routerOutageCause counts the late answers that waited for a killed or paused router, and were
// either late before that wait ended, or given within the promised time after it.
const routerOutageCause = "late_by_router_outage"

func checkLateAfterOutage(r *PhaseResult) Gate {
	count := r.Queries.Late + r.Queries.Unsent - r.Causes[routerOutageCause]
	return newGate("late_answers", count == 0, "%d, and %d that waited for a router that was not running", count, r.Causes[routerOutageCause])
}

// unexpectedShardsCause counts the answers that name a shard outside phase.failedShards.
const unexpectedShardsCause = "unexpected_missing_shards"

func checkMissingShards(r *PhaseResult) Gate {
	count := r.Causes[unexpectedShardsCause]
	return newGate("named_shards", computePercent(count, r.Queries.Offered) <= 100-minGoodPercent, "%d answers name other shards than the failed node's", count)
}

// newLatencyRatioGates returns a gate that records a phase's p99, and one that allows a later phase twice that.
func newLatencyRatioGates() (recordReference, checkRatio gateFunc) {
	var referenceMs float64
	recordReference = func(r *PhaseResult) Gate {
		referenceMs = r.QueryLatency.P99
		return checkGoodShare(r)
	}
	checkRatio = func(r *PhaseResult) Gate {
		return newGate("p99_ratio", r.QueryLatency.P99 <= 2*referenceMs, "%.1f ms, limit twice the usual %.1f ms", r.QueryLatency.P99, referenceMs)
	}
	return recordReference, checkRatio
}
