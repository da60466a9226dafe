package audit

import (
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// addComposedScroll writes the serials 10 to 19, in two groups of five, and 6 s later shows pages of them.
// The source "label" has the serials 10, 13, 16 and 19.
func (f *fixture) addComposedScroll(pages [][]int64, changeHit func(*api.Hit)) {
	for serial := 10; serial < 20; serial++ {
		update := newUpdate(0)
		update.ID, update.Set[history.FieldSerial], update.Set[history.FieldGroup] = "e"+strconv.Itoa(serial), serial, []string{"g", "h"}[serial/15]
		f.addWrite("", update)
	}
	f.advanceSeconds(6)
	request := api.QueryRequest{
		RankProfile: history.ProfileNewest, Limit: 3, Cursor: new(""), BoostMode: api.BoostModeSum, Diversity: &api.Diversity{MaxHits: 2},
		Sources: []api.Source{{Name: "label", Field: history.FieldLabel, Text: history.FormatLabel(10), Boost: 2, MaxHits: new(1)}, {Boost: -1}},
	}
	for index, serials := range pages {
		answer := newAnswer(0, "")
		for _, serial := range serials {
			hit := api.Hit{ID: "e" + strconv.FormatInt(serial, 10), Score: computeScore(1, serial) - 1, Fields: newAnswer(0o1, "v0").Hits[0].Fields}
			if serial%3 == 1 {
				hit.Score, hit.Source = hit.Score+2, "label"
			}
			answer.Hits = append(answer.Hits, hit)
		}
		if changeHit != nil {
			changeHit(&answer.Hits[0])
		}
		answer.NextCursor = strconv.Itoa(index)
		f.addExchange(history.KindQuery, request, http.StatusOK, answer)
		request.Cursor = &answer.NextCursor
	}
}

func TestComposedPagesAreChecked(t *testing.T) {
	for name, testCase := range map[string]struct {
		pages     [][]int64
		changeHit func(*api.Hit)
		expected  []Check
	}{
		"exact":                   {pages: [][]int64{{19, 18, 14}, {16, 17, 12}}},
		"skipped entity":          {pages: [][]int64{{19, 18, 12}}, expected: []Check{Freshness}},
		"skipped on a later page": {pages: [][]int64{{19, 18, 14}, {16, 15, 12}}, expected: []Check{Freshness}},
		"repeated entity":         {pages: [][]int64{{19, 18, 14}, {16, 17, 14}}, expected: []Check{Ranking}},
		"source over its cap":     {pages: [][]int64{{19, 13, 18}}, expected: []Check{Ranking}},
		"group over its cap":      {pages: [][]int64{{19, 18, 17}}, expected: []Check{Ranking}},
		"boost is not summed":     {[][]int64{{19, 18, 14}}, func(hit *api.Hit) { hit.Score++ }, []Check{Ranking}},
		"wrong source":            {[][]int64{{19, 16, 14}}, func(hit *api.Hit) { hit.Source = "" }, []Check{Ranking}},
	} {
		violated, report := buildFixture(func(f *fixture) { f.addComposedScroll(testCase.pages, testCase.changeHit) }).findViolated()
		if !slices.Equal(violated, testCase.expected) {
			t.Errorf("%s: violated %q, expected %q\n%s", name, violated, testCase.expected, report)
		}
	}
}
