package planner

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/placement/placementtest"
)

func TestVotersGrowAndShrinkWithoutDependingOnOneRegion(t *testing.T) {
	m := newModel(t, 1)
	for _, step := range []struct {
		region   string
		isAdded  bool
		expected [3]int
	}{
		{"a", true, [3]int{1, 1, 1}},
		{"b", true, [3]int{2, 2, 1}},
		{"c", true, [3]int{2, 2, 2}},
		{"a", false, [3]int{1, 2, 2}},
		{"b", false, [3]int{1, 1, 1}},
	} {
		node := placementtest.NewStorageNode(step.region, 1)
		m.startNodes(node)
		if step.isAdded {
			m.commitMap(AddNode(m.layout, node.ID, m.live))
		} else {
			m.commitMap(DrainNode(m.layout, node.ID, api.DrainRequest{Force: true}, m.observe()))
		}
		m.runFor(10 * time.Second)
		counts := countByRegion(listVoters(m.layout))
		if actual := [3]int{counts["a"], counts["b"], counts["c"]}; actual != step.expected || !IsSettled(m.layout) {
			t.Fatalf("%+v: voters by region = %v, settled = %t", step, actual, IsSettled(m.layout))
		}
	}
}

func TestNoMachineGetsASecondVoter(t *testing.T) {
	m := newModel(t, 2)
	m.layout = placementtest.NewMap(t, 60, 2, 2, 2)
	for index := range m.layout.Nodes {
		m.layout.Nodes[index].Machine = "shared"
	}
	m.runFor(10 * time.Second)
	if voters := listVoters(m.layout); len(voters) != 3 {
		t.Errorf("voters = %v, expected 3", voters)
	}
}

func TestVotersAreAddedInOneStep(t *testing.T) {
	m := newModel(t, 2)
	if voters := listVoters(m.planner.PlanNextMap(placementtest.NewMap(t, 60, 2, 2, 2), m.observe())); len(voters) != 6 {
		t.Errorf("%d voters, expected 6", len(voters))
	}
}

func TestSoleVoterAddsVotersOnlyOnceAllStorageNodesKnowThem(t *testing.T) {
	m := newModel(t, 3)
	for hasOutdatedWitness, expected := range map[bool]int{true: 1, false: 3} {
		layout, observation := placementtest.NewMap(t, 60, 3, 3, 3), m.observe()
		for _, voter := range listVoters(layout)[1:] {
			revokeVote(layout, voter)
		}
		observation.HasOutdatedWitness = hasOutdatedWitness
		if voters := listVoters(m.planner.PlanNextMap(layout, observation)); len(voters) != expected {
			t.Errorf("HasOutdatedWitness = %t: %d voters, expected %d", hasOutdatedWitness, len(voters), expected)
		}
	}
}
