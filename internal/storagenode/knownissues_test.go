package storagenode

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// The target of a rebuild or a drain copies a shard as a node with an empty disk does.
func TestKnownIssueFullNodeCopiesShards(t *testing.T) {
	for code, options := range map[api.Code]Options{
		api.CodeDiskFull: {DiskLimitBytes: 1},
		api.CodeMemoryFull: {ReadMemory: func() resourceusage.Usage {
			return resourceusage.Usage{Used: 100 << 20, Limit: 100 << 20, Usable: 100 << 20}
		}},
	} {
		t.Run(string(code), func(t *testing.T) {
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
			var violation error
			for deadline := time.Now().Add(10 * time.Second); violation == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				if c.nodes[2].Store().Applied(0).Covers(written) {
					violation = fmt.Errorf("a node that reports %s has copied a shard", code)
				}
			}
			assertion.ExpectIntermittentFailure(t, violation)
		})
	}
}
