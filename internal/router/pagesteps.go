package router

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/server/request"
)

// A rerank, an exploration and a count are page steps: they follow the read, and turn its merged hits into the answer.

// maxExploreReserve is enough for one round of calls within a region.
const maxExploreReserve = 4 * time.Millisecond

// preparePageSteps precedes the read of query. It shortens the read, so that a node that never answers leaves time for the steps.
func preparePageSteps(query *request.Query, read *routing.Read) {
	if query.Rerank.Program != nil {
		read.Timeout -= min(2*time.Duration(query.Rerank.EstimateNanoseconds(query.Limit)), read.Timeout/2)
	}
	if draw := &query.Plan.Draw; draw.Count > 0 {
		read.Timeout -= min(read.Timeout/8, maxExploreReserve)
		draw.MaxPriority = drawStages[0].getMaxPriority(draw.Count)
	}
}

// hasFailed reports whether the response is an error, and has no hits.
func (a *Answer) hasFailed() bool {
	lacksViewer := a.IsViewerMissing && a.query.ViewerRequired
	lacksInput := lacksViewer || a.IsTargetMissing()
	return lacksInput || a.IsTooLarge || a.isRefused()
}

func (a *Answer) isRefused() bool { return a.IsRefused || a.Refusal != nil }

func (a *Answer) runPageSteps(arrival time.Time) {
	hitCount, hasAllMatches := len(a.Hits), a.hasAllMatches()
	if a.query.Rerank.Program != nil && !a.hasFailed() {
		a.rerankHits(arrival.Add(a.query.Deadline))
	}
	if a.query.Plan.Draw.Count > 0 && !a.hasFailed() {
		a.explore(arrival, arrival.Add(getReadTimeout(a.query.Deadline)))
	}
	sizeBytes := 0
	for index := range a.Hits {
		sizeBytes += len(a.Hits[index].JSON)
	}
	a.IsTooLarge = a.IsTooLarge || sizeBytes > api.MaxAnswerBytes
	switch {
	case !a.query.Count || a.hasFailed():
	case hasAllMatches:
		a.Count = api.Count{Value: int64(hitCount), Exact: true}
	default:
		a.Count = a.countMatches(hitCount, arrival)
	}
}

// runFurtherRead runs plan with the viewer's lists of the page, as a read that fails over and hedges like any other.
// Its calls have purpose in the trace. The caller must release the result.
func (a *Answer) runFurtherRead(read *routing.Read, plan query.Plan, purpose string, arrival time.Time) *Answer {
	further, startMS := answers.Get().(*Answer), routing.ToMilliseconds(read.Start.Sub(arrival))
	further.router, further.mailbox.task, further.retentionChangedAt = a.router, a.mailbox.task, a.retentionChangedAt
	further.query = &request.Query{Plan: plan, ExcludeStale: read.ExcludeStale}
	if !a.IsViewerMissing {
		further.knownLists = a.gather.ViewerLists()
	}
	further.runProfile(read, &a.rankedPlan.Profile, false)
	further.Result = further.gather.Finish(time.Now())
	if further.isRefused() {
		a.furtherTraces = append(a.furtherTraces, api.CallTrace{Node: string(a.router.Self.ID), Purpose: purpose, Outcome: api.ReasonOverloaded})
	} else if a.query.Explain {
		for _, trace := range further.TraceCalls() {
			trace.Purpose, trace.SentMS = purpose, trace.SentMS+startMS
			a.furtherTraces = append(a.furtherTraces, trace)
		}
	}
	return further
}
