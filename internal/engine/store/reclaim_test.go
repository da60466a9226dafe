package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestStoredSizeLevelsOff(t *testing.T) {
	h := newHarness(t, 1, Options{})
	var sizes []int
	for round := range 30 {
		for number := range 100 {
			element := fmt.Sprintf("%02d-%02d", round, number)
			h.applyChanges(number%h.EntityCount, newAdd(crdttest.FieldSeen, element),
				operation.Change{Kind: operation.KindRemove, Field: crdttest.FieldFollows, Bytes: []byte(element)})
			h.Now = h.Now.Add(100 * time.Millisecond)
		}
		h.reclaimGarbage()
		size := 0
		assertion.RequireNoError(t, h.store.scanRecords(h.store.database, nil, func(key, value []byte) error {
			size += len(key) + len(value)
			return nil
		}))
		sizes = append(sizes, size)
	}
	assertion.RequireNoError(t, h.compareStore())
	if sizes[29] > sizes[9]*11/10 {
		t.Errorf("the stored bytes keep growing: %v", sizes)
	}
	if _, err := h.store.Digest(0, h.Now.Add(-time.Hour)); err == nil {
		t.Error("a digest as of a time before the reclaimed elements expired was not refused")
	}
}

func TestSweepKeepsRemoveThatHidesBufferedAdd(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.reclaimGarbage()
	id := crdttest.FormatID(0)
	lateAdd := h.LogOp(1, &operation.Op{ID: id, Changes: []operation.Change{newAdd(crdttest.FieldFollows, "a")}})
	h.Now = h.Now.Add(time.Minute)
	h.applyChanges(0, operation.Change{Kind: operation.KindRemove, Field: crdttest.FieldFollows, Bytes: []byte("a")})
	h.runCheckpoint()
	h.Now = h.Now.Add(time.Minute)
	assertion.RequireNoError(t, h.store.Apply(h.appendToLog(lateAdd)))
	assertion.RequireNoError(t, h.store.Reclaim(shard.ForEntity(id, testShardCount), h.Now.Add(-crdttest.MaxAge)))
	assertion.RequireNoError(t, h.store.sweepShards())
	assertion.RequireNoError(t, h.compareStore())

	h.reclaimGarbage()
	if count := h.store.metrics.reclaimedElementCount.Load(); count != 1 {
		t.Errorf("%d elements were reclaimed, expected 1", count)
	}
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	assertion.RequireNoError(t, h.compareStore())
}
