package replication

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// tickMachines runs one tick of each machine, and delivers its messages at once.
func tickMachines(t *testing.T, machines map[shardmap.NodeID]*Machine, order []shardmap.NodeID, now time.Duration) {
	for _, id := range order {
		machine := machines[id]
		machine.Tick(now)
		for pipeline := range pipelineCount {
			if batch := machine.TakeBatch(pipeline); batch != nil {
				machine.Commit(now, batch)
				machine.FinishBatch(now, batch)
			}
		}
		machine.Drain(now, func(actions *Actions) {
			for _, message := range actions.Messages {
				assertion.RequireNoError(t, machines[message.To].Receive(now, id, message.Body))
			}
		})
	}
}

// Routers divert immediate writes from a node that is not in service, so such a node receives fences until it is.
// It needs a proof of the pair of b and c, which is older than the newest fence.
func TestFencedReplicaEntersServiceAsCurrent(t *testing.T) {
	ids, machines := []shardmap.NodeID{"a", "b", "c"}, map[shardmap.NodeID]*Machine{}
	for _, id := range ids {
		machines[id] = newTestMachine(id)
		machines[id].Configure(&shardmap.Map{Epoch: 1, Shards: []shardmap.Replicas{{Full: ids}}}, 0)
	}
	home := machines["a"]
	replica := home.replicas.all[0]
	for now := TickInterval; !replica.isInService(); now += TickInterval {
		if now > 2*time.Second {
			t.Fatalf("the replica is not in service after %v", now)
		}
		home.BeginFence(now-TickInterval/2, &Fence{FenceRequest: storageapi.FenceRequest{Origin: "b", Shards: shard.SetOf(0)}})
		home.advanceFences()
		tickMachines(t, machines, ids, now)
	}
	if !replica.required.isCurrent {
		t.Errorf("the replica entered service as stale, with currentAsOf %v and required.asOf %v", replica.currentAsOf, replica.required.asOf)
	}
}
