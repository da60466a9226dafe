package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
)

// runRandomEvent does one thing that, once the log is replayed, must not change any answer.
func (h *harness) runRandomEvent(snapshots map[shard.ID][]byte) {
	switch id := shard.ID(h.Random.IntN(testShardCount)); h.Random.IntN(12) {
	case 0, 1, 2:
		h.runCheckpoint()
	case 3, 4:
		h.reclaimGarbage()
	case 5:
		assertion.RequireNoError(h.t, h.reopenStore(h.cloneDisk()))
	case 6:
		snapshots[id] = h.writeSnapshot(id)
	case 7:
		if snapshots[id] != nil {
			_, err := h.store.InstallSnapshot(id, bytes.NewReader(snapshots[id]))
			assertion.RequireNoError(h.t, err)
		}
	case 8:
		assertion.RequireNoError(h.t, h.store.DropShard(id))
	case 9:
		h.Now = h.Now.Add(crdttest.SeenTTL / 2)
		h.appendToLog()
	}
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(8) {
		options := Options{Registry: prometheus.NewRegistry()}
		if seed%2 == 1 {
			options = Options{WriteBufferBytes: 8 << 10, ListCacheBytes: 1, IdentityCacheBytes: 1}
		}
		h, snapshots := newHarness(t, seed, options), map[shard.ID][]byte{}
		for step := range 60 {
			h.applyRandomEntries(h.Random.IntN(150))
			err := h.compareStore()
			if err == nil {
				h.runRandomEvent(snapshots)
				err = h.replayAndCompare()
			}
			if err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		h.closeStore()
	}
}

func TestComparisonDetectsMissingEntries(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyRandomEntries(200)
	h.appendToLog(h.DrawEntries(20)...)
	if err := h.compareStore(); err == nil || !strings.Contains(err.Error(), "fields") {
		t.Errorf("error = %v, expected a difference in the fields of an entity", err)
	}
}

func TestConcurrentCallsLoseNothing(t *testing.T) {
	h := newHarness(t, 1, Options{WriteBufferBytes: 16 << 10, ListCacheBytes: 8 << 10, IdentityCacheBytes: 1})
	h.appendToLog(h.DrawEntries(20_000)...)
	var writers, readers errgroup.Group
	var isDone atomic.Bool
	for range 3 { // Each entry is delivered three times.
		entries := h.Interleave(h.log)
		writers.Go(func() (err error) {
			for batch := range slices.Chunk(entries, 20) {
				err = errors.Join(err, h.store.Apply(batch))
			}
			return err
		})
	}
	for _, read := range []func(step int) error{
		func(step int) error {
			_, err := h.store.ReadLists(0, crdttest.FormatID(step%h.EntityCount), setFields, nil, func() {})
			if errors.Is(err, query.ErrViewerNotFound) {
				return nil
			}
			return err
		},
		func(step int) error {
			_, _, err := h.store.AppendEntity(nil, &query.EntityRead{ID: crdttest.FormatID(step % h.EntityCount)}, nil)
			_, digestErr := h.store.Digest(shard.ID(step%testShardCount), h.Now)
			_, snapshotErr := h.store.WriteSnapshot(shard.ID(step%testShardCount), &bytes.Buffer{})
			return errors.Join(err, digestErr, snapshotErr)
		},
	} {
		readers.Go(func() (err error) {
			for step := 0; err == nil && !isDone.Load(); step++ {
				err = read(step)
			}
			return err
		})
	}
	err := writers.Wait()
	isDone.Store(true)
	assertion.RequireNoError(t, errors.Join(err, readers.Wait()))
	assertion.RequireNoError(t, h.compareStore())
}

func (h *harness) applyOp(op operation.Op) {
	h.t.Helper()
	op.Canonicalize()
	h.AssignIdentity(&op)
	assertion.RequireNoError(h.t, h.store.Apply(h.appendToLog(h.LogOp(0, &op))))
}

func (h *harness) applyChanges(number int, changes ...operation.Change) {
	h.t.Helper()
	h.applyOp(operation.Op{ID: crdttest.FormatID(number), Changes: changes})
}

func newAdd(field schema.FieldID, element string) operation.Change {
	return operation.Change{Kind: operation.KindAdd, Field: field, Bytes: []byte(element)}
}

func TestWriteDuringListLoadReachesCache(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyChanges(0, operation.Change{Field: crdttest.FieldCreator})
	state, target, err := h.store.resolveEntity(0, crdttest.FormatID(0))
	assertion.RequireNoError(t, err)
	load := listLoad{shard: state, target: target, fields: setFields}
	scan, err := load.openScan()
	assertion.RequireNoError(t, errors.Join(err, scan.iterator.Close()))
	h.applyChanges(0, newAdd(crdttest.FieldSeen, "late"))
	load.fillCache()
	assertion.RequireNoError(t, h.compareEntity(0, crdttest.FormatID(0)))
	if hitCount := h.store.lists.Statistics().HitCount; hitCount != 1 {
		t.Errorf("%d cache hits, expected 1", hitCount)
	}
}

func TestListsAreCachedBeforeFirstRead(t *testing.T) {
	h := newHarness(t, 1, Options{})
	for number := range h.EntityCount {
		h.applyChanges(number, newAdd(setFields[number%2], "a"), newAdd(crdttest.FieldSeen, "b"))
	}
	for _, stage := range []string{"creation", "a restart"} {
		for number := range h.EntityCount {
			assertion.RequireNoError(t, h.compareEntity(0, crdttest.FormatID(number)))
		}
		if missCount := h.store.lists.Statistics().MissCount; missCount > 0 {
			t.Errorf("%d cache misses after %s, expected none", missCount, stage)
		}
		h.runCheckpoint()
		assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	}
}

func TestRemoveBeforeCreationSurvivesRestart(t *testing.T) {
	h := newHarness(t, 1, Options{})
	earlierAdd := h.LogOp(1, &operation.Op{ID: crdttest.FormatID(0), Changes: []operation.Change{newAdd(crdttest.FieldFollows, "a")}})
	h.Now = h.Now.Add(time.Second)
	h.applyChanges(0, operation.Change{Kind: operation.KindRemove, Field: crdttest.FieldFollows, Bytes: []byte("a")})
	h.runCheckpoint()
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	h.appendToLog(earlierAdd)
	assertion.RequireNoError(t, h.replayAndCompare())
}

func TestSignalsAndNewEntitiesReadNothingFromDisk(t *testing.T) {
	h := newHarness(t, 1, Options{})
	for round := range 3 {
		for number := range h.EntityCount {
			h.applyChanges(number, newAdd(crdttest.FieldSeen, fmt.Sprint(round)))
			h.applyChanges(number, operation.Change{Kind: operation.KindIncrement, Field: crdttest.FieldViews, Integer: 1})
			h.Now = h.Now.Add(100 * time.Millisecond)
		}
		h.runCheckpoint()
	}
	if entityCount, bucketCount := h.store.metrics.entityReadCount.Load(), h.store.metrics.identityLoadCount.Load(); entityCount+bucketCount > 0 {
		t.Errorf("%d entities and %d identity buckets were read, expected none", entityCount, bucketCount)
	}
}

func TestSetOfMaximumSize(t *testing.T) {
	h := newHarness(t, 1, Options{})
	for batch := range 10 {
		var changes []operation.Change
		for element := range 10_000 {
			changes = append(changes, newAdd(crdttest.FieldFollows, fmt.Sprint(batch, "-", element)))
		}
		h.applyChanges(0, changes...)
		if batch%4 == 1 {
			assertion.RequireNoError(t, h.compareEntity(0, crdttest.FormatID(0)))
			h.runCheckpoint()
		}
	}
}

func TestInvalidEntriesAreRefusedWithoutStoppingStore(t *testing.T) {
	h := newHarness(t, 1, Options{})
	for name, entry := range map[string]stream.Entry{
		"gap":                {Origin: 1, Sequence: 2},
		"unknown shard":      {Shard: testShardCount, Origin: 1, Sequence: 1},
		"truncated op":       {Origin: 1, Sequence: 1, Payload: []byte{1}},
		"unknown collection": {Origin: 1, Sequence: 1, Payload: (&operation.Op{Collection: 2}).AppendTo(nil)},
		"unknown field":      {Origin: 1, Sequence: 1, Payload: (&operation.Op{Changes: []operation.Change{{Field: 99}}}).AppendTo(nil)},
	} {
		if err := h.store.Apply([]stream.Entry{entry}); err == nil {
			t.Errorf("%s: the entry was applied", name)
		}
	}
	if _, err := h.store.ReadLists(0, []byte("a"), []schema.FieldID{99}, nil, func() {}); !errors.Is(err, query.ErrSchemaUnknown) {
		t.Errorf("list of an unknown field: error = %v, expected ErrSchemaUnknown", err)
	}
	assertion.RequireNoError(t, h.compareStore())
}

func TestOpenUsesSavedHeader(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyRandomEntries(300)
	h.runCheckpoint()
	h.options.Catalog = nil
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	assertion.RequireNoError(t, h.compareStore())

	h.options.ShardCount++
	if err := h.reopenStore(h.cloneDisk()); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "shard count 4") {
		t.Errorf("error = %v, expected one that names shard count 4 and is not ErrCorrupt", err)
	}
}

func TestCallsAfterCloseFail(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.closeStore()
	if err := h.compareStore(); !errors.Is(err, ErrClosed) {
		t.Errorf("error = %v, expected ErrClosed", err)
	}
}

func TestEntitiesWithEqualKeyHashStayApart(t *testing.T) {
	// XXH3 multiplies and adds two adjacent words, each XORed with a public constant, so they can be exchanged.
	const constantsXOR = 0x78e5c0cc4ee679cb ^ 0x2172ffcc7dd05a82
	newID := func(first, second uint64) []byte {
		return append(codec.AppendUint64(codec.AppendUint64(make([]byte, 14), first), second), make([]byte, 32)...)
	}
	purged, other := newID(2, constantsXOR), newID(0, constantsXOR|2)
	if crdt.HashKey(crdt.AppendKey(nil, 0, purged)) != crdt.HashKey(crdt.AppendKey(nil, 0, other)) {
		t.Fatal("the ids have different hashes, expected a collision")
	}
	s, err := Open(Options{Directory: "store", FS: vfs.NewMem(), ShardCount: 1, Catalog: crdttest.Catalog})
	assertion.RequireNoError(t, err)
	defer s.Close()
	for position, op := range []operation.Op{{ID: purged, Lifecycle: operation.LifecyclePurge}, {ID: other, Changes: []operation.Change{newAdd(crdttest.FieldFollows, "a")}}} {
		assertion.RequireNoError(t, s.Apply([]stream.Entry{{Origin: 1, Sequence: uint64(1 + position), Timestamp: 1, Payload: op.AppendTo(nil)}}))
	}
	for step, id := range [][]byte{purged, other, purged} { // The last read follows the caching of the other's list.
		expectedLength := step % 2
		lists, err := s.ReadLists(0, id, []schema.FieldID{crdttest.FieldFollows}, nil, func() {})
		if expectedError := []error{query.ErrViewerNotFound, nil}[expectedLength]; err != expectedError {
			t.Errorf("entity %x: error = %v, expected %v", id, err, expectedError)
		}
		if err == nil && lists[0].Len() != expectedLength {
			t.Errorf("entity %x has %d follows, expected %d", id, lists[0].Len(), expectedLength)
		}
	}
}

func TestOnlyAnEditThatMayLoseReadsTheDisk(t *testing.T) {
	h := newHarness(t, 1, Options{})
	newEdit := func(caption string) operation.Change {
		return operation.Change{Field: crdttest.FieldCaption, Bytes: schema.StringValue(schema.TypeText, caption)}
	}
	delayed := h.LogOp(1, &operation.Op{ID: crdttest.FormatID(0), Changes: []operation.Change{newEdit("delayed")}})
	h.Now = h.Now.Add(2 * time.Second)
	for number := range 3 {
		h.applyChanges(number, newEdit("first"), operation.Change{Field: crdttest.FieldPrice, Bytes: schema.NumberValue(1.5)})
	}
	h.runCheckpoint()
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	h.applyChanges(1, newEdit("second"), operation.Change{Field: crdttest.FieldPrice})
	h.applyOp(operation.Op{ID: crdttest.FormatID(2), Lifecycle: operation.LifecycleDelete})
	assertion.RequireNoError(t, h.store.Apply(h.appendToLog(delayed)))
	if readCount := h.store.metrics.entityReadCount.Load(); readCount != 1 {
		t.Errorf("readCount = %d, expected 1 for the delayed edit", readCount)
	}
	assertion.RequireNoError(t, h.compareStore())
	h.runCheckpoint()
	assertion.RequireNoError(t, errors.Join(h.reopenStore(h.cloneDisk()), h.compareStore()))
}

func TestIdleStoreSavesALargeWriteBuffer(t *testing.T) {
	h := newHarness(t, 1, Options{WriteBufferBytes: 1 << 20})
	for h.store.bufferedBytes.Load() <= h.store.getIdleBufferSize() {
		h.applyRandomEntries(100)
	}
	h.store.UseIdleTime(time.Second)
	assertion.WaitUntil(t, time.Minute, "the store has taken a checkpoint", func() bool { return h.store.metrics.checkpointCount.Load() > 0 })
	assertion.RequireNoError(t, h.compareStore())
}
