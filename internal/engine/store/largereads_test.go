package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
)

func TestReadOfALargeEntityReservesMemoryFirst(t *testing.T) {
	h, refusal, reservedBytes := newHarness(t, 1, Options{}), errors.New("no memory"), 0
	h.applyOp(*newOp(0, newCaptionChange(strings.Repeat("cat plays ", 1000))))
	read := query.EntityRead{ID: crdttest.FormatID(0), ReserveBytes: func(sizeBytes int) error {
		reservedBytes = sizeBytes
		return refusal
	}}
	if _, _, err := h.store.AppendEntity(nil, &read, nil); !errors.Is(err, refusal) || reservedBytes < 10_000 || h.store.Err() != nil {
		t.Errorf("reserved %d bytes, with error %v and store error %v, expected at least 10,000 and only %v", reservedBytes, err, h.store.Err(), refusal)
	}
}

func TestIncrementsOfALargeEntityNeedNoReadOfItsValues(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyOp(*newOp(0, newCaptionChange(strings.Repeat("cat plays ", 1000))))
	h.applyOp(*newOp(0, operation.Change{Kind: operation.KindIncrement, Field: crdttest.FieldViews, Integer: 7}))
	h.runCheckpoint()
	previousReadCount, total := h.store.metrics.entityReadCount.Load(), int64(0)
	err := h.store.VisitCounters(0, crdttest.FormatID(0), func(counter *crdt.Field) {
		increments := counter.ExtractIncrements()
		total += increments.Total()
	})
	if readCount := h.store.metrics.entityReadCount.Load() - previousReadCount; err != nil || total != 7 || readCount != 0 {
		t.Errorf("total = %d after %d reads with error %v, expected 7 after none", total, readCount, err)
	}
}
