package index

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// newLoadedFixture returns entityCount entities. Entity n has n views and was created at second n.
func newLoadedFixture(t *testing.T, definition api.Schema, entityCount int) *fixture {
	f := newFixture(t, definition, Options{ShardCount: 4, MaxSegmentEntities: 20_000})
	f.index.BeginLoad()
	for number := range entityCount {
		f.putEntity(fmt.Sprint("v", number), f.newValues(map[string]schema.Value{
			"views":      schema.CounterValue(int64(number)),
			"created_at": schema.TimestampValue(time.Unix(int64(number), 0)),
			"language":   schema.StringValue(schema.TypeKeyword, fmt.Sprint(number%7)),
			"caption":    schema.StringValue(schema.TypeText, fmt.Sprintf("a%d b%d", number%90, number%97)),
		}))
	}
	f.index.FinishLoad()
	return f
}

func TestSearchStopsEarly(t *testing.T) {
	definition := newTestSchema()
	definition.RankProfiles["tied"] = api.RankProfile{Weights: map[string]float64{"hides": 1}}
	f := newLoadedFixture(t, definition, 30_000)
	for name, testCase := range map[string]struct {
		profile string
		plan    query.Plan
	}{
		"sources":     {"top", query.Plan{Sources: []query.Source{{Condition: f.newInCondition("language", "1"), Boost: 2}, {Boost: -8}}}},
		"words":       {"top", query.Plan{Text: []byte("a1 b2")}},
		"tied scores": {"tied", query.Plan{Sources: []query.Source{{Condition: f.newInCondition("language", "1", "2"), Boost: 2.5}}}},
		"time window": {"hot", query.Plan{Filters: []query.Condition{f.newRangeCondition("created_at", 500e6, 520e6)}}},
		"old items":   {"newest", query.Plan{Filters: []query.Condition{f.newRangeCondition("created_at", 0, 20_000e6)}}},
		"few views":   {"top", query.Plan{Filters: []query.Condition{f.newRangeCondition("views", 3, 12)}}},
		"deep page":   {"newest", query.Plan{PageAfter: &query.Cursor{Score: 5e6}}},
		"no keyword":  {"top", query.Plan{Filters: []query.Condition{f.newInCondition("language", "none")}}},
	} {
		testCase.plan.Profile = *f.collection.FindProfile(testCase.profile)
		f.checkSearch(&testCase.plan, f.newScope(20))
		var hits query.Hits
		if err := f.index.Search(&testCase.plan, f.newScope(20), &hits); err != nil || hits.Candidates > 600 {
			t.Errorf("%s: %d candidates and error %v, expected at most 600", name, hits.Candidates, err)
		}
	}
}

func TestLongSearchYieldsAndObservesItsDeadline(t *testing.T) {
	f := newLoadedFixture(t, newTestSchema(), 50_000)
	var ids []string
	for id := range f.entities {
		ids = append(ids, id)
	}
	plan, scope := &query.Plan{Profile: *f.collection.FindProfile("top"), ExcludedIDs: f.newKeywordList(ids...)}, f.newScope(10)
	scope.Yield = func() { scope.Deadline = time.Unix(1, 0) }
	if _, err := searchIndex(f.index, plan, scope); !errors.Is(err, query.ErrDeadlineExceeded) {
		t.Errorf("error = %v, expected %v", err, query.ErrDeadlineExceeded)
	}
}

func TestChangedProfileIsIndexedWhileThePreviousOneServes(t *testing.T) {
	definition := newTestSchema()
	f := newLoadedFixture(t, definition, 5*maxForegroundEntities)
	definition.RankProfiles["top"] = api.RankProfile{Weights: map[string]float64{"views": -1, "hides": 3}}
	f.setSchema(definition)
	current := f.collection.FindProfile("top")
	for number := range 50 {
		f.addToCounters(fmt.Sprint("v", 7*number), Delta{f.findField("hides"), 1000})
		f.checkSearch(&query.Plan{Profile: *current}, f.newScope(10))
		f.checkSearch(&query.Plan{Profile: *current.Previous}, f.newScope(10))
	}
	f.waitUntil("the profile is indexed", func() bool { return f.index.findRanking(current) != nil })
	f.checkSearch(&query.Plan{Profile: *current}, f.newScope(100))

	f.index.mutex.Lock()
	defer f.index.mutex.Unlock()
	for _, isUsed := range []bool{true, false} {
		for range 2 * profileRetention / maintenanceInterval {
			f.index.removeUnusedProfiles()
			if isUsed {
				f.index.findRanking(current.Previous)
			}
		}
		if isKept := f.index.findProfile(current.Previous) != nil; isKept != isUsed || f.index.findProfile(current) == nil {
			t.Errorf("previous definition: used = %t, kept = %t", isUsed, isKept)
		}
	}
}

func TestFilterFindsZerosOfAnAddedCounter(t *testing.T) {
	definition := newTestSchema()
	f := newLoadedFixture(t, definition, 5000)
	definition.Fields["likes"] = api.Field{Type: "counter"}
	f.setSchema(definition)
	for number := 5; number < 5000; number++ {
		f.addToCounters(fmt.Sprint("v", number), Delta{f.findField("likes"), 1})
	}
	f.checkSearch(&query.Plan{Profile: *f.collection.FindProfile("top"), Filters: []query.Condition{f.newRangeCondition("likes", 0, 0)}}, f.newScope(10))
}

func TestSelectiveFiltersWithSourcesOnLargeSegments(t *testing.T) {
	f := newLoadedFixture(t, newTestSchema(), 30_000)
	for number := range 30 {
		f.checkSearch(&query.Plan{
			Profile: *f.collection.FindProfile("top"), Text: fmt.Appendf(nil, "a%d b%d", number, number%4),
			Sources: []query.Source{{Condition: f.newInCondition("language", "1"), Boost: 2}, {Condition: f.newInCondition("language", "2", "3", "4", "5", "6")}},
		}, f.newScope(5))
	}
}

func TestSearchesTriggerTheRebuildOfLooseBounds(t *testing.T) {
	for name, change := range map[string]func(number int) int64{
		"headroom":      func(int) int64 { return 1_000_000 },
		"fallen scores": func(number int) int64 { return -2 * int64(max(number-15_000, 0)) },
	} {
		f := newLoadedFixture(t, newTestSchema(), 19_000)
		for number := range 19_000 {
			f.addToCounters(fmt.Sprint("v", number), Delta{f.findField("views"), 4 * change(number)})
		}
		plan := &query.Plan{Profile: *f.collection.FindProfile("top")}
		f.waitUntil("a search after "+name+" has few candidates", func() bool {
			var hits query.Hits
			if err := f.index.Search(plan, f.newScope(10), &hits); err != nil {
				t.Fatal(err)
			}
			return hits.Candidates < 1000
		})
		f.checkSearch(plan, f.newScope(10))
	}
}

func TestAddToCountersRefusesSaturation(t *testing.T) {
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	views, hides := f.findField("views"), f.findField("hides")
	for _, testCase := range []struct{ total, amount int64 }{{math.MaxInt64 - 1, 1}, {math.MaxInt64 - 1, 9}, {math.MaxInt64, -1}, {math.MinInt64 + 1, -9}} {
		f.putEntity("v1", f.newValues(map[string]schema.Value{"views": schema.CounterValue(testCase.total)}))
		if _, exact := f.index.AddToCounters([]byte("v1"), []Delta{{hides, 1}, {views, testCase.amount}}); exact {
			t.Errorf("total %d, amount %d: exact = true, expected false", testCase.total, testCase.amount)
		}
		f.checkSearch(&query.Plan{Profile: *f.collection.FindProfile("top"), Fields: []schema.FieldID{views, hides}}, f.newScope(1))
	}
}

func TestLargeValuesRoundTrip(t *testing.T) {
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	plan := &query.Plan{Profile: *f.collection.FindProfile("top"), Fields: []schema.FieldID{f.findField("extra")}}
	for index, size := range []int{990, 1030, 5000, 1 << 20, 33 << 20, 5000, 10} {
		f.putEntity(fmt.Sprint(index%2), f.newValues(map[string]schema.Value{"extra": schema.StringValue(schema.TypeJSON, strings.Repeat("7", size))}))
		f.checkSearch(plan, f.newScope(2))
	}
}

func TestRemovedEntitiesAreReclaimed(t *testing.T) {
	const entityCount = 20_000
	f := newLoadedFixture(t, newTestSchema(), entityCount)
	slotCount := f.index.store.SlotCount()
	for id := range f.entities {
		f.removeEntity(id)
	}
	top := f.index.findRanking(f.collection.FindProfile("top"))
	f.waitUntil("the segments are removed", func() bool { return len(top.View().Segments) == 0 })
	for number := range entityCount {
		f.putEntity(fmt.Sprint("v", number), nil)
	}
	if actual := f.index.store.SlotCount(); actual != slotCount {
		t.Errorf("SlotCount() = %d, expected %d", actual, slotCount)
	}
}

func TestSearchErrors(t *testing.T) {
	f := newLoadedFixture(t, newTestSchema(), maxReplacedEntities+1)
	f.checkSearch(&query.Plan{Profile: schema.RankProfile{Name: "added", Version: 2}}, f.newScope(3))
	if _, err := searchIndex(f.index, &query.Plan{Profile: schema.RankProfile{Name: "top", Version: 2}}, f.newScope(1)); !errors.Is(err, query.ErrProfileNotReady) {
		t.Errorf("unindexed definition: error = %v, expected %v", err, query.ErrProfileNotReady)
	}
	for _, plan := range []query.Plan{
		{Fields: []schema.FieldID{99}},
		{Filters: []query.Condition{{Operator: query.OperatorIn, Field: 99}}},
		{Sources: []query.Source{{Condition: f.newInCondition("caption", "a")}}},
		{Profile: schema.RankProfile{Weights: []schema.Weight{{Field: 99}}}},
	} {
		if _, err := searchIndex(f.index, &plan, f.newScope(1)); !errors.Is(err, query.ErrSchemaUnknown) {
			t.Errorf("plan %+v: error = %v, expected %v", plan, err, query.ErrSchemaUnknown)
		}
	}
	f.index.Close()
	if _, err := searchIndex(f.index, &query.Plan{}, f.newScope(1)); !errors.Is(err, ErrClosed) {
		t.Errorf("after Close: error = %v, expected %v", err, ErrClosed)
	}
}
