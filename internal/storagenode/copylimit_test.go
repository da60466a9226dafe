package storagenode

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication"
)

// The target of a rebuild or a drain copies a shard as a node with an empty disk does.
func TestFullNodeCopiesNoShardUntilItHasRoom(t *testing.T) {
	t.Parallel()
	var addedBytes atomic.Int64
	for code, options := range map[api.Code]Options{
		api.CodeDiskFull: {DiskLimitBytes: 1},
		api.CodeMemoryFull: {ReadMemory: func() resourceusage.Usage {
			return resourceusage.Usage{Used: 100 << 20, Limit: 200 << 20, Usable: 100<<20 + addedBytes.Load()}
		}},
	} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 1)
			c.write(0, [][]byte{c.newIncrement(0, operation.Change{Kind: operation.KindSet, Field: 1, Bytes: schema.StringValue(schema.TypeKeyword, "title")})})
			c.waitUntilConverged()
			written := c.nodes[0].Store().Applied(0)
			c.stopNode(2)
			assertion.RequireNoError(t, os.RemoveAll(c.getDirectory(2)))
			c.startNode(2, options)
			if actual := findShortage(c.nodes[2].measureResources()).Code; actual != code || len(written) == 0 {
				t.Fatalf("shortage = %q and vector = %v, expected %q and one stream", actual, written, code)
			}
			c.waitUntil("a peer refuses a restore", func() bool {
				refusal, isRefused := errors.AsType[*api.Error](c.nodes[0].capacity.checkRestore(0))
				return isRefused && refusal.Code == code
			})
			c.waitUntil("a peer knows that the node copies nothing", func() bool {
				return slices.Contains(c.nodes[0].capacity.listBlockedNodes(), c.nodes[2].options.Self.ID)
			})
			for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				if c.nodes[2].Store().Applied(0).Covers(written) {
					t.Fatalf("a node that reports %s has copied a shard", code)
				}
			}
			if !c.nodes[2].Progress().LacksCapacity || c.nodes[0].Progress().LacksCapacity {
				t.Error("expected LacksCapacity only for the full node")
			}
			c.write(0, [][]byte{c.newIncrement(0)})
			if code == api.CodeDiskFull {
				c.stopNode(2)
				c.startNode(2, Options{})
			} else {
				addedBytes.Store(100 << 20)
			}
			c.waitUntilConverged()
		})
	}
}

func TestConcurrentCopiesFitBelowTheSignalLimit(t *testing.T) {
	for _, testCase := range []struct {
		usedBytes, logBytes  int64
		shardCount, expected int
	}{{10, 0, 0, 1}, {100, 0, 10, 40}, {600, 0, 10, 2}, {700, 0, 16, 2}, {700, 0, 2, 1}, {800, 0, 400, 1}, {950, 850, 10, 1}, {900, 0, 10, 0}} {
		disk := resource{Usage: resourceusage.Usage{Used: testCase.usedBytes, Usable: 1000}, logBytes: testCase.logBytes}
		if actual := computeCopyLimit([]resource{disk}, testCase.shardCount); actual != testCase.expected {
			t.Errorf("%+v: copy limit = %d", testCase, actual)
		}
	}
}

func TestDownloadFailsWithoutSpaceForItsInstallation(t *testing.T) {
	t.Parallel()
	c, disk := startTestCluster(t, 1), &sizedFS{FS: vfs.Default}
	disk.availableBytes.Store(1 << 40)
	c.stopNode(0)
	c.startNode(0, Options{FS: disk})
	c.write(1, [][]byte{c.newIncrement(0)})
	c.waitUntilConverged()
	file, err := os.Create(t.TempDir() + "/snapshot")
	assertion.RequireNoError(t, err)
	defer file.Close()
	node, snapshot := c.nodes[0], &replication.Snapshot{From: c.nodes[1].options.Self.ID}
	c.waitUntil("a download succeeds", func() bool { return node.downloadSnapshot(snapshot, file) == nil })
	info, err := file.Stat()
	assertion.RequireNoError(t, err)

	disk.availableBytes.Store(uint64(1<<20 + info.Size()*3/2))
	if err := node.downloadSnapshot(snapshot, file); err == nil || !node.measureResources()[1].lacksSnapshotSpace || !node.Progress().LacksCapacity {
		t.Fatalf("error = %v with resources %+v, expected a failed download that blocks further copies", err, node.measureResources())
	}
	disk.availableBytes.Store(1 << 40)
	if areCopiesBlocked(node.measureResources()) {
		t.Error("copies are blocked, although the disk has room again")
	}
	assertion.RequireNoError(t, node.downloadSnapshot(snapshot, file))
}

func TestNodeAcceptsDataBelowItsPeakAfterShardsHaveLeft(t *testing.T) {
	var memory resource
	for index, step := range []struct {
		usedBytes, reusableBytes int64
		isRefusalExpected        bool
	}{
		{95, 0, true},
		{94, 25, false}, // Shards have left.
		{95, 25, true},  // New entities have not reused their memory.
		{94, 25, false},
		{94, 15, true},
		{70, 25, false}, // This resets the peak.
		{90, 25, true},
		{110, 0, true},
		{100, 40, true},
	} {
		previousBytes := memory.peakBytes
		memory = resource{Usage: resourceusage.Usage{Used: step.usedBytes, Usable: 100}, code: api.CodeMemoryFull, reusableBytes: step.reusableBytes}
		memory.updatePeak(previousBytes)
		if actual := findShortage([]resource{memory}); (actual.Code != "") != step.isRefusalExpected {
			t.Errorf("step %d, %+v: shortage = %+v", index, step, actual)
		}
	}
}
