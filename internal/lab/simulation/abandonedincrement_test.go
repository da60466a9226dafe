package simulation

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
)

func TestCounterSetCancelsAbandonedIncrementThatExpiresAtItsToken(t *testing.T) {
	const latency = 75 * time.Millisecond
	for name, testCase := range map[string]struct {
		// expiryDelay and incrementDelay start when the set reaches node a0.
		expiryDelay, incrementDelay time.Duration
		isSplit                     bool
	}{
		"after the peer's answer":            {expiryDelay: 700 * time.Millisecond, incrementDelay: latency + 20*time.Millisecond},
		"uncommitted at the peer's answer":   {expiryDelay: 700 * time.Millisecond, incrementDelay: latency - 5*time.Millisecond},
		"token is due within the round trip": {expiryDelay: hlc.MaxTokenAdvance + latency, incrementDelay: latency + 20*time.Millisecond},
		"uncommitted at the isolated origin": {expiryDelay: 700 * time.Millisecond, isSplit: true},
	} {
		_, err := runWorld(1, nil, func(w *world) {
			origin, _, _, _ := w.startOneShard(time.Hour)
			w.network.latencies = [regionCount][regionCount]time.Duration{{0, 0, latency}, {0, 0, latency}, {latency, latency, 0}}
			incrementOrigin, target := w.findNode("c0"), w.history.entities[0]
			w.runUntil(settlingTime)
			if testCase.isSplit {
				incrementOrigin = origin
				w.isolateRegion(origin.region)
				w.runUntil(w.now + time.Second)
			}
			expiry := origin.process.machine.CorrectedTime(origin.process.getUptime()).Add(testCase.expiryDelay)
			increment, reset := w.createOp(target, 0), w.createOp(target, hlc.FromTime(expiry))
			increment.expiresAt = expiry.UnixMilli()
			w.schedule(testCase.incrementDelay, func() {
				p := incrementOrigin.process
				p.run(func() { p.submitOps([]*op{increment}, w.now) })
			})
			w.runUntil(w.now + time.Microsecond)
			for attempt := 0; attempt < 2 && reset.token == 0; attempt++ { // A router repeats a write whose token is not due.
				origin.process.submitCounterReset(t, reset)
				w.runUntil(w.now + promisedLag)
			}
			if total := origin.getTotal(target); total != 0 || reset.token == 0 {
				w.failf("counter", "total = %d and token = %d after a set to 0", total, reset.token)
			}
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
