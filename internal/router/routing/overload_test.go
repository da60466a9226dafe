package routing

import (
	"fmt"
	"testing"
	"time"
)

func TestOverloadKeepsGoodput(t *testing.T) {
	const capacity, duration = 2000, 5
	compareWithPolicies(t, func(policy Policy) outcomes {
		m := newModel(t, 1, threeNodes, farRoundTrips)
		m.policy, m.serviceTime = policy, time.Second/capacity
		result := m.runQueries(2*capacity, duration*time.Second)
		m.runQueries(0.7*capacity, time.Second)
		if after := m.runQueries(0.7*capacity, time.Second); after.complete != after.queries {
			t.Errorf("one second after the overload: %v; expected all to be complete", after)
		}
		return result
	}, func(result outcomes) bool {
		return result.complete >= 0.9*capacity*duration
	}, map[string]Policy{"no admission": {NoAdmission: true}})
}

func TestWritersAreSlowedOnlyWhileReadsAreCongested(t *testing.T) {
	if err := checkPacing(t, time.Second); err != nil {
		t.Error(err)
	}
}

// checkPacing checks the admitted writes beside reads. It returns an error unless pacing ends within releaseTimeout of the last read.
func checkPacing(t *testing.T, releaseTimeout time.Duration) error {
	const batchBytes, usualRate = 10_000, 200
	var pacer WritePacer
	now := time.Unix(1e9, 0)
	offerBatches := func(rate int, readRate float64, delay, duration time.Duration) (admittedRate float64) {
		admittedCount := 0
		for elapsed := time.Duration(0); elapsed < duration; elapsed, now = elapsed+ms, now.Add(ms) {
			if elapsed%TickInterval == 0 {
				pacer.adjustRate(TickInterval, readRate*TickInterval.Seconds(), delay)
			}
			for float64(admittedCount) < float64(rate)*elapsed.Seconds() && pacer.Admit(batchBytes, now) == 0 {
				admittedCount++
			}
		}
		return float64(admittedCount) / duration.Seconds()
	}
	for _, step := range []struct {
		factor           int
		readRate         float64
		delay, duration  time.Duration
		minimum, maximum float64 // The admitted multiple of usualRate.
	}{
		{1, 100, 0, 20 * time.Second, 0.99, 1},
		{25, 100, readTarget, 2 * time.Second, 0.9, 1.3},
		{25, 100, 0, 3 * time.Second, 24.5, 25},
	} {
		if admitted := offerBatches(step.factor*usualRate, step.readRate, step.delay, step.duration) / usualRate; admitted < step.minimum || admitted > step.maximum {
			t.Errorf("step %+v admitted %.2f times the usual rate", step, admitted)
		}
	}
	if admitted := offerBatches(500*usualRate, 0, 0, releaseTimeout) / usualRate; admitted < 490 || admitted > 500 {
		return fmt.Errorf("%v without reads admitted %.2f times the usual rate, expected 490 to 500", releaseTimeout, admitted)
	}
	return nil
}

// Writers never stop asking, and calls wait as in a single queue that the writes fill at saturationRate.
func TestWritersStayBelowSaturation(t *testing.T) {
	const saturationRate = 30e6
	for _, idleDelay := range []time.Duration{ms, 3 * ms, 10 * ms} {
		var pacer WritePacer
		peakRate := 0.0
		for tick := range 800 {
			pacer.hasDelayed = tick >= 200
			pacer.adjustRate(TickInterval, 5000*TickInterval.Seconds(), scaleDuration(idleDelay, 1/max(1-pacer.rate/saturationRate, 0.01)))
			peakRate = max(peakRate, pacer.rate)
		}
		if pacer.rate < 0.3*saturationRate || peakRate > 0.85*saturationRate {
			t.Errorf("idle delay %v: rate %.0f with a peak of %.0f, expected 30%% to 85%% of %.0f", idleDelay, pacer.rate, peakRate, saturationRate)
		}
	}
}

// saturatedRouter models a router whose own thread is the bottleneck. Requests wait for it in their sockets.
type saturatedRouter struct {
	Admission
	ignoresSocketDelay     bool
	arrival, now, lastTick time.Duration
	finishTimes            []time.Duration // Of the reads in progress.
}

const (
	answerCost, refusalCost = 100 * time.Microsecond, 5 * time.Microsecond
	routerCapacity          = int(time.Second / answerCost)
	storageLatency          = 5 * ms
)

// offerQueries runs one second, and counts the queries that were answered in time and those that were admitted in vain.
func (r *saturatedRouter) offerQueries(rate int) (goodCount, lateCount int) {
	for range rate {
		r.arrival += time.Second / time.Duration(rate)
		for r.now = max(r.now, r.arrival); len(r.finishTimes) > 0 && r.finishTimes[0] <= r.now; r.finishTimes = r.finishTimes[1:] {
			r.endRead(queryWeight, true)
		}
		if r.lastTick == 0 || r.now >= r.lastTick+TickInterval {
			r.endTick(0, 1)
			r.lastTick = r.now
		}
		if !r.ignoresSocketDelay && !r.Admit(r.now-r.arrival) {
			r.now += refusalCost
			continue
		}
		r.beginRead(queryTimeout)
		r.now += answerCost
		r.finishTimes = append(r.finishTimes, r.now+storageLatency)
		if r.now+storageLatency-r.arrival <= queryTimeout {
			goodCount++
		} else {
			lateCount++
		}
	}
	return goodCount, lateCount
}

func TestSaturatedRouterKeepsGoodput(t *testing.T) {
	for _, ignoresSocketDelay := range []bool{false, true} {
		router := &saturatedRouter{ignoresSocketDelay: ignoresSocketDelay}
		goodCount, lateCount := router.offerQueries(2 * routerCapacity)
		router.offerQueries(routerCapacity * 9 / 10)
		laterGoodCount, _ := router.offerQueries(routerCapacity * 9 / 10)
		if isAcceptable := min(goodCount, laterGoodCount) >= routerCapacity*9/10 && lateCount == 0; isAcceptable == ignoresSocketDelay {
			t.Errorf("ignoresSocketDelay %t: %d good and %d late in the overload, %d good afterwards", ignoresSocketDelay, goodCount, lateCount, laterGoodCount)
		}
	}
}

func TestBacklogOfPausedRouterIsRefused(t *testing.T) {
	const rate, maxOverdueCount = routerCapacity * 7 / 10, 32
	router := new(saturatedRouter)
	router.offerQueries(rate)
	router.now += 500 * ms
	if goodCount, lateCount := router.offerQueries(rate); goodCount < rate*48/100 || lateCount > maxOverdueCount {
		t.Errorf("%d good and %d late, expected nearly %d and at most %d", goodCount, lateCount, rate/2, maxOverdueCount)
	}
}

func TestWritersShareIgnoresPeaksOfThroughput(t *testing.T) {
	const readsPerTick = 200
	var pacer WritePacer
	for tick := range 100 {
		pacer.adjustRate(TickInterval, float64(tick%2*2*readsPerTick), 0)
	}
	if ratio := pacer.readRate * TickInterval.Seconds() / readsPerTick; ratio < 0.9 || ratio > 1.1 {
		t.Errorf("readRate is %.2f times the mean rate, expected 0.9 to 1.1", ratio)
	}
}
