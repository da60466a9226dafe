package index

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// drawCandidatePlan returns the plan of a rerank's candidates, whose boosts span about a thousand entries of the head.
func (f *headFixture) drawCandidatePlan() *query.Plan {
	plan := f.drawFeed()
	plan.Projection = query.Projection{IsSet: true, ValueFields: []schema.FieldID{f.findField("creator"), f.findField("language")}}
	if f.IntN(4) == 0 {
		return plan
	}
	var entries []weights.Entry[float64]
	for _, topic := range f.Perm(10)[:6] {
		entries = append(entries, weights.Entry[float64]{Key: fmt.Append(nil, topic), Value: f.Float64() - 0.3})
	}
	list := weights.AppendNumberList(nil, &shard.Hasher{Secret: testSecret, ShardCount: f.shardCount}, entries)
	plan.Sources[1] = query.Source{Condition: query.Condition{Operator: query.OperatorIn, Field: f.findField("topics"), Keys: list, IsWeighted: true}, Boost: 0.1}
	plan.Sources[0].Boost, plan.Sources[2].Boost = pick(f.Rand, 0.15, 0.02, -0.05), pick(f.Rand, 0, -1.0)
	plan.Sources, plan.SumsBoosts = plan.Sources[:pick(f.Rand, 2, 3)], f.IntN(4) > 0
	return plan
}

// A search by ids reads every row and record, and no head.
func TestCandidatesFromAHeadEqualThoseOfAllRows(t *testing.T) {
	const limit, roundCount = 100, 60
	f := newHeadFixture(t)
	f.definition.ValueField, f.definition.HasValueField = f.findField("creator"), true
	var ids [][]byte
	for number := headEntityCount / 2; number < headEntityCount; number++ {
		ids = append(ids, fmt.Append(nil, number))
	}
	warmingPlan := f.drawCandidatePlan()
	f.waitUntil("the head covers the boosts", func() bool {
		f.repeatSearch(warmingPlan, f.newScope(2000), 8)
		return f.loadHead() != nil && len(f.loadHead().Base.Entries) >= 3000
	})
	unchangedRowCount := 0
	for round := range 2 * roundCount {
		plan := f.drawCandidatePlan()
		if round >= roundCount { // Fallen rows, replaced entities and a filter make the estimate of the threshold too high.
			for range 20 {
				f.addToCounters(fmt.Sprint(headEntityCount-1-f.IntN(2000)), Delta{f.findField("views"), int64(f.IntN(1500) - 1200)})
			}
			f.putRandomEntity(fmt.Sprint(headEntityCount-1-f.IntN(2000)), int64(headEntityCount-f.IntN(2000)))
			plan.Filters = append(plan.Filters, f.newRangeCondition("views", math.MinInt64, int64(headEntityCount-f.IntN(400))))
		}
		var actual, expected query.Hits
		byIDs := *plan
		byIDs.HasIDs, byIDs.IDs = true, ids
		if f.index.Search(plan, f.newScope(limit), &actual) != nil || f.index.Search(&byIDs, f.newScope(limit), &expected) != nil ||
			actual.Count != limit || !bytes.Equal(actual.Data, expected.Data) {
			t.Fatalf("round %d: the %d candidates differ from the %d of all rows; plan %+v", round, actual.Count, expected.Count, *plan)
		}
		if round < roundCount {
			unchangedRowCount += actual.Candidates
		}
	}
	if meanRowCount := unchangedRowCount / roundCount; meanRowCount > limit*115/100 {
		t.Errorf("a search read %d rows for %d candidates, expected at most 15%% more", meanRowCount, limit)
	}
}
