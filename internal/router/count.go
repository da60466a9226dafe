package router

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/router/routing"
)

// A count is a read of its own, after that of the page and in the time that the page has left. So it can change neither hits
// nor missing or stale shards, and it knows which shards the answer has. Whatever it cannot get from them makes the count a lower bound.

// hasAllMatches reports, before the page steps, whether the hits are all matches of the shards that are not missing.
func (a *Answer) hasAllMatches() bool {
	plan := &a.query.Plan
	skipsMatches := plan.Caps.IsSet() || plan.PageAfter != nil || len(plan.ExcludedIDs) > len(a.query.ExcludedIDs)
	return plan.Diagnosis.MatchesNoSource || (len(a.Hits) < a.query.Limit && !skipsMatches)
}

// countMatches returns the count of a query whose read has returned hitCount matches.
func (a *Answer) countMatches(hitCount int, arrival time.Time) api.Count {
	total := a.readTotal(a.gather.Shards.Subtract(a.Missing).Len(), arrival)
	if total.IsEstimated && !total.IsIncomplete && total.Estimate < 1.5*api.MaxExactCount { // A few nodes have most of the matches.
		total = a.readTotal(1, arrival)
	}
	if total.IsIncomplete {
		return api.Count{Value: int64(max(total.FoundCount, hitCount)), AtLeast: true}
	}
	return api.Count{Value: int64(math.Round(total.Estimate)), Exact: !total.IsEstimated}
}

// readTotal takes the query.Counting.ShardCount of the calls.
func (a *Answer) readTotal(shardCount int, arrival time.Time) (total query.Total) {
	now := time.Now()
	read := routing.Read{
		Shards: a.gather.Shards.Subtract(a.Missing), ShardCount: a.gather.ShardCount, Limit: 1, ExcludeStale: a.Stale.IsEmpty(),
		Start: now, Timeout: arrival.Add(getReadTimeout(a.query.Deadline)).Sub(now),
	}
	if read.Shards.IsEmpty() || read.Timeout <= 0 {
		return query.Total{IsIncomplete: !read.Shards.IsEmpty()}
	}
	counting := a.runFurtherRead(&read, a.rankedPlan.IsolateCount(a.query.ExcludedIDs, shardCount), api.PurposeCount, arrival)
	defer counting.Release()
	if counting.isRefused() {
		return query.Total{IsIncomplete: true}
	}
	// The coverage does not admit a stale replica of a shard that it calls current.
	unusable := counting.Missing.Union(counting.Stale.Subtract(a.Stale))
	for report, merged := range counting.gather.Reports {
		total.AddReport(report, merged.Subtract(unusable))
	}
	a.Remote = a.Remote.Union(counting.Remote.Subtract(unusable))
	total.IsIncomplete = total.IsIncomplete || !unusable.IsEmpty()
	return total
}
