package audit

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// addRankedWrite acknowledges an op whose op_id is halfLifeCount half-lives after 1970.
func (f *fixture) addRankedWrite(id string, digit int, halfLifeCount, heat, likes, views int64) {
	update, unixMillis := newUpdate(digit), halfLifeCount*history.HeatHalfLife.Milliseconds()
	update.ID, update.OpID = id, fmt.Sprintf("%08x-%04x-7000-8000-%012x", unixMillis>>16, unixMillis&0xffff, digit)
	update.Increment[history.FieldHeat], update.Increment[history.FieldLikes], update.Increment[history.FieldViews] = heat, likes, views
	f.addWrite("", update)
}

func TestDecayedScoresAndRatesAreChecked(t *testing.T) {
	newHit := func(id string, total int64, score, heat float64) api.Hit {
		hit := newAnswer(total, "v0").Hits[0]
		hit.ID, hit.Score, hit.Fields[history.FieldHeat] = id, score, encodeJSON(heat)
		return hit
	}
	for name, testCase := range map[string]struct {
		profile  string
		hits     []api.Hit
		expected []Check
	}{
		"right trending page":           {history.ProfileTrending, []api.Hit{newHit("a", 0o11, 1004, 2), newHit("b", 0o1, 1003, 1)}, nil},
		"an increment has not decayed":  {history.ProfileTrending, []api.Hit{newHit("a", 0o11, 1001+math.Log2(10), 2)}, []Check{Ranking}},
		"values are of different ages":  {history.ProfileTrending, []api.Hit{newHit("a", 0o11, 1004, 2), newHit("b", 0o1, 1003, 1.01)}, []Check{Ranking}},
		"the best trend is absent":      {history.ProfileTrending, []api.Hit{newHit("b", 0o1, 1003, 1)}, []Check{Freshness}},
		"right rate page":               {history.ProfileRate, []api.Hit{newHit("b", 0o1, 2, 0), newHit("a", 0o11, 1, 0)}, nil},
		"a view has not lowered a rate": {history.ProfileRate, []api.Hit{newHit("a", 0o11, 3, 0)}, []Check{Ranking}},
		"the best rate is absent":       {history.ProfileRate, []api.Hit{newHit("a", 0o11, 1, 0)}, []Check{Freshness}},
	} {
		violated, report := buildFixture(func(f *fixture) {
			f.addRankedWrite("a", 0, 1000, 4, 79, 0)
			f.addRankedWrite("a", 1, 1001, 6, 0, 30)
			f.addRankedWrite("b", 0, 1000, 8, 39, 0)
			f.advanceSeconds(6)
			answer := newAnswer(0, "")
			answer.Hits = testCase.hits
			f.addExchange(history.KindQuery, api.QueryRequest{RankProfile: testCase.profile, Limit: len(answer.Hits)}, http.StatusOK, answer)
		}).findViolated()
		if !slices.Equal(violated, testCase.expected) {
			t.Errorf("%s: violated checks = %v, expected %v\n%s", name, violated, testCase.expected, report)
		}
	}
}
