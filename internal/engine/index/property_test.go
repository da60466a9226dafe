package index

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

var seedCount = flag.Int("seeds", 8, "number of seeds of TestSearchEqualsBruteForce")

func newTestSchema() api.Schema {
	return api.Schema{
		Fields: map[string]api.Field{
			"creator": {Type: "keyword"}, "topics": {Type: "keywords"}, "language": {Type: "keyword"}, "caption": {Type: "text"},
			"created_at": {Type: "timestamp"}, "views": {Type: "counter"}, "hides": {Type: "counter"}, "quality": {Type: "number"},
			"public": {Type: "boolean"}, "extra": {Type: "json"}, "members": {Type: "set"},
		},
		RankProfiles: map[string]api.RankProfile{
			"hot":    {Weights: map[string]float64{"views": 1, "hides": -3, "quality": 0.5}, TimeField: "created_at", HalfLife: "24h"},
			"newest": {TimeField: "created_at", HalfLife: "1ms"},
			"top":    {Weights: map[string]float64{"views": 1}},
		},
	}
}

// newPropertySchema adds the other kinds of rank profile.
func newPropertySchema() api.Schema {
	definition := newTestSchema()
	maps.Copy(definition.Fields, map[string]api.Field{"heat": {Type: "counter", HalfLife: "1s"}, "chill": {Type: "counter", HalfLife: "1s"}})
	maps.Copy(definition.RankProfiles, map[string]api.RankProfile{
		"trending": {Weights: map[string]float64{"heat": 1, "chill": -0.5}},
		"rate":     {Weights: map[string]float64{"views": 1}, DivideBy: &api.Divisor{Weights: map[string]float64{"hides": 1, "quality": 2}, Prior: 10}},
		"unseen":   {TimeField: "created_at", HalfLife: "24h", DivideBy: &api.Divisor{Weights: map[string]float64{"views": 1e60}, Prior: 1e-30}},
	})
	return definition
}

// generator draws entities and queries from small domains, so that matches and ties are frequent.
type generator struct {
	*fixture
	*rand.Rand
	idCount    int
	newestTime int64 // In Unix seconds.
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawSkewed returns a number below limit with a density of about 1/n.
func (g *generator) drawSkewed(limit int) int {
	return int(math.Pow(float64(limit+1), g.Float64())) - 1
}

func (g *generator) drawID() string {
	number := g.IntN(g.idCount)
	return []string{"v", "a long prefix with \"quotes\" é ", "v\x00"}[number%3] + fmt.Sprint(number/3)
}

func (g *generator) drawText(wordCount, runLength int) string {
	words := make([]string, wordCount)
	for index := range words {
		words[index] = fmt.Sprint("w", g.drawSkewed(400))
		if g.IntN(6) == 0 {
			words[index] = ""
			for range 1 + g.IntN(runLength) {
				words[index] += string(rune('一' + g.drawSkewed(8)))
			}
		}
	}
	if len(g.collection.FuzzyFields) > 0 {
		g.respellWords(words)
	}
	return strings.Join(words, " ")
}

// scaleAmount converts amount for a decayed counter. Its times make scores differ by about the period of a logarithmic sum limit, or half of it.
func (g *generator) scaleAmount(field schema.Field, amount int64) int64 {
	if !field.IsDecayed() {
		return amount
	}
	unixSeconds := g.newestTime - pick[int64](g.Rand, 0, 0, 0, 0, 1, 128, 256)
	return int64(decay.NewFactor(1000*unixSeconds, field.HalfLife).ToAmount(float64(amount)))
}

func (g *generator) drawValue(field schema.Field) schema.Value {
	switch field.Type {
	case schema.TypeCounter:
		return schema.CounterValue(g.scaleAmount(field, int64(g.drawSkewed(pick(g.Rand, 2, 2, 50, 100_000))-g.IntN(20)/19)))
	case schema.TypeNumber:
		return schema.NumberValue(float64(g.drawSkewed(300)-2) * pick(g.Rand, 0.25, 0.25, 1e-9))
	case schema.TypeBoolean:
		return schema.BooleanValue(g.IntN(20) > 0)
	case schema.TypeTimestamp:
		return schema.TimestampValue(time.Unix(g.newestTime-3600*g.Int64N(400), 0))
	case schema.TypeKeyword:
		return schema.StringValue(field.Type, fmt.Sprint("k", g.drawSkewed(map[bool]int{true: 6, false: 600}[field.Name == "language"])))
	case schema.TypeKeywords:
		return schema.KeywordsValue(strings.Fields(g.drawText(g.IntN(4)+20*(g.IntN(200)/199), 1))...)
	case schema.TypeText:
		return schema.StringValue(field.Type, g.drawText(g.IntN(14)+400*(g.IntN(300)/299), 8))
	case schema.TypeVector:
		return g.drawVector(field.Dimensions)
	case schema.TypeJSON:
		return schema.StringValue(field.Type, fmt.Sprintf(`{"w1":[%d]}`, g.IntN(10)))
	}
	return nil
}

func (g *generator) drawValues() []schema.Value {
	values := make([]schema.Value, len(g.fields))
	for id, field := range g.fields {
		if g.IntN(12) > 0 {
			values[id] = g.drawValue(field)
		}
		if value := values[id]; value.IsTimestamp() && value.Int64() > 0 && value.Int64()/time.Hour.Microseconds()%5 == 0 {
			values[id] = value.WithScoreTime(value.Int64()/1000 - 30*time.Hour.Milliseconds())
		}
	}
	return values
}

func (g *generator) drawField(types ...schema.Type) schema.FieldID {
	for expected := pick(g.Rand, types...); ; {
		if id := g.IntN(len(g.fields)); g.fields[id].Type == expected {
			return schema.FieldID(id)
		}
	}
}

// loadRandomEntities puts putCount entities in bulk. Their ids may repeat.
func (g *generator) loadRandomEntities(putCount int) {
	g.index.BeginLoad()
	for range putCount {
		g.putEntity(g.drawID(), g.drawValues())
	}
	g.index.FinishLoad()
}

func (g *generator) applyRandomWrite() {
	switch id, choice := g.drawID(), g.IntN(10); {
	case choice < 3:
		g.putEntity(id, g.drawValues())
	case choice < 4:
		g.removeEntity(id)
	default:
		deltas := make([]Delta, 1+g.IntN(2))
		for index := range deltas {
			field := g.drawField(schema.TypeCounter)
			deltas[index] = Delta{field, g.scaleAmount(g.fields[field], pick[int64](g.Rand, 1, 1, 1, 2, 20, 5000, -1, -5000))}
		}
		g.index.Prefetch([][]byte{[]byte(id)})
		g.addToCounters(id, deltas...)
	}
}

func (g *generator) drawCondition(operator query.Operator, scope *query.Scope) query.Condition {
	condition := query.Condition{Operator: operator, Field: g.drawField(schema.TypeCounter, schema.TypeNumber, schema.TypeTimestamp)}
	if operator != query.OperatorRange && g.IntN(8) > 0 {
		condition.Field = g.drawField(schema.TypeKeyword, schema.TypeKeyword, schema.TypeKeywords, schema.TypeKeywords, schema.TypeBoolean)
	}
	var keys []uint64
	for count := pick(g.Rand, 1, 1, 2, 5, 60, 400); len(keys) < count; {
		keys = append(keys, g.listKeys(g.drawValue(g.fields[condition.Field]))...)
	}
	switch {
	case operator == query.OperatorRange:
		condition.Minimum, condition.Maximum = pick(g.Rand, 0, keys[0], keys[0]), pick(g.Rand, keys[len(keys)-1], math.MaxUint64)
	case g.IntN(3) == 0:
		condition.FromViewer, condition.ViewerList = true, len(scope.ViewerLists)
		scope.ViewerLists = append(scope.ViewerLists, query.NewKeyList(keys[g.IntN(8)/7:]...))
	default:
		condition.Keys = query.NewKeyList(keys...)
	}
	return condition
}

func (g *generator) drawResidualFilter(scope *query.Scope) query.Condition {
	drawExists := func() query.Condition {
		field := g.drawField(schema.TypeKeyword, schema.TypeKeywords, schema.TypeBoolean, schema.TypeNumber, schema.TypeTimestamp, schema.TypeText, schema.TypeJSON)
		return query.Condition{Operator: pick(g.Rand, query.OperatorExists, query.OperatorNotExists), Field: field}
	}
	if g.IntN(3) == 0 {
		return drawExists()
	}
	filter := query.Condition{Operator: query.OperatorAny}
	for range pick(g.Rand, 0, 1, 2, 2, 2, 3) {
		alternative := []query.Condition{g.drawCondition(pick(g.Rand, query.OperatorIn, query.OperatorIn, query.OperatorIn, query.OperatorNotIn, query.OperatorRange), scope), drawExists()}
		filter.Alternatives = append(filter.Alternatives, pick(g.Rand, alternative[:1], alternative[:1], alternative[:1], alternative[1:], alternative))
	}
	return filter
}

func (g *generator) drawQuery() (*query.Plan, *query.Scope) {
	plan, scope := &query.Plan{DecayTime: 1000 * g.newestTime}, g.newScope(pick(g.Rand, 1, 3, 10, 50, 300))
	if len(g.collection.Profiles) > 0 {
		plan.Profile = pick(g.Rand, g.collection.Profiles...)
		if plan.Profile.Previous != nil && g.IntN(2) == 0 {
			plan.Profile = *plan.Profile.Previous
		}
	}
	for range pick(g.Rand, 0, 0, 1, 3, 8+400*(g.IntN(60)/59)) {
		operator := pick(g.Rand, query.OperatorIn, query.OperatorIn, query.OperatorIn, query.OperatorIn, query.OperatorAll)
		boost := pick(g.Rand, 0, 1, 1, 2.5, 0.1, -8, 6*g.Float64(), 1e17*float64(g.IntN(8)/7))
		plan.Sources = append(plan.Sources, query.Source{Condition: g.drawCondition(operator, scope), Boost: boost})
	}
	for range pick(g.Rand, 0, 0, 1, 1, 2, 3) {
		plan.Filters = append(plan.Filters, g.drawCondition(pick(g.Rand, query.OperatorIn, query.OperatorNotIn, query.OperatorRange), scope))
	}
	for range pick(g.Rand, 0, 0, 0, 0, 0, 0, 1, 2) {
		plan.Filters = append(plan.Filters, g.drawResidualFilter(scope))
	}
	plan.Text = []byte(g.drawText(pick(g.Rand, 0, 0, 0, 0, 1, 2, 2, 3), 4))
	if len(g.collection.FuzzyFields) > 0 {
		g.drawTextMatch(plan)
	}
	plan.HasIDs = g.IntN(20) == 0
	if plan.HasIDs {
		for number := range g.IntN(150) {
			plan.IDs = append(plan.IDs, fmt.Append(nil, "v", number))
		}
	}
	for _, id := range g.Perm(len(g.fields)) {
		if g.fields[id].Type != schema.TypeSet && g.IntN(4) == 0 {
			plan.Fields = append(plan.Fields, schema.FieldID(id))
		}
	}
	for range pick(g.Rand, 0, 0, 0, 2*g.shardCount) {
		scope.Shards.Remove(shard.ID(g.IntN(g.shardCount)))
	}
	return plan, scope
}

// checkRandomQuery checks a query, and then a second one that depends on its hits.
func (g *generator) checkRandomQuery() (hitCount int) {
	plan, scope := g.drawQuery()
	hits := g.checkSearch(plan, scope)
	g.checkCount(plan, scope)
	g.repeatSearch(plan, scope, pick(g.Rand, 0, 8))
	if len(hits) == 0 {
		return 0
	}
	var shown []string
	for _, hit := range hits {
		shown = append(shown, string(hit.ID), g.drawID())
	}
	switch last := hits[len(hits)-1]; g.IntN(5) {
	case 0:
		scope.HasMinScore, scope.MinScore = true, pick(g.Rand, hits...).Score
		for group := range plan.Caps.GroupHits {
			scope.GroupMinScores = append(scope.GroupMinScores, hits[(group+1)*7%len(hits)].Score)
		}
	case 1:
		plan.ExcludedIDs = g.newKeywordList(shown...)
	case 2:
		plan.ExcludedLists = []int{len(scope.ViewerLists), 200}
		scope.ViewerLists = append(scope.ViewerLists, g.newKeywordList(shown...))
	default:
		plan.PageAfter = &query.Cursor{Score: last.Score, ID: last.ID}
	}
	return len(hits) + len(g.checkSearch(plan, scope))
}

func (g *generator) changeSchema() {
	definition := newPropertySchema()
	maps.Copy(definition.Fields, map[string]api.Field{"likes": {Type: "counter"}, "album": {Type: "keyword"}, "title": {Type: "text"}, "price": {Type: "number"}})
	definition.RankProfiles["top"] = api.RankProfile{Weights: map[string]float64{"views": 0.01, "likes": 10}}
	definition.RankProfiles["trending"] = api.RankProfile{Weights: map[string]float64{"heat": 2}, DivideBy: &api.Divisor{Weights: map[string]float64{"views": 1}, Prior: 1}}
	g.setSchema(definition)
}

func TestSearchEqualsBruteForce(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			definition := newPropertySchema()
			if seed%4 == 3 {
				definition.RankProfiles = nil
			}
			options := Options{ShardCount: pick(random, 5, 16), MaxSegmentEntities: pick(random, 0, 700, 3000)}
			g := generator{newFixture(t, definition, options), random, []int{2000, 9000, 150}[seed%3], []int64{1_800_000_000, 20_000}[seed/4%2]}
			if seed%2 == 1 {
				g.index.BeginLoad()
			}
			for range g.idCount {
				g.putEntity(g.drawID(), g.drawValues())
			}
			g.index.FinishLoad()
			hitCount := 0
			var plans [8]*query.Plan // These are repeated, so their heads outlive writes.
			var scopes [len(plans)]*query.Scope
			for round := range 240 {
				switch round {
				case 120:
					g.changeSchema()
				case 200:
					g.index.RemoveShards(shard.SetOf(1))
					maps.DeleteFunc(g.entities, func(id string, _ []schema.Value) bool { return shard.ForEntity([]byte(id), g.shardCount) == 1 })
				}
				for range g.IntN(100) {
					g.applyRandomWrite()
				}
				hitCount += g.checkRandomQuery()
				repeated := round % len(plans)
				if round%80 < len(plans) {
					plans[repeated], scopes[repeated] = g.drawQuery()
					plans[repeated].Text = nil
				}
				g.checkSearch(plans[repeated], scopes[repeated])
				g.repeatSearch(plans[repeated], scopes[repeated], 8)
				if id := g.drawID(); g.index.Contains([]byte(id)) != (g.entities[id] != nil) || g.index.Len() != len(g.entities) {
					t.Fatalf("Contains(%q) or Len() = %d differs from the model with %d entities", id, g.index.Len(), len(g.entities))
				}
			}
			if hitCount < 1000 {
				t.Errorf("the queries had %d hits, expected at least 1000", hitCount)
			}
		})
	}
}

func TestComparisonDetectsALostUpdate(t *testing.T) {
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	f.putEntity("v1", f.newValues(nil))
	f.entities["v1"] = f.newValues(map[string]schema.Value{"views": schema.CounterValue(1)})
	if _, err := f.compareSearch(&query.Plan{Profile: *f.collection.FindProfile("top")}, f.newScope(1)); err == nil {
		t.Error("compareSearch accepted an index that lacks an update")
	}
}
