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
		for _, replica := range machine.replicas.all {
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

func TestSnapshotsAreInstalledOneAtATime(t *testing.T) {
	nodes := startDownloads(t, maxSnapshots)
	nodes.finishDownloads()
	machine := nodes.machines[1]
	for index := range maxSnapshots {
		installation := machine.TakeBatch(PipelineMaintenance)
		if installation == nil || len(installation.Installs) != 1 {
			t.Fatalf("batch %d = %+v, expected one installation", index, installation)
		}
		machine.Commit(nodes.now, installation)
		machine.pipelines.scheduleTasks() // As after another download.
		next := machine.TakeBatch(PipelineMaintenance)
		if len(next.Installs) != 0 {
			t.Fatalf("batch during installation %d = %+v, expected no installation", index, next)
		}
		machine.Commit(nodes.now, next)
		machine.FinishBatch(nodes.now, installation)
		machine.FinishBatch(nodes.now, next)
	}
}

func TestServingShardStaysCurrentDuringAnInstallation(t *testing.T) {
	const installationTicks = int(2 * StaleAfter / TickInterval)
	nodes := startDownloadsWithMembers(t, 2, "a", "b")
	machine, downloads := nodes.machines[1], nodes.downloads
	serving := machine.replicas.all[downloads[0].Shard]
	requireCurrent := func(phase string, tickCount int) {
		nodes.runTicks(tickCount)
		if lag := nodes.now - serving.currentAsOf; serving.state != stateServing || lag > StaleAfter {
			t.Fatalf("%s the installation: state = %q with a lag of %v, expected a current shard", phase, serving.state, lag)
		}
	}
	nodes.downloads = downloads[:1]
	nodes.finishDownloads()
	requireCurrent("before", 3*ticksPerHeartbeat)

	nodes.downloads = downloads[1:]
	nodes.finishDownloads()
	installation := machine.TakeBatch(PipelineMaintenance)
	if installation == nil || len(installation.Installs) != 1 {
		t.Fatalf("batch = %+v, expected one installation", installation)
	}
	machine.Commit(nodes.now, installation)
	for _, receiver := range nodes.machines {
		runs := []Run{{origin: snapshotVector[0].Origin, after: 1, count: 1, data: appendEntry(nil, 1, []byte("payload"))}}
		receiver.FinishFetch(nodes.now, &Fetch{Pipeline: PipelineBulk, peer: receiver.sessions.peers[0], epoch: 1}, runs)
	}
	fetched := machine.TakeBatch(PipelineBulk)
	if fetched == nil || len(fetched.Runs) != 1 {
		t.Fatalf("batch = %+v, expected one run", fetched)
	}
	machine.Commit(nodes.now, fetched)
	if fetched.pipeline != installation.pipeline { // A driver finishes the batches of one pipeline in order.
		machine.FinishBatch(nodes.now, fetched)
	}
	requireCurrent("during", installationTicks)
	machine.FinishBatch(nodes.now, installation)
	requireCurrent("after", 3*ticksPerHeartbeat)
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
		pipeline, replica := &nodes.machines[1].pipelines[PipelineMaintenance], nodes.machines[1].replicas.all[0]
		pipeline.isLogging, replica.currentAsOf = true, nodes.now // The snapshot holds every write up to now.
		nodes.runTicks(testCase.queuedTicks)
		pipeline.isLogging = false
		nodes.runTicks(1)
		replica.state = stateFollowing // As after a restart.
		nodes.runTicks(3 * ticksPerHeartbeat)
		if replica.snapshot != nil || (replica.state == stateServing) == testCase.hasMissingWrite {
			t.Errorf("%+v: state = %q with snapshot %v, expected serving = %t with none", testCase, replica.state, replica.snapshot, !testCase.hasMissingWrite)
		}
	}
}
