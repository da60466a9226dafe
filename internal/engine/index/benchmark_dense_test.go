package index

import (
	"context"
	"flag"
	"fmt"
	"math"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/query"
	"golang.org/x/sys/unix"
)

var (
	loadsLive         = flag.Bool("live", false, "fill the node of BenchmarkDense with live writes, as an import does, and not in bulk")
	writeSeconds      = flag.Int("write-seconds", 0, "seconds of the node's share of the peak writes that precede the queries of BenchmarkDense")
	scrolledPageCount = flag.Int("pages", 4, "pages of a scroll, of which each For You query of BenchmarkDense asks for one")
	denseQueryCount   = flag.Int("queries", 1000, "distinct queries of each case of BenchmarkDense")
	warmupTime        = flag.Duration("warmup", time.Second, "time for which BenchmarkDense runs each case before it measures")
	isSearched        = flag.Bool("searched", false, "with -live, search the node of BenchmarkDense while it is filled, which decides the size of its pages")
	hasRate           = flag.Bool("rate", true, "give the node of BenchmarkDense the rate profile, which its For You pages need")
)

const (
	// The limits that a router gives one of 32 nodes.
	nodeSearchLimit, nodeFeedLimit, nodeForYouLimit = 5, 7, 10
	// topTierItemCount is the default size of a router's top tier.
	topTierItemCount = 215_000
	nodeOpsPerSecond = 300_000 / 32
)

// estimateMatchRate returns the share of the items that match a search. Languages and words follow Zipf's law.
func estimateMatchRate(search *workload.Query) float64 {
	computeShare := func(rank, count float64) float64 { return 1 / ((rank + 1) * (math.Log(count) + 0.58)) }
	const meanCaptionWords = 8
	matchRate := computeShare(float64(search.Language), workload.LanguageCount)
	for _, word := range search.Words.Values() {
		matchRate *= 1 - math.Pow(1-computeShare(float64(word), workload.WordCount), meanCaptionWords)
	}
	return matchRate
}

// drawUnprovenSearch returns a search whose page probably ends beyond the top tier.
func (n *benchmarkNode) drawUnprovenSearch(random *workload.Random) *nodeQuery {
	for {
		if search := n.DrawSearchQuery(random); estimateMatchRate(&search)*topTierItemCount < workload.SearchLimit {
			search.Limit = nodeSearchLimit
			return n.planQuery(search, nil)
		}
	}
}

func (n *benchmarkNode) listDenseSearchCases() []queryCase {
	varyWords := func(name string, count int, firstWord, endWord uint32) queryCase {
		return queryCase{name, func(random *workload.Random) *nodeQuery {
			search := n.planQuery(n.DrawSearchQuery(random), nil)
			search.plan.Text, search.scope.Limit = nil, nodeSearchLimit
			for _, offset := range drawDistinct(random, count, endWord-firstWord) {
				search.plan.Text = append(workload.AppendCaption(search.plan.Text, 0, []uint32{uint32(firstWord + offset)}), ' ')
			}
			return search
		}}
	}
	return []queryCase{
		{"unproven-search", n.drawUnprovenSearch},
		{"retention", func(random *workload.Random) *nodeQuery {
			search, cutoff := n.drawUnprovenSearch(random), n.Epoch.Add(-(30*24-1)*time.Hour)
			search.plan.Filters = append(search.plan.Filters, n.newRangeCondition("created_at", cutoff.UnixMicro(), math.MaxInt64))
			return search
		}},
		{"disjoint-words", func(random *workload.Random) *nodeQuery {
			search := n.DrawDisjointSearchQuery(random)
			search.Limit = nodeSearchLimit
			return n.planQuery(search, nil)
		}},
		varyWords("two-rare-words", 2, 200, 2000),
		varyWords("three-words", 3, 40, 120),
		varyWords("five-common-words", 5, 10, 40),
	}
}

func drawDistinct(random *workload.Random, count int, limit uint32) (values []uint32) {
	for len(values) < count {
		if value := random.Uint32N(limit); !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	return values
}

func (n *benchmarkNode) listDenseFeedCases() []queryCase {
	filter := func(name string, filters ...query.Condition) queryCase {
		return queryCase{name, func(random *workload.Random) *nodeQuery {
			feed := n.drawFeed(random)
			feed.plan.Filters, feed.scope.Limit = append(feed.plan.Filters, filters...), nodeFeedLimit
			return feed
		}}
	}
	compose := func(name string, mix workload.Mix, limit int) queryCase {
		return queryCase{name, func(random *workload.Random) *nodeQuery {
			feed := n.drawFeed(random)
			n.composeFeed(feed, mix, workload.LikeRateProfile.Name)
			n.scrollFeed(feed, int(random.Uint32N(uint32(*scrolledPageCount))))
			feed.scope.Limit = limit
			return feed
		}}
	}
	below := func(field string, limit int64) query.Condition {
		return n.newRangeCondition(field, math.MinInt64, limit-1)
	}
	atLeast := func(field string, minimum int64) query.Condition {
		return n.newRangeCondition(field, minimum, math.MaxInt64)
	}
	cases := []queryCase{
		filter("feed"),
		filter("views-under-10", below("views", 10)),
		filter("views-under-2", below("views", 2)),
		filter("views-over-100k", atLeast("views", 100_000)),
		filter("views-over-1k", atLeast("views", 1000)),
		filter("few-views-many-likes", below("views", 100), atLeast("likes", 20)),
		filter("few-views-some-likes", below("views", 100), atLeast("likes", 15)),
		filter("no-caption", query.Condition{Operator: query.OperatorNotExists, Field: n.findField("caption")}),
		filter("rare-alternatives", query.Condition{Operator: query.OperatorAny, Alternatives: [][]query.Condition{{atLeast("likes", 1e6)}, {atLeast("hides", 1e4)}}}),
		filter("older-than-week", below("created_at", n.Epoch.AddDate(0, 0, -7).UnixMicro())),
	}
	weigh := func(name, profile string, sumsBoosts bool) queryCase {
		return queryCase{name, func(random *workload.Random) *nodeQuery {
			page := n.drawPersonalised(random)
			page.plan.Profile, page.plan.SumsBoosts = *n.collection.FindProfile(profile), sumsBoosts
			return page
		}}
	}
	cases = append(cases, weigh("weighted-sum", "hot", true), weigh("weighted-max", "hot", false))
	if *hasRate {
		cases = append(cases,
			queryCase{"search-by-rate", func(random *workload.Random) *nodeQuery { // The first ones find the profile without words.
				search := n.drawUnprovenSearch(random)
				search.plan.Profile = *n.collection.FindProfile(workload.LikeRateProfile.Name)
				return search
			}},
			weigh("weighted-sum-rate", workload.LikeRateProfile.Name, true), weigh("weighted-max-rate", workload.LikeRateProfile.Name, false),
			compose("for-you", workload.MixFavorites, nodeForYouLimit), compose("for-you-first-call", workload.MixFavorites, workload.FeedLimit),
			compose("for-you-topics", workload.MixEachTopic, nodeForYouLimit), compose("for-you-topics-first-call", workload.MixEachTopic, workload.FeedLimit),
			compose("for-you-topics-refetch", workload.MixEachTopic, 2*workload.FeedLimit))
	}
	return cases
}

// listDenseCountCases returns counts as one of 4 nodes gets them, and as a cluster of one node does.
func (n *benchmarkNode) listDenseCountCases() (cases []queryCase) {
	selectAll := func(filters ...query.Condition) func(*workload.Random) *nodeQuery {
		return func(random *workload.Random) *nodeQuery {
			search := n.drawUnprovenSearch(random)
			search.plan.Text, search.plan.Filters = nil, filters
			return search
		}
	}
	counted := append(n.listDenseSearchCases(),
		queryCase{"all", selectAll()},
		queryCase{"half", selectAll(n.newRangeCondition("created_at", n.Epoch.AddDate(0, 0, -15).UnixMicro(), math.MaxInt64))},
		queryCase{"views-over-100k", selectAll(n.newRangeCondition("views", 100_000, math.MaxInt64))},
		queryCase{"feed", n.drawFeed})
	for _, nodeCount := range []int{4, 1} {
		for _, base := range counted {
			cases = append(cases, queryCase{fmt.Sprintf("count-%s-of-%d", base.name, nodeCount), func(random *workload.Random) *nodeQuery {
				drawn := base.draw(random)
				drawn.plan = drawn.plan.IsolateCount(nil, nodeCount*drawn.scope.Shards.Len())
				return drawn
			}})
		}
	}
	return cases
}

// scrollFeed excludes the hits of the first pageCount pages of a feed with caps.
func (n *benchmarkNode) scrollFeed(feed *nodeQuery, pageCount int) {
	var shown []uint64
	var counter query.PageCounter
	for range pageCount {
		var hits query.Hits
		if err := n.index.Search(&feed.plan, feed.scope, &hits); err != nil {
			n.Fatal(err)
		}
		counter.Reset(&feed.plan.Caps, workload.FeedLimit)
		for cursor := hits.NewCursor(); cursor.Next() && !counter.IsFull(); {
			if tag, _, _ := feed.plan.Caps.CutTag(cursor.JSON); counter.AddHit(tag) {
				shown = append(shown, n.computeKey(cursor.ID))
			}
		}
		feed.plan.ExcludedIDs = query.NewKeyList(shown...)
	}
}

// applyPeakWrites applies the node's share of the peak writes of some seconds without pauses, and searches meanwhile.
func (n *benchmarkNode) applyPeakWrites(b *testing.B, seconds int) {
	const batchesPerSecond, searchesPerBatch = nodeOpsPerSecond / workload.MaxBatchSize, 2600 * workload.MaxBatchSize / nodeOpsPerSecond
	random, searches := n.NewRandom(2), n.drawQueries(n.drawUnprovenSearch, 20_000)
	var writeTime, foregroundTime, longestWrite, longestSearch time.Duration
	processStart, writeCount := readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID), 0
	for batch := range seconds * batchesPerSecond {
		foregroundTime += measureCPU(func() {
			ids, writes := n.drawWrites(&random, workload.MaxBatchSize, n.Epoch.Add(time.Duration(batch)*time.Second/batchesPerSecond))
			start := time.Now()
			writeTime, writeCount = writeTime+measureCPU(func() { n.applyWrites(ids, writes) }), writeCount+len(writes)
			longestWrite = max(longestWrite, time.Since(start))
			for range searchesPerBatch {
				search, start := searches[random.Uint32N(uint32(len(searches)))], time.Now()
				if err := n.index.Search(&search.plan, search.scope, new(query.Hits)); err != nil {
					b.Fatal(err)
				}
				longestSearch = max(longestSearch, time.Since(start))
			}
		})
	}
	backgroundTime := readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - processStart - foregroundTime
	b.Logf("%d writes took %v each and %v in the background; the longest batch took %v, and the longest search %v",
		writeCount, writeTime/time.Duration(writeCount), backgroundTime/time.Duration(writeCount), longestWrite, longestSearch)
}

// searchPeriodically looks up an id ten times a second until stop is called.
func (n *benchmarkNode) searchPeriodically() (stop func()) {
	ctx, cancel := context.WithCancel(n.Context())
	plan := &query.Plan{Profile: *n.collection.FindProfile("hot"), HasIDs: true}
	var searches sync.WaitGroup
	searches.Go(func() {
		for concurrency.Sleep(ctx, 100*time.Millisecond) {
			assertion.RequireNoError(n, n.index.Search(plan, n.newScope(1), new(query.Hits)))
		}
	})
	return func() { cancel(); searches.Wait() }
}

func newDenseNode(b *testing.B) *benchmarkNode {
	definition := workload.ItemSchema()
	if *hasRate {
		definition = new(workload.Workload).BuildItemSchema(workload.LikeRateProfile)
	}
	node, start := newBenchmarkNode(b, definition), time.Now()
	if !*loadsLive {
		node.index.BeginLoad()
	}
	if *isSearched {
		defer node.searchPeriodically()()
	}
	node.putItems(uint32(node.ItemCount))
	putTime, cpuStart := time.Since(start), readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	node.index.FinishLoad()
	b.Logf("stored %d items in %v, and indexed them in %v with %v of CPU", node.index.Len(), putTime, time.Since(start)-putTime, readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-cpuStart)
	if *writeSeconds > 0 {
		node.applyPeakWrites(b, *writeSeconds)
	}
	segmentCount := len(node.index.findRanking(node.collection.FindProfile("hot")).View().Segments)
	b.Logf("%d segments, %d resident bytes an item", segmentCount, readResidentBytes()/node.index.Len())
	for _, profile := range *node.index.profiles.Load() {
		b.Logf("profile %s takes %d bytes an item", profile.Profile.Name, profile.EstimateSize()/node.index.Len())
	}
	return node
}

// BenchmarkDense measures the queries that reach one of 32 nodes, whose size is -items divided by -nodes.
// After a bulk load, two commits with equal answers report equal checksums.
func BenchmarkDense(b *testing.B) {
	const checkedCount = 20
	node := newDenseNode(b)
	for _, benchmarked := range slices.Concat(node.listDenseSearchCases(), node.listDenseFeedCases(), node.listDenseCountCases()) {
		b.Run(benchmarked.name, func(b *testing.B) {
			queries, checksum, random := make([]*nodeQuery, *denseQueryCount), xxhash.New(), node.NewRandom(1)
			for index := range queries {
				queries[index] = benchmarked.draw(&random)
			}
			var meter queryMeter
			for start := time.Now(); meter.count < checkedCount || time.Since(start) < *warmupTime; { // Heads and lists grow meanwhile.
				meter.runQuery(node, queries[meter.count%len(queries)])
				if meter.count <= checkedCount {
					_, _ = checksum.Write(meter.hits.Data) // It never fails.
				}
			}
			meter.count, meter.candidateCount, meter.cpuTime = 0, 0, 0
			var durations []time.Duration
			pprof.Do(b.Context(), pprof.Labels("case", benchmarked.name), func(context.Context) {
				for b.Loop() {
					earlierTime := meter.cpuTime
					meter.runQuery(node, queries[len(queries)-1-meter.count%len(queries)])
					durations = append(durations, meter.cpuTime-earlierTime)
				}
			})
			slices.Sort(durations)
			meter.report(b, "")
			b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(checksum.Sum64()%10_000), "checksum")
		})
	}
}
