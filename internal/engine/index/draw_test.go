package index

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// checkRandomDraw compares a draw without a maximum priority with the pool that brute force finds.
func (g *generator) checkRandomDraw() (hitCount int) {
	plan, scope := g.drawComposedQuery()
	plan.Draw = query.Draw{Count: pick(g.Rand, 1, 2, 100), MaxPriority: 1}
	isolated := plan.IsolateDraw(nil)
	hits, err := searchIndex(g.index, &isolated, scope)
	if err != nil {
		g.Fatal(err)
	}
	sourceless, renderByID := isolated, map[string]func() string{}
	sourceless.Sources = nil
	for _, found := range slices.Concat(g.listMatches(&sourceless, scope), g.listMatches(&isolated, scope)) {
		renderByID[string(found.ID)] = found.render
	}
	if expected := min(plan.Draw.Count, len(renderByID)); len(hits) != expected {
		g.Fatalf("plan %+v drew %d hits, expected %d", isolated, len(hits), expected)
	}
	for index, hit := range hits {
		render := renderByID[string(hit.ID)]
		if render == nil || render() != string(hit.JSON) || (index > 0 && hit.Precedes(&hits[index-1])) {
			g.Fatalf("plan %+v drew %s, which is repeated, out of order, outside the pool or not the usual hit", isolated, hit.JSON)
		}
		delete(renderByID, string(hit.ID))
	}
	return len(hits)
}

func TestDrawFillsItsCountWithUsualHitsOfThePool(t *testing.T) {
	for seed := range uint64(3) {
		options := Options{ShardCount: 5, MaxSegmentEntities: []int{0, 700, 3000}[seed]}
		g := generator{newFixture(t, newPropertySchema(), options), rand.New(rand.NewPCG(seed, 0)), []int{150, 2000, 9000}[seed], 1_800_000_000}
		g.loadRandomEntities(g.idCount)
		hitCount := 0
		for range 150 {
			for range g.IntN(60) {
				g.applyRandomWrite()
			}
			hitCount += g.checkRandomDraw()
		}
		if hitCount < 500 {
			t.Errorf("seed %d: the draws had %d hits, expected at least 500", seed, hitCount)
		}
	}
}

const drawPoolSize = 60

// newDrawFixture returns entities of which drawPoolSize are the newest, have few views, and have rare topics. A third of those
// is only in segments, a third only in a memtable, and a third has outdated entries too.
func newDrawFixture(t testing.TB, otherCount int) (f *fixture, filterByName map[string]query.Condition) {
	f = newFixture(t, newTestSchema(), Options{ShardCount: 4})
	putEntity := func(id string, number, views int, topics ...string) {
		f.putEntity(id, f.newValues(map[string]schema.Value{
			"created_at": schema.TimestampValue(time.UnixMicro(int64(number))), "views": schema.CounterValue(int64(views)), "topics": schema.KeywordsValue(topics...),
		}))
	}
	putPoolEntity := func(number, version int) {
		putEntity(fmt.Sprint("new", number), otherCount+number+version, number%5, []string{"x", "y"}[:1+number%2]...)
	}
	f.index.BeginLoad()
	for number := range otherCount {
		putEntity(fmt.Sprint("old", number), number, 1000+number%77, "other")
	}
	for number := range 2 * drawPoolSize / 3 {
		putPoolEntity(number, 0)
	}
	f.index.FinishLoad()
	for number := drawPoolSize / 3; number < drawPoolSize; number++ {
		for version := range 1 + number%3 {
			putPoolEntity(number, 1+version)
		}
	}
	return f, map[string]query.Condition{
		"timestamp": f.newRangeCondition("created_at", int64(otherCount), math.MaxInt64),
		"counter":   f.newRangeCondition("views", math.MinInt64, 499),
		"keyword":   f.newInCondition("topics", "x"),
		"keywords":  f.newInCondition("topics", "x", "y"),
	}
}

func (f *fixture) newDrawPlan(filter query.Condition, maxPriority float64) *query.Plan {
	return &query.Plan{Profile: *f.collection.FindProfile("hot"), Filters: []query.Condition{filter}, Draw: query.Draw{Count: 2, MaxPriority: maxPriority, ReplacesSearch: true}}
}

func TestDrawIsUniformAndReadsFewRows(t *testing.T) {
	const drawCount, entityCount = 6000, 30_000
	f, filterByName := newDrawFixture(t, entityCount)
	for name, filter := range filterByName {
		// With the maximum priority 0.02, the number of entities below it is binomial, and the count limits it to 2.
		for maxPriority, meanHitCount := range map[float64]float64{1: 2, 0.02: 2 - 2*math.Pow(0.98, drawPoolSize) - drawPoolSize*0.02*math.Pow(0.98, drawPoolSize-1)} {
			countByID, candidateCount := map[string]float64{}, 0
			for range drawCount {
				var hits query.Hits
				if err := f.index.Search(f.newDrawPlan(filter, maxPriority), f.newScope(0), &hits); err != nil {
					t.Fatal(err)
				}
				for cursor := hits.NewCursor(); cursor.Next(); {
					countByID[string(cursor.ID)]++
				}
				candidateCount += hits.Candidates
			}
			chiSquare, expectedCount := 0.0, drawCount*meanHitCount/drawPoolSize
			for _, count := range countByID {
				chiSquare += (count - expectedCount) * (count - expectedCount) / expectedCount
			}
			// A uniform draw exceeds 160 with a probability below 1e-10.
			if len(countByID) != drawPoolSize || chiSquare > 160 || candidateCount/drawCount > entityCount/100 {
				t.Errorf("%s, maximum priority %v: %d entities with a chi-square of %.0f and %d rows for each draw; expected %d, at most 160 and at most %d",
					name, maxPriority, len(countByID), chiSquare, candidateCount/drawCount, drawPoolSize, entityCount/100)
			}
		}
	}
}

func BenchmarkDraw(b *testing.B) {
	f, filterByName := newDrawFixture(b, 1_000_000)
	filterByName["everything"] = f.newRangeCondition("views", 0, math.MaxInt64)
	for name, filter := range filterByName {
		b.Run(name, func(b *testing.B) {
			plan, scope, hits := f.newDrawPlan(filter, 1), f.newScope(0), new(query.Hits)
			for b.Loop() {
				if hits.Reset(); f.index.Search(plan, scope, hits) != nil || hits.Count != 2 {
					b.Fatalf("the draw has %d hits, expected 2", hits.Count)
				}
			}
		})
	}
}

// A node stops a long search by moving the deadline of its scope from within Yield.
func TestLongDrawYieldsAndCanBeStopped(t *testing.T) {
	f, _ := newDrawFixture(t, 100_000)
	matchesNothing, scope := f.newInCondition("topics", "x", "other"), f.newScope(0)
	matchesNothing.Operator, scope.Yield = query.OperatorNotIn, func() { scope.Deadline = time.Unix(1, 0) }
	var hits query.Hits
	if err := f.index.Search(f.newDrawPlan(matchesNothing, 1), scope, &hits); !errors.Is(err, query.ErrDeadlineExceeded) {
		t.Errorf("error %v after %d rows, expected %v", err, hits.Candidates, query.ErrDeadlineExceeded)
	}
}
