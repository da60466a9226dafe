package index

import (
	"cmp"
	"context"
	"flag"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/hugepages"
	"github.com/feeddb/feeddb/internal/engine/index/livehead"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/shard"
)

var tierViewerCount = flag.Int("viewers", 20_000, "number of viewers whose feeds BenchmarkTopTier runs")

var liveHeadMiB = flag.Int("live-head-mib", 40, "memory of the live heads of BenchmarkTopTier")

// tierItemCount is the number of standard items in a router's top tier of the default size.
const tierItemCount = 215_000

// benchmarkTier is the index of a router's top tier: the items of all shards whose scores exceed bound.
type benchmarkTier struct {
	*benchmarkNode
	bound        float64
	tailCounters map[uint32]workload.Counters // Of the items below bound that have had increments.
}

func newBenchmarkTier(b *testing.B) *benchmarkTier {
	return newBenchmarkTierOf(b, workload.ItemSchema(), tierItemCount)
}

func newBenchmarkTierOf(b *testing.B, definition api.Schema, itemCount int) *benchmarkTier {
	options := Options{ShardCount: benchmarkShardCount, HasFewWriters: true, LiveHeads: livehead.NewBudget(*liveHeadMiB << 20)}
	t := &benchmarkTier{benchmarkNode: newBenchmarkNodeWith(b, definition, options), tailCounters: map[uint32]workload.Counters{}}
	t.shards = shard.FullSet(benchmarkShardCount)
	scores, items := make([]float64, t.ItemCount), make([]uint32, 0, itemCount)
	for item := range uint32(len(scores)) {
		scores[item] = workload.ComputeBaseScore(t.InitialCounters(item), t.Item(item).CreatedAtMs)
	}
	t.bound = slices.Sorted(slices.Values(scores))[max(len(scores)-itemCount, 0)]
	for item, score := range scores {
		if score > t.bound {
			items = append(items, uint32(item))
		}
	}
	slices.SortFunc(items, func(a, b uint32) int { return cmp.Compare(scores[b], scores[a]) }) // Nodes send their best items first.
	t.index.BeginLoad()
	for _, item := range items {
		t.index.Put(t.getItemID(item), t.newItemValues(item, workload.Original))
	}
	t.index.FinishLoad()
	return t
}

// drawChanges returns the changes that reach the tier for opCount ops of the standard mix, except for deletes.
func (t *benchmarkTier) drawChanges(random *workload.Random, opCount int, now time.Time) (ids [][]byte, writes []nodeWrite) {
	for range opCount {
		op := t.DrawOp(random, now)
		if op.Kind == workload.OpUpload {
			op.Entity, t.nextUpload = t.nextUpload, t.nextUpload+1
		}
		id := t.getItemID(op.Entity)
		switch {
		case op.Kind == workload.OpUpload && workload.ComputeTimeScore(t.Item(op.Entity).CreatedAtMs) > t.bound:
			ids, writes = append(ids, id), append(writes, nodeWrite{values: t.newItemValues(op.Entity, workload.Original)})
		case op.Kind == workload.OpEdit && t.index.Contains(id):
			ids, writes = append(ids, id), append(writes, nodeWrite{values: t.newItemValues(op.Entity, workload.Edited)})
		}
		if !op.Kind.IsIncrement() {
			continue
		}
		if t.index.Contains(id) {
			ids, writes = append(ids, id), append(writes, nodeWrite{deltas: []Delta{{t.counters[op.Kind], 1}}})
			continue
		}
		counters, hasIncrements := t.tailCounters[op.Entity]
		if !hasIncrements {
			counters = t.InitialCounters(op.Entity)
		}
		counters[op.Kind]++
		t.tailCounters[op.Entity] = counters
		if workload.ComputeBaseScore(counters, t.Item(op.Entity).CreatedAtMs) > t.bound {
			ids, writes = append(ids, id, id), append(writes, nodeWrite{values: t.newItemValues(op.Entity, workload.Original)}, nodeWrite{})
			for kind, initial := range t.InitialCounters(op.Entity) {
				writes[len(writes)-1].deltas = append(writes[len(writes)-1].deltas, Delta{t.counters[kind], counters[kind] - initial})
			}
		}
	}
	return ids, writes
}

// BenchmarkTopTier measures the searches of one of six routers at the peak rate. An iteration is one second:
// 300,000 ops, 8,000 feeds and 2,000 searches.
func BenchmarkTopTier(b *testing.B) {
	const roundsPerSecond, opsPerRound, feedsPerRound, roundsPerPeriod = 2000, 150, 4, 100
	tier := newBenchmarkTier(b)
	feeds, searches := tier.drawQueries(tier.drawFeed, *tierViewerCount), tier.drawQueries(tier.drawSearch, 20_000)
	random, roundCount := tier.NewRandom(2), 0
	var feedMeter, searchMeter queryMeter
	var periodTimes []time.Duration // The CPU time of the feeds of each 50 ms.
	var periodStart time.Duration
	runSecond := func() {
		for range roundsPerSecond {
			tier.applyWrites(tier.drawChanges(&random, opsPerRound, tier.Epoch.Add(time.Duration(roundCount)*time.Second/roundsPerSecond)))
			pprof.Do(b.Context(), pprof.Labels("case", "feed"), func(context.Context) {
				for range feedsPerRound {
					feedMeter.runQuery(tier.benchmarkNode, feeds[feedMeter.count%len(feeds)])
				}
			})
			pprof.Do(b.Context(), pprof.Labels("case", "search"), func(context.Context) {
				searchMeter.runQuery(tier.benchmarkNode, searches[searchMeter.count%len(searches)])
			})
			if roundCount++; roundCount%roundsPerPeriod == 0 {
				periodTimes, periodStart = append(periodTimes, feedMeter.cpuTime-periodStart), feedMeter.cpuTime
			}
		}
	}
	for range 4 { // Heads grow meanwhile.
		runSecond()
		tier.index.maintain()
	}
	if collapser := hugepages.NewCollapser(); collapser != nil { // As in a busy router.
		collapser.CollapsePages(time.Now())
	}
	feedMeter, searchMeter, periodTimes, periodStart = queryMeter{}, queryMeter{}, nil, 0
	for b.Loop() {
		runSecond()
	}
	feedMeter.report(b, "feed-")
	searchMeter.report(b, "search-")
	slices.Sort(periodTimes) // A router falls behind in its slowest periods.
	b.ReportMetric(float64(periodTimes[len(periodTimes)*98/100].Microseconds()/(roundsPerPeriod*feedsPerRound)), "slow-period-feed-cpu-µs")
	b.ReportMetric(float64(tier.index.liveHeads.UsedBytes()>>20), "live-head-MiB")
	b.ReportMetric(float64(len(feeds)), "viewers")
}
