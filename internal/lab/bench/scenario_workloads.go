package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

type drawQueryFunc = func(*workload.Random) workload.Query

// prepareQueriesFunc loads what an off-standard kind of query needs, and returns its generator.
type prepareQueriesFunc func(ctx context.Context, s *session) (drawQueryFunc, error)

// impossibleViewCount exceeds every item's views.
const impossibleViewCount = 1 << 40

// listQueryScenarios puts the scenarios that add rank profiles last, because each profile raises the cost of later writes.
func listQueryScenarios() []scenario {
	return []scenario{
		newQueryScenario("feed", "the standard feed, as the reference for the next scenarios", changeFeed(func(*session, *workload.Random, *workload.Query) {})),
		newQueryScenario("search", "the standard search", func(_ context.Context, s *session) (drawQueryFunc, error) { return s.workload.DrawSearchQuery, nil }),
		newTypedScenario("autocomplete", "a search whose last word is a prefix, ranked with a weight of 20", (*workload.Workload).DrawAutocompleteQuery),
		newTypedScenario("typos", "a search with a typo, ranked with a weight of 20", (*workload.Workload).DrawTypoQuery),
		newTypedScenario("ten-typos", "ten words with typos and a prefix, of which five must match", (*workload.Workload).DrawLongTypoQuery),
		newTypedScenario("any-word", "any of five common words, ranked with a weight of 20", (*workload.Workload).DrawAnyWordQuery),
		newQueryScenario("heavy-viewer", "30,000 seen items, most at the top, and 3,000 follows", prepareHeavyViewers),
		newQueryScenario("new-viewer", "a viewer with no lists", changeFeed(func(s *session, _ *workload.Random, query *workload.Query) {
			query.Viewer += uint32(s.workload.ViewerCount + workload.HeavyViewerCount)
		})),
		newQueryScenario("limit-500", "a feed of 500 hits", changeFeed(func(_ *session, _ *workload.Random, query *workload.Query) { query.Limit = 500 })),
		newQueryScenario("candidates", "a feed of 1,000 hits, as the input of a ranking model", changeFeed(func(_ *session, _ *workload.Random, query *workload.Query) { query.Limit = 1000 })),
		newQueryScenario("page-after", "the tenth page, by page_after", prepareTenthPages(false)),
		newQueryScenario("page-exclude", "the tenth page, by excluding 450 ids", prepareTenthPages(true)),
		newQueryScenario("rare-language", "a feed in the language of 1 item in 10,000", withExtraItems(changeFeed(func(_ *session, _ *workload.Random, query *workload.Query) {
			query.Language = workload.RareLanguage
		}))),
		newQueryScenario("time-window", "a feed from 10 minutes of the 30 days", changeFeed(func(s *session, random *workload.Random, query *workload.Query) {
			s.workload.DrawTimeWindow(random, query)
		})),
		newQueryScenario("no-match", "a feed with a counter filter that matches nothing", changeFeed(func(_ *session, _ *workload.Random, query *workload.Query) {
			query.MinViews = impossibleViewCount
		})),
		newQueryScenario("rare-topics", "a feed of three rare topics, with the catch-all source far below them", changeFeed(func(s *session, _ *workload.Random, query *workload.Query) {
			*query = s.workload.NewRareTopicsQuery(query.Viewer)
		})),
		newQueryScenario("many-filters", "a feed with one of 8,000 combinations of country, language and age rating", changeFeed(func(s *session, _ *workload.Random, query *workload.Query) {
			query.HasAudience, query.Audience = true, s.workload.ViewerAudience(query.Viewer)
		})).withExtraFields(workload.AudienceFields),
		newQueryScenario("hashtag-page", "the top 30 items of one of 60,000 hashtags", func(context.Context, *session) (drawQueryFunc, error) {
			return workload.DrawHashtagQuery, nil
		}).withExtraFields(workload.HashtagField),
		newQueryScenario("disjoint-words", "a search for common words that rarely occur together", func(_ context.Context, s *session) (drawQueryFunc, error) {
			return s.workload.DrawDisjointSearchQuery, nil
		}),
		newQueryScenario("common-words", "a search for five of the 40 most common words", func(_ context.Context, s *session) (drawQueryFunc, error) {
			return s.workload.DrawCommonSearchQuery, nil
		}),
		newQueryScenario("unproven-search", "the searches that have less than a page of matches in a top tier", prepareUnprovenSearches),
		newQueryScenario("counted-search", "a standard search with the number of its matches", func(_ context.Context, s *session) (drawQueryFunc, error) {
			return func(random *workload.Random) workload.Query {
				query := s.workload.DrawSearchQuery(random)
				query.IsCounted = true
				return query
			}, nil
		}),
		newQueryScenario("few-views", "a feed of items with fewer than 10 views", changeFeed(func(_ *session, _ *workload.Random, query *workload.Query) {
			query.ViewLimit = 10
		})),
		newQueryScenario("hidden-gems", "a feed of items with fewer than 100 views and at least 20 likes", changeFeed(func(_ *session, _ *workload.Random, query *workload.Query) {
			query.ViewLimit, query.MinLikes = 100, 20
		})),
		newQueryScenario("chinese", "a search in Chinese", prepareUnspacedSearch(workload.Chinese)),
		newQueryScenario("japanese", "a search in Japanese", prepareUnspacedSearch(workload.Japanese)),
		newQueryScenario("thai", "a search in Thai", prepareUnspacedSearch(workload.Thai)),
		newQueryScenario("entity-reads", "one item read by its id", changeFeed(func(s *session, random *workload.Random, query *workload.Query) {
			*query = workload.NewLookupQuery([]uint32{s.workload.DrawPopularItem(random, time.Now())})
			query.Kind = workload.QueryEntity
		})),
		newQueryScenario("weights", "a feed by the viewer's 40 weights and follows, summed", prepareWeightedFeeds(workload.InterestCount)),
		newQueryScenario("weights-100", "the same by the 100 largest of 120 weights", prepareWeightedFeeds(workload.ManyInterestCount)),
		newSwipeScenario(),
		newScenario("viral-upload", "the standard workload, and every 5 s an upload that becomes a most viewed item", (*session).buildViralUploadPhases).withSweepSupport(),
		newScenario("trends", "the standard queries, with writes that replace the top items every 3 s", (*session).buildTrendPhases).withSweepSupport(),
		newQueryScenario("retention-search", "unproven-search in a collection that has a retention", prepareRetentionSearches),
		newQueryScenario("for-you", "one of four pages by cursor, with a rate profile, summed boosts, a 60/30/10 mix and two hits a creator", prepareForYouPages(workload.MixFavorites)),
		newQueryScenario("for-you-topics", "for-you with a summed boost of up to 3 for each of ten topics", prepareForYouPages(workload.MixEachTopic)),
		newQueryScenario("following", "a chronological feed of followed creators only", withProfiles(changeFeed(func(_ *session, _ *workload.Random, query *workload.Query) {
			*query = workload.NewFollowingQuery(query.Viewer)
		}), workload.NewestProfile)),
		newQueryScenario("creator-page", "the newest or the top 30 items of one creator", withProfiles(func(_ context.Context, s *session) (drawQueryFunc, error) {
			return s.workload.DrawCreatorQuery, nil
		}, workload.NewestProfile)),
		newQueryScenario("ties", "a feed under a profile that gives every item one score", withProfiles(changeFeed(func(_ *session, _ *workload.Random, query *workload.Query) {
			query.Profile = workload.FlatProfile
		}), workload.FlatProfile)),
		newQueryScenario("eight-profiles", "feeds under eight rank profiles at once", withProfiles(changeFeed(func(_ *session, random *workload.Random, query *workload.Query) {
			query.Profile = workload.DrawProfile(random)
		}), workload.ExperimentProfiles...)),
		newScenario("expensive-queries", "10 queries/s that scan for a match, among standard ones", (*session).buildExpensiveQueryPhases),
	}
}

// newQueryScenario mixes 1% of a kind of query into the standard workload, whose queries must stay
// good. It then runs that kind alone at several rates, whose differences give its marginal cost.
// In a sweep it only runs that kind alone, at the full rate.
func newQueryScenario(name, summary string, prepare prepareQueriesFunc) scenario {
	const mixedShare, bruteForceCount = 0.01, 20
	return scenario{name: name, summary: summary, supportsSweep: true, buildPhases: func(ctx context.Context, s *session, rate float64) ([]phase, error) {
		drawQuery, err := prepare(ctx, s)
		if err != nil {
			return nil, err
		}
		s.addFinalQueries(bruteForceCount, drawQuery)
		if s.Sweep {
			warmup, alone := s.newWarmup(rate).withOpRate(0), newPhase("alone", rate, s.Duration, queryGates...).withOpRate(0)
			warmup.drawQuery, alone.drawQuery = drawQuery, drawQuery
			return []phase{warmup, alone}, nil
		}
		mixed := newPhase("mixed", rate, s.Duration, queryGates...)
		mixed.drawSideQuery, mixed.sideShare = drawQuery, mixedShare
		phases := []phase{s.newWarmup(rate), mixed}
		for _, percent := range []float64{5, 20, 50} {
			phases = append(phases, phase{name: fmt.Sprint("alone-", percent), duration: s.Duration, queryRate: rate * percent / 100, drawQuery: drawQuery})
		}
		return phases, nil
	}}
}

// changeFeed returns the standard feed with a change.
func changeFeed(change func(*session, *workload.Random, *workload.Query)) prepareQueriesFunc {
	return func(_ context.Context, s *session) (drawQueryFunc, error) {
		return func(random *workload.Random) workload.Query {
			query := s.workload.NewFeedQuery(s.workload.DrawViewer(random, s.Partition))
			change(s, random, &query)
			return query
		}, nil
	}
}

// loadOnce is loadEntities and waitUntilQuiet for data that several scenarios may ask for.
func (s *session) loadOnce(ctx context.Context, name string, from, to, batchSize int, createOp func(uint32) workload.Op) error {
	if slices.ContainsFunc(s.report.Loads, func(load LoadResult) bool { return load.Entities == name }) {
		return nil
	}
	if err := s.loadEntities(ctx, name, from, to, batchSize, createOp); err != nil {
		return err
	}
	return s.waitUntilQuiet(ctx)
}

func withExtraItems(prepare prepareQueriesFunc) prepareQueriesFunc {
	return func(ctx context.Context, s *session) (drawQueryFunc, error) {
		if err := s.loadOnce(ctx, "extra items", s.ItemCount, int(s.workload.FirstUpload()), itemsPerLoadBatch, newUploadOp); err != nil {
			return nil, err
		}
		return prepare(ctx, s)
	}
}

func prepareUnspacedSearch(language uint8) prepareQueriesFunc {
	return withExtraItems(func(_ context.Context, s *session) (drawQueryFunc, error) {
		return func(random *workload.Random) workload.Query {
			return s.workload.DrawUnspacedSearchQuery(random, language)
		}, nil
	})
}

func drawFrom(queries []workload.Query) drawQueryFunc {
	return func(random *workload.Random) workload.Query { return queries[random.Uint32N(uint32(len(queries)))] }
}

func prepareHeavyViewers(ctx context.Context, s *session) (drawQueryFunc, error) {
	from, to := s.workload.ViewerCount, s.workload.ViewerCount+workload.HeavyViewerCount
	var queries []workload.Query
	for _, viewer := range s.Partition.ListIndexes(uint32(from), uint32(to)) {
		queries = append(queries, s.workload.NewFeedQuery(viewer))
	}
	return drawFrom(queries), s.loadOnce(ctx, "heavy viewers", from, to, 1, s.workload.NewCreateHeavyViewerOp)
}

// prepareTenthPages reads the first nine pages of 500 viewers.
func prepareTenthPages(excludeShown bool) prepareQueriesFunc {
	return func(ctx context.Context, s *session) (drawQueryFunc, error) {
		connection, random := s.system.Connect(s.workload, 0), s.newRandom()
		defer connection.Close()
		queries := make([]workload.Query, 500)
		for index := range queries {
			query := s.workload.NewFeedQuery(s.workload.DrawViewer(&random, s.Partition))
			query.Limit = 9 * workload.FeedLimit
			attempt, err := s.fetchCompleteAnswer(ctx, connection, query)
			if err != nil {
				return nil, err
			}
			query.Limit, query.Page = workload.FeedLimit, &workload.Page{}
			for _, hit := range attempt.answer.Hits {
				query.Page.LastScore, query.Page.LastItem = hit.Score, hit.Item
				if excludeShown {
					query.Page.ShownItems = append(query.Page.ShownItems, hit.Item)
				}
			}
			slices.Sort(query.Page.ShownItems)
			queries[index] = query
		}
		return drawFrom(queries), nil
	}
}

// prepareForYouPages scrolls through the first pages of 1,000 viewers, and keeps the query for each page.
func prepareForYouPages(mix workload.Mix) prepareQueriesFunc {
	const viewerCount, pageCount = 1000, 4
	return withProfiles(func(ctx context.Context, s *session) (drawQueryFunc, error) {
		queries, random := make([]workload.Query, viewerCount*pageCount), s.newRandom()
		for first := 0; first < len(queries); first += pageCount {
			queries[first] = s.workload.NewForYouQuery(s.workload.DrawViewer(&random, s.Partition), mix)
		}
		return drawFrom(queries), s.forEachRange(ctx, s.listEndpoints(), 0, uint32(len(queries)), pageCount, func(ctx context.Context, connection Connection, from, to uint32) error {
			var shown []uint32
			for index := from + 1; index < to; index++ {
				attempt, err := s.fetchCompleteAnswer(ctx, connection, queries[index-1])
				if err == nil {
					err = attempt.answerErr
				}
				if err != nil {
					return err
				}
				for _, hit := range attempt.answer.Hits {
					shown = append(shown, hit.Item)
				}
				queries[index] = queries[from]
				queries[index].Page = &workload.Page{ShownItems: slices.Sorted(slices.Values(shown)), Cursor: string(attempt.answer.NextCursor)}
			}
			return nil
		})
	}, workload.LikeRateProfile)
}

// putProfiles adds or changes rank profiles. Those of earlier scenarios stay, because finalQueries use them.
func (s *session) putProfiles(ctx context.Context, profiles ...*workload.Profile) error {
	if s.cluster == nil {
		return errors.New("the system has no rank profiles")
	}
	for _, profile := range profiles {
		s.profiles[profile.Name] = profile
	}
	schema := s.workload.BuildItemSchema(slices.Collect(maps.Values(s.profiles))...)
	if s.hasRetention {
		schema.Retention = &api.Retention{Field: "created_at", MaxAge: "2400h"}
	}
	return s.cluster.putSchema(ctx, s.workload.ItemCollection, schema)
}

// withProfiles first adds rank profiles, and waits until every region has indexed them.
func withProfiles(prepare prepareQueriesFunc, profiles ...*workload.Profile) prepareQueriesFunc {
	return func(ctx context.Context, s *session) (drawQueryFunc, error) {
		if err := s.putProfiles(ctx, profiles...); err != nil {
			return nil, err
		}
		if err := s.waitUntilQuiet(ctx, profiles...); err != nil {
			return nil, err
		}
		return prepare(ctx, s)
	}
}

func (s *session) buildExpensiveQueryPhases(rate float64) []phase {
	mixed := newPhase("mixed", rate, s.Duration, queryGates...)
	mixed.sideShare = min(10/rate, 0.01)
	mixed.drawSideQuery = func(random *workload.Random) workload.Query {
		query := s.workload.NewFeedQuery(s.workload.DrawViewer(random, s.Partition))
		// About 100 items have this many views, so the page never fills and no score bound ends the search.
		query.Limit, query.MinViews, query.Deadline = api.MaxLimit, int64(s.ItemCount/50), time.Second
		return query
	}
	return []phase{s.newWarmup(rate), mixed}
}

func listWriteScenarios() []scenario {
	return []scenario{
		newWriteScenario("hot-item", "a third of all ops increment one item", 1, func(s *session, changed *phase) {
			changed.drawOp = func(random *workload.Random, now time.Time) workload.Op {
				if random.Uint32N(3) == 0 {
					return workload.NewIncrementOp(random, workload.OpView, uint32(s.ItemCount-1), now)
				}
				return s.workload.DrawOp(random, now)
			}
		}),
		newWriteScenario("lagging-queue", "op ids whose times are spread over the last 6 hours", 1, func(s *session, changed *phase) { changed.drawOp = s.workload.DrawLaggingOp }),
		newWriteScenario("single-ops", "one op per immediate request, at a tenth of the ops", 0.1, func(_ *session, changed *phase) {
			changed.batchSize, changed.hasImmediateBatches = 1, true
		}),
		newScenario("write-burst", "25 times the ops for one second", func(s *session, rate float64) []phase {
			return []phase{
				s.newWarmup(rate),
				newPhase("burst", rate, time.Second, queryGates...).withOpRate(25 * rate * workload.OpsPerQuery),
				newPhase("after", rate, s.Duration, queryGates...),
			}
		}),
		newScenario("profile-change", "a rank profile is added or changed under load", func(s *session, rate float64) []phase {
			return []phase{s.newWarmup(rate), newPhase("change", rate, s.Duration, standardGates...).withAction(func(ctx context.Context, run *phaseRun) error {
				defer run.recordElapsed("put_seconds")
				// Like FlatProfile, this definition gives every item base score 0.
				return s.putProfiles(ctx, &workload.Profile{Name: workload.FlatProfile.Name, Weights: workload.Counters{workload.OpLike: -1}})
			})}
		}),
	}
}

// newWriteScenario measures the cost of standard and of changed writes with no queries, and then
// the changed writes beside the standard queries. opShare scales the standard op rate.
func newWriteScenario(name, summary string, opShare float64, change func(*session, *phase)) scenario {
	return newScenario(name, summary, func(s *session, rate float64) []phase {
		opRate := opShare * rate * workload.OpsPerQuery
		alone, mixed := newPhase("alone", 0, s.Duration).withOpRate(opRate), newPhase("mixed", rate, s.Duration, standardGates...).withOpRate(opRate)
		change(s, &alone)
		change(s, &mixed)
		return []phase{s.newWarmup(rate).withOpRate(opRate), mixed, alone, newPhase("reference", 0, s.Duration).withOpRate(opRate)}
	})
}
