package replication

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// Installations and fetched entries share PipelineBulk, whose batches a driver finishes in order.
func TestKnownIssueServingShardBecomesStaleBehindAnInstallation(t *testing.T) {
	const installationTicks = int(2 * StaleAfter / TickInterval)
	nodes := startDownloadsWithMembers(t, 2, "a", "b")
	machine, downloads := nodes.machines[1], nodes.downloads
	serving := machine.replicas[downloads[0].Shard]
	requireCurrent := func(phase string) {
		nodes.runTicks(3 * ticksPerHeartbeat)
		if lag := nodes.now - serving.currentAsOf; !serving.isServing || lag > StaleAfter {
			t.Fatalf("%s the installation: isServing = %t with a lag of %v, expected a current shard", phase, serving.isServing, lag)
		}
	}
	nodes.downloads = downloads[:1]
	nodes.finishDownloads()
	requireCurrent("before")

	nodes.downloads = downloads[1:]
	nodes.finishDownloads()
	installation := machine.TakeBatch(PipelineBulk)
	if installation == nil || len(installation.Installs) != 1 {
		t.Fatalf("batch = %+v, expected one installation", installation)
	}
	machine.Commit(nodes.now, installation)
	for _, receiver := range nodes.machines {
		runs := []Run{{origin: snapshotVector[0].Origin, after: 1, count: 1, data: appendEntry(nil, 1, []byte("payload"))}}
		receiver.FinishFetch(nodes.now, &Fetch{Pipeline: PipelineBulk, peer: receiver.peers[0], epoch: 1}, runs)
	}
	machine.pipelines[PipelineBulk].hasTasks = true
	fetched := machine.TakeBatch(PipelineBulk)
	if fetched == nil || len(fetched.Runs) != 1 {
		t.Fatalf("batch = %+v, expected one run", fetched)
	}
	machine.Commit(nodes.now, fetched)
	nodes.runTicks(installationTicks)
	var violation error
	if lag := nodes.now - serving.currentAsOf; lag > StaleAfter {
		violation = fmt.Errorf("a serving shard lags by %v while another shard is being installed", lag)
	}
	machine.FinishBatch(nodes.now, installation)
	machine.FinishBatch(nodes.now, fetched)
	requireCurrent("after")
	assertion.ExpectFailure(t, violation)
}
