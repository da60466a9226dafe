package store

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func (h *harness) assessOp(op *operation.Op) Impact {
	var assessment Assessment
	h.store.AssessOps(&assessment, [][]byte{op.AppendTo(nil)}, true)
	defer h.store.ReleaseAssessment(&assessment)
	return assessment.Impacts[0]
}

// applyWithoutModel is for ops that are too large for the references.
func (h *harness) applyWithoutModel(op *operation.Op) {
	assertion.RequireNoError(h.t, h.store.Apply([]stream.Entry{h.LogOp(0, op)}))
}

func newLifecycleOp(number int, lifecycle operation.Lifecycle) *operation.Op {
	op := newOp(number)
	op.Lifecycle = lifecycle
	return op
}

func TestGrowthOfEachKindOfOp(t *testing.T) {
	const visible, deleted, purged, unknown = 0, 1, 2, 3
	h := newHarness(t, 1, Options{})
	for number := range unknown {
		h.applyWithoutModel(newOp(number, newCaptionChange("cat")))
	}
	h.applyWithoutModel(newLifecycleOp(deleted, operation.LifecycleDelete))
	h.applyWithoutModel(newLifecycleOp(purged, operation.LifecyclePurge))
	increment := operation.Change{Kind: operation.KindIncrement, Field: crdttest.FieldViews, Integer: 1}
	price := operation.Change{Kind: operation.KindSet, Field: crdttest.FieldPrice, Bytes: schema.NumberValue(1)}
	for expected, ops := range map[Growth][]*operation.Op{
		GrowthNone: {
			newOp(visible, increment, price), newOp(visible, newCaptionChange("dog")), newAddOp(visible, 0, 20), newOp(deleted, increment),
			newOp(purged, price), newLifecycleOp(unknown, operation.LifecycleDelete), newLifecycleOp(unknown, operation.LifecyclePurge),
		},
		GrowthSignal: {newOp(unknown, increment), newAddOp(unknown, 0, 20)},
		GrowthData:   {newOp(unknown, price), newOp(visible, newCaptionChange("cats")), newAddOp(visible, 0, 1000), newLifecycleOp(deleted, operation.LifecycleRestore)},
	} {
		for position, op := range ops {
			if growth := h.assessOp(op).Growth; growth != expected {
				t.Errorf("op %d: growth = %d, expected %d", position, growth, expected)
			}
		}
	}
}

func TestSetsAtTheirLimitRefuseAdds(t *testing.T) {
	h := newHarness(t, 1, Options{})
	op := newAddOp(0, 0, api.MaxEntitySetBytes/api.MaxKeywordBytes)
	for position := range op.Changes {
		op.Changes[position].Bytes = bytes.Repeat(op.Changes[position].Bytes, api.MaxKeywordBytes/8)
	}
	h.applyWithoutModel(op)
	if h.assessOp(op).ExceedsLimit {
		t.Fatal("the op was refused before any measurement")
	}
	assertion.WaitUntil(t, time.Minute, "an add is refused", func() bool { return h.assessOp(newAddOp(0, 0, 1)).ExceedsLimit })
	remove := newOp(0, operation.Change{Kind: operation.KindRemove, Field: crdttest.FieldFollows, Bytes: []byte("c")})
	if h.assessOp(remove).ExceedsLimit || h.assessOp(newAddOp(1, 0, 1)).ExceedsLimit {
		t.Error("a remove, or an add to another entity, was refused")
	}
}

func TestReadOfTwoMillionElementsIsBounded(t *testing.T) {
	const opCount = 20
	h := newHarness(t, 1, Options{ListCacheBytes: 1})
	for number := range opCount {
		h.applyWithoutModel(newAddOp(0, number*api.MaxSetElements, api.MaxSetElements))
	}
	var fieldsJSON []byte
	var err error
	allocatedBytes := measureAllocatedBytes(func() {
		fieldsJSON, _, err = h.store.AppendEntity(nil, &query.EntityRead{ID: crdttest.FormatID(0)}, nil)
	})
	if count := bytes.Count(fieldsJSON, []byte(`"c`)); err != nil || count != opCount*api.MaxSetElements || allocatedBytes > 400<<20 {
		t.Errorf("the read returned %d elements (error: %v) and allocated %d MiB in all, expected 2 million and at most 400 MiB", count, err, allocatedBytes>>20)
	}
	for range 2 {
		endRead, err := h.store.setSizes.beginRead(crdt.ComputeSeededHash(crdt.AppendKey(nil, 0, crdttest.FormatID(0))))
		assertion.RequireNoError(t, err)
		defer endRead()
	}
	if _, _, err := h.store.AppendEntity(nil, &query.EntityRead{ID: crdttest.FormatID(0)}, nil); !errors.Is(err, ErrTooManyLargeReads) {
		t.Errorf("error of a third read = %v, expected ErrTooManyLargeReads", err)
	}
}

func TestYieldEndsTheReadOfALongSet(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyWithoutModel(newAddOp(0, 0, api.MaxSetElements))
	_, _, err := h.store.AppendEntity(nil, &query.EntityRead{ID: crdttest.FormatID(0)}, func() error { return query.ErrDeadlineExceeded })
	if !errors.Is(err, query.ErrDeadlineExceeded) || h.store.Err() != nil {
		t.Errorf("error = %v and store failure = %v, expected ErrDeadlineExceeded and none", err, h.store.Err())
	}
}
