package store

import (
	"bytes"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/operation"
)

func TestSetOf96MiBAdmitsRemovesOfItsElements(t *testing.T) {
	const elementCount = 96 << 20 / api.MaxKeywordBytes
	h := newHarness(t, 1, Options{})
	createOp := func(kind operation.Kind, firstElement, count int) *operation.Op {
		op := newAddOp(0, firstElement, count)
		for position := range op.Changes {
			op.Changes[position].Kind, op.Changes[position].Bytes = kind, bytes.Repeat(op.Changes[position].Bytes, api.MaxKeywordBytes/8)
		}
		return op
	}
	add := createOp(operation.KindAdd, 0, elementCount)
	h.applyWithoutModel(add)
	state, target, err := h.store.resolveEntity(0, add.ID)
	assertion.RequireNoError(t, err)
	size, err := state.measureSets(&target)
	assertion.RequireNoError(t, err)
	for _, size.storedBytes = range []int{size.storedBytes, maxStoredSetBytes} {
		for _, count := range []int{1, 1000} {
			h.store.setSizes.recordSize(crdt.ComputeSeededHash(target.key), size)
			if impact := h.assessOp(createOp(operation.KindRemove, 0, count)); impact.ExceedsLimit || impact.ExceedsStoredSize {
				t.Errorf("impact of %d removes of present elements = %+v, expected no refusal", count, impact)
			}
		}
	}
	if !h.assessOp(createOp(operation.KindRemove, elementCount, 100)).ExceedsLimit || !h.assessOp(createOp(operation.KindAdd, 0, 1)).ExceedsLimit {
		t.Error("an add, or removes of absent elements, were admitted")
	}
}
