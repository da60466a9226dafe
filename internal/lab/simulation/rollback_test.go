package simulation

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// TestReactivatedPairLosesNoWrite removes a region's full replica and log replica while one is cut off.
// The other returns from an old disk, and the two acknowledge writes that no current member holds.
// In half of the runs the split outlasts the retry window.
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
					full, log := w.reactivatePair(seed%2 == 0, [...]time.Duration{time.Hour, time.Second}[seed/2%2])
					beforeHeal(w, full, log)
					w.healAndConverge()
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
}

// TestDrainedPairKeepsWhatItCannotMerge also drains the pair's nodes, so that the members reclaim identities during the split.
func TestDrainedPairKeepsWhatItCannotMerge(t *testing.T) {
	const retryWindow = 20 * time.Second
	for seed := range uint64(8) {
		_, err := runWorld(seed, nil, func(w *world) {
			full, log := w.reactivatePair(seed%2 == 0, retryWindow)
			next := *w.controller.shardMap
			next.Epoch++
			next.Nodes = slices.DeleteFunc(slices.Clone(next.Nodes), func(node shardmap.Node) bool { return node.ID == full.ID || node.ID == log.ID })
			w.commitMap(&next)
			w.advanceMapUntil(isReclaiming)
			expiredCount := len(w.history.unprovable)
			w.runUntil(w.now + 2*retryWindow)
			w.writeOps(full)
			w.runUntil(w.now + writeTimeout) // A restarted node delays its acknowledgements.
			w.healAndConverge()
			if totalCount := len(w.history.unprovable); expiredCount != 10 || totalCount < 20 {
				w.failf("scenario", "the removed pair acknowledged %d expired ops and %d in total, expected 10 and at least 20", expiredCount, totalCount)
			}
			applied := w.findNode(next.Shards[0].Full[0]).process.store.Applied(0)
			for index, op := range w.history.unprovable[:2*expiredCount] {
				isExpired, isResent := index < expiredCount, index == expiredCount-1
				if op.isUnmerged != isExpired || op.isIn(applied) != (isResent || !isExpired) {
					w.failf("durability", "op %d: expired=%t, in a file=%t, merged=%t", op.index, isExpired, op.isUnmerged, op.isIn(applied))
				}
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestRemovedReplicaReleasesNoDelayedAcknowledgement(t *testing.T) {
	runScript(t, func(w *world) {
		full, log := w.reactivatePair(true, time.Hour)
		w.writeOps(full)
		if last := w.history.ops[len(w.history.ops)-1]; last.token != 0 || last.durableNodes != 1<<full.index|1<<log.index {
			w.failf("scenario", "op %d has token %d and durableNodes %b at the heal, expected a pending acknowledgement", last.index, last.token, last.durableNodes)
		}
	})
}

// TestDeadNodeIsReplacedAfterItsPartnerRestarts moves a shard that has no freshness proof until the move ends.
func TestDeadNodeIsReplacedAfterItsPartnerRestarts(t *testing.T) {
	_, err := runWorld(1, nil, func(w *world) {
		dead, _, nextFull, nextLog := w.startOneShard(time.Hour)
		w.writeOps(dead)
		w.stopNode(dead, true, time.Hour)
		w.stopNode(w.findNode("b0"), true, time.Second)
		w.runUntil(w.now + 2*promisedLag)
		next := *w.controller.shardMap
		next.Epoch, next.Nodes = next.Epoch+1, slices.Clone(next.Nodes)
		next.Nodes[dead.index].IsDead, next.Nodes[dead.index].Loss = true, &shardmap.AcceptedLoss{}
		w.commitMap(&next)
		w.beginMove(nextFull, nextLog)
		w.advanceMapUntil(isMoveFinished)
		w.runUntil(w.now + settlingTime)
		if coverage := nextFull.process.getCoverage(); coverage.Serving.IsEmpty() || !coverage.Stale.IsEmpty() {
			w.failf("availability", "%s is not current after it replaced %s", nextFull.ID, dead.ID)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func isReclaiming(layout *shardmap.Map) bool {
	return isMoveFinished(layout) && planner.ListUnreclaimedShards(layout).IsEmpty()
}

func isMoveFinished(layout *shardmap.Map) bool { return planner.ListMovingShards(layout).IsEmpty() }

func (w *world) healAndConverge() {
	w.heal()
	w.advanceMapUntil(isReclaiming)
	w.awaitConvergence()
}

// startOneShard starts a shard on full and log in region 0, which also has two spare nodes, and on one node in each other region.
func (w *world) startOneShard(retryWindow time.Duration) (full, log, spareFull, spareLog *node) {
	w.scenario = scenario{shardCount: 1, retryWindow: retryWindow, segmentSize: 300, fetchSize: 200}
	full, log, spareFull, spareLog = w.addNode(0, 0), w.addNode(0, 1), w.addNode(0, 2), w.addNode(0, 3)
	first := &shardmap.Map{Epoch: 1, Shards: []shardmap.Replicas{{
		Full: []shardmap.NodeID{full.ID, w.addNode(1, 0).ID, w.addNode(2, 0).ID}, Log: []shardmap.NodeID{log.ID, "", ""},
	}}}
	for _, node := range w.nodes {
		first.Nodes = append(first.Nodes, shardmap.Node{ID: node.ID})
	}
	w.startCluster(first)
	return full, log, spareFull, spareLog
}

func (w *world) reactivatePair(restoresFullReplica bool, retryWindow time.Duration) (full, log *node) {
	full, log, nextFull, nextLog := w.startOneShard(retryWindow)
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
	w.advanceMapUntil(isMoveFinished)

	w.stopNode(restored, true, time.Hour)
	restored.disk, w.hasReactivatedPair = backup, true
	isInPair := func(e endpoint) bool { return e == full.endpoint || e == log.endpoint }
	w.block(time.Hour, func(from, to endpoint) bool { return isInPair(from) != isInPair(to) })
	w.runUntil(reconnectAt)
	restored.start()
	w.writeOps(full)
	w.runUntil(w.now + writeTimeout) // A restarted node delays its acknowledgements.
	if len(w.history.unprovable) == 0 {
		w.failf("scenario", "the removed pair acknowledged no op")
	}
	// The last op also reaches the members, and must count once.
	nextFull.process.run(func() { nextFull.process.submitOps(w.history.ops[len(w.history.ops)-1:], w.now) })
	w.runUntil(w.now + 10*time.Second)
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

// advanceMapUntil performs the controller's steps for shard 0.
func (w *world) advanceMapUntil(isFinished func(*shardmap.Map) bool) {
	for deadline := w.now + 14*time.Second; !isFinished(w.controller.shardMap); w.runUntil(w.now + controllerInterval) {
		if w.now > deadline {
			w.failf("convergence", "layout %+v is not settled", w.controller.shardMap.Shards[0])
		}
		w.advanceMap()
	}
}

// advanceMap performs the steps for shard 0 that the nodes' reports allow now.
func (w *world) advanceMap() {
	for _, node := range w.nodes {
		if w.isInContact(node) {
			w.controller.reports[node.ID] = node.process.machine.Progress()
		}
	}
	next := *w.controller.shardMap
	next.Epoch++
	hasLeft := func(id shardmap.NodeID) bool { return w.controller.drainedNodes&(1<<w.findNode(id).index) != 0 }
	layout, _ := next.Shards[0].Advance(0, w.controller.reports, &next)
	layout = layout.ReleaseFormerPairs(0, w.controller.reports, hasLeft, next.Epoch)
	if !reflect.DeepEqual(layout, next.Shards[0]) {
		next.Shards = []shardmap.Replicas{layout}
		w.commitMap(&next)
	}
}
