package membership_test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

// startIdleCluster returns a cluster whose full replicas all hold every write, and whose six voters all vote.
func startIdleCluster(t *testing.T, options localcluster.Options) *loadedCluster {
	c := startLoadedCluster(t, options)
	c.expectNothingLost()
	for _, region := range localcluster.Regions {
		c.waitUntilVoting(region + "-storage-1")
	}
	return c
}

func (c *loadedCluster) waitUntilVoting(id string) {
	c.t.Helper()
	c.waitUntil(id+" votes", func() bool {
		member := c.getMember(id)
		return slices.Contains(member.Roles, "meta") && len(member.AwaitedVoters) == 0
	})
}

func (c *loadedCluster) killNodes(ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		assertion.RequireNoError(c.t, c.Kill(id))
	}
}

// expectCommandError repeats the command while there is no schema leader.
func (c *loadedCluster) expectCommandError(expected string, arguments ...string) {
	c.t.Helper()
	var err error
	c.waitUntil("a leader answers", func() bool {
		_, err = c.tryNodeCommand(arguments...)
		return err == nil || !strings.Contains(err.Error(), string(api.CodeSchemaLeaderUnreachable))
	})
	if err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Fatalf("feeddb node %v = %v, expected an error with %q", arguments, err, expected)
	}
}

// countDegradedRegions counts the regions whose answer over all shards is degraded or fails.
func (c *loadedCluster) countDegradedRegions() (count int) {
	for _, load := range c.loads {
		answer, err := load.client.Query(c.t.Context(), api.QueryRequest{Collection: "items", IDs: load.ids, DeadlineMS: 10_000})
		if err != nil || answer.Degraded {
			count++
		}
	}
	return count
}

func (c *loadedCluster) expectRecovery() {
	c.t.Helper()
	c.waitUntil("no answer is degraded", func() bool { return c.countDegradedRegions() == 0 })
	for _, load := range c.loads {
		assertion.RequireNoError(c.t, load.writeRound())
	}
	c.expectNothingLost()
}

// TestLostRegionIsReplaced follows "A region is lost" in docs/runbook.md.
func TestLostRegionIsReplaced(t *testing.T) {
	c := startIdleCluster(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1})
	c.killNodes("c-storage-0", "c-storage-1", "c-router-0")
	successors := []string{c.startUnlistedNode("c", shardmap.RoleStorage), c.startUnlistedNode("c", shardmap.RoleStorage), c.startUnlistedNode("c", shardmap.RoleRouter)}
	c.expectCommandError("c-storage-1 is unreachable too", "replace", "c-storage-0", successors[0])
	for index, id := range []string{"c-storage-0", "c-storage-1", "c-router-0"} {
		c.runNodeCommand("replace", id, successors[index], "--force")
	}
	c.loads[2].client = clustertest.NewClient(t, c.Cluster, "c")
	c.expectRecovery()

	c.waitUntilVoting(successors[0])
	c.waitUntilVoting(successors[1])
	c.killNodes("b-storage-0", "b-storage-1")
	c.createCollection("later")
}

// TestRebuildBesideErasedPartnerStaysStaleUntilForced also needs a leader with one voter dead and another restarted.
func TestRebuildBesideErasedPartnerStaysStaleUntilForced(t *testing.T) {
	c := startIdleCluster(t, localcluster.Options{RoutersPerRegion: 1, ServerArguments: []string{"--rebuild-timeout=3s"}})
	c.killNodes("a-storage-0", "b-storage-0")
	erased, _ := c.FindNode("b-storage-0")
	assertion.RequireNoError(t, os.RemoveAll(erased.DataDirectory))
	assertion.RequireNoError(t, c.Restart(erased.ID))
	c.waitUntil("the dead node is rebuilt", func() bool {
		member := c.getMember("a-storage-0")
		return member.State == api.NodeDead && member.FullShards+member.LogShards == 0
	})
	c.waitUntilVoting(erased.ID)
	c.waitUntilVoting("a-storage-2")
	time.Sleep(3 * time.Second) // A seal would follow the activation within this time.
	if blockers, count := c.getMember(erased.ID).BlockedBy, c.countDegradedRegions(); count != 3 || !slices.Equal(blockers, []string{"a-storage-0"}) {
		t.Fatalf("%d regions are degraded and %s is blocked by %v, expected 3 and a-storage-0", count, erased.ID, blockers)
	}
	for _, id := range []string{"a-storage-1", "a-storage-2"} {
		node, _ := c.FindNode(id)
		c.waitUntil(id+" is ready", func() bool {
			response, err := http.Get(node.URL + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
	for _, load := range c.loads {
		assertion.RequireNoError(t, load.writeRound())
	}
	c.expectCommandError("blocked by the unreachable a-storage-0", "add", erased.ID)
	c.expectCommandError("b-storage-0 has not caught up", "drain", "a-storage-0")
	c.runNodeCommand("drain", "a-storage-0", "--force")
	c.expectRecovery()
}
