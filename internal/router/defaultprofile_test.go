package router

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/server/request"
)

func TestReplacedDefaultServesOnlyWhileItsChangeIsInProgress(t *testing.T) {
	var defaults replacedDefaults
	catalog, now := &schema.Catalog{}, time.Unix(1000, 0)
	putProfiles := func(names ...string) { // The last is the default.
		definition := api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}, RankProfiles: map[string]api.RankProfile{}}
		for _, name := range names {
			definition.RankProfiles[name], definition.DefaultRankProfile = api.RankProfile{Weights: map[string]float64{"views": 1}}, name
		}
		var err error
		catalog, err = catalog.Evolve("items", definition, nil)
		assertion.RequireNoError(t, err)
		defaults.recordCatalog(catalog, now)
	}
	checkFallback := func(members string, delay time.Duration, expected string) {
		t.Helper()
		query, err := new(request.QueryParser).Parse([]byte(`{"collection": "items"`+members+`}`), catalog, 1)
		if err != nil {
			t.Fatal(err)
		}
		actual := "none"
		if fallback := defaults.findFallback(query, now.Add(delay)); fallback != nil {
			actual = fallback.Name
		}
		if actual != expected {
			t.Errorf("fallback = %q, expected %q", actual, expected)
		}
	}
	putProfiles()
	checkFallback("", 0, "none")
	putProfiles("first")
	checkFallback("", 0, "")
	putProfiles("first", "second")
	checkFallback("", maxIndexWait/2, "first")
	checkFallback("", maxIndexWait, "none")
	checkFallback(`, "rank_profile": "second"`, 0, "none")
	collection := catalog.FindCollection("items")
	for delay, expectedCount := range map[time.Duration]int{maxIndexWait / 2: 1, maxIndexWait: 0} {
		if added := defaults.listAddedProfiles(collection, collection, now.Add(delay)); len(added) != expectedCount {
			t.Errorf("a change that is repeated after %v waits for %d profiles, expected %d", delay, len(added), expectedCount)
		}
	}
	putProfiles("second", "first") // It adds no profile, so it is answered at once.
	checkFallback("", 0, "none")
}
