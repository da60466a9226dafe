package store

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func newOp(number int, changes ...operation.Change) *operation.Op {
	return &operation.Op{CatalogVersion: crdttest.Catalog.Version, ID: crdttest.FormatID(number), Changes: changes}
}

func newCaptionChange(caption string) operation.Change {
	return operation.Change{Kind: operation.KindSet, Field: crdttest.FieldCaption, Bytes: schema.StringValue(schema.TypeText, caption)}
}

func newAddOp(number, firstElement, elementCount int) *operation.Op {
	op := newOp(number)
	for offset := range elementCount {
		op.Changes = append(op.Changes, operation.Change{Kind: operation.KindAdd, Field: crdttest.FieldFollows, Bytes: fmt.Appendf(nil, "c%07d", firstElement+offset)})
	}
	return op
}

func (h *harness) countTextMatches(text string) int {
	var encoded query.Hits
	assertion.RequireNoError(h.t, h.store.Search(&query.Plan{Text: []byte(text)}, &query.Scope{Limit: 10, Shards: shard.FullSet(testShardCount)}, &encoded))
	hits, err := encoded.Decode(nil)
	assertion.RequireNoError(h.t, err)
	return len(hits)
}

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestLargeEntitiesMatchModel(t *testing.T) {
	for seed := range uint64(3) {
		h, snapshots := newHarness(t, seed, Options{}), map[shard.ID][]byte{}
		h.CaptionSuffix = strings.Repeat(" again", stubSize*int(seed))
		for step := range 30 {
			entries := h.DrawEntries(100)
			for range 5 {
				caption := strings.Repeat(fmt.Sprint("w", step, " "), h.Random.IntN(maxSmallEntityBytes))
				entries = append(entries, h.LogOp(h.Random.IntN(3), newOp(h.Random.IntN(h.EntityCount), newCaptionChange(caption))))
			}
			assertion.RequireNoError(t, h.store.Apply(h.Interleave(h.appendToLog(entries...))))
			err := h.compareStore()
			if err == nil {
				h.runRandomEvent(snapshots)
				err = h.replayAndCompare()
			}
			if err != nil {
				t.Fatalf("seed %d, step %d: %.2000v", seed, step, err)
			}
		}
		h.closeStore()
	}
}

func TestOpCostIsIndependentOfEntitySize(t *testing.T) {
	const opCount, maxBytesPerOp = 1000, 4 << 10
	for name, createOp := range map[string]func(step int) *operation.Op{
		"number": func(step int) *operation.Op {
			return newOp(0, operation.Change{Field: crdttest.FieldPrice, Bytes: schema.NumberValue(float64(step))})
		},
		"keyword": func(step int) *operation.Op {
			return newOp(0, operation.Change{Field: crdttest.FieldCreator, Bytes: schema.StringValue(schema.TypeKeyword, fmt.Sprint(step))})
		},
		"initial": func(step int) *operation.Op {
			return newOp(0, operation.Change{Kind: operation.KindInitial, Field: crdttest.FieldViews, Integer: int64(step)})
		},
		"saturated counter": func(int) *operation.Op {
			return newOp(0, operation.Change{Kind: operation.KindIncrement, Field: crdttest.FieldViews, Integer: math.MaxInt64})
		},
		"delete and restore": func(step int) *operation.Op {
			op := newOp(0)
			op.Lifecycle = operation.LifecycleDelete + operation.Lifecycle(step%2)
			return op
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Options{})
			h.applyOp(*newOp(0, newCaptionChange(strings.Repeat("cat plays ", 100_000)+"piano")))
			var entries []stream.Entry
			for step := range opCount {
				op := createOp(step)
				h.AssignIdentity(op)
				entries = append(entries, h.appendToLog(h.LogOp(0, op))...)
			}
			allocatedBytes := measureAllocatedBytes(func() {
				for position := range entries {
					assertion.RequireNoError(t, h.store.Apply(entries[position:position+1]))
				}
			})
			const maxFlushBytes = 32 << 20 // The index may analyze the text meanwhile, in the background.
			if allocatedBytes > opCount*maxBytesPerOp+maxFlushBytes || h.store.bufferedBytes.Load() > 2<<20 || h.store.metrics.entityReadCount.Load() > 0 {
				t.Errorf("%d ops allocated %d bytes, left %d buffered and read %d entities, expected no copy of the caption",
					opCount, allocatedBytes, h.store.bufferedBytes.Load(), h.store.metrics.entityReadCount.Load())
			}
			for range 2 {
				assertion.RequireNoError(t, h.compareStore())
				if present, absent := h.countTextMatches("piano cat"), h.countTextMatches("piano dog"); present != 1 || absent != 0 {
					t.Errorf("matches of present and absent words = %d and %d, expected 1 and 0", present, absent)
				}
				h.runCheckpoint()
				assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
			}
		})
	}
}

func TestSetBuilderEqualsMergeOfAllElements(t *testing.T) {
	random := crdttest.NewGenerator(1, 1, 1).Random
	var builder setBuilder
	var all []crdt.Element
	drawSet := func(count int) crdt.Set {
		start := len(all)
		for range count {
			stamp := crdt.Stamp{Timestamp: hlc.Timestamp(1 + random.IntN(1000)), Origin: stream.Origin(len(all))}
			all = append(all, crdt.NewElement(fmt.Append(nil, random.IntN(4*maxDecodedElements)), stamp, random.IntN(4) == 0))
		}
		return crdt.BuildSet(nil, all[start:])
	}
	for _, count := range []int{10, 5000, 5000, 5000, 5000, 2 * maxDecodedElements, 3, maxDecodedElements, 100} {
		builder.addSet(drawSet(count))
	}
	merged, err := builder.finishSet(new([]byte), drawSet(1000))
	if expected := crdt.BuildSet(nil, all); err != nil || !bytes.Equal(merged, expected) {
		t.Errorf("set of %d bytes (error: %v) differs from the expected one of %d", len(merged), err, len(expected))
	}
}

func TestDigestReadsOnlyChangedSets(t *testing.T) {
	const viewerCount = 2000
	h := newHarness(t, 1, Options{})
	for number := range viewerCount {
		h.applyOp(*newAddOp(100+number, number, 100))
	}
	h.runCheckpoint()
	measureDigests := func() uint64 {
		previous := h.store.metrics.digestedBytes.Load()
		assertion.RequireNoError(t, h.compareStore())
		return h.store.metrics.digestedBytes.Load() - previous
	}
	fullBytes := measureDigests()
	for step := range 12 {
		h.applyOp(*newAddOp(100+h.Random.IntN(2*viewerCount), 1_000_000+step, 1))
		if step%3 == 0 {
			h.runCheckpoint()
		}
		purge := newOp(100 + h.Random.IntN(viewerCount))
		purge.Lifecycle = operation.LifecyclePurge
		h.applyOp(*purge)
		if readBytes := measureDigests(); readBytes > fullBytes/20 {
			t.Errorf("step %d: the digests read %d of %d bytes after changes to two entities", step, readBytes, fullBytes)
		}
	}
}

func TestLargeValueSurvivesAnIdenticalWrite(t *testing.T) {
	h, caption := newHarness(t, 0, Options{}), strings.Repeat("long ", maxSmallEntityBytes)
	for number := range 3 {
		for range 4 {
			h.applyChanges(number, newCaptionChange(fmt.Sprint(caption, number)))
		}
	}
	time.Sleep(time.Second) // The index frees released blobs in the background.
	assertion.RequireNoError(t, h.compareStore())
}
