package router

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/server/request"
)

// A rerank and an exploration are page steps: they follow the read, and turn its merged hits into the page.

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
}
