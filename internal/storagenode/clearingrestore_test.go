package storagenode

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestNoClearingOpIsLoggedDuringARestoreOrAnUpgrade(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	for index := range c.nodes { // A new cluster clears nothing in its first retry window.
		c.stopNode(index)
		c.startNode(index, Options{RetryWindow: time.Millisecond})
	}
	node := c.nodes[0]
	canClear := func() bool {
		_, isReady := node.GetClearingRole(0)
		return isReady
	}
	installStage := func(stage meta.RestoreStage) {
		next := *node.options.Meta.Current()
		next.Version, next.RestoreStage = next.Version+1, stage
		assertion.RequireNoError(t, node.options.Meta.Install(&next))
	}
	c.waitUntil("node a has the role", func() (isReady bool) {
		node.update(func(time.Duration) { _, isReady = node.machine.GetClearingRole(0) })
		return isReady && node.Coverage().Stale.IsEmpty()
	})
	if canClear() {
		t.Error("node a can clear entities before op format 3")
	}
	raised, catalog := *node.options.Meta.Current(), *testCatalog
	raised.Version, raised.Catalog, catalog.Version, catalog.OpFormat = raised.Version+1, &catalog, catalog.Version+1, schema.LatestOpFormat
	for _, member := range c.nodes {
		assertion.RequireNoError(t, member.options.Meta.Install(&raised))
	}
	c.waitUntil("node a can clear entities", canClear)
	installStage(meta.RestoreStarted)
	if canClear() {
		t.Error("node a can clear entities during a restore")
	}
	installStage(meta.RestoreFinished)
	c.waitUntil("node a can clear entities after the restore", canClear)
}
