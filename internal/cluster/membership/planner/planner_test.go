package planner

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/placement/placementtest"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const rebuildTimeout = time.Minute

// model runs a Planner against live nodes that finish every step at once.
type model struct {
	t          *testing.T
	planner    *Planner
	layout     *shardmap.Map
	live       map[shardmap.NodeID]shardmap.Node
	now        time.Duration
	firstEpoch uint64
	// copyCount counts the full replicas that have changed their node.
	copyCount int
	// restarted is not synchronized with its partners that are down.
	restarted shardmap.NodeID
	processes map[shardmap.NodeID]shardmap.Process
}

func newModel(t *testing.T, nodesPerRegion int) *model {
	m := &model{t: t, planner: New(Options{RebuildTimeout: rebuildTimeout}), live: map[shardmap.NodeID]shardmap.Node{}}
	m.layout = placementtest.NewMap(t, 60, nodesPerRegion, nodesPerRegion, nodesPerRegion)
	m.startNodes(m.layout.Nodes...)
	m.runFor(time.Second) // The planner adds voters.
	m.firstEpoch = m.layout.Epoch
	return m
}

func (m *model) startNodes(nodes ...shardmap.Node) {
	for _, node := range nodes {
		m.live[node.ID] = node
	}
}

func (m *model) stopNodes(ids ...shardmap.NodeID) {
	for _, id := range ids {
		delete(m.live, id)
	}
}

func (m *model) getNode(id shardmap.NodeID) shardmap.Node {
	node, _ := m.layout.FindNode(id)
	return node
}

func (m *model) commitMap(layout *shardmap.Map, err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
	m.layout = layout
}

func (m *model) observe() Observation {
	observation := Observation{Now: m.now, Live: m.live, Processes: m.processes, Progress: map[shardmap.NodeID]shardmap.Progress{}}
	moving := slices.Collect(ListMovingShards(m.layout).All())
	for node := range m.live {
		report := shardmap.Progress{Epoch: m.layout.Epoch, Ready: moving, ReadyLogs: moving}
		if node == m.restarted {
			report.UnsynchronizedPartners = slices.DeleteFunc(listPairPartners(m.layout, node), observation.isLive)
		}
		for _, id := range moving {
			for _, retired := range m.layout.Shards[id].Retired {
				if partner, found := retired.Pair.FindPartner(node); found {
					report.Seals = append(report.Seals, shardmap.Seal{Shard: id, Retired: retired, IsSynchronized: !slices.Contains(report.UnsynchronizedPartners, partner)})
				}
			}
		}
		observation.Progress[node] = report
	}
	return observation
}

func (m *model) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += time.Second {
		next := m.planner.PlanNextMap(m.layout, m.observe())
		for id, replicas := range next.Shards {
			for region, node := range replicas.Full {
				if node != m.layout.Shards[id].Full[region] {
					m.copyCount++
				}
			}
		}
		m.layout = next
	}
}

func (m *model) countFull(id shardmap.NodeID) int {
	return SelectShards(m.layout, func(replicas shardmap.Replicas) bool { return slices.Contains(replicas.Full, id) }).Len()
}

// expectSettled runs the planner, then checks the balance, the voters and the number of replicas copied.
func (m *model) expectSettled(expectedCopyCount int) {
	m.t.Helper()
	m.runFor(10 * time.Second)
	if !IsSettled(m.layout) || m.copyCount != expectedCopyCount {
		m.t.Fatalf("settled = %v after %d copies, expected true after %d", IsSettled(m.layout), m.copyCount, expectedCopyCount)
	}
	m.copyCount = 0
	for _, region := range m.layout.Regions {
		nodes, voterCount := placement.ListActiveStorage(m.layout.Nodes, region), 0
		for _, node := range nodes {
			if excess := m.countFull(node.ID) - len(m.layout.Shards)/len(nodes); excess < 0 || excess > 1 {
				m.t.Fatalf("%s, one of %d nodes, has %d shards", node.ID, len(nodes), m.countFull(node.ID))
			}
			if node.HasRole(shardmap.RoleMeta) {
				voterCount++
			}
		}
		if voterCount != 2 {
			m.t.Fatalf("region %s has %d active voters, expected 2", region, voterCount)
		}
	}
}

func (m *model) expectGroupCount(expected int) {
	m.t.Helper()
	groups := map[[3]shardmap.NodeID]bool{}
	for _, replicas := range m.layout.Shards {
		groups[[3]shardmap.NodeID(replicas.Full)] = true
	}
	if len(groups) != expected {
		m.t.Errorf("shard groups = %v, expected %d", groups, expected)
	}
}

func TestRandomChangesMoveTheLeastData(t *testing.T) {
	m, random := newModel(t, 3), rand.New(rand.NewPCG(1, 0))
	for step := range 150 {
		joining := placementtest.NewStorageNode(m.layout.Regions[random.IntN(3)], 10+step)
		nodes := placement.ListActiveStorage(m.layout.Nodes, joining.Region)
		leaving := nodes[random.IntN(len(nodes))].ID
		m.startNodes(joining)
		var request api.DrainRequest
		if draw := random.IntN(3); draw == 0 || len(nodes) == 2 {
			m.commitMap(AddNode(m.layout, joining.ID, m.live))
			m.expectSettled(len(m.layout.Shards) / (len(nodes) + 1))
			continue
		} else if draw == 1 {
			request.Successor = string(joining.ID)
		}
		if random.IntN(2) == 0 {
			m.stopNodes(leaving)
		}
		m.commitMap(DrainNode(m.layout, leaving, request, m.observe()))
		m.expectSettled(m.countFull(leaving))
		if m.getNode(leaving).ID != "" {
			t.Fatalf("step %d: %s is still a member", step, leaving)
		}
	}
}

func TestGrowingEachRegionRestoresEqualShardGroups(t *testing.T) {
	m := newModel(t, 3)
	for _, region := range m.layout.Regions {
		node := placementtest.NewStorageNode(region, 3)
		m.startNodes(node)
		m.commitMap(AddNode(m.layout, node.ID, m.live))
		m.expectSettled(15)
	}
	m.expectGroupCount(4)
}

func TestDeadNodeIsRebuiltAndRegainsItsShardsOnReturn(t *testing.T) {
	m := newModel(t, 3)
	m.stopNodes("a0")
	m.runFor(rebuildTimeout)
	if m.layout.Epoch != m.firstEpoch {
		t.Fatalf("epoch = %d before the rebuild timeout, expected %d", m.layout.Epoch, m.firstEpoch)
	}
	m.expectSettled(20)
	if !m.getNode("a0").IsDead || !ListShards(m.layout, "a0").IsEmpty() {
		t.Fatalf("a0 = %+v with %d shards, expected a dead node with none", m.getNode("a0"), ListShards(m.layout, "a0").Len())
	}
	m.stopNodes("a1") // The region has no room for a second rebuild.
	m.runFor(3 * rebuildTimeout)
	m.startNodes(m.layout.Nodes...)
	m.runFor(maxReturnDelay)
	m.expectSettled(20)
	m.expectGroupCount(3)
}

func TestDeadJoinerLeavesShardsWhereTheyAre(t *testing.T) {
	m := newModel(t, 3)
	m.startNodes(placementtest.NewStorageNode("a", 3))
	m.commitMap(AddNode(m.layout, "a3", m.live))
	m.stopNodes("a3")
	m.runFor(rebuildTimeout)
	m.expectSettled(0)
}

func TestNoRebuildAfterSplitOrMassFailureOrWithoutRoom(t *testing.T) {
	for name, testCase := range map[string]struct {
		nodesPerRegion int
		silent         []shardmap.NodeID
	}{
		"split":                  {3, []shardmap.NodeID{"a0", "a1", "a2"}},
		"split of a lone node":   {1, []shardmap.NodeID{"a0"}},
		"mass failure":           {4, []shardmap.NodeID{"a1", "b2", "c3"}},
		"no room":                {2, []shardmap.NodeID{"a1"}},
		"both members of a pair": {10, []shardmap.NodeID{"a1", "b1"}},
	} {
		m := newModel(t, testCase.nodesPerRegion)
		m.stopNodes(testCase.silent...)
		m.runFor(3 * rebuildTimeout)
		m.startNodes(m.layout.Nodes...)
		m.stopNodes(testCase.silent[0]) // It returns later than the others.
		m.runFor(rebuildTimeout / 2)
		if m.layout.Epoch != m.firstEpoch {
			t.Errorf("%s: epoch = %d, expected %d", name, m.layout.Epoch, m.firstEpoch)
		}
	}
}

func TestCommandsRefuseUnsafeChanges(t *testing.T) {
	m := newModel(t, 2)
	m.startNodes(placementtest.NewStorageNode("z", 0), placementtest.NewStorageNode("b", 2), placementtest.NewStorageNode("c", 2))
	m.expectDrainError("a9", api.DrainRequest{}, "not a member")
	m.expectDrainError("a1", api.DrainRequest{}, "no log replicas")
	m.expectDrainError("a1", api.DrainRequest{Successor: "a9"}, "start it first")
	m.expectDrainError("a1", api.DrainRequest{Successor: "a0"}, "already a member")
	m.expectDrainError("a1", api.DrainRequest{Successor: "b2"}, `is in region "b"`)
	m.expectDrainError("a1", api.DrainRequest{Successor: "z0"}, "expected one of")
	m.commitMap(DrainNode(m.layout, "a1", api.DrainRequest{Force: true}, m.observe()))
	m.expectDrainError("a0", api.DrainRequest{Force: true}, "last storage node")
	m.stopNodes("b1")
	m.commitMap(DrainNode(m.layout, "b1", api.DrainRequest{Successor: "b2"}, m.observe()))
	m.stopNodes("c1")
	m.expectDrainError("c1", api.DrainRequest{Successor: "c2"}, "only copies")
}
