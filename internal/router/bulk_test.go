package router

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

func TestBulkQueriesWaitForEachOtherOnlyAfterShortReads(t *testing.T) {
	const ms, roundCount, refused = time.Millisecond, 3, time.Hour
	const queryCount = (1 + roundCount) * maxBulkHits / 1000
	for _, testCase := range []struct {
		name                                     string
		count                                    int
		hitCount                                 int64
		deadline, runTime, feedAge, expectedWait time.Duration
	}{
		{"bulk", queryCount, 1000, time.Second, 2 * ms, 0, roundCount * 2 * ms},
		{"stalled", queryCount, 1000, time.Second, time.Second, 0, roundCount * maxBulkHoldTime},
		{"half of the deadline", 100, 50_000, time.Second, 20 * ms, 0, 500 * ms},
		{"few hits", 100, minBulkHits - 1, time.Second, 2 * ms, 0, 0},
		{"short deadline", queryCount, 1000, api.DefaultDeadline, 2 * ms, 0, 0},
		{"no feeds", queryCount, 1000, time.Second, 2 * ms, bulkLimitTime, 0},
		{"full queue", maxWaitingBulkQueries + queryCount, 1000, time.Second, 2 * ms, 0, refused},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter, waits := newBulkLimiter(), make([]time.Duration, testCase.count)
			limiter.recordRead(api.DefaultDeadline, time.Now())
			time.Sleep(testCase.feedAge)
			var queries sync.WaitGroup
			for index := range waits {
				queries.Go(func() {
					caller := Caller{Task: (*eventloop.Loop)(nil).NewTask(), ReceivedAt: time.Now()}
					release, err := limiter.admitQuery(testCase.hitCount, testCase.deadline, caller)
					waits[index] = refused
					if err == nil {
						waits[index] = time.Since(caller.ReceivedAt)
						time.Sleep(testCase.runTime)
						release()
					}
				})
			}
			queries.Wait()
			if isReleased := limiter.hits.TryAcquire(maxBulkHits); slices.Max(waits) != testCase.expectedWait || !isReleased {
				t.Errorf("%s: longest wait %v, all hits released %t; expected %v and true", testCase.name, slices.Max(waits), isReleased, testCase.expectedWait)
			}
		})
	}
}
