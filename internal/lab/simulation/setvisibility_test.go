package simulation

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// measureMinTotalAfterReset increments a counter on c0, sets it to 0 on a0 with that token, and returns the lowest total that b0 shows.
func measureMinTotalAfterReset(t *testing.T, isLinkCut bool) (minTotal int64) {
	_, err := runWorld(1, nil, func(w *world) {
		origin, _, _, _ := w.startOneShard(time.Hour)
		const ab, ac, bc = 3 * time.Millisecond, 6 * time.Millisecond, 8 * time.Millisecond
		w.network.latencies = [regionCount][regionCount]time.Duration{{0, ab, ac}, {ab, 0, bc}, {ac, bc, 0}}
		observer, remote, target := w.findNode("b0"), w.findNode("c0"), w.history.entities[0]
		w.runUntil(settlingTime)
		if isLinkCut {
			w.block(time.Hour, func(from, to endpoint) bool { return from == remote.endpoint && to == observer.endpoint })
		}
		waitForAcknowledgement := func(submitted *op) {
			for deadline := w.now + writeTimeout; submitted.token == 0; w.runUntil(w.now + time.Millisecond) {
				if minTotal = min(minTotal, observer.getTotal(target)); w.now > deadline {
					w.failf("scenario", "op %d is not acknowledged", submitted.index)
				}
			}
		}
		for range 20 {
			increment := w.createOp(target, 0)
			remote.process.run(func() { remote.process.submitOps([]*op{increment}, w.now) })
			waitForAcknowledgement(increment)
			reset := w.createOp(target, increment.token)
			origin.process.submitCounterReset(t, reset)
			waitForAcknowledgement(reset)
		}
	})
	assertion.RequireNoError(t, err)
	return minTotal
}

func TestCounterSetReachesAThirdRegionAfterTheIncrementOfItsToken(t *testing.T) {
	if minTotal := measureMinTotalAfterReset(t, false); minTotal < 0 {
		t.Errorf("minTotal = %d, expected 0", minTotal)
	}
}
