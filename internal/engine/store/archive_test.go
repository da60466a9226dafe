package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func (h *harness) measureKeyspace(space keyspace) (recordCount, largestBytes int) {
	for id := range shard.ID(testShardCount) {
		assertion.RequireNoError(h.t, h.store.scanRecords(h.store.database, space.computeBounds(id), func(_, value []byte) error {
			recordCount, largestBytes = recordCount+1, max(largestBytes, len(value))
			return nil
		}))
	}
	return recordCount, largestBytes
}

func (h *harness) newCaptionOp(caption string, window time.Duration) *operation.Op {
	op := newOp(0, newCaptionChange(caption))
	op.WindowMillis = uint32(window.Milliseconds())
	h.AssignIdentity(op)
	return op
}

// logLater advances the clock by a second, and logs op.
func (h *harness) logLater(originIndex int, op *operation.Op) []stream.Entry {
	h.Now = h.Now.Add(time.Second)
	return h.appendToLog(h.LogOp(originIndex, op))
}

func TestArchivedVersionsMatchModel(t *testing.T) {
	archivedCount := 0
	for seed := range uint64(12) {
		h, snapshots := newHarness(t, seed, Options{minArchivedBytes: 1 + 60*int(seed%2)}), map[shard.ID][]byte{}
		h.EntityCount = 2
		for step := range 12 {
			entries := h.Interleave(h.appendToLog(h.DrawEntries(60)...))
			for len(entries) > 0 {
				assertion.RequireNoError(t, h.store.Apply(entries[:15]))
				h.runCheckpoint()
				entries = entries[15:]
			}
			recordCount, _ := h.measureKeyspace(keyspaceArchive)
			archivedCount += recordCount
			h.runRandomEvent(snapshots)
			if err := h.replayAndCompare(); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		h.closeStore()
	}
	if archivedCount == 0 {
		t.Error("no version was archived")
	}
}

func TestResendsOfAnyTotalSizeLoseToALaterWrite(t *testing.T) {
	const resendCount, captionBytes = 24, 64 << 10
	h := newHarness(t, 1, Options{})
	var ops []*operation.Op
	var originals []stream.Entry
	for index := range resendCount {
		ops = append(ops, h.newCaptionOp(fmt.Sprint(index, strings.Repeat(" ", captionBytes)), time.Hour))
		originals = append(originals, h.logLater(0, ops[index])...)
	}
	for _, op := range append([]*operation.Op{h.newCaptionOp("newest", time.Hour)}, ops...) {
		assertion.RequireNoError(t, h.store.Apply(h.logLater(1, op)))
		h.runCheckpoint()
	}
	for index := range originals {
		assertion.RequireNoError(t, h.store.Apply(originals[index:index+1]))
		h.runCheckpoint()
	}
	assertion.RequireNoError(t, h.compareStore())
	if h.countTextMatches("newest") != 1 {
		t.Error("a resend has overwritten the later write")
	}
	for _, space := range []keyspace{keyspaceSet, keyspaceArchive} {
		if _, largestBytes := h.measureKeyspace(space); largestBytes > 2*captionBytes {
			t.Errorf("keyspace %d has a record of %d bytes, expected at most one version in each", space, largestBytes)
		}
	}
}

func TestArchivedVersionsAreDeleted(t *testing.T) {
	for name, deleteVersions := range map[string]func(*harness){
		"purge": func(h *harness) {
			h.applyOp(operation.Op{ID: crdttest.FormatID(0), Lifecycle: operation.LifecyclePurge})
			h.runCheckpoint()
		},
		"horizon": func(h *harness) {
			h.reclaimGarbage()
			h.Now = h.Now.Add(time.Hour)
			h.reclaimGarbage()
		},
	} {
		h := newHarness(t, 1, Options{})
		for index := range 30 {
			op := h.newCaptionOp(fmt.Sprint(index, strings.Repeat(" ", defaultMinArchivedBytes)), 3*time.Second)
			assertion.RequireNoError(t, h.store.Apply(h.logLater(0, op)))
			h.runCheckpoint()
		}
		if recordCount, _ := h.measureKeyspace(keyspaceArchive); recordCount != 4 {
			t.Errorf("%s: %d versions are archived, expected the 4 at or above the newest one's floor", name, recordCount)
		}
		deleteVersions(h)
		if recordCount, _ := h.measureKeyspace(keyspaceArchive); recordCount != 0 {
			t.Errorf("%s: %d versions remain, expected 0", name, recordCount)
		}
	}
}
