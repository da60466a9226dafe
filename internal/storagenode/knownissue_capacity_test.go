package storagenode

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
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
