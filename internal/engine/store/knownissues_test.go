package store

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

// Pebble's table writer copies each record twice without preemption, so a record of this size stalls the node.
func TestKnownIssueLargeSetIsSavedAsOneRecord(t *testing.T) {
	const opCount, maxRecordBytes = 20, 4 << 20
	h := newHarness(t, 1, Options{})
	for number := range opCount {
		h.applyWithoutModel(newAddOp(0, number*api.MaxSetElements, api.MaxSetElements))
	}
	h.runCheckpoint()
	recordCount, largestBytes := h.measureKeyspace(keyspaceSet)
	if recordCount == 0 {
		t.Fatal("the checkpoint saved no set")
	}
	var violation error
	if largestBytes > maxRecordBytes {
		violation = fmt.Errorf("a set of %d elements has a record of %d MiB", opCount*api.MaxSetElements, largestBytes>>20)
	}
	assertion.ExpectFailure(t, violation)
}
