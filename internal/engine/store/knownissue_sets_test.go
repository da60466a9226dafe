package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
)

func TestKnownIssueRepeatedAddsCountTowardTheSetLimit(t *testing.T) {
	const addCount = 20
	h := newHarness(t, 1, Options{})
	var add *operation.Op
	for range addCount {
		add = newOp(0, operation.Change{Kind: operation.KindAdd, Field: crdttest.FieldFollows, Bytes: make([]byte, api.MaxKeywordBytes)})
		add.WindowMillis = uint32(api.MaxOpIDAhead.Milliseconds()) // As while a full replica is down.
		h.Now = h.Now.Add(time.Second)
		h.AssignIdentity(add)
		assertion.RequireNoError(t, h.store.Apply(h.logLater(0, add)))
	}
	state, target, err := h.store.resolveEntity(add.Collection, add.ID)
	assertion.RequireNoError(t, err)
	sizeBytes, err := state.measureSets(&target)
	if err != nil || sizeBytes < api.MaxKeywordBytes {
		t.Fatalf("the sets have %d bytes with error %v, expected one element", sizeBytes, err)
	}
	var violation error
	if sizeBytes > addCount/2*api.MaxKeywordBytes {
		violation = fmt.Errorf("a set of one element of %d bytes counts as %d bytes", api.MaxKeywordBytes, sizeBytes)
	}
	assertion.ExpectFailure(t, violation)
}
