package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/engine/index/livehead"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const liveHeadTestBytes = 64 << 20

// isAnsweredByLiveHead runs the search on the live heads alone.
func (f *fixture) isAnsweredByLiveHead(plan *query.Plan, scope *query.Scope) bool {
	defer f.index.store.Epochs.Exit(f.index.store.Epochs.Enter())
	profile := f.index.findRanking(&plan.Profile)
	return profile != nil && profile.liveHeads.Search(plan, scope, new(query.Hits))
}

// demandLiveHead runs as many searches as give their definition a head, or a longer one, at the maintenance that follows.
func (f *fixture) demandLiveHead(plan *query.Plan, scope *query.Scope) {
	for range 16 {
		f.isAnsweredByLiveHead(plan, scope)
	}
	f.index.maintain()
}

func (f *fixture) searchUntilLiveHeadAnswers(plan *query.Plan, scope *query.Scope) {
	f.Helper()
	f.waitUntil("a live head answers", func() bool {
		f.demandLiveHead(plan, scope)
		return f.isAnsweredByLiveHead(plan, scope)
	})
}

// drawLiveHeadQuery returns a query with the definition of template, and other sources, exclusions and ranges.
func (g *generator) drawLiveHeadQuery(template *query.Plan) (*query.Plan, *query.Scope) {
	plan, scope := *template, g.newScope(pick(g.Rand, 1, 10, 50, 50, 300, 1000))
	plan.Sources, plan.Filters = nil, slices.Clone(plan.Filters)
	drawBoost := func() float64 {
		return pick(g.Rand, 0, 1, 1, 1+1e-13, 2.5, 0.1, -8, 6*g.Float64(), 1e17*float64(g.IntN(30)/29))
	}
	for _, source := range slices.Repeat(template.Sources, 1+g.IntN(3)) {
		var keys []uint64
		for range pick(g.Rand, 0, 1, 1, 5, 200) {
			keys = append(keys, g.listKeys(g.drawValue(g.fields[source.Field]))...)
		}
		source.Boost, source.FromViewer, source.ViewerList = drawBoost(), true, len(scope.ViewerLists)
		plan.Sources, scope.ViewerLists = append(plan.Sources, source), append(scope.ViewerLists, query.NewKeyList(keys...))
	}
	if g.IntN(2) == 0 {
		plan.Sources = append(plan.Sources, query.Source{Boost: drawBoost()})
	}
	if g.IntN(6) == 0 {
		plan.Filters = append(plan.Filters, g.drawCondition(query.OperatorRange, scope))
	}
	for range pick(g.Rand, 0, 0, 0, 3) {
		scope.Shards.Remove(shard.ID(g.IntN(g.shardCount)))
	}
	var seen []string
	deep := *scope
	deep.Limit = pick(g.Rand, 1, 40, 40, 1800)
	best, _ := searchIndex(g.index, &plan, &deep)
	for _, hit := range best {
		seen = append(seen, pick(g.Rand, string(hit.ID), string(hit.ID), string(hit.ID), g.drawID()))
	}
	plan.ExcludedIDs, plan.ExcludedLists = g.newKeywordList(seen[len(seen)/2:]...), []int{len(scope.ViewerLists), 200}
	scope.ViewerLists = append(scope.ViewerLists, g.newKeywordList(seen[:len(seen)/2]...))
	if len(best) > 0 && g.IntN(6) == 0 {
		last := best[g.IntN(min(len(best), 40))]
		plan.PageAfter = &query.Cursor{Score: last.Score, ID: last.ID}
	}
	return &plan, scope
}

func (g *generator) listLiveHeadTemplates() (templates []*query.Plan) {
	creator, topics := query.Source{Condition: g.newInCondition("creator")}, query.Source{Condition: g.newInCondition("topics")}
	for index, profile := range g.collection.Profiles {
		templates = append(templates, &query.Plan{
			Profile: profile, DecayTime: 1000 * g.newestTime, Sources: [][]query.Source{{creator, topics}, {topics, creator}, nil}[(index+g.IntN(2))%3],
			Filters: pick(g.Rand, nil, []query.Condition{g.newInCondition("language", "k0", "k2")}, []query.Condition{g.newInCondition("topics", "w0")}),
			Fields:  []schema.FieldID{g.findField("views"), g.findField(pick(g.Rand, "creator", "topics", "heat", "created_at"))},
		})
	}
	return templates
}

func TestLiveHeadsEqualBruteForce(t *testing.T) {
	for seed := range uint64(*seedCount / 2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := Options{ShardCount: 5, LiveHeads: livehead.NewBudget(liveHeadTestBytes)}
			g := generator{newFixture(t, newPropertySchema(), options), rand.New(rand.NewPCG(seed, 1)), []int{12_000, 300}[seed%4/3], []int64{1_800_000_000, 20_000}[seed%2]}
			for range g.idCount {
				g.putEntity(g.drawID(), g.drawValues())
			}
			var templates []*query.Plan
			const roundCount = 120
			answeredCount := 0
			for round := range roundCount {
				switch round {
				case 0:
					templates = g.listLiveHeadTemplates()
				case 60:
					g.changeSchema()
					templates = g.listLiveHeadTemplates()
				case 100:
					g.index.RemoveShards(shard.SetOf(1))
					maps.DeleteFunc(g.entities, func(id string, _ []schema.Value) bool { return shard.ForEntity([]byte(id), g.shardCount) == 1 })
				}
				template := templates[round%len(templates)]
				g.searchUntilLiveHeadExists(template)
				plan, scope := g.drawLiveHeadQuery(template)
				g.demandLiveHead(plan, scope) // The writes below may overlap a build.
				for range g.IntN(400) {
					g.applyRandomWrite()
				}
				g.checkSearch(plan, scope)
				if g.isAnsweredByLiveHead(plan, scope) {
					answeredCount++
				}
			}
			if answeredCount < roundCount/2 {
				t.Errorf("live heads answered %d of %d queries, expected at least half", answeredCount, roundCount)
			}
		})
	}
}

// searchUntilLiveHeadExists requires a head to answer the query for the best entity of template's definition.
func (g *generator) searchUntilLiveHeadExists(template *query.Plan) {
	plan := *template
	plan.Sources = append(slices.Clone(plan.Sources), query.Source{})
	g.searchUntilLiveHeadAnswers(&plan, g.newScope(1))
}

func newLiveHeadFixture(t *testing.T, budgetBytes int) (*headFixture, *livehead.Budget) {
	budget := livehead.NewBudget(budgetBytes)
	return newHeadFixtureWith(t, Options{ShardCount: 4, LiveHeads: budget}), budget
}

// excludeBest excludes count entities of the fixture, of which about half are in the feed's language.
func (f *headFixture) excludeBest(plan *query.Plan, count int) {
	var excluded []string
	for number := headEntityCount - count; number < headEntityCount; number++ {
		excluded = append(excluded, fmt.Sprint(number))
	}
	plan.ExcludedIDs = f.newKeywordList(excluded...)
}

func TestLiveHeadGrowsWhileSearchesPassItsFloorAndIsEvictedWhenUnused(t *testing.T) {
	f, budget := newLiveHeadFixture(t, liveHeadTestBytes)
	plan := f.drawFeed()
	f.searchUntilLiveHeadAnswers(plan, f.newScope(100))
	f.excludeBest(plan, 10_000)
	if f.isAnsweredByLiveHead(plan, f.newScope(100)) {
		t.Error("a head of the initial length answered a page after 5,000 entities, expected it to leave that to the segments")
	}
	f.checkSearch(plan, f.newScope(100))
	f.searchUntilLiveHeadAnswers(plan, f.newScope(100))
	f.checkSearch(plan, f.newScope(100))

	f.waitUntil("the unused head has released its memory", func() bool {
		f.index.maintain()
		return budget.UsedBytes() == 0
	})
}

func TestLiveHeadFindsAFollowedEntityAtAnyDepth(t *testing.T) {
	f, _ := newLiveHeadFixture(t, liveHeadTestBytes)
	putFollowed := func(id, language string, views int64) {
		f.putEntity(id, f.newValues(map[string]schema.Value{
			"views": schema.CounterValue(views), "language": schema.StringValue(schema.TypeKeyword, language), "creator": schema.StringValue(schema.TypeKeyword, id),
		}))
	}
	plan := f.drawFeed()
	checkFollowedIsFirst := func(id string, boost float64, isInHead bool) {
		t.Helper()
		plan.Sources[0] = query.Source{Condition: f.newInCondition("creator", id), Boost: boost}
		if hits := f.checkSearch(plan, f.newScope(10)); string(hits[0].ID) != id || f.isAnsweredByLiveHead(plan, f.newScope(10)) != isInHead {
			t.Errorf("the first hit is %s, expected %s, and that a live head answers: %t", hits[0].ID, id, isInHead)
		}
	}
	// The head doubles once or twice, and then ends at about 15,800 or 7,600 views. Its top terms end at about 20,900.
	putFollowed("rising", "0", 20_400)
	putFollowed("deep", "0", 20_400)
	putFollowed("outside", "0", 3000)
	f.excludeBest(plan, 5000)
	f.searchUntilLiveHeadAnswers(plan, f.newScope(10))
	plan.ExcludedIDs = nil

	f.addToCounters("rising", Delta{f.findField("views"), headEntityCount})
	checkFollowedIsFirst("rising", 0.02, true)
	f.removeEntity("rising")
	putFollowed("moved", "1", 2*headEntityCount)
	f.checkSearch(plan, f.newScope(10))
	putFollowed("moved", "0", 2*headEntityCount)
	checkFollowedIsFirst("moved", 0.02, true)
	f.removeEntity("moved")
	checkFollowedIsFirst("deep", 0.25, true)
	checkFollowedIsFirst("outside", 4, false)
}

func TestLiveHeadsStayWithinTheirBudget(t *testing.T) {
	const budgetBytes = 3 << 20
	f, budget := newLiveHeadFixture(t, budgetBytes)
	plan := f.drawFeed()
	f.searchUntilLiveHeadAnswers(plan, f.newScope(100))
	f.excludeBest(plan, 16_000)
	for creator := range 100 {
		other := *plan
		other.Filters = []query.Condition{f.newInCondition("creator", fmt.Sprint(creator%10))}
		f.demandLiveHead(&other, f.newScope(100))
		f.demandLiveHead(plan, f.newScope(100))
		if budget.UsedBytes() > budgetBytes {
			t.Fatalf("the heads use %d bytes, expected at most %d", budget.UsedBytes(), budgetBytes)
		}
	}
	f.checkSearch(plan, f.newScope(100))
	if f.index.Close(); budget.UsedBytes() != 0 {
		t.Errorf("the heads of a closed index use %d bytes, expected 0", budget.UsedBytes())
	}
}

// A live head ignores the fields that it does not know, so each new one needs a decision in livehead.isPlainPage.
func TestLiveHeadsKnowEveryFieldOfAQuery(t *testing.T) {
	for value, expected := range map[reflect.Type]string{
		reflect.TypeFor[query.Plan]():      "[Collection ClearedVersion ViewerClearedVersion Profile Sources Filters Text TextMatch IDs HasIDs ExcludedIDs ExcludedLists PageAfter IncludesDeleted Fields SumsBoosts Caps DecayTime Projection Draw Counting Diagnosis Similarity]",
		reflect.TypeFor[query.Source]():    "[Condition Boost Text Name Group RerankGroup]",
		reflect.TypeFor[query.Condition](): "[Operator Field Keys FromViewer IsWeighted ViewerList Minimum Maximum Alternatives]",
		reflect.TypeFor[query.Scope]():     "[Shards Limit MinScore HasMinScore GroupMinScores ViewerLists TailBound HasTailBound MaxBytes Deadline Yield ReserveBytes]",
	} {
		var names []string
		for field := range value.Fields() {
			names = append(names, field.Name)
		}
		if fmt.Sprint(names) != expected {
			t.Errorf("%v has the fields %v, expected %s; handle the new ones in package livehead, or refuse them in its isPlainPage", value, names, expected)
		}
	}
}
