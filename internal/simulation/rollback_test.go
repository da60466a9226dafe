package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/membership/planner"
	"github.com/feeddb/feeddb/internal/shardmap"
)

// TestReactivatedPairLosesNoWrite removes a region's full replica and log replica while one is cut off.
// The other returns from an old disk, and the two acknowledge writes that no current member holds.
func TestReactivatedPairLosesNoWrite(t *testing.T) {
	for name, beforeHeal := range map[string]func(w *world, full, log *node){
		"heal": func(*world, *node, *node) {},
		"restart with the new map": func(w *world, full, log *node) {
			for _, node := range []*node{full, log} {
				node.process.run(func() { node.process.installMetadata(w.controller.metadata) })
			}
			w.runUntil(w.now + 6*time.Second)
			w.cutPower(full.region, time.Second)
		},
		"rejoin":                      func(w *world, full, log *node) { w.beginMove(full, log) },
		"rejoin with exchanged kinds": func(w *world, full, log *node) { w.beginMove(log, full) },
		"only the log replica survives": func(w *world, full, _ *node) {
			w.stopNode(full, true, time.Second)
			full.disk = newDisk(full)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				_, err := runWorld(seed, nil, func(w *world) {
					full, log := w.reactivatePair(seed%2 == 0)
					beforeHeal(w, full, log)
					w.heal()
					w.finishMove()
					w.awaitConvergence()
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func (w *world) reactivatePair(restoresFullReplica bool) (full, log *node) {
	w.scenario = scenario{shardCount: 1, retryWindow: time.Hour, segmentSize: 300, fetchSize: 200}
	full, log = w.addNode(0, 0), w.addNode(0, 1)
	nextFull, nextLog := w.addNode(0, 2), w.addNode(0, 3)
	w.startCluster(&shardmap.Map{Epoch: 1, Shards: []shardmap.Replicas{{
		Full: []shardmap.NodeID{full.ID, w.addNode(1, 0).ID, w.addNode(2, 0).ID}, Log: []shardmap.NodeID{log.ID, "", ""},
	}}})
	w.writeOps(full)
	restored, isolated := log, full
	if restoresFullReplica {
		restored, isolated = full, log
	}
	backup := restored.disk.clone()
	w.block(time.Hour, func(from, to endpoint) bool {
		return from == isolated.endpoint && to != restored.endpoint || to == isolated.endpoint && from != restored.endpoint
	})
	const moveDuration = 15 * time.Second
	reconnectAt := w.now + moveDuration
	w.block(moveDuration, func(from, to endpoint) bool { return from == isolated.endpoint || to == isolated.endpoint })
	w.beginMove(nextFull, nextLog)
	w.finishMove()

	w.stopNode(restored, true, time.Hour)
	restored.disk, w.hasReactivatedPair = backup, true
	isInPair := func(e endpoint) bool { return e == full.endpoint || e == log.endpoint }
	w.block(time.Hour, func(from, to endpoint) bool { return isInPair(from) != isInPair(to) })
	w.runUntil(reconnectAt)
	restored.start()
	if w.writeOps(full); len(w.history.unprovable) == 0 {
		w.failf("scenario", "the removed pair acknowledged no op")
	}
	return full, log
}

func (w *world) writeOps(origin *node) {
	w.runUntil(w.now + settlingTime)
	for range 10 {
		origin.process.run(func() { origin.process.submitOps([]*op{w.createOp(w.history.entities[0], 0)}, w.now) })
		w.runUntil(w.now + 200*time.Millisecond)
	}
}

// beginMove starts to replace the replicas of shard 0 in region 0.
func (w *world) beginMove(full, log *node) {
	next := *w.controller.shardMap
	next.Epoch++
	layout := next.Shards[0]
	fullIDs, logIDs := slices.Clone(layout.Full), slices.Clone(layout.Log)
	fullIDs[0], logIDs[0] = full.ID, log.ID
	layout, _ = layout.Begin(fullIDs, logIDs, next.Epoch)
	next.Shards = []shardmap.Replicas{layout}
	w.commitMap(&next)
}

func (w *world) finishMove() {
	for deadline := w.now + 14*time.Second; !planner.IsSettled(w.controller.shardMap); w.runUntil(w.now + controllerInterval) {
		if w.now > deadline {
			w.failf("convergence", "layout %+v is not settled", w.controller.shardMap.Shards[0])
		}
		for _, node := range w.nodes {
			if w.isInContact(node) {
				w.controller.reports[node.ID] = node.process.machine.Progress()
			}
		}
		next := *w.controller.shardMap
		next.Epoch++
		if layout, isChanged := next.Shards[0].Advance(0, w.controller.reports, func(shardmap.NodeID) bool { return false }, next.Epoch); isChanged {
			next.Shards = []shardmap.Replicas{layout}
			w.commitMap(&next)
		}
	}
}
