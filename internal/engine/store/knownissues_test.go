package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
)

func TestKnownIssueSetOf96MiBRefusesRemoves(t *testing.T) {
	h := newHarness(t, 1, Options{})
	isRemoveRefused := func(number, measuredBytes int) bool {
		add := newAddOp(number, 0, 1)
		h.applyWithoutModel(add)
		h.store.setSizes.recordSize(crdt.ComputeSeededHash(crdt.AppendKey(nil, 0, add.ID)), setSize{measuredBytes, measuredBytes})
		return h.assessOp(newOp(number, operation.Change{Kind: operation.KindRemove, Field: crdttest.FieldFollows, Bytes: add.Changes[0].Bytes})).ExceedsLimit
	}
	if isRemoveRefused(0, 95<<20) {
		t.Fatal("a set of 95 MiB refuses a remove")
	}
	var violation error
	if isRemoveRefused(1, 96<<20) {
		violation = errors.New("a set of 96 MiB refuses the remove of an element that it holds")
	}
	assertion.ExpectFailure(t, violation)
}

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
