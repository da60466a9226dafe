package crdt

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Later writes wait while a replica applies one op, for a time that is proportional to its changes.
func TestKnownIssueClearingOfALargeSetStallsWrites(t *testing.T) {
	const elementCount, maxChangeCount = 200_000, 100_000
	elements := make([]Element, elementCount)
	for index := range elements {
		value := fmt.Appendf(nil, "%06d", index)
		elements[index] = Element{Value: value, Fingerprint: fingerprintKey(value), Stamp: Stamp{Timestamp: 1}}
	}
	expiry := Expiry{Collection: &schema.Collection{}, Horizon: time.UnixMilli(1e12)}
	clearing := expiry.BeginClearing([]byte("v"), &Entity{})
	assertion.RequireNoError(t, clearing.AddSet(0, BuildSet(nil, elements)))
	var violation error
	for _, payload := range clearing.ListOps() {
		var op operation.Op
		assertion.RequireNoError(t, op.Decode(payload))
		if len(op.Changes) > maxChangeCount {
			violation = fmt.Errorf("one clearing op has %d changes, expected at most %d", len(op.Changes), maxChangeCount)
		}
	}
	assertion.ExpectFailure(t, violation)
}
