package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// countMatches counts as the node of a read over readShardCount shards.
func (f *fixture) countMatches(plan *query.Plan, scope *query.Scope, readShardCount int) (total query.Total) {
	var hits query.Hits
	assertion.RequireNoError(f, f.index.Search(new(plan.IsolateCount(plan.ExcludedIDs, readShardCount)), scope, &hits))
	total.AddReport(hits.Report, scope.Shards)
	return total
}

// checkCount requires a plan with at most api.MaxExactCount matches, and no PageAfter.
func (f *fixture) checkCount(plan *query.Plan, scope *query.Scope) {
	f.Helper()
	expected := len(f.listMatches(plan, scope))
	if total := f.countMatches(plan, scope, 1); total != (query.Total{FoundCount: expected, Estimate: float64(expected)}) {
		f.Fatalf("plan %+v: counted %+v, expected exactly %d", *plan, total, expected)
	}
}

func newCountedItems(t *testing.T, options Options) *generator {
	g := &generator{newFixture(t, newTestSchema(), options), rand.New(rand.NewPCG(1, 0)), 24_000, 1_800_000_000}
	g.loadRandomEntities(2 * g.idCount)
	for range 6000 { // Some entities get many entries.
		g.applyRandomWrite()
		g.putEntity(fmt.Sprint("v", g.IntN(30)), g.drawValues())
	}
	return g
}

// The node has a small part of the read, so it samples minSampledMatchCount matches, with a standard error of about 6%.
func TestSampledCountsAreUnbiased(t *testing.T) {
	const repetitionCount, readShardCount = 20, 1024
	g := newCountedItems(t, Options{ShardCount: 8, MaxSegmentEntities: 9000})
	estimatedCount := 0
	for range 120 {
		plan, scope := g.drawQuery()
		expected, sum := float64(len(g.listMatches(plan, scope))), 0.0
		for range repetitionCount {
			total := g.countMatches(plan, scope, readShardCount)
			if isWrong := math.Abs(total.Estimate-expected) > 0.45*expected || !total.IsEstimated && total.Estimate != expected; isWrong || total.IsIncomplete {
				t.Fatalf("plan %+v: counted %+v, expected about %v", *plan, total, expected)
			}
			if sum += total.Estimate; total.IsEstimated {
				estimatedCount++
			}
		}
		if mean := sum / repetitionCount; math.Abs(mean-expected) > 0.09*expected {
			t.Errorf("plan %+v: the mean count is %v, expected about %v", *plan, mean, expected)
		}
	}
	if estimatedCount < 20*repetitionCount {
		t.Errorf("%d counts were estimates, expected at least %d", estimatedCount, 20*repetitionCount)
	}
}

func TestCountAfterItsDeadlineIsALowerBound(t *testing.T) {
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	for number := range api.MaxExactCount {
		f.putEntity(fmt.Sprint("v", number), f.newValues(map[string]schema.Value{"views": schema.CounterValue(int64(number))}))
	}
	plan, scope := &query.Plan{Profile: *f.collection.FindProfile("top")}, f.newScope(1)
	yieldCount := 0
	scope.Yield = func() { yieldCount++ }
	if f.checkCount(plan, scope); yieldCount == 0 {
		t.Errorf("a count of %d matches never yielded", api.MaxExactCount)
	}
	scope.Deadline = time.Now()
	if total := f.countMatches(plan, scope, 1); !total.IsIncomplete || total.FoundCount >= api.MaxExactCount {
		t.Errorf("counted %+v after the deadline, expected an incomplete total", total)
	}
}
