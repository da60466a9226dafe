package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// tickMachines runs one tick of each machine, and delivers its messages at once. intercept may change the actions first.
func tickMachines(t *testing.T, machines map[shardmap.NodeID]*Machine, order []shardmap.NodeID, now time.Duration, intercept func(shardmap.NodeID, *Actions)) {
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
			intercept(id, actions)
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
		tickMachines(t, machines, ids, now, func(shardmap.NodeID, *Actions) {})
	}
	if !replica.required.isCurrent {
		t.Errorf("the replica entered service as stale, with currentAsOf %v and required.asOf %v", replica.currentAsOf, replica.required.asOf)
	}
}

// isolatedCluster holds the machines of one shard, and drops the messages for which isDropped holds.
type isolatedCluster struct {
	t         *testing.T
	ids       []shardmap.NodeID
	machines  map[shardmap.NodeID]*Machine
	freshness *Freshness // The last that the first machine has published.
	now       time.Duration
	isDropped func(from, to shardmap.NodeID) bool
}

func startIsolatedCluster(t *testing.T, ids ...shardmap.NodeID) *isolatedCluster {
	c := &isolatedCluster{t: t, ids: ids, machines: map[shardmap.NodeID]*Machine{}}
	for _, id := range ids {
		c.machines[id] = newTestMachine(id)
		c.machines[id].Configure(&shardmap.Map{Epoch: 1, Shards: []shardmap.Replicas{{Full: ids}}}, 0)
	}
	c.runFor(3 * time.Second)
	return c
}

// runFor returns the number of ticks after which the first machine was stale.
func (c *isolatedCluster) runFor(duration time.Duration) (staleTickCount int) {
	for end := c.now + duration; c.now < end; {
		c.now += TickInterval
		tickMachines(c.t, c.machines, c.ids, c.now, func(id shardmap.NodeID, actions *Actions) {
			if id == c.ids[0] && actions.Freshness != nil {
				c.freshness = actions.Freshness
			}
			actions.Messages = slices.DeleteFunc(actions.Messages, func(message Message) bool { return c.isDropped != nil && c.isDropped(id, message.To) })
		})
		if c.isStale() {
			staleTickCount++
		}
	}
	return staleTickCount
}

func (c *isolatedCluster) isStale() bool { return c.freshness.Evaluate(c.now).MaxLag > StaleAfter }

// Routers end the fences of a node that is silent to its partners, so it must not serve as current when its links return.
func TestIsolatedNodeIsStaleAfterItsLease(t *testing.T) {
	c := startIsolatedCluster(t, "a", "b", "c")
	c.isDropped = func(from, to shardmap.NodeID) bool { return from == "a" || to == "a" }
	if c.runFor(storageapi.ServingLease); !c.isStale() {
		t.Errorf("the node is current %v after its isolation began", storageapi.ServingLease)
	}
	c.runFor(time.Second)
	healedAt := c.now
	for c.isDropped = nil; c.isStale() && c.now < healedAt+2*time.Second; {
		c.runFor(TickInterval)
	}
	if proof := c.machines["a"].replicas.all[0].currentAsOf; c.isStale() || proof < healedAt {
		t.Errorf("isStale = %v with a proof as of %v; expected a current node with a proof from after the heal at %v", c.isStale(), proof, healedAt)
	}
}

// Its partners stop pushing entries to it after peerTimeout.
func TestNodeThatCannotSendIsStaleBeforeItIsUnreachable(t *testing.T) {
	c := startIsolatedCluster(t, "a", "b", "c")
	c.isDropped = func(from, _ shardmap.NodeID) bool { return from == "a" }
	if c.runFor(peerTimeout - ticksPerHeartbeat*TickInterval); !c.isStale() {
		t.Error("the node is current although no partner has heard from it")
	}
}

func TestOneSilentPartnerMakesNothingStale(t *testing.T) {
	for _, ids := range [][]shardmap.NodeID{{"a", "b"}, {"a", "b", "c"}} {
		c := startIsolatedCluster(t, ids...)
		c.isDropped = func(from, to shardmap.NodeID) bool { return from == "b" || to == "b" }
		if staleTickCount := c.runFor(10 * time.Second); staleTickCount > 0 {
			t.Errorf("nodes %v: stale after %d ticks, expected 0", ids, staleTickCount)
		}
	}
}
