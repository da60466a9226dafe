package replication

import (
	"io"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

var snapshotVector = stream.Vector{{Origin: 7, Sequence: 1}}

// startDownloads returns two nodes of which b, which has served before, is downloading every shard from a.
// The third member is unreachable, so b cannot prove a shard current by itself.
func startDownloads(t *testing.T, shardCount int) *twoNodes {
	return startDownloadsWithMembers(t, shardCount, "a", "b", "c")
}

func startDownloadsWithMembers(t *testing.T, shardCount int, members ...shardmap.NodeID) *twoNodes {
	nodes := &twoNodes{machines: [2]*Machine{newTestMachine("a"), newTestMachine("b")}}
	layouts := slices.Repeat([]shardmap.Replicas{{Full: members}}, shardCount)
	for _, machine := range nodes.machines {
		machine.Configure(&shardmap.Map{Epoch: 1, Shards: layouts}, 0)
		for _, replica := range machine.replicas {
			replica.isInitialized = true
		}
	}
	nodes.runTicks(startupGraceTicks + 1)
	for id := range shard.ID(shardCount) {
		assertion.RequireNoError(t, nodes.machines[0].Restore(nodes.now, &Snapshot{Shard: id, Vector: snapshotVector}, 0))
	}
	nodes.runTicks(shardCount + 2*ticksPerHeartbeat) // A tick executes one batch.
	if len(nodes.downloads) != shardCount {
		t.Fatalf("download count = %d, expected %d", len(nodes.downloads), shardCount)
	}
	return nodes
}

func (n *twoNodes) finishDownloads() {
	for _, snapshot := range n.downloads {
		snapshot.Vector, snapshot.Data = snapshotVector, io.NopCloser(nil)
		n.machines[1].FinishDownload(n.now, snapshot)
	}
}

func TestFetchedEntriesWaitForAtMostOneInstallation(t *testing.T) {
	nodes := startDownloads(t, maxSnapshots)
	nodes.finishDownloads()
	machine := nodes.machines[1]
	installation := machine.TakeBatch(PipelineBulk)
	for index := range maxSnapshots {
		if installation == nil || len(installation.Installs) != 1 {
			t.Fatalf("batch %d = %+v, expected one installation", index, installation)
		}
		machine.Commit(nodes.now, installation)
		var runs []Run
		if index > 0 { // Shard 0 is installed.
			runs = []Run{{origin: snapshotVector[0].Origin, after: uint64(index), count: 1, data: appendEntry(nil, 1, []byte("payload"))}}
		}
		machine.FinishFetch(nodes.now, &Fetch{Pipeline: PipelineBulk, peer: machine.peers[0], epoch: 1}, runs)
		machine.pipelines[PipelineBulk].hasTasks = true // As after another download.
		fetched := machine.TakeBatch(PipelineBulk)
		if len(fetched.Runs) != len(runs) || len(fetched.Installs) != 0 {
			t.Fatalf("batch during installation %d = %+v, expected %d runs and no installation", index, fetched, len(runs))
		}
		machine.Commit(nodes.now, fetched)
		machine.FinishBatch(nodes.now, installation)
		machine.FinishBatch(nodes.now, fetched)
		installation = machine.TakeBatch(PipelineBulk)
	}
}

func TestStartingReplicaServesOnlyWithProofAfterInstallation(t *testing.T) {
	for _, testCase := range []struct {
		queuedTicks     int
		hasMissingWrite bool
	}{{10, true}, {60, true}, {60, false}} {
		nodes := startDownloads(t, 1)
		nodes.finishDownloads()
		if testCase.hasMissingWrite { // Node b discards the pushed entry, and nothing serves its fetch.
			nodes.machines[0].Submit(nodes.now, &Write{Ops: []Op{{Payload: []byte("payload")}}, SentAt: nodes.now, TimeLeft: StaleAfter})
		}
		pipeline, replica := &nodes.machines[1].pipelines[PipelineBulk], nodes.machines[1].replicas[0]
		pipeline.isLogging, replica.currentAsOf = true, nodes.now // The snapshot holds every write up to now.
		nodes.runTicks(testCase.queuedTicks)
		pipeline.isLogging = false
		nodes.runTicks(1)
		replica.isServing = false // As after a restart.
		nodes.runTicks(3 * ticksPerHeartbeat)
		if replica.snapshot != nil || replica.isServing == testCase.hasMissingWrite {
			t.Errorf("%+v: isServing = %t with snapshot %v, expected %t with none", testCase, replica.isServing, replica.snapshot, !testCase.hasMissingWrite)
		}
	}
}
