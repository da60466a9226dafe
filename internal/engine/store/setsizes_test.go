package store

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
)

func TestRepeatedAddsDoNotCountTowardTheSetLimit(t *testing.T) {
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
	size, err := state.measureSets(&target)
	if err != nil || size.countedBytes/api.MaxKeywordBytes != 1 || size.storedBytes/api.MaxKeywordBytes != addCount {
		t.Fatalf("size = %+v with error %v, expected one counted element and %d stored ones", size, err, addCount)
	}
	h.store.setSizes.recordSize(crdt.ComputeSeededHash(target.key), setSize{storedBytes: maxStoredSetBytes, countedBytes: size.countedBytes})
	if impact := h.assessOp(add); impact.ExceedsLimit || !impact.ExceedsStoredSize {
		t.Errorf("impact = %+v at maxStoredSetBytes, expected only ExceedsStoredSize", impact)
	}
}

func TestMeasurementDuringAWriteAffectsOnlyTheNextWrite(t *testing.T) {
	h := newHarness(t, 1, Options{})
	add := newOp(0, operation.Change{Kind: operation.KindAdd, Field: crdttest.FieldFollows, Bytes: []byte("a")}).AppendTo(nil)
	var assessment Assessment
	h.store.AssessOps(&assessment, [][]byte{add}, true)
	entity := crdt.ComputeSeededHash(crdt.AppendKey(nil, 0, crdttest.FormatID(0)))
	h.store.setSizes.recordSize(entity, setSize{storedBytes: api.MaxEntitySetBytes, countedBytes: api.MaxEntitySetBytes})
	if first, second := assessment.Impacts[0], assessment.assessOp(&h.store.assessor, add); first.ExceedsLimit || second.ExceedsLimit {
		t.Errorf("impacts = %+v and %+v, expected both ops within the limit", first, second)
	}
	h.store.ReleaseAssessment(&assessment)
	if h.store.AssessOps(&assessment, [][]byte{add}, true); !assessment.Impacts[0].ExceedsLimit {
		t.Errorf("impact in the next write = %+v, expected ExceedsLimit", assessment.Impacts[0])
	}
	h.store.ReleaseAssessment(&assessment)
}
