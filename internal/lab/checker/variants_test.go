package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func TestChecksOffStandardQueries(t *testing.T) {
	type testCase struct {
		name  string
		query workload.Query
		// misread changes the query into the one that a defective server answers.
		misread       func(*workload.Query)
		expectedError string
	}
	f := newFixture(t, workload.Partition{})
	filtered := f.NewFeedQuery(0)
	filtered.Language, filtered.HasAudience, filtered.Audience = 0, true, workload.Audience{AgeRating: 7}
	testCases := []testCase{
		{"following", workload.NewFollowingQuery(0), func(q *workload.Query) { q.Kind, q.Creator = workload.QueryCreator, findUnfollowedCreator(f) }, "not in the viewer's follows"},
		{"creator", workload.Query{Kind: workload.QueryCreator, Limit: 30, Profile: workload.NewestProfile}, func(q *workload.Query) { q.Creator++ }, "filters"},
		{"hashtag", workload.Query{Kind: workload.QueryHashtag, Limit: 30}, func(q *workload.Query) { q.Hashtag++ }, "filters"},
		{"country", filtered, func(q *workload.Query) { q.Audience.Country++ }, "filters"},
		{"age rating", filtered, func(q *workload.Query) { q.Audience.AgeRating = 13 }, "filters"},
		{"weights", f.NewWeightedQuery(0, workload.ManyInterestCount), func(q *workload.Query) { q.Weights = f.InterestWeights(0) }, "implies boost"},
		{"catch-all source of rare topics", f.NewRareTopicsQuery(0), func(q *workload.Query) { q.CatchAllPenalty = 0 }, "implies boost"},
		{"follows with rare topics", f.NewRareTopicsQuery(0), func(q *workload.Query) { q.IgnoresFollows = false }, "implies boost"},
	}
	for _, profile := range workload.ExperimentProfiles {
		query := f.NewFeedQuery(0)
		query.Profile, query.HasViewer = profile, false // The viewer has seen the few recent items that have hides.
		testCases = append(testCases, testCase{profile.Name, query, func(q *workload.Query) { q.Profile = nil }, "implies boost"})
	}
	for _, testCase := range testCases {
		requireError := func(expected string) {
			if err := f.checkAnswer(); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%s: error is %v, expected one that contains %q", testCase.name, err, expected)
			}
		}
		f.query = testCase.query
		f.refreshAnswer()
		if err := f.checkAnswer(); err != nil {
			t.Errorf("%s: the exact answer is rejected: %v", testCase.name, err)
		}
		longer := testCase.query
		longer.Limit++
		f.answer.Hits = slices.Delete(f.model.RunQuery(&longer).Hits, f.query.Limit-1, f.query.Limit)
		requireError("omitted")
		testCase.misread(&testCase.query)
		f.answer = f.model.RunQuery(&testCase.query)
		requireError(testCase.expectedError)
	}
}

// findUnfollowedCreator returns a creator that viewer 0 does not follow, and that has an item which that viewer has not excluded.
func findUnfollowedCreator(f *fixture) uint32 {
	lists := f.GenerateViewerLists(0)
	for index := uint32(0); ; index++ {
		if creator := f.Item(index).Creator; !slices.Contains(lists.Follows, creator) && !slices.Contains(slices.Concat(lists.Seen, lists.Hidden), index) {
			return creator
		}
	}
}

// applyOpsFor applies opRate ops for each second from start until start plus duration.
func (f *fixture) applyOpsFor(start time.Time, duration time.Duration, opRate int, drawOp func(now time.Time) workload.Op) {
	for offset := time.Duration(0); offset < duration; offset += time.Second / time.Duration(opRate) {
		if op := drawOp(start.Add(offset)); op.Kind.IsIncrement() {
			f.applyAndSettle(op)
		}
	}
	f.refreshAnswer()
}

func TestEachTrendReplacesMostOfAPage(t *testing.T) {
	const opRate = 5000
	f := newSizedFixture(t, workload.Partition{}, 120_000, 0)
	f.query = workload.Query{Kind: workload.QueryFeed, Limit: workload.FeedLimit}
	for period := range time.Duration(4) {
		f.refreshAnswer()
		previous := f.answer.Hits
		f.applyOpsFor(f.Epoch.Add(period*workload.TrendPeriod), workload.TrendPeriod, opRate, func(now time.Time) workload.Op { return f.DrawTrendOp(&f.random, now, opRate) })
		retainedCount := 0
		for _, hit := range f.answer.Hits {
			if slices.ContainsFunc(previous, func(other checker.Hit) bool { return other.Item == hit.Item }) {
				retainedCount++
			}
		}
		if err := f.checkAnswer(); err != nil || retainedCount > workload.FeedLimit/2 {
			t.Errorf("period %d: %d of %d hits remain, expected at most half; error is %v", period, retainedCount, workload.FeedLimit, err)
		}
	}
}

func TestViralUploadReachesTheTop(t *testing.T) {
	const opRate = 1000
	f := newSizedFixture(t, workload.Partition{}, 20_000, 0)
	item, _ := f.history.AllocateUpload()
	f.applyAndSettle(workload.Op{Kind: workload.OpUpload, Entity: item})
	f.query = workload.Query{Kind: workload.QueryFeed, Limit: 1, Interests: workload.Interests{Language: f.Item(item).Language}}
	f.applyOpsFor(f.Epoch, workload.ViralPeriod, opRate, func(now time.Time) workload.Op { return f.DrawViralOp(&f.random, now, opRate, item, f.Epoch) })
	if first, err := f.answer.Hits[0], f.checkAnswer(); err != nil || first.Item != item || first.Counters[workload.OpView] < int64(f.ItemCount) {
		t.Errorf("the first hit is %+v, expected item %d with at least %d views; error is %v", first, item, f.ItemCount, err)
	}
}

func TestChecksForYouPages(t *testing.T) {
	f := newSizedFixture(t, workload.Partition{}, 20_000, 1)
	for _, mix := range []workload.Mix{workload.MixFavorites, workload.MixEachTopic} {
		f.query = f.NewForYouQuery(0, mix)
		for expectedError, change := range map[string]func([]checker.Hit) []checker.Hit{
			"":        func(hits []checker.Hit) []checker.Hit { return hits },
			"omitted": func(hits []checker.Hit) []checker.Hit { return hits[1:] },
			"implies boost": func(hits []checker.Hit) []checker.Hit {
				hits[0].Score++
				return hits
			},
			`the name "explore"`: func(hits []checker.Hit) []checker.Hit {
				hits[0].Source = workload.SourceExplore
				return hits
			},
			"exceeds the cap": func([]checker.Hit) []checker.Hit {
				maxHits := &workload.ForYouSources[workload.SourceTopics].MaxHits
				*maxHits++
				defer func() { *maxHits-- }()
				return f.model.RunQuery(&f.query).Hits
			},
		} {
			f.refreshAnswer()
			f.answer.Hits = change(f.answer.Hits)
			if err := f.checkAnswer(); (err == nil) != (expectedError == "") || (err != nil && !strings.Contains(err.Error(), expectedError)) {
				t.Errorf("mix %d: error is %v, expected %q", mix, err, expectedError)
			}
		}
	}
}
