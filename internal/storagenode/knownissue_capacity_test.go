package storagenode

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestKnownIssueCopyOfALargeShardExceedsTheMemoryLimit(t *testing.T) {
	const shardCount, shardBytes = 4, 22
	memory := resource{Usage: resourceusage.Usage{Used: shardCount * shardBytes, Usable: 100}}
	var violation error
	if usedBytes := memory.Used + shardBytes*int64(computeCopyLimit([]resource{memory}, shardCount)); usedBytes > memory.Usable {
		violation = fmt.Errorf("the permitted copies take the node to %d of %d bytes", usedBytes, memory.Usable)
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueNodeRefusesDataAtItsFormerPeak(t *testing.T) {
	memory := resource{Usage: resourceusage.Usage{Used: 91, Usable: 100}, code: api.CodeMemoryFull}
	memory.updatePeak(0)
	memory.reusableBytes = 25 // Shards have left, and new entities do not fit their records.
	memory.updatePeak(memory.peakBytes)
	var violation error
	if code := findShortage([]resource{memory}).Code; code != "" {
		violation = fmt.Errorf("shortage = %q with data in %d of %d bytes", code, memory.getDataBytes(), memory.Usable)
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueCompressibleShardExceedsItsRequiredSpace(t *testing.T) {
	t.Parallel()
	const titleCount, titleBytes = 200, 250
	c := startTestCluster(t, 1)
	var ops [][]byte
	for entity := range titleCount {
		ops = append(ops, c.newIncrement(entity, operation.Change{Field: 1, Bytes: schema.StringValue(schema.TypeKeyword, strings.Repeat("x", titleBytes))}))
	}
	c.write(1, ops)
	c.waitUntilConverged()
	var download bytes.Buffer
	c.waitUntil("a download succeeds", func() bool {
		download.Reset()
		_, err := DownloadSnapshot(t.Context(), c.nodes[0].options.Transport, c.nodes[1].options.Self.ID, 0, &download)
		return err == nil
	})
	var violation error
	if requiredBytes := snapshotSpaceFactor * download.Len(); requiredBytes < titleCount*titleBytes {
		violation = fmt.Errorf("a copy requires %d free bytes, but its uncompressed tables hold at least %d", requiredBytes, titleCount*titleBytes)
	}
	assertion.ExpectFailure(t, violation)
}
