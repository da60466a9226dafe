package balancer

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
)

const deadline = 50 * time.Millisecond

var start = time.Unix(1e9, 0)

func fromMs(milliseconds float64) time.Duration { return time.Duration(milliseconds * 1e6) }

// The clients of the other languages run the same cases.
func TestSharedCases(t *testing.T) {
	var cases []struct {
		Name                 string
		LatenciesMs          []float64 `json:"latencies_ms"`
		SilentMs             []float64 `json:"silent_ms"`
		ExpectedCounts       []int     `json:"expected_counts"`
		ExpectedHedgeDelayMs float64   `json:"expected_hedge_delay_ms"`
	}
	text, err := os.ReadFile("../testdata/router_choice.json")
	if err = cmp.Or(err, json.Unmarshal(text, &cases)); err != nil || len(cases) == 0 {
		t.Fatal(err)
	}
	for _, testCase := range cases {
		b, counts, indexes := New(len(testCase.LatenciesMs)), make([]int, len(testCase.LatenciesMs)), []int{}
		for index, latencyMs := range testCase.LatenciesMs {
			indexes = append(indexes, index)
			b.RecordRead(index, fromMs(latencyMs), deadline, start)
			if silentMs := testCase.SilentMs[index]; silentMs > 0 {
				b.BeginRequest(index, start.Add(-fromMs(silentMs)))
			}
		}
		for range 600 {
			counts[b.SelectRouter(indexes, start)]++
		}
		delay := b.PlanHedge(indexes[1:], deadline, start).Round(time.Millisecond)
		if !slices.Equal(counts, testCase.ExpectedCounts) || delay != fromMs(testCase.ExpectedHedgeDelayMs) {
			t.Errorf("%s: counts %v and hedge delay %v, expected %v and %v ms", testCase.Name, counts, delay, testCase.ExpectedCounts, testCase.ExpectedHedgeDelayMs)
		}
	}
}

func TestHedgesStayWithinTheBudget(t *testing.T) {
	b, hedgeCount := New(2), 0
	tryHedge := func() {
		if _, isAllowed := b.SelectHedge([]int{1}, start); isAllowed {
			hedgeCount++
		}
	}
	for range 10_000 {
		b.PlanHedge([]int{1}, deadline, start)
		tryHedge()
	}
	if hedgeCount != 401 {
		t.Errorf("%d of 10,000 overdue reads were hedged, expected 4%% and the initial one", hedgeCount)
	}
	hedgeCount = 0
	for range 10_000 {
		b.PlanHedge([]int{1}, deadline, start)
	}
	for range 10_000 {
		tryHedge()
	}
	if hedgeCount != 100 {
		t.Errorf("a burst has %d hedges, expected 100", hedgeCount)
	}
}

// simulateQueues sends 2,000 reads a second from eight clients to two routers, each a single queue.
// It returns router 0's share of the reads in each second, and the share of all reads that missed the deadline.
func simulateQueues(seed uint64, secondCount int, getServiceTime func(router int, elapsed time.Duration) time.Duration) (shares []float64, lateShare float64) {
	const rate, transitTime = 2000, 4 * time.Millisecond
	type read struct {
		client         *Balancer
		sent, answered time.Time
	}
	random, now, clients := rand.New(rand.NewPCG(seed, 0)), start, []*Balancer{}
	for range 8 {
		clients = append(clients, New(2))
	}
	var queues [2][]read
	var idleAt [2]time.Time
	shares = make([]float64, secondCount)
	for sequence := range rate * secondCount {
		now = now.Add(time.Duration(random.ExpFloat64() * 1e9 / rate))
		for router := range queues {
			for ; len(queues[router]) > 0 && queues[router][0].answered.Before(now); queues[router] = queues[router][1:] {
				done := queues[router][0]
				done.client.EndRequest(router, true, done.answered)
				done.client.RecordRead(router, done.answered.Sub(done.sent), deadline, done.answered)
			}
		}
		client := clients[random.IntN(len(clients))]
		router := client.SelectRouter([]int{0, 1}, now)
		client.BeginRequest(router, now)
		idleAt[router] = slices.MaxFunc([]time.Time{idleAt[router], now}, time.Time.Compare).Add(getServiceTime(router, now.Sub(start)))
		queues[router] = append(queues[router], read{client, now, idleAt[router].Add(transitTime)})
		if router == 0 {
			shares[sequence/rate] += 1.0 / rate
		}
		if idleAt[router].Sub(now)+transitTime > deadline {
			lateShare += 1 / float64(rate*secondCount)
		}
	}
	return shares, lateShare
}

// Neither router can take the whole load, and router 0 cannot take half of it for 20 s.
func TestLoadMovesWithoutWavesAndReturns(t *testing.T) {
	for seed := range uint64(10) {
		shares, lateShare := simulateQueues(seed, 40, func(router int, elapsed time.Duration) time.Duration {
			if router == 0 && elapsed < 20*time.Second {
				return 1600 * time.Microsecond
			}
			return 600 * time.Microsecond
		})
		slow, recovered := shares[3:19], shares[32:]
		if slices.Max(slow)-slices.Min(slow) > 0.1 || slices.Min(recovered) < 0.45 || lateShare > 0.005 {
			t.Errorf("seed %d: %.2f%% of the reads were late, and router 0's shares were %.2f", seed, 100*lateShare, shares)
		}
	}
}

// For 20 s, 6% of router 0's reads nearly miss their deadline, against 0.8% of router 1's. Their latencies differ by under 25%.
func TestRouterWithNearMissesLosesNearlyAllReadsAndRegainsThem(t *testing.T) {
	const rate, secondCount = 4000, 40
	b, random, shares := New(2), rand.New(rand.NewPCG(1, 0)), make([]float64, secondCount)
	for sequence := range rate * secondCount {
		now, second := start.Add(time.Duration(sequence)*time.Second/rate), sequence/rate
		router, missShare, latency := b.SelectRouter([]int{0, 1}, now), 0.008, 14*time.Millisecond
		if router == 0 && second < 20 {
			missShare = 0.06
		}
		if random.Float64() < missShare {
			latency = 45 * time.Millisecond
		}
		b.RecordRead(router, latency, deadline, now)
		shares[second] += float64(1-router) / rate
	}
	if disturbed, recovered := shares[8:20], shares[35:]; slices.Max(disturbed) > 0.05 || slices.Min(recovered) < 0.45 {
		t.Errorf("router 0's shares were %.2f, expected at most 0.05 after 8 s, and 0.45 again after 35 s", shares)
	}
}

func TestShareOfAReturnedRouterRisesGradually(t *testing.T) {
	b := New(2)
	b.RecordReturn(0, start)
	var counts [7]int // Of router 0, in each second.
	for step := range 1000 * len(counts) {
		if b.SelectRouter([]int{0, 1}, start.Add(time.Duration(step)*time.Millisecond)) == 0 {
			counts[step/1000]++
		}
	}
	if counts[0] > 40 || !slices.IsSorted(counts[:]) || counts[6] != 500 {
		t.Errorf("the router gets %v of 1,000 requests a second, expected a rise from at most 40 to 500", counts)
	}
}
