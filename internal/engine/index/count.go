package index

import (
	"time"

	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/search"
	"github.com/feeddb/feeddb/internal/model/query"
)

// countMatches is Search for a plan that counts. It stops early enough for an incomplete tally to reach the router in time.
func (x *Index) countMatches(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	if deadline := scope.Deadline; !deadline.IsZero() {
		scope.Deadline = deadline.Add(-time.Until(deadline) / 4)
		defer func() { scope.Deadline = deadline }()
	}
	err := search.Count(x.store, x.findRankingForCount(plan), plan, scope, hits)
	if deleted := x.deleted.Load(); err == nil && deleted != nil && plan.IncludesDeleted {
		defer deleted.store.Epochs.Exit(deleted.store.Epochs.Enter())
		return search.Count(deleted.store, nil, plan, scope, hits)
	}
	return err
}

// findRankingForCount returns the ranking of the plan's profile, or else any other, or nil. All of them have the same matches.
func (x *Index) findRankingForCount(plan *query.Plan) *ranking.Ranking {
	if profile := x.findRanking(&plan.Profile); profile != nil {
		return profile.Ranking
	}
	for _, profile := range *x.profiles.Load() {
		if profile.IsReady() {
			return profile.Ranking
		}
	}
	return nil
}
