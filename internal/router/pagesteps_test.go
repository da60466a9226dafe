package router

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/expression"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/rerank"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/server/request"
)

func TestOnlyALargeRerankWaitsForASlotAndStopsAtTheDeadline(t *testing.T) {
	program, err := expression.Compile([]byte(strings.Repeat("2 ** 0.5 + ", 30) + "0"))
	if err != nil {
		t.Fatal(err)
	}
	candidate := query.Hit{JSON: append(query.AppendCandidate(nil, 0, nil, nil, new(query.Source)), "\x01a\x00\x017\x00"...)}
	for _, testCase := range []struct {
		candidateCount, freeSlotCount int
		timeLeft                      time.Duration
		expected                      *api.Error
	}{
		{20, 0, -time.Second, nil},
		{2000, 1, time.Minute, nil},
		{2000, 1, -time.Second, errRerankTimeout},
		{2000, 0, 20 * time.Millisecond, errRerankOverload},
	} {
		limiter := &rerankLimiter{slots: semaphore.NewWeighted(int64(testCase.freeSlotCount))}
		answer := Answer{
			router: &Router{reranks: limiter, metrics: new(metrics)}, Result: &routing.Result{Hits: slices.Repeat([]query.Hit{candidate}, testCase.candidateCount)},
			query: &request.Query{Rerank: rerank.Request{Program: program, Collection: new(schema.Collection), Limit: 5, GroupHits: []int{5}}},
		}
		answer.mailbox.task = (*eventloop.Loop)(nil).NewTask()
		answer.rerankHits(time.Now().Add(testCase.timeLeft))
		if answer.Refusal != testCase.expected || (testCase.expected == nil && len(answer.Hits) != 5) {
			t.Errorf("%+v: %d hits and the refusal %v", testCase, len(answer.Hits), answer.Refusal)
		}
		if !limiter.slots.TryAcquire(int64(testCase.freeSlotCount)) || limiter.waitingCount.Load() != 0 {
			t.Errorf("%+v: the rerank still holds a slot, or counts as waiting", testCase)
		}
	}
}

// simulateExploration runs stages for many viewers on a pool that is spread over nodeCount nodes. It returns the
// standard deviation of the items' probabilities divided by their mean, without the sampling error, and the further calls of a page.
func simulateExploration(stages []drawStage, nodeCount, poolSize int) (deviation, callsPerPage float64) {
	const positionCount, impressionsPerItem = 2, 200
	type pick struct {
		item     int
		priority float64
	}
	random, itemsByNode := rand.New(rand.NewPCG(1, 2)), make([][]int, nodeCount)
	for item := range poolSize {
		node := random.IntN(nodeCount)
		itemsByNode[node] = append(itemsByNode[node], item)
	}
	impressions, pageCount, callCount := make([]float64, poolSize), poolSize*impressionsPerItem/positionCount, 0
	for range pageCount {
		var explored []int
		for index := 0; index < len(stages) && len(explored) < positionCount; index++ {
			nodes := []int{random.IntN(nodeCount)}
			if index > 0 {
				nodes = random.Perm(nodeCount)[:cmp.Or(stages[index].nodeCount, nodeCount)]
				callCount += len(nodes)
			}
			var picks []pick
			maxPriority := stages[index].getMaxPriority(positionCount)
			for _, node := range nodes {
				for _, item := range itemsByNode[node] {
					if priority := random.Float64(); priority < maxPriority {
						picks = append(picks, pick{item, priority})
					}
				}
			}
			slices.SortFunc(picks, func(a, b pick) int { return cmp.Compare(a.priority, b.priority) })
			for _, picked := range picks[:min(len(picks), positionCount)] {
				if len(explored) < positionCount && !slices.Contains(explored, picked.item) {
					explored = append(explored, picked.item)
					impressions[picked.item]++
				}
			}
		}
	}
	variance := -float64(impressionsPerItem) // That of sampling.
	for _, count := range impressions {
		variance += (count - impressionsPerItem) * (count - impressionsPerItem) / float64(poolSize)
	}
	return math.Sqrt(max(variance, 0)) / impressionsPerItem, float64(callCount) / float64(pageCount)
}

func TestExplorationIsAboutUniformForEveryPoolSize(t *testing.T) {
	for _, testCase := range []struct {
		poolSize        int
		maxCallsPerPage float64
	}{{20, 72}, {100, 30}, {200, 14}, {1000, 8}, {3000, 5}, {8000, 0.5}} {
		if testing.Short() && testCase.poolSize > 1000 { // The time grows with the square of the pool.
			continue
		}
		deviation, callsPerPage := simulateExploration(drawStages[:], 64, testCase.poolSize)
		t.Logf("%d items: deviation %.3f, %.2f further calls a page", testCase.poolSize, deviation, callsPerPage)
		if deviation > 0.11 || callsPerPage > testCase.maxCallsPerPage {
			t.Errorf("%d items: expected a deviation of at most 0.11, and at most %v further calls", testCase.poolSize, testCase.maxCallsPerPage)
		}
	}
	// The planted bug: the viewer's node fills what it can.
	deviation, _ := simulateExploration([]drawStage{{nodeCount: 1, poolSize: 1}, {}}, 64, 200)
	if t.Logf("without a maximum priority: deviation %.3f", deviation); deviation < 0.25 {
		t.Error("expected a deviation of at least 0.25 without a maximum priority")
	}
}

// The hits of an answer whose viewer is missing must have the scores and filters of empty lists.
func TestDrawOfALookupIsUnusedOnceTheViewersShardIsMissing(t *testing.T) {
	lookup := new(readCall)
	lookup.reply.Drawn.Coverage.Serving = shard.FullSet(8)
	lookup.reply.Drawn.Hits.Append(query.Hit{ID: []byte("v1"), JSON: []byte("{}")})
	for isViewerMissing, expectedCount := range map[bool]int{false: 1, true: 0} {
		answer := Answer{
			router: &Router{metrics: new(metrics)}, calls: []*readCall{lookup}, Result: &routing.Result{IsViewerMissing: isViewerMissing},
			query: &request.Query{Limit: 5, ExploredPositions: []int{0}, Deadline: time.Second},
		}
		answer.gather.ShardCount = 8
		if answer.explore(time.Time{}, time.Time{}); len(answer.Hits) != expectedCount {
			t.Errorf("viewer is missing = %t: %d hits, expected %d", isViewerMissing, len(answer.Hits), expectedCount)
		}
	}
}

func TestReadLeavesTimeForItsPageSteps(t *testing.T) {
	const timeout = 48 * time.Millisecond
	program, err := expression.Compile([]byte(strings.Repeat("2 ** 0.5 + ", 90) + "0"))
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		query    request.Query
		expected time.Duration
	}{
		{request.Query{Plan: query.Plan{Draw: query.Draw{Count: 2}}}, timeout - maxExploreReserve},
		{request.Query{Limit: 100, Rerank: rerank.Request{Program: program}}, timeout - 2*time.Duration((&rerank.Request{Program: program}).EstimateNanoseconds(100))},
		{request.Query{Limit: 2000, Rerank: rerank.Request{Program: program, Limit: 1000, Rules: []rerank.Rule{{MinGap: 1}}}}, timeout / 2},
	} {
		read := routing.Read{Timeout: timeout}
		if preparePageSteps(&testCase.query, &read); read.Timeout != testCase.expected {
			t.Errorf("query %+v: the read has %v, expected %v", testCase.query, read.Timeout, testCase.expected)
		}
	}
}
