package meta

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// waitForClusterID returns the id once every running node has it.
func (c *testCluster) waitForClusterID() (clusterID string) {
	c.t.Helper()
	c.waitUntil("all nodes have one cluster id", func() bool {
		ids := map[string]bool{}
		for _, service := range c.services {
			clusterID = service.Cache().ClusterID()
			ids[clusterID] = true
		}
		return len(ids) == 1 && clusterID != ""
	})
	return clusterID
}

func TestClusterHasItsIDFromItsCreationAndANewOneOnceEmptied(t *testing.T) {
	c := newTestCluster(t)
	c.deploymentID = "" // The configuration is written by hand.
	c.startAll()
	createdID := c.waitForClusterID()
	c.putUntilAccepted("a-router", "first")
	if id := c.services["a-router"].Cache().Current().Catalog.ComputeClusterID(); id != createdID {
		t.Errorf("the first collection changed the id from %s to %s", createdID, id)
	}
	c.stopAll()
	for _, node := range c.nodes {
		assertion.RequireNoError(t, os.RemoveAll(c.getDirectory(node.ID)))
	}
	c.startAll()
	if id := c.waitForClusterID(); id == createdID {
		t.Errorf("the emptied cluster has kept the id %s", id)
	}
}

func TestFoundersThatMissedTheFirstStateJoinARestartedNode(t *testing.T) {
	c := newTestCluster(t)
	c.startAll()
	createdID := c.waitForClusterID()
	c.stopAll()
	for _, node := range c.nodes[1:] {
		assertion.RequireNoError(t, os.RemoveAll(c.getDirectory(node.ID)))
	}
	c.startAll()
	if id := c.waitForClusterID(); id != createdID {
		t.Errorf("cluster id = %s, expected %s", id, createdID)
	}
}

func TestClusterOfAnEarlierVersionWithoutCollectionsGetsAnIDOnce(t *testing.T) {
	c := newTestCluster(t)
	layout, err := placement.NewMap(c.nodes, 8)
	assertion.RequireNoError(t, err)
	for _, node := range c.nodes {
		state := &State{Version: 1, Catalog: &schema.Catalog{OpFormat: schema.MinOpFormat}, Map: layout}
		assertion.RequireNoError(t, openTestCache(t, c.getDirectory(node.ID)).Install(state))
	}
	c.startAll()
	c.waitUntil("a leader raises the op format", func() bool {
		for _, service := range c.services {
			if service.IsLeader() {
				return service.RaiseOpFormat(t.Context(), schema.LatestOpFormat, layout) == nil
			}
		}
		return false
	})
	migratedID := c.waitForClusterID()
	c.putUntilAccepted("a-router", "first")
	if id := c.services["a-router"].Cache().Current().Catalog.ComputeClusterID(); id != migratedID {
		t.Errorf("the first collection changed the id from %s to %s", migratedID, id)
	}
}

func TestLeaderLogsTheMachinesThatTheCreationAwaits(t *testing.T) {
	c := newTestCluster(t)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	assertion.RequireNoError(t, err)
	defer logFile.Close()
	c.logger = slog.New(slog.NewTextHandler(logFile, nil))
	for _, region := range []string{"a", "b", "c"} {
		c.nodes = append(c.nodes, shardmap.Node{ID: shardmap.NodeID(region + "-storage"), Region: region, Machine: "second", Roles: []shardmap.Role{shardmap.RoleStorage}})
	}
	for _, id := range selectVoters(c.nodes) {
		c.startNode(id)
	}
	c.waitUntil("the leader logs the awaited nodes", func() bool {
		content, _ := os.ReadFile(logFile.Name())
		return strings.Contains(string(content), `awaited_nodes="[a-storage b-storage c-storage]"`)
	})
	c.startNode("b-storage")
	c.waitForClusterID()
}

func TestFoundersOnEmptyDisksCreateNoSecondCluster(t *testing.T) {
	c := newTestCluster(t)
	for _, region := range []string{"a", "b", "c"} {
		c.nodes = append(c.nodes, shardmap.Node{ID: shardmap.NodeID(region + "-storage"), Region: region, Machine: "second", Roles: []shardmap.Role{shardmap.RoleStorage}})
	}
	c.startAll()
	c.putUntilAccepted("a-router", "first")
	createdID := c.waitForClusterID()
	c.stopAll()
	founders := selectVoters(c.nodes)
	for _, id := range founders {
		assertion.RequireNoError(t, os.RemoveAll(c.getDirectory(id)))
		c.startNode(id)
	}
	c.waitUntil("the founders have a leader", func() bool { return c.services["a-voter"].VoterStatus().Leader != "" })
	time.Sleep(4 * tickInterval) // The leader could have proposed a State by now.
	for _, node := range c.nodes {
		if !slices.Contains(founders, node.ID) {
			c.startNode(node.ID)
		}
	}
	if id := c.services["a-voter"].Cache().ClusterID(); id != "" && id != createdID {
		t.Fatalf("the founders created cluster %s beside cluster %s", id, createdID)
	}
	c.expectConvergence()
}

// No voter of another region is running, so no leader and no majority of voters can vouch for the id.
func TestRestartedRegionAdmitsAnEmptyNodeWithoutALeader(t *testing.T) {
	c := newTestCluster(t)
	for _, machine := range []string{"second", "third"} {
		c.nodes = append(c.nodes, shardmap.Node{ID: shardmap.NodeID("a-" + machine), Region: "a", Machine: machine, Roles: []shardmap.Role{shardmap.RoleStorage}})
	}
	c.startAll()
	c.putUntilAccepted("a-router", "first")
	c.expectConvergence()
	c.stopAll()
	assertion.RequireNoError(t, os.RemoveAll(c.getDirectory("a-third")))
	for _, id := range []shardmap.NodeID{"a-voter", "a-second", "a-third"} {
		c.startNode(id)
	}
	c.waitUntil("a-third has the schema", func() bool { return c.hasCollection("a-third", "first") })
}
