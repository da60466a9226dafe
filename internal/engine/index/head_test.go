package index

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// headFixture has headEntityCount entities in two languages, and feeds that share one head.
type headFixture struct {
	*fixture
	*rand.Rand
	definition head.Definition
}

const headEntityCount = 24_000

func newHeadFixture(t *testing.T) *headFixture { return newHeadFixtureWith(t, Options{ShardCount: 4}) }

func newHeadFixtureWith(t *testing.T, options Options) *headFixture {
	definition := newTestSchema()
	delete(definition.RankProfiles, "hot")
	delete(definition.RankProfiles, "newest")
	f := &headFixture{fixture: newFixture(t, definition, options), Rand: rand.New(rand.NewPCG(1, 2))}
	f.definition = head.Definition{
		Filters:      []head.Filter{{Field: f.findField("language"), Keys: f.newKeywordList("0")}},
		SourceFields: []schema.FieldID{f.findField("creator"), f.findField("topics")},
		OutputFields: []schema.FieldID{f.findField("creator"), f.findField("views"), f.findField("quality")},
	}
	f.index.BeginLoad()
	for number := range headEntityCount {
		f.putRandomEntity(fmt.Sprint(number), int64(number))
	}
	f.index.FinishLoad()
	return f
}

func (f *headFixture) drawKeyword(count int) string { return fmt.Sprint(f.IntN(count)) }

func (f *headFixture) putRandomEntity(id string, views int64) {
	f.putEntity(id, f.newValues(map[string]schema.Value{
		"views": schema.CounterValue(views), "quality": schema.NumberValue(f.Float64()),
		"language": schema.StringValue(schema.TypeKeyword, f.drawKeyword(2)),
		"creator":  schema.StringValue(schema.TypeKeyword, f.drawKeyword(10)),
		"topics":   schema.KeywordsValue(f.drawKeyword(10), f.drawKeyword(10)),
	}))
}

func (f *headFixture) drawFeed() *query.Plan {
	return &query.Plan{
		Profile: *f.collection.FindProfile("top"), Fields: f.definition.OutputFields, Filters: []query.Condition{f.newInCondition("language", "0")},
		Sources: []query.Source{
			{Condition: f.newInCondition("creator", f.drawKeyword(10), f.drawKeyword(10)), Boost: 0.02},
			{Condition: f.newInCondition("topics", f.drawKeyword(10)), Boost: 0.01}, {},
		},
	}
}

func (f *headFixture) loadHead() *head.Head {
	defer f.index.store.Epochs.Exit(f.index.store.Epochs.Enter())
	profile := f.index.findRanking(f.collection.FindProfile("top"))
	return profile.heads.FindEntry(&f.definition).LoadHead(head.Source{Store: f.index.store, Ranking: profile.Ranking, View: profile.View()})
}

func (f *headFixture) searchUntilHeadHas(entryCount int, plan *query.Plan) {
	f.waitUntil(fmt.Sprintf("the head has %d entries", entryCount), func() bool {
		f.repeatSearch(plan, f.newScope(10), 8)
		current := f.loadHead()
		return current != nil && len(current.Base.Entries) >= entryCount
	})
}

func TestHeadFollowsWritesToItsEntities(t *testing.T) {
	f := newHeadFixture(t)
	longestDelta := 0
	for range 60 {
		plan := f.drawFeed()
		f.searchUntilHeadHas(500, plan)
		for _, hit := range f.checkSearch(plan, f.newScope(30)) {
			switch id := string(hit.ID); f.IntN(6) {
			case 0: // The second replacement can reuse the memory of the original record.
				for range 1 + f.IntN(2) {
					f.putRandomEntity(id, pick[int64](f.Rand, 0, headEntityCount-f.Int64N(100)))
				}
			case 1: // The id gets its slot back.
				f.removeEntity(id)
				f.putRandomEntity(id, headEntityCount-f.Int64N(100))
			case 2:
				f.removeEntity(id)
			case 3:
				f.addToCounters(id, Delta{f.findField("views"), f.Int64N(100) - 50})
			case 4:
				number := f.IntN(headEntityCount)
				f.addToCounters(fmt.Sprint(number), Delta{f.findField("views"), int64(headEntityCount - number)})
			}
		}
		if current := f.loadHead(); current != nil {
			longestDelta = max(longestDelta, len(current.Delta.Entries))
		}
	}
	if longestDelta == 0 {
		t.Error("no head had entries from the memtables")
	}
}

func TestHeadGrowsWhileSearchesPassItsEndAndIsEvictedWhenUnused(t *testing.T) {
	f := newHeadFixture(t)
	plan := f.drawFeed()
	var excluded []string
	for number := headEntityCount * 3 / 4; number < headEntityCount; number++ {
		excluded = append(excluded, fmt.Sprint(number))
	}
	f.searchUntilHeadHas(500, plan)
	for number := range 100 { // These enter the memtable below the end of the head.
		f.putRandomEntity(fmt.Sprint(number), headEntityCount*3/4)
	}
	plan.ExcludedIDs = f.newKeywordList(excluded...)
	f.checkSearch(plan, f.newScope(100))
	f.searchUntilHeadHas(3500, plan) // The length doubles twice.
	f.checkSearch(plan, f.newScope(100))

	for range 30 {
		f.index.findRanking(&plan.Profile).heads.Maintain()
	}
	if f.loadHead() != nil {
		t.Error("the head is cached after 30 calls of Maintain without a search, expected its eviction")
	}
}

func TestPopularHeadIsReadyWhenTheSegmentsChange(t *testing.T) {
	f := newHeadFixture(t)
	plan := f.drawFeed()
	f.searchUntilHeadHas(500, plan)
	profile := f.index.findRanking(&plan.Profile)
	profile.heads.FindEntry(&f.definition).MarkPopular()
	initial := profile.View()
	for number := 0; profile.View().Generation == initial.Generation; number++ {
		f.putRandomEntity(fmt.Sprint(number), f.Int64N(2*headEntityCount))
	}
	f.waitUntil("the memtable is a segment", func() bool { return profile.View().SegmentsVersion > initial.SegmentsVersion })
	if f.loadHead() == nil {
		t.Error("the new segments have no head, expected one that was built before they were published")
	}
	f.checkSearch(plan, f.newScope(100))
}
