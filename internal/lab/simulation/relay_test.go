package simulation

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestCounterSetWithoutTokenFollowsConcurrentIncrements(t *testing.T) {
	for _, scale := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
		_, err := runWorld(1, nil, func(w *world) {
			origin, _, _, _ := w.startOneShard(time.Hour)
			ab, ac, bc := 3*scale, 6*scale, 8*scale
			w.network.latencies = [regionCount][regionCount]time.Duration{{0, ab, ac}, {ab, 0, bc}, {ac, bc, 0}}
			observer, remote, target := w.findNode("b0"), w.findNode("c0"), w.history.entities[0]
			w.runUntil(settlingTime)
			var resets []*op
			for step := range 600 {
				if step%7 == 0 {
					increment := w.createOp(target, 0)
					remote.process.run(func() { remote.process.submitOps([]*op{increment}, w.now) })
				}
				if step%31 == 0 {
					resets = append(resets, w.createOp(target, 0))
					origin.process.submitCounterReset(t, resets[len(resets)-1])
				}
				if w.runUntil(w.now + time.Millisecond); observer.getTotal(target) < 0 {
					w.failf("counter", "scale %v, step %d: total = %d, expected at least 0", scale, step, observer.getTotal(target))
				}
			}
			w.runUntil(w.now + time.Second)
			for _, reset := range resets {
				if reset.token == 0 {
					w.failf("counter", "scale %v: op %d is not acknowledged after one attempt", scale, reset.index)
				}
			}
			if actual, expected := observer.getTotal(target), origin.getTotal(target); actual != expected {
				w.failf("counter", "scale %v: total = %d on %s, expected %d", scale, actual, observer.ID, expected)
			}
		})
		assertion.RequireNoError(t, err)
	}
}

func TestCounterSetFollowsIncrementsDespiteACutLink(t *testing.T) {
	if minTotal := measureMinTotalAfterReset(t, true); minTotal < 0 {
		t.Errorf("minTotal = %d, expected 0", minTotal)
	}
}
