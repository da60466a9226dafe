package meta

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

func newStateWithSecret(version, secret uint64) *State {
	state := newTestState(version)
	state.Catalog.Secret = shard.Secret{secret}
	return state
}

func TestCacheRefusesStateOfAnotherCluster(t *testing.T) {
	directory := t.TempDir()
	assertion.RequireNoError(t, openTestCache(t, directory).Install(newStateWithSecret(1, 1)))
	for _, secret := range []uint64{0, 2} {
		if err := openTestCache(t, directory).Install(newStateWithSecret(9+secret, secret)); !errors.Is(err, transport.ErrOtherCluster) {
			t.Errorf("Install of a State with secret %d = %v, expected %v", secret, err, transport.ErrOtherCluster)
		}
	}
	if version := openTestCache(t, directory).Current().Version; version != 1 {
		t.Errorf("saved version = %d, expected 1", version)
	}
}

func TestCachePublishesUnsavedStateOnlyIfSavingIsOptional(t *testing.T) {
	for _, isSavingOptional := range []bool{false, true} {
		directory := t.TempDir()
		cache, err := OpenCache(CacheOptions{Directory: directory, IsSavingOptional: isSavingOptional})
		assertion.RequireNoError(t, errors.Join(err, os.RemoveAll(directory)))
		if err := cache.Install(newTestState(1)); (err == nil) != isSavingOptional || (cache.Current() != nil) != isSavingOptional {
			t.Errorf("IsSavingOptional %v: Install = %v, Current = %v", isSavingOptional, err, cache.Current())
		}
		if cache.GetReceivedSource().Current() == nil {
			t.Errorf("IsSavingOptional %v: the router's Source lacks the unsaved State", isSavingOptional)
		}
		assertion.RequireNoError(t, os.Mkdir(directory, 0o700))
		cache.retrySave()
		if saved := openTestCache(t, directory).Current(); (saved != nil) != isSavingOptional {
			t.Errorf("IsSavingOptional %v: saved State after the disk has recovered = %v", isSavingOptional, saved)
		}
	}
}

func TestNodeOnDirectoryOfAnotherClusterStopsAndChangesNothing(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("all nodes have the schema", func() bool { return c.countHolders("first") == len(c.nodes) })
	own, foreign := c.services["c-router"].Cache().Current(), newStateWithSecret(1000, 7)
	foreign.Map = own.Map
	c.stopNode("c-router")
	assertion.RequireNoError(t, os.RemoveAll(c.getDirectory("c-router")))
	assertion.RequireNoError(t, openTestCache(t, c.getDirectory("c-router")).Install(foreign))
	c.startNode("c-router")
	c.waitUntil("c-router stops or its State spreads", func() bool { return len(c.refusals) > 0 || c.countHolders("first") < len(c.nodes)-1 })
	if count := c.countHolders("first"); count != len(c.nodes)-1 {
		t.Fatalf("%d nodes have kept the schema, expected %d", count, len(c.nodes)-1)
	}
	if text := (<-c.refusals).Error(); !strings.Contains(text, own.Catalog.ComputeClusterID()) || !strings.Contains(text, foreign.Catalog.ComputeClusterID()) {
		t.Errorf("refusal %q does not name both cluster ids", text)
	}
	c.stopNode("c-router")
	assertion.RequireNoError(t, os.RemoveAll(c.getDirectory("c-router")))
	c.startNode("c-router")
	c.expectConvergence()
}

func TestEmptyNodesAdoptASingleOldDirectoryOnlyAfterTrustDisk(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("a-voter has the schema", func() bool { return c.hasCollection("a-voter", "first") })
	c.stopAll()
	for _, node := range c.nodes[1:] {
		assertion.RequireNoError(t, os.RemoveAll(c.getDirectory(node.ID)))
		c.startNode(node.ID)
	}
	c.startNode("a-voter")
	c.waitUntil("a-voter reports the empty nodes or its State spreads", func() bool { return c.services["a-voter"].CheckClusterID() != nil || c.countHolders("first") > 1 })
	if c.services["b-voter"].pollNode(t.Context(), "a-voter").isReceived || c.countHolders("first") > 1 {
		t.Fatal("an empty node received a State with an unconfirmed cluster id")
	}
	assertion.RequireNoError(t, c.services["a-voter"].TrustDisk(t.Context()))
	c.expectConvergence()
}

func TestSurveyVerdicts(t *testing.T) {
	for _, testCase := range []struct {
		answers                string // One machine for each letter: x has this node's id, y another, - is empty, and r is an empty router.
		minMachineCount        int
		isConfirmed, isRefused bool
	}{
		{"x", 2, false, false},
		{"xx", 2, true, false},
		{"xy", 2, false, false},
		{"xy", 1, false, false},
		{"xxy", 2, true, false},
		{"xyy", 2, false, true},
		{"xxyyy", 2, false, true},
		{"x-", 2, false, false},
		{"x-", 1, true, false},
		{"xx--", 2, true, false},
		{"xx---", 2, false, false},
		{"xxrrr", 2, true, false},
	} {
		answers := survey{}
		for index, letter := range testCase.answers {
			node := shardmap.Node{Machine: string(rune('0' + index))}
			if letter != 'r' {
				node.Roles = []shardmap.Role{shardmap.RoleStorage}
			}
			for range 2 { // Two nodes of one machine count once.
				answers.addAnswer(node, strings.Trim(string(letter), "-r"))
			}
		}
		if isConfirmed, err := answers.evaluate("x", testCase.minMachineCount, 2); isConfirmed != testCase.isConfirmed || (err != nil) != testCase.isRefused {
			t.Errorf("evaluate = %v, %v, expected %+v", isConfirmed, err, testCase)
		}
	}
}

func TestNewClusterRefusesTwoOldDirectoriesThatStartFirst(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("all nodes have the schema", func() bool { return c.countHolders("first") == len(c.nodes) })
	c.stopAll()
	c.deploymentID = "new"
	c.startNode("a-voter")
	c.startNode("b-voter")
	_, err := c.services["b-voter"].runSurvey()
	assertion.RequireNoError(t, err)
	for _, id := range []shardmap.NodeID{"c-router", "c-voter"} {
		assertion.RequireNoError(t, os.RemoveAll(c.getDirectory(id)))
		c.startNode(id)
		if c.services[id].pollNode(t.Context(), "b-voter").isReceived {
			t.Fatalf("the empty node %s polled the State of a cluster of which two directories were not erased", id)
		}
	}
	c.waitUntil("b-voter reports the empty node", func() bool { return c.services["b-voter"].CheckClusterID() != nil })
	assertion.RequireNoError(t, c.services["b-voter"].TrustDisk(t.Context()))
	c.waitUntil("the empty nodes have the schema", func() bool { return c.countHolders("first") == len(c.services) })
}

func TestRegeneratedConfigurationNeedsAllMachinesOnce(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("all nodes have the schema", func() bool { return c.countHolders("first") == len(c.nodes) })
	expectConfirmation := func(ids ...shardmap.NodeID) {
		c.stopAll()
		for _, id := range ids {
			c.startNode(id)
		}
		for _, id := range ids {
			c.waitUntil(string(id)+" confirms its cluster id", func() bool { return c.services[id].Cache().identity.Load().IsConfirmed })
		}
	}
	expectConfirmation("a-voter", "b-voter")
	c.deploymentID = "regenerated"
	expectConfirmation("a-voter", "b-voter", "c-voter")
	expectConfirmation("a-voter", "b-voter")
}

func TestVoterOnDirectoryOfAClusterWithoutCollectionsStops(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("all nodes have the schema", func() bool { return c.countHolders("first") == len(c.nodes) })
	foreign := newTestState(1000)
	foreign.Map = c.services["c-voter"].Cache().Current().Map
	c.stopNode("c-voter")
	assertion.RequireNoError(t, os.RemoveAll(c.getDirectory("c-voter")))
	assertion.RequireNoError(t, openTestCache(t, c.getDirectory("c-voter")).Install(foreign))
	c.startNode("c-voter")
	if c.services["c-voter"].pollNode(t.Context(), "a-voter").isReceived {
		t.Fatal("a-voter admitted a node whose State is newer than its own, but has no cluster id")
	}
	c.waitUntil("c-voter stops", func() bool { return len(c.refusals) > 0 })
}

func TestOutdatedNodeGetsNoFirstState(t *testing.T) {
	t.Parallel()
	member, caller, state := newUnstartedNode(t, "a-1", shardmap.RoleMeta), newUnstartedNode(t, "b-1"), newTestState(5)
	state.Map.Nodes, state.Catalog.OpFormat = []shardmap.Node{member.Node, caller.Node}, schema.LatestOpFormat
	assertion.RequireNoError(t, errors.Join(member.cache.Install(state), caller.cache.Install(state)))
	var isPushed atomic.Bool
	caller.network.Handle(methodInstall, func(request *transport.Request) {
		isPushed.Store(true)
		request.Reply(nil)
	})
	caller.network.Start()
	service := member.startService(t, state.Map.Nodes)
	for _, testCase := range []struct {
		poll     pollRequest
		hasState bool
	}{
		{pollRequest{OpFormat: schema.LatestOpFormat - 1}, false},
		{pollRequest{OpFormat: schema.LatestOpFormat - 1, Version: 1}, true}, // A drained node must learn of its removal.
		{pollRequest{OpFormat: schema.LatestOpFormat}, true},
	} {
		var reply pollReply
		assertion.RequireNoError(t, CallJSON(t.Context(), caller.network, member.ID, methodPoll, testCase.poll, &reply))
		if hasState := reply.State != nil; hasState != testCase.hasState {
			t.Errorf("poll %+v: hasState = %t, expected %t", testCase.poll, hasState, testCase.hasState)
		}
		if !testCase.hasState {
			if service.pushState(member.cache.durable.Load()); isPushed.Load() {
				t.Errorf("poll %+v: the State was pushed", testCase.poll)
			}
		}
	}
}

func TestRoutersOfAnotherClusterStopNoStorageNode(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("all nodes have the schema", func() bool { return c.countHolders("first") == len(c.nodes) })
	foreign := newStateWithSecret(1000, 7)
	foreign.Map = c.services["a-voter"].Cache().Current().Map
	c.stopAll()
	for _, id := range []shardmap.NodeID{"a-router", "b-router"} {
		assertion.RequireNoError(t, os.RemoveAll(c.getDirectory(id)))
		assertion.RequireNoError(t, openTestCache(t, c.getDirectory(id)).Install(foreign))
		c.startNode(id)
	}
	c.startNode("a-voter")
	if _, err := c.services["a-voter"].runSurvey(); err != nil {
		t.Fatalf("the survey of a-voter = %v, expected no verdict", err)
	}
	c.startNode("b-voter")
	c.waitUntil("both routers stop", func() bool { return len(c.refusals) == 2 })
}

func TestEmptyRouterFollowsTheOnlyReachableStorageNodeFromMemory(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("all nodes have the schema", func() bool { return c.countHolders("first") == len(c.nodes) })
	c.stopAll()
	assertion.RequireNoError(t, os.RemoveAll(c.getDirectory("a-router")))
	c.startNode("a-voter")
	c.startNode("a-router")
	c.waitUntil("a-router has the schema", func() bool { return c.hasCollection("a-router", "first") })
	isSaved := func() bool { return openTestCache(t, c.getDirectory("a-router")).Current() != nil }
	if isSaved() || c.services["a-router"].Cache().identity.Load().IsConfirmed {
		t.Error("a-router saved or confirmed a cluster id that only one machine has")
	}
	c.startNode("b-voter")
	c.waitUntil("a-router saves the State", isSaved)
}

func TestKnownIssueRestartedNodeRefusesItsOnlyReachablePeerOnAnEmptyDisk(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("a-voter has the schema", func() bool { return c.hasCollection("a-voter", "first") })
	c.stopAll()
	assertion.RequireNoError(t, os.RemoveAll(c.getDirectory("b-voter")))
	c.startNode("b-voter")
	c.startNode("a-voter")
	assertion.RequireNoError(t, c.services["a-voter"].WaitForSurvey(t.Context()))
	var violation error
	if !c.services["b-voter"].pollNode(t.Context(), "a-voter").isReceived {
		violation = errors.New("a member on an empty disk gets no State from the only node that it reaches")
	}
	assertion.ExpectFailure(t, violation)
}

func TestRegeneratedConfigurationNeedsNoRemovedNode(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("all nodes have the schema", func() bool { return c.countHolders("first") == len(c.nodes) })
	c.stopAll()
	c.deploymentID = "regenerated"
	c.nodes = append(c.nodes, shardmap.Node{ID: "c-removed", Region: "c", Machine: "removed", Roles: []shardmap.Role{shardmap.RoleStorage}})
	c.nodes = append(c.nodes, shardmap.Node{ID: "c-erased", Region: "c", Machine: "erased", Roles: []shardmap.Role{shardmap.RoleStorage}})
	c.startNode("c-erased")
	c.nodes = slices.Clone(c.nodes) // The running node reads the original.
	c.nodes[len(c.nodes)-1].Address = c.services["c-erased"].options.Transport.Address()
	for _, id := range []shardmap.NodeID{"a-voter", "b-voter", "c-voter"} {
		c.startNode(id)
	}
	c.waitUntil("a-voter confirms its cluster id", func() bool { return c.services["a-voter"].Cache().identity.Load().IsConfirmed })
}

func TestNewClusterRefusesAnOldDirectoryThatStartsWithOneEmptyNode(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("a-voter has the schema", func() bool { return c.hasCollection("a-voter", "first") })
	c.stopAll()
	for _, node := range c.nodes[1:] {
		assertion.RequireNoError(t, os.RemoveAll(c.getDirectory(node.ID)))
	}
	c.startNode("b-voter")
	c.startNode("a-voter")
	assertion.RequireNoError(t, c.services["a-voter"].WaitForSurvey(t.Context()))
	c.startNode("c-voter")
	if c.services["c-voter"].pollNode(t.Context(), "a-voter").isReceived {
		t.Error("c-voter polled the State of a cluster of which one directory was not erased")
	}
}
