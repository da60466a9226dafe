package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// These tests need a segment that is large enough for text signatures, long chunks and several windows.

const largeSegmentEntities = 30_000

func (g *generator) drawWords(prefix string, count, limit int) (words []string) {
	for range count {
		words = append(words, fmt.Sprint(prefix, g.drawSkewed(limit)))
	}
	return words
}

// newLargeSegment returns an index whose items resemble those of the benchmark.
func newLargeSegment(t *testing.T) *generator {
	definition := newTestSchema()
	delete(definition.RankProfiles, "newest")
	g := &generator{newFixture(t, definition, Options{ShardCount: 4}), rand.New(rand.NewPCG(1, 3)), largeSegmentEntities, 1_800_000_000}
	g.index.BeginLoad()
	for number := range largeSegmentEntities {
		views := int64(largeSegmentEntities / (1 + g.IntN(largeSegmentEntities)))
		g.putEntity(fmt.Sprint("v", number), g.newValues(map[string]schema.Value{
			"caption":    schema.StringValue(schema.TypeText, strings.Join(g.drawWords("w", 4+g.IntN(9), 2000), " ")),
			"language":   schema.StringValue(schema.TypeKeyword, g.drawWords("k", 1, 6)[0]),
			"creator":    schema.StringValue(schema.TypeKeyword, g.drawWords("k", 1, 3000)[0]),
			"topics":     schema.KeywordsValue(g.drawWords("w", 1+g.IntN(3), 400)...),
			"created_at": schema.TimestampValue(time.Unix(g.newestTime-g.Int64N(4*86_400), 0)),
			"views":      schema.CounterValue(views),
			"hides":      schema.CounterValue(g.Int64N(1 + views/5)),
		}))
	}
	g.index.FinishLoad()
	return g
}

func TestSearchesOfALargeSegmentEqualBruteForce(t *testing.T) {
	t.Parallel()
	g, hitCount := newLargeSegment(t), 0
	for range 40 {
		// The words of one item have at least that match.
		caption := g.entities[fmt.Sprint("v", g.IntN(largeSegmentEntities))][g.findField("caption")]
		words := strings.Fields(string(caption[1:]))
		plan := &query.Plan{Profile: *g.collection.FindProfile("hot"), Text: []byte(strings.Join(words[:2+g.IntN(3)], " "))}
		if g.IntN(2) == 0 {
			plan.Filters = append(plan.Filters, g.newInCondition("language", "k0"))
		}
		if g.IntN(2) == 0 {
			cutoff := time.Unix(g.newestTime-pick[int64](g.Rand, 1, 47, 50)*2*3600, 0)
			plan.Filters = append(plan.Filters, g.newRangeCondition("created_at", cutoff.UnixMicro(), 1<<62))
		}
		hitCount += len(g.checkSearch(plan, g.newScope(pick(g.Rand, 3, 200))))
		// The list of a source drives its cursor even if that of the query's word is shorter.
		source := query.Source{Condition: query.Condition{Operator: query.OperatorText, Field: g.findField("caption")}, Text: []byte(words[1])}
		g.checkSearch(&query.Plan{Profile: plan.Profile, Text: []byte(words[0]), Sources: []query.Source{source}}, g.newScope(200))
	}
	if hitCount < 100 {
		t.Errorf("the searches had %d hits, expected at least 100", hitCount)
	}
}

// drawSummedPage returns a For You page, whose boosts can add up to more than the spread of the scores.
func (g *generator) drawSummedPage() (*query.Plan, *query.Scope) {
	plan := &query.Plan{Profile: *g.collection.FindProfile(pick(g.Rand, "hot", "top")), SumsBoosts: true}
	topics, scope := g.drawWords("w", 10, 400), g.newScope(pick(g.Rand, 5, 20))
	plan.Sources = []query.Source{
		{Condition: g.newInCondition("creator", g.drawWords("k", pick(g.Rand, 3, 100), 3000)...), Boost: 4},
		{Condition: g.newInCondition("topics", topics...), Boost: 3},
		{},
	}[:pick(g.Rand, 2, 3)]
	if g.IntN(3) > 0 {
		plan.Caps = query.Caps{GroupHits: []int{scope.Limit, 3, 4, 2}[:1+len(plan.Sources)], ValueField: g.findField("creator"), ValueHits: 1}
		for index := range plan.Sources {
			plan.Sources[index].Group = 1 + index
		}
	}
	for _, topic := range topics {
		plan.Sources = append(plan.Sources, query.Source{Condition: g.newInCondition("topics", topic), Boost: pick(g.Rand, 3*g.Float64(), 3*g.Float64(), 3, -2)})
	}
	plan.Sources = append(plan.Sources, query.Source{Condition: g.newInCondition("language", "k1", "k2"), Boost: pick(g.Rand, 0.0, 1, -6)})
	if g.IntN(2) == 0 {
		plan.Filters = append(plan.Filters, g.newInCondition("language", g.drawWords("k", 1, 6)...))
	}
	return plan, scope
}

func TestSummedBoostsOfALargeSegmentEqualBruteForceAndReadFewRows(t *testing.T) {
	t.Parallel()
	const pageCount, maxMeanRows = 40, 1000
	g, hits := newLargeSegment(t), new(query.Hits)
	for range pageCount {
		plan, scope := g.drawSummedPage()
		if len(g.checkComposedSearch(plan, scope)) == 0 {
			t.Fatalf("plan %+v has no hits, expected some", *plan)
		}
		if err := g.index.Search(plan, scope, hits); err != nil {
			t.Fatal(err)
		}
	}
	if hits.Candidates > pageCount*maxMeanRows {
		t.Errorf("a page read %d rows on average, expected at most %d", hits.Candidates/pageCount, maxMeanRows)
	}
}

// drawWeightedPage returns a page with up to 100 weighted topics, whose best are rare, so that it ends far down the ranking.
func (g *generator) drawWeightedPage() (*query.Plan, *query.Scope) {
	plan, scope := g.drawSummedPage()
	plan.SumsBoosts, plan.Sources = g.IntN(2) == 0, plan.Sources[:pick(g.Rand, 2, 3)]
	if plan.Sources[len(plan.Sources)-1].Operator == query.OperatorAll {
		plan.Sources[len(plan.Sources)-1].Boost = pick(g.Rand, -8.0, 0, 0.5)
	}
	maxDislike := 0.0
	if plan.SumsBoosts {
		maxDislike = 0.2
	}
	var entries []weights.Entry[float64]
	for _, topic := range g.Perm(400)[:pick(g.Rand, 5, 40, 100)] {
		entries = append(entries, weights.Entry[float64]{Key: fmt.Append(nil, "w", topic), Value: (g.Float64() - maxDislike) * float64(1+topic)})
	}
	list := weights.AppendNumberList(nil, &shard.Hasher{Secret: testSecret, ShardCount: g.shardCount}, entries)
	plan.Sources[1].Keys, plan.Sources[1].IsWeighted, plan.Sources[1].Boost = list, true, pick(g.Rand, 3.0, 12)
	return plan, scope
}

func TestWeightedSourcesOfALargeSegmentEqualBruteForceAndReadFewRows(t *testing.T) {
	t.Parallel()
	const pageCount, maxMeanRows = 60, 150
	g, hits := newLargeSegment(t), new(query.Hits)
	for range pageCount {
		plan, scope := g.drawWeightedPage()
		// A filter with many values has no head, which would hold most of these pages.
		plan.Filters = append(plan.Filters, g.newInCondition("language", "k0", "k1", "k2", "k3", "k4"))
		g.checkComposedSearch(plan, scope)
		if err := g.index.Search(plan, scope, hits); err != nil {
			t.Fatal(err)
		}
	}
	if hits.Candidates > pageCount*maxMeanRows || hits.Candidates == 0 {
		t.Errorf("a page read %d rows on average, expected 1 to %d", hits.Candidates/pageCount, maxMeanRows)
	}
}

func TestCounterFiltersEqualBruteForceAndReadFewRows(t *testing.T) {
	t.Parallel()
	g := newLargeSegment(t)
	views, hides := g.findField("views"), g.findField("hides")
	for range 3000 { // These cross thresholds in both directions, and reuse slots.
		id := fmt.Sprint("v", g.IntN(largeSegmentEntities))
		g.addToCounters(id, Delta{views, pick[int64](g.Rand, 1, 1, -1, 9)}, Delta{hides, 30 * int64(g.IntN(200)/199)})
		if g.IntN(20) == 0 {
			g.removeEntity(id)
			g.putEntity("new"+id, g.newValues(map[string]schema.Value{"views": schema.CounterValue(pick[int64](g.Rand, -3, 0, 70, 2e9))}))
		}
	}
	atMost := func(field string, maximum int64) query.Condition {
		return g.newRangeCondition(field, math.MinInt64, maximum)
	}
	atLeast := func(field string, minimum int64) query.Condition {
		return g.newRangeCondition(field, minimum, math.MaxInt64)
	}
	for _, filters := range [][]query.Condition{
		{atMost("views", 99), atLeast("hides", 20)}, {atMost("views", 85), atLeast("hides", 23)}, {atMost("views", 1)}, {atMost("views", -1)},
		{atLeast("views", 0), atMost("views", 0)}, {atLeast("views", 1e9), atLeast("hides", 0)}, {g.newRangeCondition("views", 70, 70)},
	} {
		page, scope := g.drawSummedPage()
		page.Filters = filters
		g.checkComposedSearch(page, scope)
		plan, hits := &query.Plan{Profile: *g.collection.FindProfile("top"), Filters: filters}, new(query.Hits)
		if len(g.checkSearch(plan, g.newScope(200))) == 0 {
			t.Errorf("filters %+v have no hits, expected some", filters)
		}
		maxRows := 2*len(g.listMatches(plan, g.newScope(200))) + largeSegmentEntities/50
		if err := g.index.Search(plan, g.newScope(200), hits); err != nil || hits.Candidates > maxRows {
			t.Errorf("filters %+v read %d rows with error %v, expected at most %d", filters, hits.Candidates, err, maxRows)
		}
	}
}

// A new viewer who has only skipped has no positive weight, so no item gains the source's boost.
func TestDislikesAloneEqualBruteForceAndReadFewRows(t *testing.T) {
	t.Parallel()
	const maxRows = 1000
	g := newLargeSegment(t)
	entries := []weights.Entry[float64]{{Key: []byte("w0"), Value: -1}, {Key: []byte("w1"), Value: -0.5}, {Key: []byte("w2"), Value: -0.75}}
	disliked := g.newInCondition("topics")
	disliked.Keys, disliked.IsWeighted = weights.AppendNumberList(nil, &shard.Hasher{Secret: testSecret, ShardCount: g.shardCount}, entries), true
	for _, testCase := range []struct {
		sourceCount int
		sumsBoosts  bool
	}{{2, true}, {2, false}, {1, true}} {
		plan := &query.Plan{
			Profile: *g.collection.FindProfile("top"), SumsBoosts: testCase.sumsBoosts,
			Sources: []query.Source{{Condition: disliked, Boost: 30}, {}}[:testCase.sourceCount],
			Filters: []query.Condition{g.newInCondition("language", "k0", "k1", "k2", "k3", "k4")}, // It has no head.
		}
		g.checkComposedSearch(plan, g.newScope(20))
		if hits := new(query.Hits); g.index.Search(plan, g.newScope(20), hits) != nil || hits.Candidates > maxRows {
			t.Errorf("%+v: the search read %d rows, expected no error and at most %d", testCase, hits.Candidates, maxRows)
		}
	}
}

func TestRareAlternativesEqualBruteForceAndReadFewRows(t *testing.T) {
	t.Parallel()
	const maxRows = largeSegmentEntities / 20
	g := newLargeSegment(t)
	undated := query.Condition{Operator: query.OperatorNotExists, Field: g.findField("created_at")}
	oldest := g.newRangeCondition("created_at", 0, (g.newestTime-4*86_400+100)*1e6)
	newAnyCondition := func(alternatives ...query.Condition) query.Condition {
		return query.Condition{Operator: query.OperatorAny, Alternatives: slices.Collect(slices.Chunk(alternatives, 1))}
	}
	g.putEntity("undated", g.newValues(map[string]schema.Value{"views": schema.CounterValue(0)}))
	extended := newTestSchema() // The segment has no column for its new field.
	delete(extended.RankProfiles, "newest")
	extended.Fields["embargo"] = api.Field{Type: "timestamp"}
	g.setSchema(extended)
	for _, filter := range []query.Condition{
		undated, newAnyCondition(undated, oldest), newAnyCondition(oldest, g.newInCondition("creator", "k2999")),
		newAnyCondition(oldest, g.newRangeCondition("embargo", 0, 1<<62)),
		newAnyCondition(oldest, query.Condition{Operator: query.OperatorNotExists, Field: g.findField("embargo")}),
	} {
		plan := &query.Plan{Profile: *g.collection.FindProfile("top"), Filters: []query.Condition{filter}}
		if len(g.checkSearch(plan, g.newScope(200))) == 0 {
			t.Errorf("filter %+v has no hits, expected some", filter)
		}
		if hits := new(query.Hits); g.index.Search(plan, g.newScope(200), hits) != nil || hits.Candidates > maxRows {
			t.Errorf("filter %+v read %d rows, expected no error and at most %d", filter, hits.Candidates, maxRows)
		}
	}
}
