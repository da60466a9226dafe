package meta

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// markAsCopy gives the State in directory the times of a file that is restored from yesterday's backup.
func markAsCopy(t *testing.T, directory string) {
	path := filepath.Join(directory, stateFileName)
	assertion.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-24*time.Hour)))
	if readCreationTime(path).Unix() <= 0 {
		t.Skip("the file system records no creation times")
	}
}

func TestCopyStaysUnconfirmedAcrossRestarts(t *testing.T) {
	directory := t.TempDir()
	expectUnconfirmed := func(step string, expected bool) {
		if actual := openTestCache(t, directory).IsUnconfirmedCopy(); actual != expected {
			t.Errorf("IsUnconfirmedCopy after %s and a restart = %v, expected %v", step, actual, expected)
		}
	}
	assertion.RequireNoError(t, openTestCache(t, directory).Install(newTestState(1)))
	expectUnconfirmed("an installation", false)
	markAsCopy(t, directory)
	expectUnconfirmed("a restore", true)
	assertion.RequireNoError(t, openTestCache(t, directory).Install(newTestState(2)))
	expectUnconfirmed("a newer State", true)
	openTestCache(t, directory).confirmCopy()
	expectUnconfirmed("the confirmation", false)
}

func TestCopyIsConfirmedByAMajorityOrByTrustDisk(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("all nodes have the schema", func() bool { return c.countHolders("first") == len(c.nodes) })
	for id, service := range c.services { // A node keeps its first State in memory until its peers confirm the cluster's id.
		c.waitUntil("the State of "+string(id)+" is saved", func() bool { return !service.Cache().isUnsaved.Load() })
	}
	c.stopAll()
	for _, node := range c.nodes {
		markAsCopy(t, c.getDirectory(node.ID))
	}
	c.startNode("c-voter")
	assertion.RequireNoError(t, c.services["c-voter"].TrustDisk(t.Context()))
	if c.services["c-voter"].Cache().IsUnconfirmedCopy() {
		t.Error("the copy of c-voter is unconfirmed after TrustDisk")
	}
	c.stopNode("c-voter")
	c.startNode("a-voter")
	c.startNode("a-router")
	restored := c.services["a-voter"]
	c.waitUntil("a-router answers", func() bool { return restored.pollNode(t.Context(), "a-router").isReceived })
	if !restored.Cache().IsUnconfirmedCopy() {
		t.Fatal("a restored router confirmed the copy of a-voter")
	}
	c.startNode("b-voter")
	c.waitUntil("the copy of a-voter is confirmed", func() bool { return !restored.Cache().IsUnconfirmedCopy() })
}

func TestOneStorageNodeConfirmsACopyUnlessItIsRestoredToo(t *testing.T) {
	state := newTestState(1)
	state.Map.Nodes = nil
	for _, id := range []shardmap.NodeID{"a-1", "a-2", "b-1", "b-2"} {
		state.Map.Nodes = append(state.Map.Nodes, shardmap.Node{ID: id, Roles: []shardmap.Role{shardmap.RoleStorage}})
	}
	cache := openTestCache(t, t.TempDir())
	assertion.RequireNoError(t, cache.Install(state))
	cache.isUnconfirmedCopy.Store(true)
	service := &Service{options: Options{Self: state.Map.Nodes[0], Cache: cache}}
	service.polledNodes.Store(shardmap.NodeID("a-2"), nil)
	for _, isWitnessConfirmed := range []bool{false, true} {
		if service.recordCopyWitness("a-2", isWitnessConfirmed); cache.IsUnconfirmedCopy() == isWitnessConfirmed {
			t.Errorf("isWitnessConfirmed %v: IsUnconfirmedCopy = %v", isWitnessConfirmed, cache.IsUnconfirmedCopy())
		}
	}
}

func TestCopyWithNewModificationTimesIsUnconfirmed(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	assertion.RequireNoError(t, openTestCache(t, original).Install(newTestState(1)))
	assertion.RequireNoError(t, os.CopyFS(copied, os.DirFS(original)))
	if !openTestCache(t, copied).confirmCopy() {
		t.Error("the copy needed no confirmation")
	}
	if openTestCache(t, copied).IsUnconfirmedCopy() {
		t.Error("the copy is unconfirmed after its confirmation and a restart")
	}
}
