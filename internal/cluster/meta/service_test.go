package meta

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/fault"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// testCluster runs a voter and a router in each of three regions, on loopback sockets.
type testCluster struct {
	t         *testing.T
	directory string
	nodes     []shardmap.Node
	addresses sync.Map
	services  map[shardmap.NodeID]*Service
	refusals  chan error // Receives the calls of Options.OnOtherCluster.

	deploymentID string
	logger       *slog.Logger
}

func startTestCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.startAll()
	c.putUntilAccepted("a-router", "first")
	return c
}

func newTestCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, directory: t.TempDir(), services: map[shardmap.NodeID]*Service{}, refusals: make(chan error, 8), deploymentID: "original"}
	for _, region := range []string{"a", "b", "c"} {
		c.nodes = append(c.nodes,
			shardmap.Node{ID: shardmap.NodeID(region + "-voter"), Region: region, Roles: []shardmap.Role{shardmap.RoleStorage, shardmap.RoleMeta}},
			shardmap.Node{ID: shardmap.NodeID(region + "-router"), Region: region, Roles: []shardmap.Role{shardmap.RoleRouter}})
	}
	c.setPartitions()
	t.Cleanup(c.stopAll)
	return c
}

func (c *testCluster) startAll() {
	for _, node := range c.nodes {
		c.startNode(node.ID)
	}
}

func (c *testCluster) getDirectory(id shardmap.NodeID) string {
	return filepath.Join(c.directory, string(id))
}

func (c *testCluster) setPartitions(partitions ...fault.Partition) {
	assertion.RequireNoError(c.t, fault.Update(c.directory, func(state *fault.State) { state.Partitions = partitions }))
}

func (c *testCluster) startNode(id shardmap.NodeID) {
	cache, err := OpenCache(CacheOptions{Directory: c.getDirectory(id), InitialNodes: c.nodes, DeploymentID: c.deploymentID})
	assertion.RequireNoError(c.t, err)
	self, _ := cache.ResolveNode(id)
	faults, err := fault.Open(c.directory, self)
	assertion.RequireNoError(c.t, err)
	network, err := cache.NewTransport(transport.Options{Self: self, Cluster: c.t.Name(), ListenAddress: "127.0.0.1:0", Faults: faults, Resolve: func(id shardmap.NodeID) (shardmap.Node, bool) {
		node, _ := cache.ResolveNode(id)
		address, found := c.addresses.Load(id)
		node.Address, _ = address.(string)
		return node, found
	}})
	assertion.RequireNoError(c.t, err)
	c.addresses.Store(id, network.Address())
	c.services[id], err = Start(Options{Self: self, Cache: cache, Transport: network, ShardCount: 8, Logger: c.logger, OnOtherCluster: func(err error) { c.refusals <- err }})
	assertion.RequireNoError(c.t, err)
	network.Start()
}

func (c *testCluster) stopNode(id shardmap.NodeID) {
	c.addresses.Delete(id)
	assertion.RequireNoError(c.t, errors.Join(c.services[id].Close(), c.services[id].options.Transport.Close()))
	delete(c.services, id)
}

func (c *testCluster) stopAll() {
	for id := range c.services {
		c.stopNode(id)
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	assertion.WaitUntil(c.t, time.Minute, description, condition)
}

// putCollection returns the error code, or "".
func (c *testCluster) putCollection(from shardmap.NodeID, name string, ifVersion *uint64) api.Code {
	definition := api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}}
	collection, err := c.services[from].Client().PutCollection(c.t.Context(), ChangeID{}, name, definition, PutOptions{IfVersion: ifVersion}, time.Now)
	if err != nil {
		return err.(*api.Error).Code
	}
	if collection.Name != name || collection.Version != 1 {
		c.t.Errorf("PutCollection(%q) = %+v, expected version 1", name, collection)
	}
	return ""
}

func (c *testCluster) putUntilAccepted(from shardmap.NodeID, name string) {
	c.t.Helper()
	c.waitUntil("collection "+name+" is accepted", func() bool { return c.putCollection(from, name, nil) == "" })
}

func (c *testCluster) hasCollection(id shardmap.NodeID, name string) bool {
	state := c.services[id].Cache().Current()
	return state != nil && state.Catalog.FindCollection(name) != nil
}

func (c *testCluster) countHolders(name string) (count int) {
	for id := range c.services {
		if c.hasCollection(id, name) {
			count++
		}
	}
	return count
}

func (c *testCluster) expectRefusal(from shardmap.NodeID) {
	c.t.Helper()
	if code := c.putCollection(from, "refused", nil); code != api.CodeSchemaLeaderUnreachable {
		c.t.Errorf("code of a PUT from %s = %q, expected %s", from, code, api.CodeSchemaLeaderUnreachable)
	}
}

// expectConvergence checks that all nodes end with exactly names, "first" and "last".
func (c *testCluster) expectConvergence(names ...string) {
	c.t.Helper()
	c.putUntilAccepted("c-router", "last")
	for _, name := range append(names, "first", "last") {
		c.waitUntil("all nodes have "+name, func() bool { return c.countHolders(name) == len(c.services) })
	}
	if count := len(c.services["c-router"].Cache().Current().Catalog.Collections); count != len(names)+2 {
		c.t.Errorf("collection count = %d, expected %d", count, len(names)+2)
	}
}

func TestConcurrentPutsAreSerializedAndReachEveryNode(t *testing.T) {
	c := startTestCluster(t)
	c.expectConvergence()
	codes := make([][2]api.Code, 20)
	var puts sync.WaitGroup
	for index := range codes {
		for side, router := range []shardmap.NodeID{"a-router", "b-router"} {
			puts.Go(func() {
				name := fmt.Sprint("collection", index)
				codes[index][side] = c.putCollection(router, name, new(uint64(0)))
				if c.countHolders(name) != len(c.nodes) {
					t.Errorf("only %d nodes have %s after its PUT", c.countHolders(name), name)
				}
			})
		}
	}
	puts.Wait()
	for index, pair := range codes {
		if pair[0]+pair[1] != api.CodeVersionMismatch {
			t.Errorf("collection %d: codes = %q, expected one success and one %s", index, pair, api.CodeVersionMismatch)
		}
	}
}

func TestSplitRefusesMinorityAndElectsLeaderInMajority(t *testing.T) {
	c := startTestCluster(t)
	leader, _ := c.services["a-voter"].Cache().ResolveNode(c.services["a-voter"].VoterStatus().Leader)
	minorityRouter, majorityRouter := shardmap.NodeID(leader.Region+"-router"), shardmap.NodeID("c-router")
	if leader.Region == "c" {
		majorityRouter = "a-router"
	}
	c.setPartitions(fault.Partition{From: leader.Region})
	c.expectRefusal(minorityRouter)
	c.putUntilAccepted(majorityRouter, "majority")

	for _, id := range []shardmap.NodeID{leader.ID, minorityRouter} {
		c.stopNode(id)
		c.startNode(id)
		if !c.hasCollection(id, "first") {
			t.Errorf("%s lost the schema in a restart inside the cut-off region", id)
		}
	}
	c.setPartitions()
	c.expectConvergence("majority")
}

func TestRolledBackVoterCannotFormQuorumWithLaggingVoter(t *testing.T) {
	c := startTestCluster(t)
	c.stopNode("b-voter")
	backup := t.TempDir()
	assertion.RequireNoError(t, os.CopyFS(backup, os.DirFS(c.getDirectory("b-voter"))))
	c.startNode("b-voter")
	c.waitUntil("b-voter rejoins", func() bool { return c.services["b-voter"].VoterStatus().Leader != "" })
	c.stopNode("b-router")
	c.setPartitions(fault.Partition{From: "c"})
	c.putUntilAccepted("a-router", "acknowledged")

	c.stopNode("b-voter")
	c.stopNode("a-voter")
	c.stopNode("a-router")
	c.setPartitions()
	assertion.RequireNoError(t, errors.Join(os.RemoveAll(c.getDirectory("b-voter")), os.CopyFS(c.getDirectory("b-voter"), os.DirFS(backup))))
	c.startNode("b-voter")
	c.expectRefusal("c-router")
	c.expectRefusal("c-router")
	c.startNode("a-voter")
	c.expectConvergence("acknowledged")
}

func TestVotersRecoverFromPowerLossAndFromOtherNodesCaches(t *testing.T) {
	c := startTestCluster(t)
	c.stopAll()
	assertion.RequireNoError(t, os.RemoveAll(c.getDirectory("a-voter")))
	c.startNode("a-voter")
	if c.services["a-voter"].Cache().Current() != nil {
		t.Error("a node with an empty disk assumed a State")
	}
	for _, node := range c.nodes[1:] {
		c.startNode(node.ID)
	}
	c.putUntilAccepted("c-router", "second")
	c.waitUntil("c-router has the schema", func() bool { return c.hasCollection("c-router", "second") })

	voters := selectVoters(c.nodes)
	for _, id := range voters {
		c.stopNode(id)
		assertion.RequireNoError(t, os.RemoveAll(c.getDirectory(id)))
	}
	for _, id := range voters {
		c.startNode(id)
	}
	c.expectConvergence("second")
}

func TestCheckOpFormatRefusesANodeThatPollsWithoutOne(t *testing.T) {
	c := startTestCluster(t)
	voter, router := c.services["a-voter"], c.services["b-router"] // A router receives no other polls while the voters answer.
	c.waitUntil("the router has the catalog", func() bool { return c.hasCollection("b-router", "first") })
	assertion.RequireNoError(t, CallJSON(t.Context(), voter.options.Transport, "b-router", methodPoll, pollRequest{Node: voter.options.Self}, &pollReply{}))
	if refusal, isRefused := errors.AsType[*api.Error](router.CheckOpFormat("a-voter")); !isRefused || refusal.Code != api.CodeMembershipConflict {
		t.Errorf("CheckOpFormat = %v, expected %s", refusal, api.CodeMembershipConflict)
	}
	voter.pollNode(t.Context(), "b-router")
	assertion.RequireNoError(t, router.CheckOpFormat("a-voter"))
}
