package index

import (
	"fmt"
	"math"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestRepeatedFiltersGetListsThatFollowWrites(t *testing.T) {
	t.Parallel()
	const limit, maxRows = 20, 30
	g := newLargeSegment(t)
	hides, extra := g.findField("hides"), g.findField("extra")
	hasExtra := query.Condition{Operator: query.OperatorExists, Field: extra}
	manyHides, negativeHides := g.newRangeCondition("hides", 777, 780), g.newRangeCondition("hides", math.MinInt64, -3)
	for round, filter := range []query.Condition{hasExtra, {Operator: query.OperatorAny, Alternatives: [][]query.Condition{{manyHides}, {negativeHides, hasExtra}}}} {
		plan := &query.Plan{Profile: *g.collection.FindProfile("top"), Filters: []query.Condition{filter}}
		g.waitUntil("the filter has a list", func() bool {
			var hits query.Hits
			assertion.RequireNoError(t, g.index.Search(plan, g.newScope(limit), &hits))
			return hits.Candidates <= maxRows
		})
		for step := range 5 { // The profile ignores hides, so only the filter gives these entities new entries.
			id := fmt.Sprint("v", 1000*step+round)
			g.addToCounters(id, Delta{hides, 778 - g.getValue(g.entities[id], hides).Int64()})
			g.putEntity(fmt.Sprint("v", 1000*step+500+round), g.newValues(map[string]schema.Value{"extra": schema.StringValue(schema.TypeJSON, "1")}))
			g.checkSearch(plan, g.newScope(limit))
			g.addToCounters(fmt.Sprint("v", 1000*step+500+round), Delta{hides, -3})
			if hits := g.checkSearch(plan, g.newScope(limit)); len(hits) == 0 {
				t.Fatalf("filter %+v has no hits after step %d, expected some", filter, step)
			}
			g.checkCount(plan, g.newScope(limit))
		}
	}
}

// Each round has a new filter, so its writes overlap the registration of the filter's range and the builds of its lists.
func TestCounterThatEntersAFilterDuringABuildIsFound(t *testing.T) {
	t.Parallel()
	const writeCount = 150
	g := newLargeSegment(t)
	hides := g.findField("hides")
	for round := range int64(6) {
		value := 1_000_000 + round
		filter := query.Condition{Operator: query.OperatorAny, Alternatives: [][]query.Condition{{g.newRangeCondition("hides", value, value)}}}
		plan := &query.Plan{Profile: *g.collection.FindProfile("top"), Filters: []query.Condition{filter}}
		for step := range writeCount {
			id := fmt.Sprint("v", step*largeSegmentEntities/writeCount+int(round))
			g.addToCounters(id, Delta{hides, value - g.getValue(g.entities[id], hides).Int64()})
			if hits, err := searchIndex(g.index, plan, g.newScope(writeCount)); err != nil || len(hits) != step+1 {
				t.Fatalf("round %d: %d hits and error %v after %d entities have entered the filter", round, len(hits), err, step+1)
			}
		}
	}
}
