package replication

import (
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func TestLogIsNotKeptForAJoiningReplicaThatCannotCopy(t *testing.T) {
	nodes := startTwoNodes(t)
	moving := shardmap.Replicas{
		Full: []shardmap.NodeID{"a", "b"}, Epoch: 2, Next: &shardmap.Transition{Full: []shardmap.NodeID{"a", "c"}},
		Joins: []shardmap.Join{{Member: shardmap.Member{Node: "c"}, Epoch: 2}},
	}
	for _, machine := range nodes.machines {
		machine.Configure(&shardmap.Map{Epoch: 2, Shards: []shardmap.Replicas{moving}}, 0)
	}
	nodes.runTicks(2 * ticksPerHeartbeat)
	machine := nodes.machines[0]
	machine.BeginCheckpoint()
	machine.FinishCheckpoint()
	for blocked, expected := range map[shardmap.NodeID]uint64{"b": 0, "c": 2} {
		machine.SetBlockedPeers([]shardmap.NodeID{blocked})
		if actual := machine.getDisposable(machine.replicas.all[0].ownStream); actual != expected {
			t.Errorf("disposable position = %d while %s is blocked, expected %d", actual, blocked, expected)
		}
	}
}

func TestActiveReplicaThatCannotCopyIsAbsent(t *testing.T) {
	machine := startTwoNodes(t).machines[0]
	replica := machine.replicas.all[0]
	machine.BeginCheckpoint()
	machine.FinishCheckpoint()
	machine.SetBlockedPeers([]shardmap.NodeID{"b"})
	replica.links[0].status.currentAsOf = machine.now
	if machine.HasAbsentPeer() {
		t.Error("HasAbsentPeer = true, although the blocked node holds its shard")
	}
	replica.links[0].status, replica.ownStream.remotes[0] = memberStatus{}, remotePosition{} // As after a start on an empty disk.
	if disposable := machine.getDisposable(replica.ownStream); !machine.HasAbsentPeer() || disposable != 0 {
		t.Errorf("HasAbsentPeer = %t and disposable position = %d, expected true and 0", machine.HasAbsentPeer(), disposable)
	}
}
