// Command tiermodel counts the storage nodes that standard queries would call under several designs of the top tier.
// It models static data: there are no writes and no network. journal/top-tier.md has its results.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"math/bits"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

const nodeCount, queryCount = 32, 2000

type item struct {
	score float64
	index uint32
}

// model holds the items by descending base score. A rank is an index in items.
type model struct {
	*workload.Workload
	items    []item
	postings [workload.LanguageCount][workload.WordCount][]int32 // Ascending ranks.
}

func main() {
	itemCount := flag.Int("items", 10_000_000, "number of items")
	flag.Parse()
	source, err := workload.New(workload.Config{Seed: 1, ItemCount: *itemCount, Epoch: time.Now()})
	if err != nil {
		log.Fatal(err)
	}
	m := buildModel(source)
	fmt.Println("tier items, feeds proven, searches proven; calls of a search with one bound, with a bound for each word and language, with an oracle")
	for _, tierSize := range []int32{16_000, 64_000, 256_000, 1_000_000} {
		var provenFeeds, provenSearches, sketchCalls, oracleCalls float64
		random := m.NewRandom(2)
		for range queryCount {
			if m.isFeedProven(m.DrawViewer(&random, workload.Partition{}), tierSize) {
				provenFeeds++
			}
			search := m.DrawSearchQuery(&random)
			isProven, sketchCount, oracleCount := m.countSearchCalls(&search, tierSize)
			if isProven {
				provenSearches++
			}
			sketchCalls, oracleCalls = sketchCalls+float64(sketchCount), oracleCalls+float64(oracleCount)
		}
		fmt.Printf("%8d %5.1f%% %5.1f%% %5.1f %5.1f %5.1f\n", tierSize, 100*provenFeeds/queryCount, 100*provenSearches/queryCount,
			nodeCount*(1-provenSearches/queryCount), sketchCalls/queryCount, oracleCalls/queryCount)
	}
}

func buildModel(source *workload.Workload) *model {
	m := &model{Workload: source, items: make([]item, source.ItemCount)}
	for index := range uint32(source.ItemCount) {
		m.items[index] = item{workload.ComputeBaseScore(m.InitialCounters(index), m.CreatedAtMs(index)), index}
	}
	slices.SortFunc(m.items, func(a, b item) int { return cmp.Compare(b.score, a.score) })
	for rank, ranked := range m.items {
		postings, caption := &m.postings[m.Item(ranked.index).Language], m.Caption(ranked.index, workload.Original)
		for _, word := range caption.Values() {
			postings[word] = append(postings[word], int32(rank))
		}
	}
	return m
}

func (m *model) isFeedProven(viewer uint32, tierSize int32) bool {
	interests, lists, hitCount := m.Interests(viewer), m.GenerateViewerLists(viewer), 0
	excluded := slices.Sorted(slices.Values(slices.Concat(lists.Seen, lists.Hidden)))
	for _, ranked := range m.items[:tierSize] {
		fields := m.Item(ranked.index)
		if _, isExcluded := slices.BinarySearch(excluded, ranked.index); isExcluded || fields.Language != interests.Language {
			continue
		}
		topics := m.Topics(ranked.index, workload.Original)
		boost := interests.FindBoost(topics.Values())
		if _, isFollowed := slices.BinarySearch(lists.Follows, fields.Creator); isFollowed {
			boost = workload.FollowBoost
		}
		if ranked.score+boost > m.items[tierSize].score+workload.FollowBoost {
			hitCount++
		}
		if hitCount == workload.FeedLimit {
			return true
		}
	}
	return false
}

// countSearchCalls gives the sketch every advantage: it has no collisions, and knows the page's last hit in advance.
func (m *model) countSearchCalls(search *workload.Query, tierSize int32) (isProven bool, sketchCount, oracleCount int) {
	var lists [][]int32
	for _, word := range search.Words.Values() {
		lists = append(lists, m.postings[search.Language][word])
	}
	slices.SortFunc(lists, func(a, b []int32) int { return len(a) - len(b) })
	var page []int32
	endRank := int32(len(m.items))
	for _, rank := range lists[0] {
		if !slices.ContainsFunc(lists[1:], func(list []int32) bool { _, found := slices.BinarySearch(list, rank); return !found }) {
			page = append(page, rank)
		}
		if len(page) == search.Limit {
			endRank = rank + 1
			break
		}
	}
	sketchNodes := ^uint32(0)
	for _, list := range lists {
		sketchNodes &= m.findNodes(list, tierSize, endRank)
	}
	return endRank <= tierSize, bits.OnesCount32(sketchNodes), bits.OnesCount32(m.findNodes(page, tierSize, endRank))
}

// findNodes returns a bit for each node that holds one of ranks from firstRank to before endRank.
func (m *model) findNodes(ranks []int32, firstRank, endRank int32) (nodes uint32) {
	start, _ := slices.BinarySearch(ranks, firstRank)
	for index := start; index < len(ranks) && ranks[index] < endRank && nodes != ^uint32(0); index++ {
		placement := m.NewRandom(uint64(ranks[index]))
		nodes |= 1 << placement.Uint32N(nodeCount)
	}
	return nodes
}
