package audit

import (
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// addSteppedPage shows a page of the entities of addComposedScroll. A negative serial stands for an explored hit.
func (f *fixture) addSteppedPage(request api.QueryRequest, serials []int64) {
	f.addCondition(history.Expectation{Complete: fixtureRegions})
	f.addComposedScroll(nil, nil)
	request.RankProfile, request.Limit, request.DeadlineMS = history.ProfileNewest, 4, 1000
	answer := newAnswer(0, "")
	for _, signed := range serials {
		serial := max(signed, -signed)
		hit := api.Hit{ID: "e" + strconv.FormatInt(serial, 10), Score: computeScore(1, serial), Fields: newAnswer(0o1, "v0").Hits[0].Fields, Explored: signed < 0}
		if request.Rerank != nil && !hit.Explored {
			hit.Score = history.ComputeRerankValue(hit.Score, serial, request.Rerank.Parameters)
		}
		answer.Hits = append(answer.Hits, hit)
	}
	f.addExchange(history.KindQuery, request, http.StatusOK, answer)
}

func TestRerankedAndExploredPagesAreChecked(t *testing.T) {
	// The candidates are 12 to 19. By value they are 12, 13, 14, 15, 16, 17 and 18, and 19 is left out. Those up to 14 share a group.
	rerank := &api.Rerank{Candidates: 8, Parameters: map[string]float64{"pivot": 19, "slope": 1}}
	reranked, spaced := api.QueryRequest{Rerank: rerank}, api.QueryRequest{Rerank: rerank, Diversity: &api.Diversity{MinGap: 1}}
	explored := api.QueryRequest{Explore: &api.Explore{Positions: []int{1}, Filters: []api.Filter{{In: api.Values("g")}}}}
	for name, testCase := range map[string]struct {
		request  api.QueryRequest
		serials  []int64
		expected []Check
	}{
		"reranked":           {reranked, []int64{12, 13, 14, 15}, nil},
		"too few candidates": {reranked, []int64{13, 14, 15, 16}, []Check{Freshness}},
		"out of order":       {reranked, []int64{12, 14, 13, 15}, []Check{Ranking}},
		"spaced":             {spaced, []int64{12, 15, 13, 16}, nil},
		"too close":          {spaced, []int64{12, 13, 15, 14}, []Check{Ranking}},
		"deferred is lost":   {spaced, []int64{12, 15, 14, 16}, []Check{Freshness}},
		"ends early":         {spaced, []int64{12, 15, 13}, []Check{Freshness}},
		"explored":           {explored, []int64{19, -11, 18, 17}, nil},
		"outside the pool":   {explored, []int64{19, -15, 18, 17}, []Check{Ranking}},
		"wrong position":     {explored, []int64{19, 18, -11, 17}, []Check{Ranking}},
		"replaces a hit":     {explored, []int64{19, -11, 17, 16}, []Check{Freshness}},
		"position is open":   {explored, []int64{19, 18, 17, 16}, []Check{Freshness}},
	} {
		violated, report := buildFixture(func(f *fixture) { f.addSteppedPage(testCase.request, testCase.serials) }).findViolated()
		if !slices.Equal(violated, testCase.expected) {
			t.Errorf("%s: violated %q, expected %q\n%s", name, violated, testCase.expected, report)
		}
	}
}
