package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// TestForcedReplacementKeepsEntriesAfterAGap loses both copies of the start of a stream, whose end is on a log replica.
// That end must be merged, although it is older than the retry window by then. In half of the runs the
// replaced node has also run on an empty disk before.
func TestForcedReplacementKeepsEntriesAfterAGap(t *testing.T) {
	for seed := range uint64(4) {
		result, err := runWorld(seed, nil, func(w *world) {
			w.scenario = scenario{shardCount: 1, retryWindow: time.Second, segmentSize: 300, fetchSize: 200}
			var members []shardmap.Node
			for index := range 2 * regionCount {
				members = append(members, w.addNode(index/2, index%2).Node)
			}
			dead, erased, behind, successor := w.findNode("a0"), w.findNode("b0"), w.findNode("c0"), w.addNode(0, 2)
			w.startCluster(w.createFirstMap(members))
			w.scenario.hasMembership = true // Set after the start, so that there is no automatic rebuild.
			w.runUntil(settlingTime)
			w.block(20*time.Second, func(from, to endpoint) bool { return from == behind.endpoint || to == behind.endpoint })
			w.writeOps(erased)
			lostCount := len(w.history.ops)
			w.stopNode(dead, true, time.Hour)
			w.writeOps(erased)
			w.stopNode(erased, true, time.Second)
			erased.disk = newDisk(erased)
			if seed%2 == 0 {
				dead.disk = newDisk(dead)
				dead.start()
			}
			w.runUntil(w.now + 15*time.Second)
			w.stopNode(dead, true, time.Hour)
			w.replaceByForce(outage{down: []*node{dead}, successors: []*node{successor}, partner: erased})
			w.heal()
			w.awaitConvergence()
			applied := behind.process.store.Applied(0)
			if slices.ContainsFunc(w.history.ops, func(op *op) bool { return op.isIn(applied) != (op.index >= lostCount) }) {
				w.failf("durability", "positions %v do not hold exactly the ops from index %d", applied, lostCount)
			}
		})
		if err != nil || result.Counts["salvage"] == 0 {
			t.Errorf("seed %d: error %v after %d salvages, expected none after some", seed, err, result.Counts["salvage"])
		}
	}
}
