package index

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Delta is an amount to add to a counter field.
type Delta struct {
	Field  schema.FieldID
	Amount int64 // A decay.Amount for a decayed counter.
}

// SumChange holds the increments of a decayed counter before and after a Delta.
type SumChange struct{ Previous, Next decay.Sum }

// writer is exclusive access to one entity, with reusable buffers.
type writer struct {
	handle    entity.Handle
	watchers  *watchers
	profiles  []*indexedProfile
	previous  entity.Row // The entity's state, if it exists.
	change    ranking.Change
	encoded   entity.Record
	unflushed []*indexedProfile
	unapplied []*indexedProfile // Those whose live heads have many pending changes.
}

var writerPool = sync.Pool{New: func() any { return new(writer) }}

// beginWrite locks id. If it exists, the writer's change starts as its current state.
func (x *Index) beginWrite(id []byte) *writer {
	w := writerPool.Get().(*writer)
	w.handle, w.watchers = x.store.Lock(id), &x.watchers
	w.profiles = *x.profiles.Load() // Before the layout, which then has all of their fields.
	layout := x.store.Layout()
	layout.ResizeRow(&w.previous)
	if w.handle.Exists {
		layout.ReadRow(w.handle.Slot, &w.previous)
	}
	w.change.Reset(layout, w.handle.Slot)
	w.change.Row = entity.Row{IDKey: w.handle.IDKey, Record: w.previous.Record, Words: append(w.change.Words[:0], w.previous.Words...)}
	return w
}

func (w *writer) finish() {
	w.handle.Unlock()
	for _, profile := range w.unflushed {
		profile.Flush()
	}
	for _, profile := range w.unapplied {
		profile.liveHeads.ApplyChanges()
	}
	w.unflushed, w.unapplied = w.unflushed[:0], w.unapplied[:0]
	writerPool.Put(w)
}

// notifyLiveHeads follows each change of the row.
func (w *writer) notifyLiveHeads(isReplaced bool) {
	for _, profile := range w.profiles {
		if profile.liveHeads.RecordWrite(w.handle.Slot, isReplaced) {
			w.unapplied = append(w.unapplied, profile)
		}
	}
}

// writeCounters stores a change that differs from the previous state only in counters.
func (w *writer) writeCounters() {
	change := &w.change
	change.Layout.WriteCounters(change.Slot, &w.previous, change.Words)
	for _, profile := range w.profiles {
		if profile.Update(change, w.previous.Words) {
			w.unflushed = append(w.unflushed, profile)
		}
	}
	w.watchers.recordWrite(&w.handle, false)
	w.notifyLiveHeads(false)
}

// changesOnlyCounters compares the encoded values with the previous state of an entity that exists.
func (w *writer) changesOnlyCounters(store *entity.Store) bool {
	for index := range w.change.Layout.Fields {
		field := &w.change.Layout.Fields[index]
		if field.IsFixedWidth() && field.Type != schema.TypeCounter && w.change.Words[field.Position] != w.previous.Words[field.Position] {
			return false
		}
	}
	return bytes.HasPrefix(store.Record(w.previous.Record), w.encoded) // A stored record is followed by padding.
}

// Put adds an entity or atomically replaces all of its values. values is indexed by FieldID;
// an empty or missing element is absent, or 0 for a counter. Put keeps neither argument.
// blobs is indexed like values, and each nonzero element takes the place of that value.
func (x *Index) Put(id []byte, values []schema.Value, blobs ...Blob) { x.put(nil, id, values, blobs) }

// put leaves the ranking of an entity to bulk, if that is not nil and takes it.
func (x *Index) put(bulk *BulkLoad, id []byte, values []schema.Value, blobs []Blob) {
	w := x.beginWrite(id)
	defer w.finish()
	if !w.handle.Exists {
		w.handle.PrefetchInsertion()
	}
	change := &w.change
	w.encoded = change.Layout.Encode(w.encoded[:0], change.Words, id, values, blobs...)
	isNew := !w.handle.Exists
	var deferred []*indexedProfile
	if isNew && w.handle.AllocateSlot() && bulk != nil {
		deferred = bulk.addSlot(w.handle.Slot)
	}
	change.Layout.StoreExactStates(w.handle.Slot, values, change.Words)
	if !isNew && w.changesOnlyCounters(x.store) {
		w.writeCounters()
		return
	}
	change.Slot, change.Record = w.handle.Slot, w.handle.StoreRecord(w.encoded)
	if len(blobs) > 0 {
		change.Record = change.Record.WithBlobs()
	}
	for _, profile := range w.profiles {
		if !slices.Contains(deferred, profile) && profile.Insert(change) {
			w.unflushed = append(w.unflushed, profile)
		}
	}
	x.watchers.recordWrite(&w.handle, true)
	w.handle.Replace(change.Layout, change.Words, change.Record)
	x.watchers.recordWrite(&w.handle, true)
	w.notifyLiveHeads(true)
}

// AddToCounters atomically adds deltas to the counters of id, and does nothing for an unknown id.
// If one of those counters is or would be at a limit of int64, it changes nothing and exact is false:
// only the caller knows the exact total, and calls Put.
func (x *Index) AddToCounters(id []byte, deltas []Delta) (exists, exact bool) {
	return x.AddAndReportSums(id, deltas, nil)
}

// AddAndReportSums is AddToCounters. Unless sums is nil, it also sets sums[i] if deltas[i] belongs to a decayed counter.
func (x *Index) AddAndReportSums(id []byte, deltas []Delta, sums []SumChange) (exists, exact bool) {
	w := x.beginWrite(id)
	defer w.finish()
	if !w.handle.Exists {
		return false, true
	}
	hasDecayedCounter := false
	for _, delta := range deltas {
		field := &w.change.Layout.Fields[delta.Field]
		if field.HalfLife > 0 {
			hasDecayedCounter = true
			continue
		}
		word := &w.change.Words[field.Position]
		total := int64(*word) + delta.Amount
		if isSaturated(int64(*word)) || isSaturated(total) || (total < int64(*word)) != (delta.Amount < 0) {
			return true, false
		}
		*word = uint64(total)
	}
	if hasDecayedCounter {
		w.addToDecayedCounters(deltas, sums)
	}
	w.writeCounters()
	return true, true
}

func (w *writer) addToDecayedCounters(deltas []Delta, sums []SumChange) {
	for index, delta := range deltas {
		field := &w.change.Layout.Fields[delta.Field]
		if field.HalfLife == 0 {
			continue
		}
		state := field.ExactState(w.handle.Slot)
		previous := state.Increments
		state.Increments.Add(decay.Amount(delta.Amount))
		w.change.Words[field.Position] = uint64(state.Total())
		if sums != nil {
			sums[index] = SumChange{previous, state.Increments}
		}
	}
}

func isSaturated(total int64) bool { return total == math.MaxInt64 || total == math.MinInt64 }

// Remove deletes id, if the index holds it.
func (x *Index) Remove(id []byte) {
	w := x.beginWrite(id)
	defer w.finish()
	if w.handle.Exists {
		w.handle.Remove()
		x.watchers.recordRemoval(&w.handle, id)
		w.notifyLiveHeads(true)
	}
}

// RemoveShards deletes all entities of some shards.
func (x *Index) RemoveShards(removed shard.Set) {
	x.shardRemovalCount.Add(1)
	if deleted := x.deleted.Load(); deleted != nil {
		deleted.RemoveShards(removed)
	}
	var row entity.Row
	layout := x.store.Layout()
	layout.ResizeRow(&row)
	isInShard := func(slot entity.Slot) bool {
		return layout.ReadRow(slot, &row) && removed.Contains(shard.ForFingerprint(row.IDKey, x.store.ShardCount))
	}
	for slot := range x.store.SlotCount() {
		if !isInShard(slot) {
			continue
		}
		epoch := x.store.Epochs.Enter()
		if isInShard(slot) { // The record is valid only if the row is read within the epoch.
			x.Remove(x.store.Record(row.Record).ID())
		}
		x.store.Epochs.Exit(epoch)
	}
}
