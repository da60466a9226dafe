package routing

import (
	"math/rand/v2"
	"testing"
	"time"
)

// batchedRouter models a saturated router of a large region. A read costs startCost, waits for the next batch and for its
// reply, and then costs finishCost. As in the event loop, replies go first, but for one task in eight.
type batchedRouter struct {
	Admission
	now, lastTick, busyTime time.Duration
	arrivals                []time.Duration
	started                 []batchedRead // By replyAt.
	taskCount               int
	goodCount, lateCount    int
}

type batchedRead struct{ arrival, replyAt time.Duration }

const (
	startCost, finishCost, batchedRefusalCost = 25 * time.Microsecond, 85 * time.Microsecond, 20 * time.Microsecond
	replyLatency                              = 3 * ms
)

func (r *batchedRouter) runTask() {
	hasArrival, hasReply := r.arrivals[0] <= r.now, len(r.started) > 0 && r.started[0].replyAt <= r.now
	start := r.now
	switch r.taskCount++; {
	case hasReply && (!hasArrival || r.taskCount%8 != 0):
		r.finishRead()
	case hasArrival:
		r.startRead()
	default:
		r.now, r.busyTime = r.now+10*time.Microsecond, 0
		return
	}
	r.busyTime += r.now - start
}

func (r *batchedRouter) startRead() {
	arrival := r.arrivals[0]
	r.arrivals = r.arrivals[1:]
	if !r.Admit(r.now - arrival) {
		r.now += batchedRefusalCost
		return
	}
	r.beginRead(queryTimeout)
	r.now += startCost
	r.started = append(r.started, batchedRead{arrival, r.now.Truncate(maxBatchInterval) + maxBatchInterval + replyLatency})
}

func (r *batchedRouter) finishRead() {
	read := r.started[0]
	r.recordRouterWait(r.now - read.replyAt)
	r.started, r.now = r.started[1:], r.now+finishCost
	r.endRead(queryWeight, true)
	if r.now-read.arrival <= queryTimeout {
		r.goodCount++
	} else {
		r.lateCount++
	}
}

func TestSaturatedRouterStaysBusyBetweenBatches(t *testing.T) {
	const duration = 4 * time.Second
	for _, load := range []float64{0.9, 1.05, 1.25, 2} {
		router, random := new(batchedRouter), rand.New(rand.NewPCG(1, 1))
		router.GetBusyTime = func() time.Duration { return router.busyTime }
		for arrival := time.Duration(0); arrival < duration; arrival += scaleDuration(startCost+finishCost, random.ExpFloat64()/load) {
			router.arrivals = append(router.arrivals, arrival)
		}
		offeredCount := len(router.arrivals)
		for router.endTick(0, 32); len(router.arrivals) > 0; router.runTask() {
			if router.now >= router.lastTick+TickInterval {
				router.endTick(0, 32)
				router.lastTick = router.now
			}
		}
		possibleCount := min(int((duration-time.Duration(offeredCount)*batchedRefusalCost)/(startCost+finishCost-batchedRefusalCost)), offeredCount)
		if router.goodCount < possibleCount*97/100 {
			t.Errorf("load %.2f: %d good and %d late, expected 97%% of the %d that the processor allows", load, router.goodCount, router.lateCount, possibleCount)
		}
	}
}

func TestScatteredReadsReturnOnceTheRouterHasIdleTime(t *testing.T) {
	busyTime := time.Second
	admission := Admission{GetBusyTime: func() time.Duration { return busyTime }}
	runTicks := func(tickCount int, routerWait time.Duration) (limit int64) {
		for range tickCount {
			admission.Admit(routerWait)
			admission.endTick(scatterTarget/2, 32)
		}
		return admission.scattered.limit.Load()
	}
	if limit := runTicks(saturationMemoryTicks, readTarget); limit != queryWeight {
		t.Fatalf("the limit of a saturated router is %d, expected %d", limit, queryWeight)
	}
	busyTime = maxShortBacklog / 2
	if limit := runTicks(saturationMemoryTicks/4, saturatedWait); limit < 2*minAdmissionLimit {
		t.Errorf("the limit is %d after the router has had idle time, expected at least %d", limit, 2*minAdmissionLimit)
	}
}

func TestSaturatedRouterAllowsForTheReadsThatWaitForABatch(t *testing.T) {
	for interval, expected := range map[time.Duration]bool{0: false, longBatchInterval: true} {
		var admission Admission
		admission.reads.limit.Store(maxAdmissionLimit)
		admission.reads.addWeight(300 * queryWeight)
		admission.timePerWeight.Store(int64(100 * time.Microsecond / queryWeight))
		admission.batchInterval.Store(int64(interval))
		if actual := admission.Admit(5 * ms); actual != expected {
			t.Errorf("interval %v: Admit behind 30 ms of reads = %v, expected %v", interval, actual, expected)
		}
	}
}
