package routing

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestBatchesFollowFanOutAndRate(t *testing.T) {
	const readCount = 20_000
	for _, testCase := range []struct {
		name                   string
		fanOut                 int
		rate, minSize, maxSize float64
		allowedWait, maxWait   time.Duration
	}{
		{"small region", minBatchedFanOut - 1, 1000, 1, 1, 10 * ms, 0},
		{"medium region", 10, 1000, 2.8, 3, 10 * ms, 2800 * time.Microsecond},
		{"large region", 256, 1000, 8.6, 9.4, 10 * ms, maxBatchInterval},
		{"low rate", 256, 50, 1, 1.001, 10 * ms, maxBatchInterval},
		{"high rate", 256, 20_000, 0.9 * targetBatchSize, 1.1 * targetBatchSize, 10 * ms, maxBatchInterval},
		{"short deadline", 256, 1000, 1, 2, 2 * ms, 2 * ms},
	} {
		b, now, random := batcher{fanOut: testCase.fanOut}, time.Unix(1e9, 0), rand.New(rand.NewPCG(1, 0))
		sendTimes, longestWait := map[time.Time]bool{}, time.Duration(0)
		for range readCount {
			now = now.Add(1 + scaleDuration(time.Second, random.ExpFloat64()/testCase.rate))
			sendAt := b.joinBatch(now, now.Add(testCase.allowedWait), 1)
			sendTimes[sendAt], longestWait = true, max(longestWait, sendAt.Sub(now))
		}
		if size := readCount / float64(len(sendTimes)); size < testCase.minSize || size > testCase.maxSize || longestWait > testCase.maxWait {
			t.Errorf("%.2f reads a batch and a wait of %v, expected %+v", size, longestWait, testCase)
		}
	}
}

func TestOnlyFrequentReadsWaitForBatch(t *testing.T) {
	for _, testCase := range []struct {
		policy       Policy
		spacing      time.Duration
		expectedWait time.Duration
	}{{Policy{}, 2 * ms, maxBatchInterval - 2*ms}, {Policy{}, maxBatchInterval, 0}, {Policy{NoBatching: true}, 2 * ms, 0}} {
		m := newModel(t, 1, []int{32, 32, 32}, nearRoundTrips)
		m.policy, m.tracker.batcher.readSpacing = testCase.policy, testCase.spacing
		m.runFor(TickInterval)
		m.startQuery()
		m.scheduleAt(m.now.Add(testCase.spacing), m.startQuery)
		m.runFor(queryTimeout)
		if m.complete != 2 || m.maxLatency.Truncate(ms) != testCase.expectedWait {
			t.Errorf("%+v: %v", testCase, m.outcomes)
		}
	}
}
