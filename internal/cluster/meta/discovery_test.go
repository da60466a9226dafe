package meta

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// unstartedNode has bound its port, so that its address can go into the configurations of all nodes.
type unstartedNode struct {
	shardmap.Node
	cache   *Cache
	network *transport.Transport
}

// newUnstartedNode returns a storage node on its own machine, in the region named by the first letter of id.
func newUnstartedNode(t *testing.T, id shardmap.NodeID, extraRoles ...shardmap.Role) *unstartedNode {
	n := &unstartedNode{cache: openTestCache(t, t.TempDir())}
	n.Node = shardmap.Node{ID: id, Region: string(id[:1]), Machine: string(id), Roles: append(extraRoles, shardmap.RoleStorage)}
	var err error
	n.network, err = n.cache.NewTransport(transport.Options{Self: n.Node, ListenAddress: "127.0.0.1:0", Resolve: n.cache.ResolveNode})
	assertion.RequireNoError(t, err)
	t.Cleanup(func() { assertion.RequireNoError(t, n.network.Close()) })
	n.Address = n.network.Address()
	return n
}

func (n *unstartedNode) startService(t *testing.T, initialNodes []shardmap.Node, seeds ...shardmap.Node) *Service {
	n.cache.options.InitialNodes, n.cache.options.Seeds = initialNodes, seeds
	service, err := Start(Options{Self: n.Node, Cache: n.cache, Transport: n.network, ShardCount: 2})
	assertion.RequireNoError(t, err)
	t.Cleanup(func() { assertion.RequireNoError(t, errors.Join(service.Close(), n.network.Close())) })
	n.network.Start()
	return service
}

func TestEmptyNodesFindAClusterWithoutItsInitialNodes(t *testing.T) {
	t.Parallel()
	leader, other, member, joiner := newUnstartedNode(t, "a-2", shardmap.RoleMeta), newUnstartedNode(t, "b-2"), newUnstartedNode(t, "c-2"), newUnstartedNode(t, "b-3")
	current := []shardmap.Node{leader.Node, other.Node, member.Node}
	replaced := slices.Clone(current)
	for index := range replaced {
		replaced[index].ID, replaced[index].Address = shardmap.NodeID(replaced[index].Region+"-1"), ""
	}
	state := newTestState(5) // The leader has no change to push.
	state.Map.Nodes = current
	assertion.RequireNoError(t, leader.cache.Install(state))
	member.network.Start() // It refuses the polls by which the others look for a leader.
	other.startService(t, current)
	soleVoter := leader.startService(t, current) // It has no record, so it would wait for member.
	assertion.WaitUntil(t, time.Minute, "a-2 trusts its disk", func() bool { return soleVoter.TrustDisk(t.Context()) == nil })
	assertion.WaitUntil(t, time.Minute, "a-2 leads", soleVoter.IsLeader)
	member.startService(t, replaced)
	joiner.startService(t, replaced, other.Node)
	for _, node := range []*unstartedNode{member, joiner} {
		assertion.WaitUntil(t, time.Minute, string(node.ID)+" has the State", func() bool { return node.cache.Current() != nil })
	}
}

func TestSoleFounderWaitsForTheNodesThatMayHaveBecomeVoters(t *testing.T) {
	t.Parallel()
	nodes := []*unstartedNode{newUnstartedNode(t, "a-1", shardmap.RoleMeta)}
	topology := []shardmap.Node{nodes[0].Node}
	for _, id := range []shardmap.NodeID{"a-2", "a-3", "b-1", "c-1"} {
		nodes = append(nodes, newUnstartedNode(t, id))
		topology = append(topology, nodes[len(nodes)-1].Node)
	}
	founder := nodes[0].startService(t, topology)
	expectAwaited := func(expected ...shardmap.NodeID) {
		t.Helper()
		var isFenced bool
		assertion.WaitUntil(t, time.Minute, "the founder waits or forms a group", func() bool {
			status := founder.VoterStatus()
			isFenced = status.IsFenced
			return status.Term > 0 || slices.Equal(status.AwaitedVoters, expected)
		})
		if !isFenced {
			t.Fatalf("the founder formed a group without an answer from %v", expected)
		}
	}
	expectAwaited("a-2", "a-3", "b-1", "c-1")
	for _, node := range nodes[2:] {
		node.startService(t, topology)
	}
	expectAwaited("a-2")
	nodes[1].startService(t, topology)
	assertion.WaitUntil(t, time.Minute, "the founder leads", founder.IsLeader)
}

func TestSoleVoterWithARecordWaitsForAMajorityOfStorageNodes(t *testing.T) {
	t.Parallel()
	sole, witness, absent := newUnstartedNode(t, "a-1", shardmap.RoleMeta), newUnstartedNode(t, "b-1"), newUnstartedNode(t, "c-1")
	topology := []shardmap.Node{sole.Node, witness.Node, absent.Node}
	witness.startService(t, topology)
	service := sole.startService(t, topology)
	assertion.WaitUntil(t, time.Minute, "a-1 leads", service.IsLeader)
	assertion.RequireNoError(t, errors.Join(service.Close(), witness.network.Close(), absent.network.Close()))
	service = sole.startService(t, topology)
	assertion.WaitUntil(t, time.Minute, "the voter has read its record", func() bool { return service.VoterStatus().Term > 0 })
	if status := service.VoterStatus(); !status.IsFenced || len(status.AwaitedVoters) != 2 {
		t.Errorf("status = %+v, expected a fenced voter that awaits b-1 and c-1", status)
	}
}

// The absent node may be the only one that knows of a change of voters.
func TestSoleVoterWithoutItsRecordWaitsForAllStorageNodes(t *testing.T) {
	t.Parallel()
	sole, witness, absent := newUnstartedNode(t, "a-1", shardmap.RoleMeta), newUnstartedNode(t, "b-1"), newUnstartedNode(t, "c-1")
	outdated := newTestState(1)
	outdated.Map.Nodes = []shardmap.Node{sole.Node, witness.Node, absent.Node}
	assertion.RequireNoError(t, errors.Join(witness.cache.Install(outdated), absent.network.Close()))
	service := sole.startService(t, outdated.Map.Nodes)
	witness.startService(t, outdated.Map.Nodes)
	assertion.WaitUntil(t, time.Minute, "b-1 has answered", func() bool { return service.hasAnswered(witness.ID) })
	if awaited := service.listAwaitedWitnesses(); !slices.Equal(awaited, []shardmap.NodeID{absent.ID}) {
		t.Errorf("awaited nodes = %v, expected only c-1", awaited)
	}
}

func TestWitnessIsOutdatedUntilItPollsWithTheCurrentState(t *testing.T) {
	t.Parallel()
	sole, witness := newUnstartedNode(t, "a-1", shardmap.RoleMeta), newUnstartedNode(t, "b-1")
	topology := []shardmap.Node{sole.Node, witness.Node}
	witnessService, service := witness.startService(t, topology), sole.startService(t, topology)
	assertion.WaitUntil(t, time.Minute, "b-1 is current", func() bool { return sole.cache.Current() != nil && !service.HasOutdatedWitness() })
	next := *sole.cache.Current()
	next.Version++
	assertion.RequireNoError(t, errors.Join(witnessService.Close(), sole.cache.Install(&next)))
	if !service.HasOutdatedWitness() {
		t.Errorf("HasOutdatedWitness = false, although b-1 lacks version %d", next.Version)
	}
}
