package storagenode

import (
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication"
)

func TestCompressibleShardRequiresSpaceForItsTables(t *testing.T) {
	t.Parallel()
	const titleCount, titleBytes, reserveBytes = 200, 250, 1 << 20
	c, disk := startTestCluster(t, 1), &sizedFS{FS: vfs.Default}
	disk.availableBytes.Store(1 << 40)
	c.stopNode(0)
	c.startNode(0, Options{FS: disk})
	var ops [][]byte
	for entity := range titleCount {
		ops = append(ops, c.newIncrement(entity, operation.Change{Field: 1, Bytes: schema.StringValue(schema.TypeKeyword, strings.Repeat("x", titleBytes))}))
	}
	c.write(1, ops)
	c.waitUntilConverged()
	node := c.nodes[0]
	downloadShard := func() error {
		file, err := os.CreateTemp(c.directory, "snapshot-")
		assertion.RequireNoError(t, err)
		defer file.Close()
		return node.downloadSnapshot(&replication.Snapshot{From: c.nodes[1].options.Self.ID}, file)
	}
	c.waitUntil("a download succeeds", func() bool { return downloadShard() == nil })

	disk.availableBytes.Store(reserveBytes + titleCount*titleBytes)
	if err := downloadShard(); err == nil || !node.measureResources()[1].lacksSnapshotSpace {
		t.Fatalf("error = %v with resources %+v, expected a failed download that blocks further copies", err, node.measureResources())
	}
	disk.availableBytes.Store(reserveBytes + titleCount*titleBytes*3/2)
	if node.measureResources()[1].lacksSnapshotSpace {
		t.Errorf("snapshotSpaceBytes = %d blocks a copy that fits", node.capacity.snapshotSpaceBytes.Load())
	}
	assertion.RequireNoError(t, downloadShard())
}
