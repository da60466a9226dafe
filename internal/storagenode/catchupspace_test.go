package storagenode

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// quotaFS reports a disk of totalBytes that holds only directory.
type quotaFS struct {
	vfs.FS
	directory  string
	totalBytes int64
}

func (f *quotaFS) measureUsedBytes() (usedBytes int64) {
	_ = filepath.WalkDir(f.directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil { // A file may have been deleted meanwhile.
			if info, err := entry.Info(); err == nil {
				usedBytes += info.Size()
			}
		}
		return nil
	})
	return usedBytes
}

func (f *quotaFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(f.totalBytes), AvailBytes: uint64(max(f.totalBytes-f.measureUsedBytes(), 0))}, nil
}

func TestNodeCatchesUpWithLogsThatExceedItsDisk(t *testing.T) {
	t.Parallel()
	const diskBytes, backlogBytes, valueBytes, batchLength = 48 << 20, 96 << 20, 1000, 1000
	c := startTestCluster(t, 1)
	c.stopNode(2)
	for batch := range backlogBytes / valueBytes / batchLength {
		ops := make([][]byte, batchLength)
		for index := range ops {
			title := schema.StringValue(schema.TypeKeyword, fmt.Sprintf("%0*d", valueBytes, batch*batchLength+index))
			ops[index] = (&operation.Op{CatalogVersion: 1, ID: fmt.Append(nil, "v", index%10), Changes: []operation.Change{{Kind: operation.KindSet, Field: 1, Bytes: title}}}).AppendTo(nil)
		}
		c.write(0, ops)
	}
	disk := &quotaFS{FS: vfs.Default, directory: c.getDirectory(2), totalBytes: diskBytes}
	c.startNode(2, Options{FS: disk})
	written := c.nodes[0].Store().Applied(0)
	c.waitUntil("the node has caught up", func() bool {
		if usedBytes := disk.measureUsedBytes(); usedBytes > diskBytes {
			t.Fatalf("the node's files take %d bytes, expected at most %d", usedBytes, diskBytes)
		}
		return c.nodes[2].Store().Applied(0).Covers(written)
	})
}
