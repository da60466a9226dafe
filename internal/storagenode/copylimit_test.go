package storagenode

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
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
