package crdt

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// checkClearingIsAtomic clears an entity with one counter and a set of elementCount elements of 1 KiB.
func checkClearingIsAtomic(t *testing.T, elementCount int) error {
	var expired Entity
	expired.ResetToOp(&operation.Op{Changes: []operation.Change{{Kind: operation.KindIncrement, Field: 1, Integer: 7}}}, Stamp{})
	elements := make([]Element, elementCount)
	for index := range elements {
		value := fmt.Appendf(nil, "%01024d", index)
		elements[index] = Element{Value: value, Fingerprint: fingerprintKey(value), Stamp: Stamp{Timestamp: 1}}
	}
	expiry := Expiry{Collection: &schema.Collection{}, Horizon: time.UnixMilli(1e12)}
	clearing := expiry.BeginClearing([]byte("v"), &expired)
	assertion.RequireNoError(t, clearing.AddSet(0, BuildSet(nil, elements)))
	payloads, changeCount := clearing.ListOps(), 0
	for _, payload := range payloads {
		var op operation.Op
		assertion.RequireNoError(t, op.Decode(payload))
		changeCount += len(op.Changes)
	}
	if changeCount != elementCount+1 {
		t.Fatalf("the ops have %d changes, expected %d", changeCount, elementCount+1)
	}
	if len(payloads) != 1 {
		return fmt.Errorf("the clearing has %d ops, and a crash can separate them", len(payloads))
	}
	return nil
}

func TestEntityIsClearedByOneOp(t *testing.T) {
	assertion.RequireNoError(t, checkClearingIsAtomic(t, 1<<10))
}

func TestKnownIssueClearingOfHugeSetsIsNotAtomic(t *testing.T) {
	assertion.ExpectFailure(t, checkClearingIsAtomic(t, 17<<10))
}
