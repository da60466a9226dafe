package bench

import (
	"context"
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// prepareWeightedFeeds gives every viewer its weights.
func prepareWeightedFeeds(weightCount int) prepareQueriesFunc {
	return func(ctx context.Context, s *session) (drawQueryFunc, error) {
		return func(random *workload.Random) workload.Query {
			return s.workload.NewWeightedQuery(s.workload.DrawViewer(random, s.Partition), weightCount)
		}, s.loadInterests(ctx)
	}
}

// newSwipeScenario compares standard feeds with weighted ones, under the standard writes and as many swipes.
func newSwipeScenario() scenario {
	const bruteForceCount = 20
	summary := "standard feeds and then weighted ones, while five swipes a query change the viewers' weights"
	return scenario{name: "weights-swipes", summary: summary, buildPhases: func(ctx context.Context, s *session, rate float64) ([]phase, error) {
		drawWeightedQuery, err := prepareWeightedFeeds(workload.InterestCount)(ctx, s)
		if err != nil {
			return nil, err
		}
		s.addFinalQueries(bruteForceCount, drawWeightedQuery)
		reference := newPhase("reference", rate, s.Duration, queryGates...).withOpRate(2 * rate * workload.OpsPerQuery)
		reference.drawQuery = func(random *workload.Random) workload.Query {
			return s.workload.NewFeedQuery(s.workload.DrawViewer(random, s.Partition))
		}
		reference.drawOp = func(random *workload.Random, now time.Time) workload.Op {
			if random.Uint32N(2) == 0 {
				return workload.NewSwipeOp(random, s.workload.DrawViewer(random, workload.Partition{}), now)
			}
			return s.workload.DrawOp(random, now)
		}
		warmup, weighted := s.newWarmup(rate), reference
		weighted.name, weighted.drawQuery, warmup.drawQuery = "weighted", drawWeightedQuery, drawWeightedQuery
		return []phase{warmup, reference, weighted}, nil
	}}
}
