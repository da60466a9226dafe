package index

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func newTextFixture(t *testing.T, fieldCount int) *fixture {
	definition := api.Schema{Fields: map[string]api.Field{}}
	for number := range fieldCount {
		definition.Fields[fmt.Sprint("part", number)] = api.Field{Type: "text"}
	}
	return newFixture(t, definition, Options{ShardCount: 1})
}

// putTexts stores each text as a blob, as a store does for a large entity while the node's later writes wait.
func (f *fixture) putTexts(id string, texts ...string) {
	var values []schema.Value
	var blobs []Blob
	for _, body := range texts {
		values = append(values, schema.StringValue(schema.TypeText, body))
		blobs = append(blobs, f.index.StoreBlob([]byte(id), values[len(values)-1]))
	}
	f.index.Put([]byte(id), values, blobs...)
	f.entities[id] = values
}

func (f *fixture) requireUnbuiltFilter(t *testing.T, id string) {
	t.Helper()
	w := f.index.beginWrite([]byte(id))
	defer w.finish()
	for _, filter := range w.change.Layout.ListTexts(f.index.store.Record(w.previous.Record)) {
		if filter != nil && !filter.IsBuilt() {
			return
		}
	}
	t.Fatalf("entity %q has no unbuilt filter", id)
}

func TestLargeTextIsNotAnalyzedOnTheApplyPath(t *testing.T) {
	const valueCount = 15
	large, f := newTextFixture(t, valueCount), newTextFixture(t, 2)
	large.index.BeginLoad() // No flush adds to the CPU time.
	startCPUTime := resourceusage.ReadCPUTime()
	large.putTexts("document", slices.Repeat([]string{strings.Repeat("\ufdfa", 1<<20/3)}, valueCount)...) // NFKC expands U+FDFA to 18 characters.
	cpuTime := resourceusage.ReadCPUTime() - startCPUTime
	maxCPUTime := time.Second
	if info, found := debug.ReadBuildInfo(); found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		new(text.Analyzer).AppendTerms(shard.Secret{}, nil, large.entities["document"][0].Bytes())
		valueCPUTime := resourceusage.ReadCPUTime() - startCPUTime - cpuTime // The race detector multiplies both.
		maxCPUTime = max(maxCPUTime, 4*valueCPUTime)
	}
	if cpuTime > maxCPUTime {
		t.Errorf("%d values took %v of CPU time, expected at most %v", valueCount, cpuTime, maxCPUTime)
	}

	entity.ExhaustAnalysisBudget(time.Hour)
	defer entity.ExhaustAnalysisBudget(0)
	f.index.BeginLoad() // Searches build the filters of "a" and "b", and the index build those of "c".
	f.putTexts("a", "red owl 東京大学", strings.Repeat("word ", 1000)+"blue 학교에서")
	f.putTexts("b", "red 東京 京大", "大学 green")
	f.requireUnbuiltFilter(t, "a")
	f.requireUnbuiltFilter(t, "b")
	checkSearches := func() {
		for _, words := range []string{"red", "red blue", "owl green", "東京大学", "東京大学 blue", "학교에서 owl", "absent", "yellow word"} {
			f.checkSearch(&query.Plan{Text: []byte(words)}, f.newScope(10))
		}
	}
	checkSearches()
	f.putTexts("c", strings.Repeat("word ", 1000), "yellow red")
	f.requireUnbuiltFilter(t, "c")
	f.index.FinishLoad()
	checkSearches()
	f.index.BeginLoad()
	checkSearches()
}

func TestSearchStopsBetweenTheValuesOfALargeEntity(t *testing.T) {
	f := newTextFixture(t, 4)
	f.index.BeginLoad()
	f.putTexts("document", slices.Repeat([]string{strings.Repeat("東京 京大 大学 ", 4000)}, 4)...)
	scope := f.newScope(10)
	scope.Yield = func() { scope.Deadline = time.Unix(1, 0) }
	if _, err := searchIndex(f.index, &query.Plan{Text: []byte("東京大学")}, scope); !errors.Is(err, query.ErrDeadlineExceeded) {
		t.Errorf("error = %v, expected %v", err, query.ErrDeadlineExceeded)
	}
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

func TestIndexingHanTextStaysWithinItsMemoryEstimate(t *testing.T) {
	const fieldCount, valueBytes = 4, 1 << 20
	f, random := newTextFixture(t, fieldCount), rand.New(rand.NewPCG(1, 1))
	var texts []string
	estimatedBytes := 0
	for range fieldCount {
		characters := make([]rune, valueBytes/3)
		for position := range characters {
			characters[position] = 0x4e00 + random.Int32N(3000)
		}
		indexBytes, buildBytes := EstimateIndexBytes(f.collection, schema.StringValue(schema.TypeText, string(characters)))
		texts, estimatedBytes = append(texts, string(characters)), estimatedBytes+indexBytes+buildBytes
	}
	f.index.BeginLoad()
	f.putTexts("document", texts...)
	peakBytes := measurePeakGrowth(f.index.FinishLoad)
	t.Logf("indexing took %d MiB, and admission asks for %d MiB", peakBytes>>20, estimatedBytes>>20)
	if peakBytes > estimatedBytes {
		t.Error("the estimate is too low")
	}
}
