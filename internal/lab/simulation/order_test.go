package simulation

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
)

// runScript runs script with several seeds, and checks the state after a heal.
func runScript(t *testing.T, script func(w *world)) {
	t.Helper()
	for seed := range uint64(4) {
		_, err := runWorld(seed, nil, func(w *world) {
			script(w)
			w.healAndConverge()
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// submitAndWait returns once origin has acknowledged the last of ops, or after writeTimeout.
func (w *world) submitAndWait(origin *node, after hlc.Timestamp, ops ...*op) {
	origin.process.run(func() { origin.process.submitAttempt(ops, after, w.now) })
	for deadline := w.now + writeTimeout + w.extraWriteTimeout; ops[len(ops)-1].token == 0 && w.now < deadline; {
		w.runUntil(w.now + time.Millisecond)
	}
}

func (w *world) submitAndRequireAcknowledgement(origin *node, after hlc.Timestamp, ops ...*op) {
	w.submitAndWait(origin, after, ops...)
	if last := ops[len(ops)-1]; last.token == 0 {
		w.failf("scenario", "%s has not acknowledged op %d", origin.ID, last.index)
	}
}

func (w *world) createOrderedOps() (first, second *op) {
	target := w.history.addEntity()
	first, second = w.createOp(target, 0), w.createOp(target, 0)
	second.predecessors = []*op{first}
	return first, second
}

func (w *world) isolateNode(isolated *node) {
	w.block(time.Hour, func(from, to endpoint) bool { return from == isolated.endpoint || to == isolated.endpoint })
}

func (w *world) isolateRegion(region int) {
	w.block(time.Hour, func(from, to endpoint) bool { return (from.region == region) != (to.region == region) })
}

func TestRebatchedResendKeepsOrder(t *testing.T) {
	for _, name := range []string{"both ops are resent", "the first op is resent", "the origin is replaced"} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(w *world) {
				origin, _, spareFull, spareLog := w.startOneShard(time.Hour)
				w.runUntil(settlingTime)
				w.isolateNode(origin)
				first, second := w.createOrderedOps()
				w.submitAndWait(origin, 0, first, second)
				if name == "the origin is replaced" {
					w.beginMove(spareFull, spareLog)
					w.advanceMapUntil(isMoveFinished)
				}
				w.runUntil(w.now + 10*time.Second)
				w.submitAndRequireAcknowledgement(w.findNode("b0"), 0, w.createOp(w.history.entities[0], 0), first)
				if name == "both ops are resent" {
					w.submitAndRequireAcknowledgement(w.findNode("b0"), first.token, second)
				}
			})
		})
	}
}

func TestResendAfterLongSplitKeepsOrder(t *testing.T) {
	runScript(t, func(w *world) {
		isolated, _, _, _ := w.startOneShard(5 * time.Second)
		w.runUntil(settlingTime)
		w.isolateRegion(isolated.region)
		first, second := w.createOrderedOps()
		first.clockOffset = time.Minute
		w.submitAndRequireAcknowledgement(w.findNode("b0"), 0, first, second)
		w.runUntil(w.now + 20*time.Second)
		w.submitAndRequireAcknowledgement(isolated, 0, first, w.createOp(w.history.entities[0], 0))
	})
}

func TestResendWithoutTokenKeepsOrder(t *testing.T) {
	runScript(t, func(w *world) {
		isolated, _, _, _ := w.startOneShard(time.Hour)
		w.runUntil(settlingTime)
		w.isolateRegion(isolated.region)
		w.runUntil(w.now + settlingTime)
		first, second := w.createOrderedOps()
		origin := w.findNode("b0")
		token := hlc.FromTime(origin.process.machine.CorrectedTime(origin.process.getUptime()).Add(500 * time.Millisecond))
		w.submitAndRequireAcknowledgement(origin, token, first, second)
		w.submitAndRequireAcknowledgement(isolated, 0, second, w.createOp(w.history.entities[0], 0))
	})
}

func TestRestartedOriginWaitsForUnheardPeers(t *testing.T) {
	runScript(t, func(w *world) {
		isolated, _, _, _ := w.startOneShard(time.Hour)
		w.runUntil(settlingTime)
		w.isolateRegion(isolated.region)
		origin := w.findNode("b0")
		w.restartOnDisk(origin, origin.disk)
		w.extraWriteTimeout = 2 * time.Second
		w.runUntil(w.now + 10*time.Second)
		first, second := w.createOrderedOps()
		token := hlc.FromTime(origin.process.machine.CorrectedTime(origin.process.getUptime()).Add(700 * time.Millisecond))
		w.submitAndRequireAcknowledgement(origin, token, first, second)
		w.submitAndRequireAcknowledgement(isolated, 0, second, w.createOp(w.history.entities[0], 0))
	})
}

func TestRestartedRegionWithSkewKeepsOrder(t *testing.T) {
	for _, skew := range []time.Duration{-500 * time.Millisecond, 500 * time.Millisecond} {
		runScript(t, func(w *world) {
			isolated, partner, _, _ := w.startOneShard(time.Hour)
			w.extraWriteTimeout = 2 * time.Second
			for _, node := range w.nodes {
				node.clockOffset = 0
			}
			w.runUntil(settlingTime)
			w.isolateRegion(isolated.region)
			for _, node := range []*node{isolated, partner} {
				node.clockOffset = skew
				w.restartOnDisk(node, node.disk)
			}
			w.runUntil(w.now + 10*time.Second)
			fast, slow := w.findNode("b0"), isolated
			if skew > 0 {
				fast, slow = slow, fast
			}
			first, second := w.createOrderedOps()
			w.submitAndRequireAcknowledgement(fast, 0, first, second)
			w.submitAndRequireAcknowledgement(slow, 0, second, w.createOp(w.history.entities[0], 0))
		})
	}
}

func TestResendAfterRestartInLongSplitKeepsOrder(t *testing.T) {
	runScript(t, func(w *world) {
		isolated, _, _, _ := w.startOneShard(5 * time.Second)
		w.runUntil(settlingTime)
		w.isolateRegion(isolated.region)
		first, second := w.createOrderedOps()
		first.clockOffset = time.Minute
		w.submitAndRequireAcknowledgement(w.findNode("b0"), 0, first, second)
		w.runUntil(w.now + 20*time.Second)
		w.restartOnDisk(isolated, isolated.disk)
		w.runUntil(w.now + 10*time.Second)
		w.hasReconfigured = false // Otherwise the order check exempts a late copy.
		w.submitAndRequireAcknowledgement(isolated, 0, first, w.createOp(w.history.entities[0], 0))
	})
}

func TestResendAfterUndoneClockStepKeepsOrder(t *testing.T) {
	runScript(t, func(w *world) {
		isolated, _, _, _ := w.startOneShard(time.Hour)
		setClocks := func(offset, duration time.Duration) {
			for _, node := range w.nodes {
				node.clockOffset = offset
			}
			w.runUntil(w.now + duration)
		}
		setClocks(0, settlingTime)
		setClocks(-time.Minute, 25*time.Second)
		w.isolateRegion(isolated.region)
		first, second := w.createOrderedOps()
		w.submitAndRequireAcknowledgement(isolated, 0, first, second)
		setClocks(0, 15*time.Second)
		w.submitAndRequireAcknowledgement(w.findNode("b0"), 0, first, w.createOp(w.history.entities[0], 0))
	})
}

func TestExtendedWorkload(t *testing.T) {
	var seeds []uint64
	for offset := range uint64(100) {
		seeds = append(seeds, firstExtendedSeed+offset)
	}
	runSeeds(t, seeds)
}
