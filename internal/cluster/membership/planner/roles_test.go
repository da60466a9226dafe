package planner

import (
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func TestRouterRoleFollowsTheRunningNode(t *testing.T) {
	m := newModel(t, 3)
	for _, id := range []shardmap.NodeID{"a1", "a2"} {
		node := m.getNode(id)
		node.Roles = []shardmap.Role{shardmap.RoleRouter, shardmap.RoleStorage}
		m.startNodes(node)
		m.commitMap(AddNode(m.layout, id, m.live))
	}
	if node := m.getNode("a1"); !node.HasRole(shardmap.RoleRouter) || !node.HasRole(shardmap.RoleMeta) {
		t.Fatalf("a1 has the roles %v, expected router and meta among them", node.Roles)
	}
	m.startNodes(m.getNode("a2").WithoutRole(shardmap.RoleRouter))
	m.expectDrainError("a1", api.DrainRequest{}, "last router")
	m.commitMap(AddNode(m.layout, "a2", m.live))
	if m.getNode("a2").HasRole(shardmap.RoleRouter) {
		t.Error("a2 is still listed as a router")
	}
}

func TestMemberThatDropsTheStorageRoleIsRebuilt(t *testing.T) {
	m := newModel(t, 3)
	node := m.getNode("a2")
	node.Roles = []shardmap.Role{shardmap.RoleRouter}
	m.startNodes(node)
	if _, err := AddNode(m.layout, node.ID, m.live); err == nil {
		t.Error("AddNode accepted a member without its storage role")
	}
	m.runFor(rebuildTimeout)
	m.expectSettled(20)
}
