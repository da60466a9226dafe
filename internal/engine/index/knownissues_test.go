package index

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// A store calls StoreBlob for each long value while it applies an op, and the node's later writes wait for that op.
func TestKnownIssueLargeTextIsAnalyzedOnTheApplyPath(t *testing.T) {
	const valueCount, maxCPUTime = 15, time.Second
	f := newFixture(t, newTestSchema(), Options{ShardCount: 1})
	value := schema.StringValue(schema.TypeText, strings.Repeat("\ufdfa", 1<<20/3)) // NFKC expands U+FDFA to 18 characters.
	var violation error
	startCPUTime := resourceusage.ReadCPUTime()
	for count := 1; count <= valueCount && violation == nil; count++ {
		f.index.StoreBlob([]byte("document"), value)
		if cpuTime := resourceusage.ReadCPUTime() - startCPUTime; cpuTime > maxCPUTime {
			violation = fmt.Errorf("%d of an op's %d values took %v of CPU time, expected at most %v for all", count, valueCount, cpuTime, maxCPUTime)
		}
	}
	assertion.ExpectIntermittentFailure(t, violation)
}

// measurePeakGrowth returns the highest sampled growth of the resident memory during run, in bytes.
func measurePeakGrowth(run func()) (peakBytes int) {
	defer debug.SetGCPercent(debug.SetGCPercent(10)) // Garbage must not count.
	debug.FreeOSMemory()
	initialBytes := resourceusage.ReadResidentBytes()
	var isFinished atomic.Bool
	go func() {
		defer isFinished.Store(true)
		run()
	}()
	for ; !isFinished.Load(); time.Sleep(time.Millisecond) {
		peakBytes = max(peakBytes, resourceusage.ReadResidentBytes()-initialBytes)
	}
	return peakBytes
}

func TestKnownIssueIndexingHanTextExceedsItsMemoryEstimate(t *testing.T) {
	const fieldCount, valueBytes = 4, 1 << 20
	definition, random := api.Schema{Fields: map[string]api.Field{}}, rand.New(rand.NewPCG(1, 1))
	var values []schema.Value
	for number := range fieldCount {
		definition.Fields[fmt.Sprint("part", number)] = api.Field{Type: "text"}
		characters := make([]rune, valueBytes/3)
		for position := range characters {
			characters[position] = 0x4e00 + random.Int32N(3000)
		}
		values = append(values, schema.StringValue(schema.TypeText, string(characters)))
	}
	f := newFixture(t, definition, Options{ShardCount: 1})
	f.index.BeginLoad()
	f.putEntity("document", values)
	var violation error
	if peakBytes, estimatedBytes := measurePeakGrowth(f.index.FinishLoad), EstimateIndexBytes(f.collection, fieldCount*valueBytes); peakBytes > estimatedBytes {
		violation = fmt.Errorf("indexing took %d MiB, but admission reserves %d MiB", peakBytes>>20, estimatedBytes>>20)
	}
	assertion.ExpectIntermittentFailure(t, violation)
}

func TestKnownIssueDecayedCountersExhaustMemoryMappings(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads /proc/self/maps")
	}
	const defaultMaxMapCount, collectionCount = 65530, 4
	countMappings := func() int {
		mappings, err := os.ReadFile("/proc/self/maps")
		assertion.RequireNoError(t, err)
		return bytes.Count(mappings, []byte("\n"))
	}
	definition := api.Schema{Fields: map[string]api.Field{}}
	for number := range schema.MaxFields {
		definition.Fields[fmt.Sprint("views", number)] = api.Field{Type: "counter", HalfLife: "1h"}
	}
	initialCount := countMappings()
	for range collectionCount {
		newFixture(t, definition, Options{ShardCount: 1})
	}
	var violation error
	if mappingCount := (countMappings() - initialCount) / collectionCount; mappingCount*schema.MaxCollections > defaultMaxMapCount {
		violation = fmt.Errorf("an empty collection takes %d mappings, so %d of them exceed a vm.max_map_count of %d", mappingCount, 1+defaultMaxMapCount/mappingCount, defaultMaxMapCount)
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueEachRestoreRestartsASearchWithDeletedEntities(t *testing.T) {
	const deletedCount, maxRestoreCount = 50_000, 20
	f := newFixture(t, newTestSchema(), Options{ShardCount: 1})
	other := f.newValues(map[string]schema.Value{"caption": schema.StringValue(schema.TypeText, "a dog of the show")})
	for number := range deletedCount {
		f.index.EnsureDeletedIndex().Put(fmt.Append(nil, number), other)
	}
	f.index.EnsureDeletedIndex().Put([]byte("match"), f.newValues(map[string]schema.Value{"caption": schema.StringValue(schema.TypeText, "cat")}))
	var hits query.Hits
	scope, restoreCount, candidateCount := f.newScope(10), 0, -1
	scope.Yield = func() { // It restores one entity in each scan. hits.Candidates rises at the end of a scan.
		if int(hits.Candidates) != candidateCount && restoreCount < maxRestoreCount {
			id := fmt.Append(nil, restoreCount)
			f.index.Put(id, other)
			f.index.RemoveDeleted(id)
			restoreCount, candidateCount = restoreCount+1, int(hits.Candidates)
		}
	}
	plan := &query.Plan{Profile: *f.collection.FindProfile("top"), Text: []byte("cat"), IncludesDeleted: true}
	if err := f.index.Search(plan, scope, &hits); err != nil || hits.Count != 1 {
		t.Fatalf("%d hits and error %v, expected 1 hit", hits.Count, err)
	}
	var violation error
	if restoreCount == maxRestoreCount {
		violation = fmt.Errorf("the search started again for each of %d restores of entities that do not match", restoreCount)
	}
	assertion.ExpectIntermittentFailure(t, violation) // A scan yields by the wall clock.
}

func TestKnownIssueNewProfileOfALargeCollectionHasNoHits(t *testing.T) {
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
	_, violation := searchIndex(f.index, plan, f.newScope(10))
	if !errors.Is(violation, query.ErrProfileNotReady) {
		assertion.RequireNoError(t, violation)
	}
	assertion.ExpectFailure(t, violation)
}
