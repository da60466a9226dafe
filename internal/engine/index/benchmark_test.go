package index

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"golang.org/x/sys/unix"
)

type queryCase struct {
	name string
	draw func(*workload.Random) *nodeQuery
}

func (n *benchmarkNode) listFeedCases() []queryCase {
	vary := func(name string, change func(*nodeQuery, *workload.Random)) queryCase {
		return queryCase{name, func(random *workload.Random) *nodeQuery {
			feed := n.drawFeed(random)
			change(feed, random)
			return feed
		}}
	}
	varyLanguage := func(name, language string) queryCase {
		return vary(name, func(feed *nodeQuery, _ *workload.Random) {
			feed.plan.Filters[0] = n.newInCondition("language", language)
		})
	}
	varyWindow := func(name string, width time.Duration) queryCase {
		return vary(name, func(feed *nodeQuery, random *workload.Random) {
			start := n.Epoch.Add(-time.Duration(random.Float64() * 30 * 24 * float64(time.Hour)))
			feed.plan.Filters = append(feed.plan.Filters,
				n.newRangeCondition("created_at", start.UnixMicro(), math.MaxInt64), n.newRangeCondition("created_at", math.MinInt64, start.Add(width).UnixMicro()))
		})
	}
	varyViews := func(name string, minimum, maximum int64) queryCase {
		return vary(name, func(feed *nodeQuery, _ *workload.Random) {
			feed.plan.Filters = append(feed.plan.Filters, n.newRangeCondition("views", minimum, maximum))
		})
	}
	varyPage := func(name, profile string, skippedCount int) queryCase {
		return vary(name, func(feed *nodeQuery, _ *workload.Random) {
			earlier := *feed.scope
			feed.plan.Profile, earlier.Limit = *n.collection.FindProfile(profile), skippedCount / *benchmarkNodes
			if hits, _ := searchIndex(n.index, &feed.plan, &earlier); len(hits) > 0 {
				feed.plan.PageAfter = &query.Cursor{Score: hits[len(hits)-1].Score, ID: hits[len(hits)-1].ID}
			}
		})
	}
	compose := func(name string, mix workload.Mix, profile string) queryCase {
		return vary(name, func(feed *nodeQuery, _ *workload.Random) { n.composeFeed(feed, mix, profile) })
	}
	return []queryCase{
		{"feed", n.drawFeed},
		compose("for-you", workload.MixFavorites, workload.LikeRateProfile.Name),
		compose("for-you-topics", workload.MixEachTopic, workload.LikeRateProfile.Name),
		vary("for-you-limit-10", func(feed *nodeQuery, _ *workload.Random) {
			n.composeFeed(feed, workload.MixFavorites, workload.LikeRateProfile.Name)
			feed.scope.Limit = 10
		}),
		{"personalised", n.drawPersonalised},
		compose("for-you-hot", workload.MixFavorites, "hot"),
		compose("for-you-topics-hot", workload.MixEachTopic, "hot"),
		{"heavy-viewer", func(random *workload.Random) *nodeQuery {
			viewer := random.Uint32N(workload.HeavyViewerCount)
			return n.planQuery(n.NewFeedQuery(viewer), n.NewCreateHeavyViewerOp(viewer).Lists)
		}},
		vary("new-viewer", func(feed *nodeQuery, _ *workload.Random) { feed.scope.ViewerLists = nil }),
		vary("limit-30", func(feed *nodeQuery, _ *workload.Random) { feed.scope.Limit = 30 }),
		vary("limit-500", func(feed *nodeQuery, _ *workload.Random) { feed.scope.Limit = 500 }),
		vary("follows-only", func(feed *nodeQuery, _ *workload.Random) { feed.plan.Sources = feed.plan.Sources[10:11] }),
		vary("one-shard", func(feed *nodeQuery, _ *workload.Random) { feed.scope.Shards = shard.SetOf(0) }),
		varyPage("tenth-page", "hot", 450),
		varyPage("tied-scores", "tied", 0),
		vary("page-by-id", func(feed *nodeQuery, random *workload.Random) {
			feed.plan = query.Plan{Profile: *n.collection.FindProfile("tied"), Fields: feed.plan.Fields}
			feed.plan.PageAfter = &query.Cursor{ID: workload.AppendID(nil, workload.ItemPrefix, random.Uint32N(uint32(n.ItemCount)))}
		}),
		varyPage("newest", "newest", 0),
		varyPage("most-hidden", "most_hidden", 0),
		varyLanguage("rare-language", workload.LanguageName(workload.RareLanguage)),
		varyLanguage("no-language", "none"),
		vary("last-week", func(feed *nodeQuery, _ *workload.Random) {
			feed.plan.Filters = append(feed.plan.Filters, n.newRangeCondition("created_at", n.Epoch.AddDate(0, 0, -7).UnixMicro(), math.MaxInt64))
		}),
		{"uniform-interests", func(random *workload.Random) *nodeQuery {
			feed, lists := n.NewFeedQuery(n.DrawViewer(random, workload.Partition{})), &workload.ViewerLists{}
			for position := range feed.Topics.Values() {
				feed.Topics.Values()[position] = uint16(random.Uint32N(workload.TopicCount))
			}
			for range 100 {
				lists.Follows = append(lists.Follows, random.Uint32N(uint32(n.ItemCount/20)))
			}
			return n.planQuery(feed, lists)
		}},
		varyWindow("window-10m", 10*time.Minute),
		varyWindow("window-24h", 24*time.Hour),
		varyViews("views-none", 1<<50, math.MaxInt64),
		varyViews("views-over-100k", 100_000, math.MaxInt64),
		varyViews("views-over-1k", 1000, math.MaxInt64),
		varyViews("views-under-100", math.MinInt64, 100),
	}
}

func (n *benchmarkNode) listSearchCases() []queryCase {
	cases := []queryCase{
		{"search", n.drawSearch},
		{"search-disjoint", func(random *workload.Random) *nodeQuery { return n.planQuery(n.DrawDisjointSearchQuery(random), nil) }},
	}
	for _, language := range []uint8{workload.Chinese, workload.Japanese, workload.Thai} {
		cases = append(cases, queryCase{"search-" + workload.LanguageName(language), func(random *workload.Random) *nodeQuery {
			return n.planQuery(n.DrawUnspacedSearchQuery(random, language), nil)
		}})
	}
	return cases
}

// drawQueries draws count queries, or as many as it can in two seconds.
func (n *benchmarkNode) drawQueries(draw func(*workload.Random) *nodeQuery, count int) (queries []*nodeQuery) {
	random := n.NewRandom(1)
	draw(&random) // The first viewer's lists take a scan of all items.
	for start := time.Now(); len(queries) < count && time.Since(start) < 2*time.Second; {
		queries = append(queries, draw(&random))
	}
	return queries
}

// BenchmarkQuery measures one node's part of each kind of query, without writes.
func BenchmarkQuery(b *testing.B) {
	definition := new(workload.Workload).BuildItemSchema(workload.LikeRateProfile)
	definition.RankProfiles["tied"] = api.RankProfile{}
	definition.RankProfiles["newest"] = api.RankProfile{TimeField: "created_at", HalfLife: "1h"}
	definition.RankProfiles["most_hidden"] = api.RankProfile{Weights: map[string]float64{"hides": 1}}
	node := newBenchmarkNode(b, definition)
	node.loadItems(node.FirstUpload())
	for _, benchmarked := range append(node.listFeedCases(), node.listSearchCases()...) {
		b.Run(benchmarked.name, func(b *testing.B) {
			queries := node.drawQueries(benchmarked.draw, 1000)
			var meter queryMeter
			runQueries := func(context.Context) {
				for b.Loop() {
					meter.runQuery(node, queries[meter.count%len(queries)])
				}
			}
			for start := time.Now(); time.Since(start) < time.Second; { // Heads grow meanwhile.
				node.repeatSearch(&queries[meter.count%len(queries)].plan, queries[meter.count%len(queries)].scope, 1)
				meter.count++
			}
			meter.count = 0
			pprof.Do(b.Context(), pprof.Labels("case", benchmarked.name), runQueries)
			meter.report(b, "")
		})
	}
}

// BenchmarkMixed measures one node's part of the standard workload. An iteration is one second
// at peak rate: 300,000 ops, and a sample of the 20,000 queries of a region.
func BenchmarkMixed(b *testing.B) {
	const batchesPerSecond, queriesPerSecond = 3000, 20_000
	node := newBenchmarkNode(b, newMixedSchema())
	node.loadItems(uint32(node.ItemCount))
	feeds, searches := node.drawQueries(node.drawFeed, 4000), node.drawQueries(node.drawSearch, 20_000)
	for _, feed := range feeds {
		feed.scope.Limit = 28 // What a router asks of each of three nodes for 50 hits.
	}
	hot, random := node.index.findRanking(node.collection.FindProfile("hot")), node.NewRandom(2)
	var (
		feedMeter, searchMeter               queryMeter
		writeTime, foregroundTime            time.Duration
		batchCount, writeCount, segmentCount int
		hits                                 query.Hits
	)
	firstSequence := hot.View().EndSequence()
	processStart := readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	runBatch := func() {
		ids, writes := node.drawWrites(&random, workload.MaxBatchSize, node.Epoch.Add(time.Duration(batchCount)*time.Second/batchesPerSecond))
		writeTime += measureCPU(func() { node.applyWrites(ids, writes) })
		for range queriesPerSecond / batchesPerSecond { // The load of searches decides when segments are compacted.
			feed := feeds[random.Uint32N(uint32(len(feeds)))]
			hits.Reset()
			if err := node.index.Search(&feed.plan, feed.scope, &hits); err != nil {
				b.Fatal(err)
			}
		}
		if batchCount%4 == 0 {
			feedMeter.runQuery(node, feeds[feedMeter.count%len(feeds)])
			searchMeter.runQuery(node, searches[searchMeter.count%len(searches)])
		}
		batchCount, writeCount, segmentCount = batchCount+1, writeCount+len(writes), segmentCount+len(hot.View().Segments)
	}
	for b.Loop() {
		for range batchesPerSecond {
			foregroundTime += measureCPU(runBatch)
		}
	}
	feedMeter.report(b, "feed-")
	searchMeter.report(b, "search-")
	b.ReportMetric(float64(writeTime)/float64(writeCount), "write-cpu-ns")
	b.ReportMetric(float64(readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-processStart-foregroundTime)/float64(writeCount), "background-cpu-ns/write")
	b.ReportMetric(float64(hot.View().EndSequence()-firstSequence)/float64(b.N), "entries/s")
	b.ReportMetric(float64(segmentCount)/float64(batchCount), "segments")
}

// BenchmarkViralItem measures increments that all go to one item.
func BenchmarkViralItem(b *testing.B) {
	node := newBenchmarkNode(b, workload.ItemSchema())
	node.loadItems(uint32(node.ItemCount))
	id, deltas := []byte("viral"), []Delta{{node.counters[workload.OpView], 1}}
	node.index.Put(id, node.newItemValues(node.nextUpload, workload.Original))
	for b.Loop() {
		node.index.AddToCounters(id, deltas)
	}
}

// readResidentBytes returns 0 on systems other than Linux.
func readResidentBytes() int {
	debug.FreeOSMemory()
	return resourceusage.ReadResidentBytes()
}

// BenchmarkLoad measures filling a node in bulk, as a restart does, and with live writes.
// The times include generating the items.
func BenchmarkLoad(b *testing.B) {
	for _, mode := range []string{"bulk", "live"} {
		b.Run(mode, func(b *testing.B) {
			for b.Loop() {
				residentBefore, cpuStart, start := readResidentBytes(), readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID), time.Now()
				node := newBenchmarkNode(b, workload.ItemSchema())
				if mode == "bulk" {
					node.index.BeginLoad()
				}
				node.putItems(uint32(node.ItemCount))
				b.ReportMetric(time.Since(start).Seconds(), "put-s")
				node.index.FinishLoad()
				itemCount, elapsed := float64(node.index.Len()), time.Since(start)
				b.ReportMetric(float64(readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-cpuStart)/itemCount, "cpu-ns/item")
				b.ReportMetric(float64(readResidentBytes()-residentBefore)/itemCount, "resident-B/item")
				b.ReportMetric(elapsed.Seconds(), "total-s")
				node.index.Close()
			}
		})
	}
}
