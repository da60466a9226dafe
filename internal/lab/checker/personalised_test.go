package checker_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// pageRecipe holds what a defective server could get wrong about a personalised page.
type pageRecipe struct {
	candidateCount, gap int
	positions           []int
	changeHits          func(hits []checker.Hit) []checker.Hit
}

// buildPersonalisedAnswer reranks the model's weighted feed, and explores the worst items of the pool.
func (f *fixture) buildPersonalisedAnswer(recipe pageRecipe) {
	feed := f.query
	feed.Kind, feed.Limit = workload.QueryFeed, f.ItemCount
	matches := f.model.RunQuery(&feed).Hits
	candidates := slices.Clone(matches[:recipe.candidateCount])
	for index := range candidates {
		candidates[index].Score += workload.ComputeRerankTerm(candidates[index].Counters)
	}
	slices.SortFunc(candidates, func(a, b checker.Hit) int { return cmp.Compare(b.Score, a.Score) })
	var hits []checker.Hit
	for hitCounts := map[uint32]int{}; len(hits) < f.query.Limit; {
		index := slices.IndexFunc(candidates, func(candidate checker.Hit) bool {
			isTooClose := slices.ContainsFunc(hits[max(len(hits)-recipe.gap, 0):], func(hit checker.Hit) bool { return hit.Creator == candidate.Creator })
			return !isTooClose && hitCounts[candidate.Creator] < workload.MaxCreatorHits
		})
		if index < 0 {
			break
		}
		hitCounts[candidates[index].Creator]++
		hits = append(hits, candidates[index])
		candidates = slices.Delete(candidates, index, index+1)
	}
	pool := slices.DeleteFunc(matches, func(hit checker.Hit) bool {
		return hit.Counters[workload.OpView] >= workload.ExploreViewLimit || f.CreatedAtMs(hit.Item) < f.GetExploreStartMs()
	})
	for index, position := range recipe.positions {
		explored := pool[len(pool)-1-index]
		explored.IsExplored = true
		hits = slices.Insert(hits, min(position, len(hits)), explored)
	}
	if recipe.changeHits != nil {
		hits = recipe.changeHits(hits)
	}
	f.answer = &checker.Answer{Hits: hits[:min(len(hits), f.query.Limit)]}
}

func TestChecksPersonalisedPages(t *testing.T) {
	const count, gap = workload.RerankCandidates, workload.CreatorGap
	f, positions := newSizedFixture(t, workload.Partition{}, 40_000, 1), workload.ExploredPositions[:]
	f.query = f.NewPersonalisedQuery(0)
	change := func(changeHits func([]checker.Hit)) pageRecipe {
		return pageRecipe{count, gap, positions, func(hits []checker.Hit) []checker.Hit { changeHits(hits); return hits }}
	}
	for name, testCase := range map[string]struct {
		recipe        pageRecipe
		expectedError string
	}{
		"exact":               {pageRecipe{count, gap, positions, nil}, ""},
		"too few candidates":  {pageRecipe{count / 2, gap, positions, nil}, "the ranked hits are"},
		"too many candidates": {pageRecipe{count * 8, gap, positions, nil}, "the ranked hits are"},
		"no gap":              {pageRecipe{count, 0, positions, nil}, "breaks the rule"},
		"wider gap":           {pageRecipe{count, 3 * gap, positions, nil}, "earlier position"},
		"wrong position":      {pageRecipe{count, gap, []int{4, 13}, nil}, "explored at position 13"},
		"open position":       {pageRecipe{count, gap, []int{4}, nil}, "1 hits are explored"},
		"lost hit":            {pageRecipe{count, gap, positions, func(hits []checker.Hit) []checker.Hit { return slices.Delete(hits, 48, 49) }}, "omitted"},
		"usual score":         {change(func(hits []checker.Hit) { hits[49].Score -= workload.ComputeRerankTerm(hits[49].Counters) }), "implies boost"},
		"reranked explored":   {change(func(hits []checker.Hit) { hits[4].Score += 0.01 }), "implies boost"},
		"outside the pool": {change(func(hits []checker.Hit) {
			hits[4], hits[0].IsExplored = hits[0], false
			hits[4].IsExplored = true
			hits[0] = hits[51]
		}), "filters of explore"},
	} {
		f.buildPersonalisedAnswer(testCase.recipe)
		_, settledErr := f.history.CheckSettledPage(&f.query, f.answer)
		err := cmp.Or(f.checkAnswer(), settledErr)
		if (err == nil) != (testCase.expectedError == "") || (err != nil && !strings.Contains(err.Error(), testCase.expectedError)) {
			t.Errorf("%s: error is %v, expected %q", name, err, testCase.expectedError)
		}
	}
}
