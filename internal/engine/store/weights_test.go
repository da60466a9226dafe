package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

var interestsField = schema.FieldID(len(crdttest.Catalog.Collections[0].Fields))

// newWeightsHarness adds a weights field to the first collection. Its references never reclaim, and so never fold.
func newWeightsHarness(t testing.TB, seed uint64, halfLife time.Duration, options Options) *harness {
	catalog, first := *crdttest.Catalog, *crdttest.Catalog.Collections[0]
	first.Fields = append(slices.Clip(first.Fields), schema.Field{Name: "interests", Type: schema.TypeWeights, HalfLife: halfLife})
	catalog.Collections = []*schema.Collection{&first, catalog.Collections[1]}
	h := newHarness(t, seed, options)
	h.options.Catalog, h.options.Directory = &catalog, "weights"
	assertion.RequireNoError(t, h.reopenStore(h.options.FS))
	return h
}

func (h *harness) newWeightsOp(number int, kind weights.Kind, keys ...string) *operation.Op {
	write := weights.AppendHeader(nil, kind, weights.Undated)
	for _, key := range keys {
		write = write.AppendNumber([]byte(key), []float64{1, -1, 0.1, 1e6}[h.Random.IntN(4)])
	}
	op := newOp(number, operation.Change{Kind: operation.KindAdd, Field: interestsField, Bytes: write})
	h.AssignIdentity(op)
	write.SetIdentity(op.Identity.High, op.Identity.Low)
	op.WindowMillis = 4000
	return op
}

// applyWeightsEntries logs new ops and copies of recent ones at three origins, and applies them in a random order.
func (h *harness) applyWeightsEntries(count int, recent *[]*operation.Op) {
	var entries []stream.Entry
	for range count {
		h.Now = h.Now.Add(time.Duration(h.Random.IntN(100)) * time.Millisecond)
		*recent = slices.DeleteFunc(*recent, func(op *operation.Op) bool {
			return h.Now.UnixMilli()-op.Identity.UnixMilli() >= crdttest.MaxAge.Milliseconds()
		})
		number, kind := h.Random.IntN(4), weights.KindIncrement
		if number > 0 && h.Random.IntN(20) == 0 {
			kind += weights.Kind(1 + h.Random.IntN(2))
		}
		op := h.newWeightsOp(number, kind, fmt.Sprint("common", h.Random.IntN(3)), fmt.Sprint("rare", h.Random.IntN(1000)))
		switch choice := h.Random.IntN(1000); {
		case choice == 0:
			op = &operation.Op{CatalogVersion: op.CatalogVersion, ID: crdttest.FormatID(3), Lifecycle: operation.LifecyclePurge}
		case choice < 20:
			op = &operation.Op{CatalogVersion: op.CatalogVersion, ID: crdttest.FormatID(2), Lifecycle: operation.LifecycleDelete}
		case choice < 300 && len(*recent) > 0:
			op = (*recent)[h.Random.IntN(len(*recent))]
		default:
			*recent = append(*recent, op)
		}
		entries = append(entries, h.LogOp(h.Random.IntN(3), op))
	}
	assertion.RequireNoError(h.t, h.store.Apply(h.Interleave(h.appendToLog(entries...))))
}

func (h *harness) compareWeights() error {
	catalog := h.options.Catalog
	for id, reference := range h.reference {
		if digest, err := h.store.Digest(shard.ID(id), h.Now); err != nil || digest != reference.Digest(catalog, h.Now) {
			return fmt.Errorf("shard %d has another digest than its reference (error %v)", id, err)
		}
	}
	return h.compareWeightsLists()
}

func (h *harness) compareWeightsLists() error {
	catalog := h.options.Catalog
	for number := range 4 {
		id := crdttest.FormatID(number)
		set := h.reference[shard.ForEntity(id, testShardCount)].Set(0, id, interestsField)
		expected, err := set.SummarizeField(&shard.Hasher{Secret: catalog.Secret, ShardCount: testShardCount}, nil, &catalog.Collections[0].Fields[interestsField], 0)
		assertion.RequireNoError(h.t, err)
		lists, err := h.store.ReadLists(0, id, []schema.FieldID{crdttest.FieldFollows, interestsField}, nil, func() {})
		if err == query.ErrViewerNotFound && len(set) == 0 {
			continue
		}
		if err != nil || !bytes.Equal(lists[1], expected.Keys) {
			return fmt.Errorf("entity %s has the lists %x (error %v), expected %x", id, lists, err, expected.Keys)
		}
	}
	return nil
}

func TestWeightsSurviveFoldingRestartsAndSnapshots(t *testing.T) {
	for seed, halfLife := range []time.Duration{200 * time.Millisecond, time.Second, time.Hour} {
		h, snapshots := newWeightsHarness(t, uint64(seed), halfLife, Options{WriteBufferBytes: 8 << (10 + 8*(seed%2))}), map[shard.ID][]byte{}
		var recent []*operation.Op
		for step := range 40 {
			h.applyWeightsEntries(h.Random.IntN(100), &recent)
			err := h.compareWeights()
			if err == nil {
				h.runRandomEvent(snapshots)
				assertion.RequireNoError(t, h.store.Apply(h.log))
				err = h.compareWeights()
			}
			if err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		h.reclaimGarbage()
		assertion.RequireNoError(t, h.compareWeights())
	}
}

func (h *harness) measureWeights() setSize {
	state, target, err := h.store.resolveEntity(0, crdttest.FormatID(0))
	assertion.RequireNoError(h.t, err)
	size, err := state.measureSets(&target)
	assertion.RequireNoError(h.t, err)
	return size
}

func TestWeightsKeysDoNotAccumulate(t *testing.T) {
	const maxBytes = 8 << 10 // 72 half-lives of keys, and the writes that the horizon has not passed.
	h := newWeightsHarness(t, 1, time.Second, Options{})
	for step := range 1000 {
		h.Now = h.Now.Add(time.Second)
		assertion.RequireNoError(t, h.store.Apply(h.logLater(0, h.newWeightsOp(0, weights.KindIncrement, fmt.Sprint(step)))))
		if step%100 == 99 {
			h.reclaimGarbage()
		}
	}
	if size := h.measureWeights(); size.storedBytes > maxBytes {
		t.Errorf("1,000 keys, one for each half-life, take %d bytes; expected at most %d", size.storedBytes, maxBytes)
	}
	assertion.RequireNoError(t, h.store.Apply(h.logLater(0, h.newWeightsOp(0, weights.KindSet))))
	if size := h.measureWeights(); size.countedBytes > 100 {
		t.Errorf("%d bytes count toward the limit after a null, expected only that write", size.countedBytes)
	}
	h.Now = h.Now.Add(time.Minute)
	h.reclaimGarbage()
	if size := h.measureWeights(); size.storedBytes != 0 {
		t.Errorf("a cleared map takes %d bytes behind the horizon, expected 0", size.storedBytes)
	}
}

func TestCopyOfAnEarlyIncrementCountsOnceAfterASweep(t *testing.T) {
	h := newWeightsHarness(t, 1, time.Hour, Options{})
	h.Now = h.Now.Add(5 * time.Minute)
	early := h.newWeightsOp(0, weights.KindIncrement, "cats")
	h.Now = h.Now.Add(-5 * time.Minute)
	assertion.RequireNoError(t, h.store.Apply(h.appendToLog(h.LogOp(0, early))))
	for range 2 { // The first horizon only schedules a sweep.
		h.Now = h.Now.Add(time.Minute)
		h.reclaimGarbage()
	}
	assertion.RequireNoError(t, h.store.Apply(h.appendToLog(h.LogOp(1, early))))
	assertion.RequireNoError(t, h.compareWeights())
}

func TestFullWeightsTakeOnlyASet(t *testing.T) {
	h := newWeightsHarness(t, 1, time.Hour, Options{})
	increment := h.newWeightsOp(0, weights.KindIncrement, "cats")
	assertion.RequireNoError(t, h.store.Apply(h.logLater(0, increment)))
	entity := crdt.ComputeSeededHash(crdt.AppendKey(nil, 0, increment.ID))
	for kind, expected := range map[weights.Kind]bool{weights.KindIncrement: true, weights.KindInitial: true, weights.KindSet: false} {
		h.store.setSizes.recordSize(entity, setSize{storedBytes: api.MaxEntitySetBytes, countedBytes: api.MaxEntitySetBytes})
		var assessment Assessment // It is not released, because that would measure the real size.
		if impact := assessment.assessOp(&h.store.assessor, h.newWeightsOp(0, kind, "dogs").AppendTo(nil)); impact.ExceedsLimit != expected {
			t.Errorf("kind %#x: impact = %+v, expected ExceedsLimit = %t", kind, impact, expected)
		}
	}
}

func TestLateSetOfWeightsIsRefusedAfterANewerWrite(t *testing.T) {
	for kind, expected := range map[weights.Kind]bool{weights.KindSet: true, weights.KindInitial: true, weights.KindIncrement: false} {
		h := newWeightsHarness(t, 1, time.Hour, Options{})
		late := h.newWeightsOp(0, kind, "cats")
		h.Now = h.Now.Add(time.Minute)
		assertion.RequireNoError(t, h.store.Apply(h.logLater(0, h.newWeightsOp(0, weights.KindIncrement, "dogs"))))
		if actual := h.store.NeedsResend(late.AppendTo(nil), 1, time.Now().Add(time.Hour), false); actual != expected {
			t.Errorf("kind %#x: NeedsResend = %t, expected %t", kind, actual, expected)
		}
	}
}

// A pack inserts its identities before it applies its ops, so another stream's copy can apply first, as the duplicate.
func TestCachedWeightsCountAFirstCopyAfterItsDuplicateOnce(t *testing.T) {
	h := newWeightsHarness(t, 1, time.Hour, Options{})
	assertion.RequireNoError(t, h.store.Apply(h.appendToLog(h.LogOp(0, h.newWeightsOp(0, weights.KindIncrement, "dogs", "tea")))))
	op := h.newWeightsOp(0, weights.KindIncrement, "cats")
	op.Changes[0].Bytes = weights.Write(op.Changes[0].Bytes).AppendNumber([]byte("golf"), 1e9).AppendNumber([]byte("tea"), 1e9)
	entries := h.appendToLog(h.LogOp(1, op), h.LogOp(0, op))
	state, target, err := h.store.resolveEntity(0, op.ID)
	assertion.RequireNoError(t, err)
	for index, entry := range entries {
		op.IsDuplicate = index == 0
		state.mutex.Lock()
		err := state.applyDeduplicatedOp(op, &target, crdt.StampOf(op, entry.Timestamp, entry.Origin))
		state.mutex.Unlock()
		assertion.RequireNoError(t, err)
		assertion.RequireNoError(t, h.compareWeightsLists())
	}
}

// TestCachedWeightsFollowIncrements has maps of which the cache keeps all keys, and only the largest.
func TestCachedWeightsFollowIncrements(t *testing.T) {
	for _, keyCount := range []int{20, 150, 500} {
		h := newWeightsHarness(t, 1, 10*time.Second, Options{})
		var previous *operation.Op
		const stepCount = 1000
		for step := range stepCount {
			h.Now = h.Now.Add(400 * time.Millisecond)
			var keys []string
			for _, number := range h.Random.Perm(keyCount)[:10] {
				keys = append(keys, fmt.Sprint(number))
			}
			op := h.newWeightsOp(0, weights.KindIncrement, keys...)
			switch {
			case step%400 == 399:
				op = h.newWeightsOp(0, weights.KindSet, keys...)
			case step%150 == 149, step < 399 && step%3 == 2: // Only a duplicate soon after a set needs a read.
				op = previous
			}
			previous = op
			assertion.RequireNoError(t, h.store.Apply(h.appendToLog(h.LogOp(h.Random.IntN(3), op))))
			if err := h.compareWeightsLists(); err != nil {
				t.Fatalf("%d keys, step %d: %v", keyCount, step, err)
			}
			if step%20 == 19 {
				h.reference[shard.ForEntity(op.ID, testShardCount)].Reclaim(h.options.Catalog, h.Now.Add(-crdttest.MaxAge)) // That keeps the test quick.
			}
		}
		if hitCount := h.store.lists.Statistics().HitCount; hitCount < 0.9*stepCount {
			t.Errorf("%d keys: %d of %d lookups hit the cache, expected 90%%", keyCount, hitCount, stepCount)
		}
	}
}

// BenchmarkReadWeights is a viewer's lookup that misses the list cache, and a swipe with a lookup that does not.
func BenchmarkReadWeights(b *testing.B) {
	for _, size := range []struct{ keyCount, swipeCount int }{{40, 0}, {100, 0}, {100, 300}, {100, 3000}, {100_000, 300}} {
		b.Run(fmt.Sprintf("keys=%d/swipes=%d", size.keyCount, size.swipeCount), func(b *testing.B) {
			h := newWeightsHarness(b, 1, 72*time.Hour, Options{ListCacheBytes: 512 << 20})
			var keys []string
			for index := range size.keyCount {
				keys = append(keys, fmt.Sprint("topic", index))
			}
			assertion.RequireNoError(b, h.store.Apply(h.logLater(0, h.newWeightsOp(0, weights.KindInitial, keys...))))
			for index := range size.swipeCount {
				h.Now = h.Now.Add(time.Second)
				assertion.RequireNoError(b, h.store.Apply(h.logLater(0, h.newWeightsOp(0, weights.KindIncrement, keys[index%90:][:3]...))))
			}
			h.runCheckpoint()
			id, lists := crdttest.FormatID(0), []query.KeyList(nil)
			b.Run("miss", func(b *testing.B) {
				for b.Loop() {
					h.store.lists.Remove(crdt.ComputeSeededHash(crdt.AppendKey(nil, 0, id)))
					lists, _ = h.store.ReadLists(0, id, []schema.FieldID{interestsField}, lists[:0], func() {})
				}
			})
			b.Run("swipe", func(b *testing.B) {
				for b.Loop() {
					entry := h.LogOp(0, h.newWeightsOp(0, weights.KindIncrement, keys[h.Random.IntN(len(keys)-3):][:3]...))
					assertion.RequireNoError(b, h.store.Apply([]stream.Entry{entry}))
					lists, _ = h.store.ReadLists(0, id, []schema.FieldID{interestsField}, lists[:0], func() {})
				}
			})
		})
	}
}
