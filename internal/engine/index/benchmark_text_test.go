package index

import (
	"flag"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/query"
)

var hasRealText = flag.Bool("real-text", false, "give the captions of BenchmarkTextMatch a vocabulary that grows with the items")

// planTypedSearch converts a search of a search box, for one of 32 nodes.
func (n *benchmarkNode) planTypedSearch(search workload.Query, weight float64) *nodeQuery {
	planned := n.planQuery(search, nil)
	planned.scope.Limit = nodeSearchLimit
	if typed := search.Typed; typed != nil {
		planned.plan.Text = []byte(typed.Text)
		planned.plan.TextMatch = query.TextMatch{Prefix: typed.Prefix, Typos: typed.Typos, MinWords: typed.MinWords, Weight: weight, FuzzyFields: n.collection.FuzzyFields}
	}
	return planned
}

// BenchmarkTextMatch measures the searches of a search box on a node like that of BenchmarkDense, whose captions are fuzzy.
func BenchmarkTextMatch(b *testing.B) {
	node := newBenchmarkNode(b, (&workload.Workload{Config: workload.Config{ExtraFields: workload.FuzzyCaption}}).BuildItemSchema())
	node.HasRealText = *hasRealText
	start := time.Now()
	node.loadItems(uint32(node.ItemCount))
	if *writeSeconds > 0 {
		node.applyPeakWrites(b, *writeSeconds)
	}
	runtime.GC()
	ranking := node.index.findRanking(node.collection.FindProfile("hot"))
	b.Logf("loaded in %v; %d segments, %d words; bytes an item: %d resident, %d in the ranking", time.Since(start), len(ranking.View().Segments),
		ranking.View().Vocabulary.Len(), readResidentBytes()/node.index.Len(), ranking.EstimateSize()/node.index.Len())
	drawTwoLetters := func(random *workload.Random) workload.Query {
		search := node.DrawAutocompleteQuery(random)
		search.Typed.Text = search.Typed.Text[:2]
		return search
	}
	for _, benchmarked := range []struct {
		name   string
		draw   func(*workload.Random) workload.Query
		weight float64
	}{
		{"plain", node.DrawSearchQuery, 0},
		{"autocomplete-unweighted", node.DrawAutocompleteQuery, 0}, {"autocomplete", node.DrawAutocompleteQuery, 20}, {"autocomplete-1000", node.DrawAutocompleteQuery, 1000},
		{"typos-unweighted", node.DrawTypoQuery, 0}, {"typos", node.DrawTypoQuery, 20}, {"typos-1000", node.DrawTypoQuery, 1000},
		{"two-letters", drawTwoLetters, 20}, {"two-letters-1000", drawTwoLetters, 1000},
		{"ten-typos", node.DrawLongTypoQuery, 20},
		{"any-word-unweighted", node.DrawAnyWordQuery, 0}, {"any-word", node.DrawAnyWordQuery, 20}, {"any-word-1000", node.DrawAnyWordQuery, 1000},
	} {
		b.Run(benchmarked.name, func(b *testing.B) {
			pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("case", benchmarked.name)))
			var meter queryMeter
			var durations []time.Duration
			answers := xxhash.New() // Two versions that run as many queries must report the same.
			for random := node.NewRandom(1); b.Loop(); {
				earlierTime := meter.cpuTime
				meter.runQuery(node, node.planTypedSearch(benchmarked.draw(&random), benchmarked.weight))
				durations = append(durations, meter.cpuTime-earlierTime)
				_, _ = answers.Write(meter.hits.Data) // A hash returns no error.
			}
			slices.Sort(durations)
			meter.report(b, "")
			b.ReportMetric(float64(answers.Sum64()%1e6), "checksum")
			b.ReportMetric(float64(durations[len(durations)-1].Microseconds()), "max-µs")
			b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
		})
	}
}
