package membership_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

func (c *loadedCluster) expectMember(id string, fullShards int, isVoter bool) {
	c.t.Helper()
	if member := c.getMember(id); member.State != api.NodeActive || member.FullShards != fullShards || slices.Contains(member.Roles, "meta") != isVoter {
		c.t.Fatalf("%s = %+v, expected an active node with %d shards and voter = %v", id, member, fullShards, isVoter)
	}
}

func TestAddDrainAndReplaceUnderLoad(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1})
	added := c.startUnlistedNode("a", shardmap.RoleStorage)
	t.Logf("%s", c.runNodeCommand("add", added))
	c.expectMember(added, 4, false)
	c.waitUntilQueried(added)

	c.runNodeCommand("drain", "a-storage-0")
	assertion.RequireNoError(c.t, c.Kill("a-storage-0"))
	c.expectMember("a-storage-1", 6, true)

	successor := c.startUnlistedNode("b", shardmap.RoleStorage)
	assertion.RequireNoError(c.t, c.Kill("b-storage-0"))
	c.waitUntil("the dead voter is replaced", func() bool {
		_, err := c.tryNodeCommand("replace", "b-storage-0", successor) // It is refused during an election.
		return err == nil
	})
	c.expectMember(successor, 6, true)

	c.runNodeCommand("replace", "c-router-0", c.startUnlistedNode("c", shardmap.RoleRouter))
	c.runNodeCommand("add", "c-router-0")
	c.expectNothingLost()

	// The new voters are part of the quorum that remains without region c.
	assertion.RequireNoError(c.t, c.Kill("c-storage-1"))
	assertion.RequireNoError(c.t, c.Kill("c-storage-0"))
	c.createCollection("later")
}

func TestRegionRebuildsDeadNodeUnderLoad(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{RoutersPerRegion: 1, ServerArguments: []string{"--rebuild-timeout=3s"}})
	assertion.RequireNoError(c.t, c.Kill("a-storage-0"))
	c.waitUntil("the dead node holds nothing", func() bool {
		member := c.getMember("a-storage-0")
		return member.State == api.NodeDead && member.FullShards+member.LogShards == 0
	})
	c.expectMember("a-storage-1", 6, true)

	assertion.RequireNoError(c.t, c.Restart("a-storage-0"))
	c.waitUntil("the returned node has its share", func() bool { return c.getMember("a-storage-0").FullShards == 4 })
	c.waitUntilQueried("a-storage-0")
	c.expectNothingLost()
}

func TestRollingRestartFailsAndDegradesNothing(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{NodesPerRegion: 2})
	for _, node := range c.Nodes() {
		c.runNodeCommand("safe-to-stop", node.ID, "--wait=50s")
		assertion.RequireNoError(c.t, c.ShutDown(node.ID))
		if node.ID == "a-storage-1" {
			if _, err := c.tryNodeCommand("safe-to-stop", "b-storage-1"); err == nil || !strings.Contains(err.Error(), node.ID) {
				t.Errorf("safe-to-stop of a second replica = %v, expected a refusal that names %s", err, node.ID)
			}
		}
		assertion.RequireNoError(c.t, c.Restart(node.ID))
	}
	c.expectNothingLost()
}

func TestReadersShareQueriesAndSeeEveryAcknowledgedWrite(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ReadersPerNode: 1})
	c.expectsOwnWrites.Store(true)
	c.waitUntilQueried("a-reader-0", "a-reader-1", "a-storage-0", "c-reader-1")
	added := c.startUnlistedNode("a", shardmap.RoleReader)
	c.runNodeCommand("add", added)
	c.waitUntilQueried(added)

	// The source's new feed lacks the earlier entries, so the empty reader needs snapshots.
	c.expectsOwnWrites.Store(false)
	reader, _ := c.FindNode("a-reader-1")
	assertion.RequireNoError(c.t, c.Kill(reader.ID))
	assertion.RequireNoError(c.t, os.RemoveAll(reader.DataDirectory))
	assertion.RequireNoError(c.t, c.ShutDown("a-storage-1"))
	assertion.RequireNoError(c.t, c.Restart("a-storage-1"))
	assertion.RequireNoError(c.t, c.Restart(reader.ID))
	c.waitUntilQueried(reader.ID)
	c.expectNothingLost()

	assertion.RequireNoError(c.t, c.AddPartition(fault.Partition{From: reader.ID, To: "a-storage-1"}))
	c.waitUntil("the cut-off reader stops serving", func() bool {
		status, err := c.loads[0].client.GetStatus(t.Context())
		return err == nil && slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool {
			return node.ID == reader.ID && node.Storage != nil && node.Storage.ServingShards == 0
		})
	})
}
