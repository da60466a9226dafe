package simulation

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// startWithLogReplicas starts one shard whose first region has logCount log replicas among three machines.
func (w *world) startWithLogReplicas(logCount int) (region []*node) {
	w.scenario = scenario{shardCount: 1, retryWindow: time.Hour, segmentSize: 1 << 30, fetchSize: 1 << 20}
	region = []*node{w.addNode(0, 0), w.addNode(0, 1), w.addNode(0, 2)}
	layout := &shardmap.Map{Epoch: 1, Shards: []shardmap.Replicas{{
		Full: []shardmap.NodeID{region[0].ID, w.addNode(1, 0).ID, w.addNode(2, 0).ID}, Log: []shardmap.NodeID{region[1].ID, "", "", region[2].ID}[:2+logCount],
	}}}
	for _, node := range w.nodes {
		layout.Nodes = append(layout.Nodes, shardmap.Node{ID: node.ID})
	}
	w.startCluster(layout)
	w.runUntil(settlingTime)
	return region
}

func TestSecondLogReplicaAllowsWritesAndAddsAWayToBeStale(t *testing.T) {
	for logCount := 1; logCount <= 2; logCount++ {
		runScript(t, func(w *world) {
			region := w.startWithLogReplicas(logCount)
			startCount := w.eventCount
			for range 1000 {
				w.submitAndRequireAcknowledgement(region[0], 0, w.createOp(w.history.entities[0], 0))
			}
			t.Logf("%d log replicas: %d events for 1,000 writes", logCount, w.eventCount-startCount)
			w.isolateRegion(0)
			w.stopNode(region[1], false, time.Hour)
			w.runUntil(w.now + settlingTime)
			submitted := w.createOp(w.history.entities[0], 0)
			if w.submitAndWait(region[0], 0, submitted); (submitted.token != 0) != (logCount == 2) {
				t.Errorf("%d log replicas: token = %d in a split", logCount, submitted.token)
			}
		})
		runScript(t, func(w *world) {
			region := w.startWithLogReplicas(logCount)
			w.stopNode(region[0], false, time.Hour)
			w.stopNode(region[2], false, time.Second)
			w.runUntil(w.now + 20*time.Second)
			remote := w.findNode("b0").process
			if isStale := remote.freshness.Evaluate(remote.getUptime()).MaxLag > promisedLag; isStale != (logCount == 2) {
				t.Errorf("%d log replicas: isStale = %t after the full replica died and the third machine restarted", logCount, isStale)
			}
		})
	}
}
