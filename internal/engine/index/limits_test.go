package index

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestLargestSchemasFitTheMemoryMappings(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads /proc/self/maps")
	}
	const defaultMaxMapCount, collectionCount = 65530, 4
	countMappings := func() int {
		mappings, err := os.ReadFile("/proc/self/maps")
		assertion.RequireNoError(t, err)
		return bytes.Count(mappings, []byte("\n"))
	}
	for _, fieldsPerChange := range []int{schema.MaxFields, 1} {
		initialCount := countMappings()
		for range collectionCount {
			field := api.Field{Type: "counter", HalfLife: "1h"}
			definition := api.Schema{Fields: map[string]api.Field{"views": field}}
			f := newFixture(t, definition, Options{ShardCount: 1})
			f.index.Put([]byte("visible"), nil)
			f.index.EnsureDeletedIndex().Put([]byte("deleted"), nil)
			for len(definition.Fields) < schema.MaxFields {
				definition.Fields[fmt.Sprint("views", len(definition.Fields))] = field
				if len(definition.Fields)%fieldsPerChange == 0 {
					f.setSchema(definition)
				}
			}
		}
		if mappingCount := (countMappings() - initialCount) / collectionCount; mappingCount*schema.MaxCollections > defaultMaxMapCount/2 {
			t.Errorf("with %d fields a change, a collection takes %d of the %d mappings", fieldsPerChange, mappingCount, defaultMaxMapCount)
		}
	}
}

func TestRestoresDoNotRestartASearchWithDeletedEntities(t *testing.T) {
	const deletedCount, matchCount = 50_000, 20
	for _, caps := range []query.Caps{{}, {GroupHits: []int{4 * matchCount}}} {
		f := newFixture(t, newTestSchema(), Options{ShardCount: 1})
		other := f.newValues(map[string]schema.Value{"caption": schema.StringValue(schema.TypeText, "a dog of the show")})
		match := f.newValues(map[string]schema.Value{"caption": schema.StringValue(schema.TypeText, "cat 東京大学")})
		longMatch := f.newValues(map[string]schema.Value{"caption": schema.StringValue(schema.TypeText, strings.Repeat("cat 東京大学 ", 4000))})
		blobs := make([]Blob, len(longMatch))
		captionIndex := slices.IndexFunc(longMatch, func(value schema.Value) bool { return !value.IsAbsent() && value.Type() == schema.TypeText })
		blobs[captionIndex] = f.index.StoreBlob([]byte("long"), longMatch[captionIndex])
		f.index.EnsureDeletedIndex().Put([]byte("long"), longMatch, blobs...) // A search always yields before it verifies a phrase in a long blob.
		for number := range deletedCount {
			f.index.EnsureDeletedIndex().Put(fmt.Append(nil, number), other)
		}
		for number := range matchCount {
			f.index.EnsureDeletedIndex().Put(fmt.Append(nil, "restored", number), match)
			f.index.Put(fmt.Append(nil, "deleted", number), match)
		}
		scope, number := f.newScope(4*matchCount), 0
		scope.Yield = func() {
			if number < matchCount {
				f.index.Put(fmt.Append(nil, "restored", number), match)
				f.index.RemoveDeleted(fmt.Append(nil, "restored", number))
				f.index.EnsureDeletedIndex().Put(fmt.Append(nil, "deleted", number), match)
				f.index.Remove(fmt.Append(nil, "deleted", number))
				number++
			}
		}
		var hits query.Hits
		plan := &query.Plan{Profile: *f.collection.FindProfile("top"), Text: []byte("cat 東京大学"), IncludesDeleted: true, Caps: caps}
		if err := f.index.Search(plan, scope, &hits); err != nil || hits.Count != 2*matchCount+1 || hits.Candidates >= 2*deletedCount {
			t.Errorf("%d hits, %d candidates and error %v, expected %d hits from one scan of %d entities", hits.Count, hits.Candidates, err, 2*matchCount+1, deletedCount)
		}
		if number == 0 {
			t.Error("no entity was restored during the search")
		}
	}
}

// newUnindexedProfileFixture returns over maxScannedEntities entities, and a plan for a new profile.
func newUnindexedProfileFixture(t *testing.T) (*fixture, *query.Plan) {
	definition := api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}}
	f := newFixture(t, definition, Options{ShardCount: 1})
	f.index.BeginLoad() // No ranking is built, so the new profile stays as it is during its build.
	for number := range maxScannedEntities {
		f.index.Put(fmt.Append(nil, number), []schema.Value{schema.CounterValue(int64(number))})
	}
	definition.RankProfiles = map[string]api.RankProfile{"top": {Weights: map[string]float64{"views": 1}}}
	f.setSchema(definition)
	plan := &query.Plan{Profile: *f.collection.FindProfile("top")}
	if hits, err := searchIndex(f.index, plan, f.newScope(10)); err != nil || len(hits) != 10 {
		t.Fatalf("%d entities: %d hits and error %v, expected 10 hits", f.index.Len(), len(hits), err)
	}
	f.index.Put([]byte("last"), []schema.Value{schema.CounterValue(1)})
	return f, plan
}

func TestNewProfileOfALargeCollectionIsScannedIfTheDeadlineAllows(t *testing.T) {
	f, plan := newUnindexedProfileFixture(t)
	scope := f.newScope(10)
	for _, scope.Deadline = range []time.Time{{}, time.Now().Add(api.MaxDeadline)} {
		if hits, err := searchIndex(f.index, plan, scope); err != nil || len(hits) != 10 || string(hits[0].ID) != fmt.Sprint(maxScannedEntities-1) {
			t.Errorf("%d hits and error %v, expected the best 10", len(hits), err)
		}
	}
}

func TestManyConditionsOnLargeViewerListsTakeLittleMemory(t *testing.T) {
	const conditionCount, keyCount, maxAllocatedBytes = 60, 100_000, 16 << 20
	f := newFixture(t, api.Schema{
		Fields:       map[string]api.Field{"creator": {Type: "keyword"}, "views": {Type: "counter"}},
		RankProfiles: map[string]api.RankProfile{"top": {Weights: map[string]float64{"views": 1}}},
	}, Options{ShardCount: 1})
	f.index.BeginLoad()
	var creators []string
	for number := range 300 {
		creators = append(creators, fmt.Sprint("creator", number))
		f.putEntity(fmt.Sprint(number), []schema.Value{schema.StringValue(schema.TypeKeyword, creators[number]), schema.CounterValue(int64(number))})
	}
	f.index.FinishLoad()
	short, long := f.newScope(100), f.newScope(100) // The further keys of long match nothing.
	for index, listed := range [][]string{creators[:40], creators[20:60]} {
		keys := f.listKeys(schema.KeywordsValue(listed...))
		short.ViewerLists = append(short.ViewerLists, query.NewKeyList(keys...))
		for number := range keyCount {
			keys = append(keys, uint64(2*number+index)*0x9e3779b97f4a7c15)
		}
		long.ViewerLists = append(long.ViewerLists, query.NewKeyList(keys...))
	}
	for _, plan := range []query.Plan{{}, {SumsBoosts: true}, {Caps: query.Caps{GroupHits: []int{100, 5, 7}}}} {
		plan.Profile = *f.collection.FindProfile("top")
		for number := range conditionCount {
			condition := query.Condition{Operator: query.OperatorIn, FromViewer: true, ViewerList: number % 2}
			plan.Sources = append(plan.Sources, query.Source{Condition: condition, Boost: float64(number), Group: number % plan.Caps.CountGroups()})
		}
		var expected, actual query.Hits
		assertion.RequireNoError(t, f.index.Search(&plan, short, &expected))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		assertion.RequireNoError(t, f.index.Search(&plan, long, &actual))
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; actual.Count == 0 || !bytes.Equal(actual.Data, expected.Data) || allocatedBytes > maxAllocatedBytes {
			t.Errorf("sum %t, caps %v: allocated %d MiB for the hits\n%.500q\nexpected\n%.500q", plan.SumsBoosts, plan.Caps, allocatedBytes>>20, actual.Data, expected.Data)
		}
		if !plan.Caps.IsSet() {
			f.checkSearch(&plan, short)
		}
	}
}
