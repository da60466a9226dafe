package storagenode

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

func TestOriginRefusesGrowthForAFullPeer(t *testing.T) {
	c := startTestCluster(t, 4)
	var usedPercent atomic.Int64
	c.stopNode(2)
	c.startNode(2, Options{ReadMemory: func() resourceusage.Usage {
		return resourceusage.Usage{Used: usedPercent.Load() << 20, Limit: 100 << 20, Usable: 100 << 20}
	}})
	title := operation.Change{Kind: operation.KindSet, Field: 1, Bytes: schema.StringValue(schema.TypeKeyword, "title")}
	c.write(0, [][]byte{c.newIncrement(0, title)})
	refusals := []storageapi.WriteFailure{{Index: 0, Code: api.CodeMemoryFull}, {Index: 2, Code: api.CodeMemoryFull}}
	entity := 0
	for _, stage := range []struct{ usedPercent, refusalCount int64 }{{80, 1}, {95, 2}, {70, 0}} {
		usedPercent.Store(stage.usedPercent)
		c.waitUntil("node a refuses exactly the ops that node c has no memory for", func() bool {
			entity += 2
			reply, err := c.tryWrite(0, [][]byte{c.newIncrement(entity, title), c.newIncrement(0), c.newIncrement(entity + 1)})
			return err == nil && slices.Equal(reply.Failures, refusals[:stage.refusalCount])
		})
		c.waitUntilConverged()
	}
}

func TestSavedIndexesCauseNoRefusal(t *testing.T) {
	const savedIndexBytes = 30
	for _, testCase := range []struct {
		usedBytes, expectedHeadroom int64
		expectedCode                api.Code
	}{{70, 5, ""}, {80, -5, ""}, {95, -20, ""}, {110, -35, api.CodeDiskFull}} {
		resources := []resource{
			{Usage: resourceusage.Usage{Usable: 100}},
			{Usage: resourceusage.Usage{Used: testCase.usedBytes, Usable: 100}, code: api.CodeDiskFull},
		}
		resources[1].excludeSavedIndexes(savedIndexBytes)
		var measured capacity
		measured.resources.Store(&resources)
		if code, headroom := findShortage(resources).Code, measured.getDiskHeadroom(); code != testCase.expectedCode || headroom != testCase.expectedHeadroom {
			t.Errorf("with %d bytes used, the code is %q and the store's headroom %d; expected %q and %d", testCase.usedBytes, code, headroom, testCase.expectedCode, testCase.expectedHeadroom)
		}
	}
}

// sizedFS reports a disk of 8 MiB, of which 1 MiB is the reserve.
type sizedFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 20, AvailBytes: f.availableBytes.Load()}, nil
}

func TestSignalsAreRefusedBeforeTheLogFillsTheDisk(t *testing.T) {
	c, disk := startTestCluster(t, 1), &sizedFS{FS: vfs.Default}
	disk.availableBytes.Store(1 << 40)
	c.stopNode(0)
	c.startNode(0, Options{FS: disk})
	c.write(0, [][]byte{c.newIncrement(0)})
	deletion := (&operation.Op{CatalogVersion: 1, ID: []byte("v1"), Lifecycle: operation.LifecycleDelete}).AppendTo(nil)
	refusals := []storageapi.WriteFailure{{Index: 0, Code: api.CodeDiskFull}, {Index: 1, Code: api.CodeDiskFull}}
	waitForRefusals := func(description string, count int) {
		for origin := range 2 {
			c.waitUntil(description, func() bool {
				reply, err := c.tryWrite(origin, [][]byte{c.newIncrement(0), deletion})
				return err == nil && slices.Equal(reply.Failures, refusals[:count])
			})
		}
	}
	disk.availableBytes.Store(1 << 20)
	waitForRefusals("only deletes use the reserve", 1)
	disk.availableBytes.Store(1<<20 + 1)
	waitForRefusals("signals go on above the reserve", 0)
	c.stopNode(2)
	waitForRefusals("room is kept for the merge with an absent peer", 2)
	c.startNode(2, Options{})
	waitForRefusals("writes resume", 0)
	c.waitUntilConverged()
}

func TestOriginRefusesWritesForAFullLogReplicaOnlyWhileItIsInUse(t *testing.T) {
	t.Parallel()
	c, disk := startTestNodes(t, 1, [...]string{"a1", "a2", "b1"}), &sizedFS{FS: vfs.Default}
	logIndex := slices.IndexFunc(c.state.Map.Nodes, func(node shardmap.Node) bool { return node.ID == c.state.Map.Shards[0].Log[0] })
	originIndex := 1 - logIndex
	c.stopNode(logIndex)
	c.startNode(logIndex, Options{FS: disk})
	c.stopNode(2)
	c.waitUntil("the cut-off origin refuses a write", func() bool {
		reply, err := c.tryWrite(originIndex, [][]byte{c.newIncrement(0)})
		return err == nil && slices.Equal(reply.Failures, []storageapi.WriteFailure{{Code: api.CodeDiskFull}})
	})
	c.startNode(2, Options{})
	c.write(originIndex, [][]byte{c.newIncrement(0)})
}
