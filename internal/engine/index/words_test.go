package index

import (
	"math/rand/v2"
	"testing"

	"github.com/feeddb/feeddb/internal/model/query"
)

func TestFurtherProfileGetsItsWordsOnlyOnceSearchesNeedThem(t *testing.T) {
	t.Parallel()
	g := generator{newFixture(t, newTestSchema(), Options{ShardCount: 4, MaxSegmentEntities: 1000}), rand.New(rand.NewPCG(1, 0)), 8000, 1_800_000_000}
	g.loadRandomEntities(g.idCount)
	first, further := g.index.findProfile(g.collection.FindProfile("hot")), g.index.findProfile(g.collection.FindProfile("top"))
	countWordless := func(profile *indexedProfile) int {
		defer g.index.store.Epochs.Exit(g.index.store.Epochs.Enter())
		return profile.View().CountWordlessEntries()
	}
	if countWordless(first) > 0 || countWordless(further) == 0 || further.EstimateSize() >= first.EstimateSize() {
		t.Fatalf("the profiles have %d and %d entries without words; expected only the second to have some, and to be smaller", countWordless(first), countWordless(further))
	}
	for range 40 {
		g.applyRandomWrite()
		plan, scope := g.drawQuery()
		plan.Profile, plan.Text = *further.Profile, []byte(g.drawText(1+g.IntN(2), 4))
		g.checkSearch(plan, scope)
		g.checkCount(plan, scope)
	}
	if further.NeedsWords() {
		t.Error("40 searches made the profile index its words, expected it to take many more")
	}
	plan := &query.Plan{Profile: *further.Profile, Text: []byte("w1")}
	g.waitUntil("the profile has all words", func() bool {
		g.repeatSearch(plan, g.newScope(1000), 50)
		return countWordless(further) == 0
	})
	g.checkSearch(plan, g.newScope(1000))
}
