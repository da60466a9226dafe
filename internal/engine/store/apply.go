package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// windowSize is the number of entries that are decoded and prefetched together.
// It also bounds how many are applied in one hold of a shard's mutex.
const windowSize = 64

// maxWindowBytes ends a window of large entries early.
const maxWindowBytes = 64 << 10

// A read of the disk under a shard's mutex would block every other call on that shard. So applier decodes log entries and packs
// in windows, prefetches what they need, and only then merges them into the shards.
type applier struct {
	*storeState
	collectionSet *collectionSet
	checkpointer  *checkpointer
}

type decodedEntry struct {
	op     operation.Op
	target entityReference // target.index is nil if the entry has no op to apply.
	key    []byte          // The memory of target.key.
	err    error
	// A typical op and its key fit in this memory, so a window is contiguous.
	changeMemory [1]operation.Change
	keyMemory    [40]byte
}

// applyWindow decodes, prefetches and applies consecutive entries.
type applyWindow struct {
	decoded [windowSize]decodedEntry
	ids     [windowSize][]byte
	lookups [windowSize]identity.Lookup
}

var applyWindowPool = sync.Pool{New: func() any { return new(applyWindow) }}

// Apply merges log entries of any shards. The entries of one stream must be in order with no gap;
// those already applied are skipped. The caller must have passed their catalog version to
// SetCatalog. Apply copies what it keeps. After an error, a prefix of entries has been applied.
// It is quickest if the entries of each shard are adjacent.
func (a *applier) Apply(entries []stream.Entry) error {
	if err := a.beginCall(); err != nil {
		return err
	}
	defer a.endCall()
	concurrency.BeginUrgentWork()
	defer concurrency.EndUrgentWork()
	if err := a.checkpointer.limitBufferedBytes(entryStallFactor); err != nil {
		return err
	}
	if a.options.BeforeApply != nil {
		a.options.BeforeApply(entries)
	}
	window := applyWindowPool.Get().(*applyWindow)
	defer applyWindowPool.Put(window)
	for len(entries) > 0 {
		count, sizeBytes := 0, 0
		for ; count < min(len(entries), windowSize) && sizeBytes < maxWindowBytes; count++ {
			sizeBytes += len(entries[count].Payload)
		}
		if err := window.applyEntries(a, entries[:count]); err != nil {
			return err
		}
		if sizeBytes >= maxWindowBytes {
			concurrency.Yield()
		}
		entries = entries[count:]
	}
	return nil
}

func (w *applyWindow) applyEntries(applier *applier, entries []stream.Entry) error {
	decoded := w.decoded[:len(entries)]
	for position := range entries {
		prefetch.Slice(entries[position].Payload[:min(len(entries[position].Payload), typicalPayloadBytes)])
	}
	for position := range entries {
		decoded[position].decodePayload(applier, entries[position].Payload)
		w.lookups[position] = identity.Lookup{Shard: entries[position].Shard, Identity: decoded[position].op.Identity}
	}
	applier.prefetchShards(w.lookups[:len(entries)], true)
	w.prefetchEntities(applier, decoded)
	for len(entries) > 0 {
		id, length := entries[0].Shard, 1
		for length < len(entries) && entries[length].Shard == id {
			length++
		}
		if err := applier.checkShard(id); err != nil {
			return err
		}
		if err := w.applyRun(applier.shards[id], entries[:length], decoded[:length]); err != nil {
			return err
		}
		entries, decoded = entries[length:], decoded[length:]
	}
	return nil
}

func (d *decodedEntry) decodePayload(applier *applier, payload []byte) {
	d.target, d.err = (entityReference{}), nil
	if len(payload) == 0 {
		return
	}
	if d.key == nil || cap(d.op.Changes) > max(len(payload), windowSize) { // That releases the memory of a much larger op.
		d.op.Changes, d.key = d.changeMemory[:], d.keyMemory[:]
	}
	d.err = d.op.DecodeAbridged(payload)
	if d.err == nil {
		d.resolveTarget(applier)
	}
}

// resolveTarget sets target from op, or else err. An op of a deleted collection has neither.
func (d *decodedEntry) resolveTarget(applier *applier) {
	known := applier.collectionSet.collections.Load()
	if known.deletions.IsDeletedSince(d.op.Collection, d.op.CatalogVersion) {
		d.target, d.err = (entityReference{}), nil
		return
	}
	var target collection
	target, d.err = known.findStoredCollection(d.op.Collection)
	for position := 0; position < len(d.op.Changes) && d.err == nil; position++ {
		d.err = target.checkField(d.op.Changes[position].Field)
	}
	if d.err == nil {
		d.key = slices.Grow(crdt.AppendKey(d.key[:0], d.op.Collection, d.op.ID), 1) // A set's key is one byte longer.
		d.target = entityReference{target, d.op.ID, d.key, crdt.HashKey(d.key)}
	}
}

func (w *applyWindow) applyRun(s *shardState, entries []stream.Entry, decoded []decodedEntry) (err error) {
	s.lockForEntries(decoded)
	defer s.mutex.Unlock()
	for position := 0; position < len(entries) && err == nil; position++ {
		err = s.applyEntry(&entries[position], &decoded[position])
	}
	return err
}

func (s *shardState) applyEntry(entry *stream.Entry, decoded *decodedEntry) error {
	if s.store.options.IsPartial {
		s.applied.Advance(entry.Origin, entry.Sequence-1)
	}
	if isNext, err := crdt.CheckSequence(s.applied, entry); !isNext {
		return err
	}
	err := decoded.err
	if decoded.target.index != nil {
		err = s.store.recordFailure(s.applyOp(&decoded.op, &decoded.target, crdt.StampOf(&decoded.op, entry.Timestamp, entry.Origin)))
	}
	if err != nil {
		return fmt.Errorf("apply entry %d of stream %x of shard %d: %w", entry.Sequence, entry.Origin, s.id, err)
	}
	s.applied.Advance(entry.Origin, entry.Sequence)
	s.isDirty = true
	return nil
}
