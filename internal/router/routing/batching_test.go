package routing

import (
	"math/rand/v2"
	"testing"
	"time"
)

// offerReads passes Poisson arrivals of reads that call every node to b. It returns their send times and the longest wait.
func offerReads(b *batcher, seed uint64, readCount int, rate float64, allowedWait time.Duration, overlaps bool) (sendTimes map[time.Time]bool, longestWait time.Duration) {
	now, random, sendTimes := time.Unix(1e9, 0), rand.New(rand.NewPCG(seed, 0)), map[time.Time]bool{}
	for range readCount {
		now = now.Add(1 + scaleDuration(time.Second, random.ExpFloat64()/rate))
		b.recordRead(now, 1, overlaps)
		sendAt := b.joinBatch(now, now.Add(allowedWait))
		sendTimes[sendAt], longestWait = true, max(longestWait, sendAt.Sub(now))
	}
	return sendTimes, longestWait
}

func TestBatchesFollowFanOutAndRate(t *testing.T) {
	const readCount = 20_000
	for _, testCase := range []struct {
		name                   string
		fanOut                 int
		rate, minSize, maxSize float64
		allowedWait, maxWait   time.Duration
		overlaps               bool
	}{
		{"small region", minBatchedFanOut - 1, 4000, 1, 1, 10 * ms, 0, true},
		{"medium region", 10, 1000, 3.8, 4.2, 10 * ms, 4 * ms, true},
		{"large region", 256, 1000, 7.6, 8.4, 10 * ms, maxBatchInterval, true},
		{"low rate", 256, 30, 1, 1.001, 10 * ms, maxBatchInterval, true},
		{"high rate", 256, 20_000, maxCallsPerNode / 2, maxCallsPerNode, 10 * ms, maxBatchInterval, true},
		{"short deadline", 256, 1000, 1, 2, 2 * ms, 2 * ms, true},
		{"sequential client", 256, 1000, 1, 1, 10 * ms, 0, false},
	} {
		sendTimes, longestWait := offerReads(&batcher{fanOut: testCase.fanOut}, 1, readCount, testCase.rate, testCase.allowedWait, testCase.overlaps)
		if size := readCount / float64(len(sendTimes)); size < testCase.minSize || size > testCase.maxSize || longestWait > testCase.maxWait {
			t.Errorf("%.2f reads a batch and a wait of %v, expected %+v", size, longestWait, testCase)
		}
	}
}

func TestRoutersShareTheTimesOfTheirBatches(t *testing.T) {
	slowTimes, _ := offerReads(&batcher{fanOut: 32}, 1, 1000, 1000, maxBatchInterval, true)
	fastTimes, _ := offerReads(&batcher{fanOut: 32}, 2, 20_000, 15_000, maxBatchInterval, true)
	sharedCount := 0
	for sendAt := range slowTimes {
		incrementIf(&sharedCount, fastTimes[sendAt])
	}
	if sharedCount < len(slowTimes)*9/10 {
		t.Errorf("%d of one router's %d batches coincide with one of the other router, expected 90%%", sharedCount, len(slowTimes))
	}
}

func TestOnlyFrequentReadsWaitForBatch(t *testing.T) {
	for _, testCase := range []struct {
		policy       Policy
		spacing      time.Duration
		expectedWait time.Duration
	}{{Policy{}, 2 * ms, maxBatchInterval - ms}, {Policy{}, 2 * maxBatchInterval, 0}, {Policy{NoBatching: true}, 2 * ms, 0}} {
		m := newModel(t, 1, []int{32, 32, 32}, nearRoundTrips)
		m.policy, m.tracker.batcher.readSpacing, m.tracker.batcher.overlapShare = testCase.policy, testCase.spacing, 1
		m.runFor(2 * TickInterval)
		m.scheduleAt(m.now.Truncate(maxBatchInterval).Add(maxBatchInterval+ms), m.startQuery)
		m.runFor(queryTimeout)
		if m.complete != 1 || m.maxLatency.Truncate(ms) != testCase.expectedWait {
			t.Errorf("%+v: %v", testCase, m.outcomes)
		}
	}
}

func TestUnprovenFeedsScatterInBatches(t *testing.T) {
	m := newModel(t, 1, []int{32, 32, 32}, nearRoundTrips)
	m.feedShare, m.hasUnprovenFeeds = 1, true
	m.policy.NoAdmission = true
	m.runQueries(1000, 200*ms)
	m.sendTimes = map[time.Time]bool{}
	result := m.runQueries(1000, time.Second)
	if result.complete != result.queries || len(m.sendTimes) > int(time.Second/maxBatchInterval)+3 {
		t.Errorf("%v; the calls other than lookups left at %d times, expected one for each batch", result, len(m.sendTimes))
	}
}

func TestManyRoutersBatchReadsThatAreTooRareForOne(t *testing.T) {
	for routerCount, expected := range map[int]time.Duration{1: 0, 2: 0, 8: maxBatchInterval} {
		b := batcher{fanOut: 32, routerCount: routerCount, readSpacing: 2 * ms, callShare: 1.0 / 6, overlapShare: 1}
		if actual := b.chooseInterval(); actual != expected {
			t.Errorf("the interval with %d routers is %v, expected %v", routerCount, actual, expected)
		}
	}
}

func TestOnlyBusyRegionHasLongBatches(t *testing.T) {
	for _, testCase := range []struct {
		routerCount               int
		rate                      float64
		allowedWait, expectedWait time.Duration
	}{
		{2, 400, 16 * ms, maxBatchInterval},
		{2, 1500, 16 * ms, longBatchInterval},
		{8, 400, 16 * ms, longBatchInterval},
		{2, 1500, 10 * ms, 10 * ms},
	} {
		_, longestWait := offerReads(&batcher{fanOut: 32, routerCount: testCase.routerCount}, 1, 2000, testCase.rate, testCase.allowedWait, true)
		if longestWait.Round(ms) != testCase.expectedWait {
			t.Errorf("%+v: the longest wait is %v", testCase, longestWait)
		}
	}
}

func TestLargeRegionHasLongBatchesWithFewerCallsToEachNode(t *testing.T) {
	for fanOut, expectedWait := range map[int]time.Duration{32: maxBatchInterval, 128: longBatchInterval} {
		if _, longestWait := offerReads(&batcher{fanOut: fanOut, routerCount: 2}, 1, 2000, 300, 16*ms, true); longestWait.Round(ms) != expectedWait {
			t.Errorf("%d nodes: the longest wait is %v, expected %v", fanOut, longestWait, expectedWait)
		}
	}
}

func TestVeryLargeRegionBatchesRareReads(t *testing.T) {
	for fanOut, expected := range map[int]time.Duration{usualFanOut: 0, minLargeFanOut: longBatchInterval} {
		b := batcher{fanOut: fanOut, routerCount: 2, readSpacing: 10 * ms, callShare: 1, overlapShare: 1}
		if actual := b.chooseInterval(); actual != expected {
			t.Errorf("%d nodes: interval = %v, expected %v", fanOut, actual, expected)
		}
	}
}
