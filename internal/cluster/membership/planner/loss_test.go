package planner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/placement/placementtest"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func (m *model) expectDrainError(id shardmap.NodeID, request api.DrainRequest, expected string) {
	m.t.Helper()
	if _, err := DrainNode(m.layout, id, request, m.observe()); err == nil || !strings.Contains(err.Error(), expected) {
		m.t.Errorf("DrainNode(%s, %+v) = %v, expected an error with %q", id, request, err, expected)
	}
}

func (m *model) expectBlockers(id shardmap.NodeID, expected ...shardmap.NodeID) {
	m.t.Helper()
	if actual := ListBlockers(m.layout, m.getNode(id), m.observe().Progress); !slices.Equal(actual, expected) {
		m.t.Errorf("ListBlockers(%s) = %v, expected %v", id, actual, expected)
	}
}

func (m *model) replaceByForce(id shardmap.NodeID, successorIndex int) {
	m.t.Helper()
	successor := placementtest.NewStorageNode(m.getNode(id).Region, successorIndex)
	m.startNodes(successor)
	m.commitMap(DrainNode(m.layout, id, api.DrainRequest{Successor: string(successor.ID), Force: true}, m.observe()))
}

func TestUnsynchronizedPairOfDeadNodeStaysUntilForced(t *testing.T) {
	for name, removeNode := range map[string]func(*model){
		"rebuild": func(*model) {},
		"drain":   func(m *model) { m.commitMap(DrainNode(m.layout, "c1", api.DrainRequest{}, m.observe())) },
	} {
		m := newModel(t, 3)
		m.stopNodes("c1")
		removeNode(m)
		m.restarted = "c2"
		m.runFor(3 * rebuildTimeout)
		if partners := listPairPartners(m.layout, "c1"); m.countFull("c1") != 0 || !slices.Equal(partners, []shardmap.NodeID{"c2"}) {
			t.Errorf("%s: c1 has %d full replicas and the partners %v, expected 0 and [c2]", name, m.countFull("c1"), partners)
		}
		m.expectBlockers("c1", "c1")
		m.expectDrainError("c1", api.DrainRequest{}, "c2 has not caught up")
		m.commitMap(DrainNode(m.layout, "c1", api.DrainRequest{Force: true}, m.observe()))
		m.expectSettled(20)
	}
}

func TestLostRegionIsReplacedInAnyOrder(t *testing.T) {
	for _, order := range [][]shardmap.NodeID{{"c0", "c1", "c2"}, {"c1", "c0", "c2"}, {"c2", "c1", "c0"}, {"c1", "c3", "c0", "c2"}} {
		m := newModel(t, len(order))
		m.stopNodes(order...)
		m.expectDrainError(order[0], api.DrainRequest{}, "is unreachable too")
		m.expectDrainError("a1", api.DrainRequest{Force: true}, "start or replace them first")
		for index, id := range order {
			m.replaceByForce(id, 5+index)
			m.expectBlockers(id)
			m.runFor(10 * time.Second)
			if m.getNode(id).ID != "" {
				t.Fatalf("order %v: %s is still a member", order, id)
			}
		}
		m.expectSettled(60)
	}
}

func TestShardThatLostEveryFullReplicaIsReplaced(t *testing.T) {
	m := newModel(t, 3)
	m.stopNodes("a2", "b2", "c2")
	m.replaceByForce("a2", 3)
	m.runFor(10 * time.Second)
	m.expectBlockers("a2", "b2", "c2")
	m.replaceByForce("b2", 3)
	m.replaceByForce("c2", 3)
	m.expectSettled(60)
}

// startRebuild stops node id, and runs the planner up to the map that begins the moves of its replicas.
func (m *model) startRebuild(id shardmap.NodeID) {
	m.t.Helper()
	m.stopNodes(id)
	m.runFor(rebuildTimeout + time.Second)
	if !m.getNode(id).IsDead || m.countFull(id) == 0 {
		m.t.Fatalf("%+v has %d full replicas, expected a dead node with some", m.getNode(id), m.countFull(id))
	}
}

// expectRemoved runs the planner, then checks that node id has left and that the map no longer changes.
func (m *model) expectRemoved(id shardmap.NodeID) {
	m.t.Helper()
	m.runFor(joinTimeout + 10*time.Second)
	if m.getNode(id).ID != "" {
		m.t.Fatalf("%s is still a member, with %d shards", id, ListShards(m.layout, id).Len())
	}
	epoch := m.layout.Epoch
	m.runFor(10 * time.Second)
	if m.layout.Epoch != epoch {
		m.t.Errorf("epoch = %d, expected it to remain %d", m.layout.Epoch, epoch)
	}
}

func TestLostNodeLeavesAfterItsRebuildDestinationFails(t *testing.T) {
	for name, removeNode := range map[string]func(*model){
		"replace": func(m *model) { m.replaceByForce("c0", 5) },
		"drain":   func(m *model) { m.commitMap(DrainNode(m.layout, "c0", api.DrainRequest{Force: true}, m.observe())) },
	} {
		for _, destination := range []shardmap.NodeID{"c1", "c2", "c3"} { // c2 forms no pair with c0.
			t.Run(name+"/"+string(destination), func(t *testing.T) {
				m := newModel(t, 4)
				m.startRebuild("c0")
				m.stopNodes(destination)
				removeNode(m)
				m.expectRemoved("c0")
				if !m.getNode(destination).IsActive() || m.countFull(destination) == 0 {
					t.Errorf("%+v has %d full replicas, expected an active node with some", m.getNode(destination), m.countFull(destination))
				}
				m.startNodes(m.layout.Nodes...)
				m.runFor(10 * time.Second)
				if !IsSettled(m.layout) {
					t.Errorf("the map is not settled after %s has returned", destination)
				}
			})
		}
	}
}

func TestLostNodeLeavesWhileAnotherRegionsSuccessorIsUnreachable(t *testing.T) {
	m := newModel(t, 3)
	m.startNodes(placementtest.NewStorageNode("a", 3))
	m.commitMap(DrainNode(m.layout, "a2", api.DrainRequest{Successor: "a3"}, m.observe()))
	m.stopNodes("a3", "c2")
	m.runFor(time.Second)
	m.replaceByForce("c2", 3)
	m.expectRemoved("c2")
	m.expectBlockers("a2", "a3")
	m.startNodes(m.layout.Nodes...)
	m.expectSettled(40)
}

func TestJoiningReplicaSurvivesAnOutageShorterThanJoinTimeout(t *testing.T) {
	m := newModel(t, 4)
	m.startRebuild("c0")
	m.stopNodes("c2")
	m.commitMap(DrainNode(m.layout, "c0", api.DrainRequest{Force: true}, m.observe()))
	m.runFor(joinTimeout - time.Second)
	joining := SelectShards(m.layout, func(replicas shardmap.Replicas) bool {
		return slices.Contains(replicas.ListJoiningMembers(), shardmap.Member{Node: "c2", Kind: shardmap.KindFull})
	})
	if joining.Len() != 5 {
		t.Errorf("c2 has %d joining full replicas, expected 5", joining.Len())
	}
}
