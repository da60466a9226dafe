package store

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/store/listcache"
	"github.com/feeddb/feeddb/internal/engine/store/writebuffer"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// applyScratch is memory that a shard reuses from one op to the next.
type applyScratch struct {
	entity, outlined                crdt.Entity
	encoded, storedKey, storedValue []byte
	writes                          []listcache.Write
	values                          index.Values
	indexer                         entityIndexer
	history                         entityHistory
}

// entityReference identifies the entity that an op changes.
type entityReference struct {
	collection
	id, key []byte // key is crdt.AppendKey.
	hash    crdt.KeyHash
}

func (s *shardState) applyOp(op *operation.Op, target *entityReference, stamp crdt.Stamp) error {
	if err := crdt.Deduplicate(s.identities, op); err != nil {
		return err
	}
	if !op.Identity.IsZero() {
		s.active.identityBytes += identity.RecordSize
	}
	return s.applyDeduplicatedOp(op, target, stamp)
}

func (s *shardState) applyDeduplicatedOp(op *operation.Op, target *entityReference, stamp crdt.Stamp) error {
	if target.index == nil || target.index.IsRetired() {
		return nil
	}
	if len(s.active.queue) >= maxQueueBytes {
		s.drainQueue()
	}
	// Without provisional stamps a duplicate replaces nothing, and a peer may be unable to read its hidden versions.
	op.IsDuplicate = op.IsDuplicate && (op.WindowMillis != 0 || s.store.Catalog().HasProvisionalStamps())
	if current := s.findOutline(target.key); current != nil {
		return s.applyToOutline(op, target, stamp, current)
	}
	var kinds uint
	for position := range op.Changes {
		kinds |= 1 << op.Changes[position].Kind
	}
	if kinds == 1<<operation.KindIncrement && op.Lifecycle == operation.LifecycleNone {
		return s.applyIncrements(op, target)
	}
	return s.applyChanges(op, kinds, target, stamp)
}

// applyChanges applies a deduplicated op. kinds has a bit for each operation.Kind among its changes.
func (s *shardState) applyChanges(op *operation.Op, kinds uint, target *entityReference, stamp crdt.Stamp) error {
	writesRegister := op.Lifecycle != operation.LifecycleNone || kinds&(1<<operation.KindSet|1<<operation.KindInitial|1<<operation.KindSetCounter|1<<operation.KindDecayedSum) != 0
	if writesRegister {
		s.active.entities.PrefetchSlot(writebuffer.HashKey(target.key))
	}
	isVisible := target.index.Contains(target.id)
	exists := isVisible
	if !isVisible {
		var lifecycle operation.Lifecycle
		lifecycle, exists = s.unindexed[s.store.entityHasher.hashKey(target.key)]
		if lifecycle == operation.LifecyclePurge {
			return nil
		}
	}
	changesSet := kinds&(1<<operation.KindAdd|1<<operation.KindRemove) != 0
	if !exists && kinds&(1<<operation.KindAdd) != 0 && op.Lifecycle == operation.LifecycleNone {
		s.preloadLists(target.collection, target.key, nil)
	}
	if changesSet {
		s.applySetChanges(op, target, stamp)
	}
	editsVisibleEntity := writesRegister && isVisible
	switch {
	case editsVisibleEntity && s.isCertainToWin(op, target, stamp) && s.tryApplyWinningEdit(op, target, stamp):
	case writesRegister || !isVisible && changesSet: // An entity that has a set always has a record.
		return s.rewriteEntity(op, target, stamp, exists)
	case kinds&(1<<operation.KindDecayedIncrement) != 0:
		if !s.tryApplyDecayedIncrements(op, target) {
			return s.rewriteEntity(op, target, stamp, exists)
		}
	case kinds&(1<<operation.KindIncrement) != 0:
		return s.applyIncrements(op, target)
	}
	return nil
}

func appendDeltas(deltas []index.Delta, op *operation.Op) []index.Delta {
	for position := range op.Changes {
		if change := &op.Changes[position]; change.Kind.IsIncrement() {
			deltas = append(deltas, index.Delta{Field: change.Field, Amount: change.Integer})
		}
	}
	return deltas
}

// applyIncrements reads the entity only if a counter is at a limit of int64.
func (s *shardState) applyIncrements(op *operation.Op, target *entityReference) error {
	deltas := appendDeltas(make([]index.Delta, 0, 4), op)
	isVisible, isExact := target.index.AddToCounters(target.id, deltas)
	if !isVisible {
		lifecycle := s.unindexed[s.store.entityHasher.hashKey(target.key)]
		if lifecycle == operation.LifecyclePurge {
			return nil
		}
		s.hideEntity(target, lifecycle, false)
		if deleted := target.index.FindDeletedIndex(); lifecycle == operation.LifecycleDelete && deleted != nil {
			_, isExact = deleted.AddToCounters(target.id, deltas)
		}
	}
	for _, delta := range deltas {
		s.bufferIncrement(target, delta)
	}
	if isExact {
		return nil
	}
	entity, err := s.readEntity(target.key)
	if err == nil {
		s.scratch.indexer.putEntity(s, target, entity)
	}
	return err
}

func (s *shardState) bufferIncrement(target *entityReference, delta index.Delta) {
	s.active.queueIncrement(target.key, delta.Field, delta.Amount)
	s.entityDigest = s.entityDigest.Add(target.hash.DigestCounter(delta.Field, crdt.Widen(delta.Amount)))
}

func (s *shardState) applySetChanges(op *operation.Op, target *entityReference, stamp crdt.Stamp) {
	if op.EncodedSets == nil && len(op.Changes) <= maxDecodedElements {
		s.applyElements(op, target, stamp)
		return
	}
	s.store.lists.Remove(crdt.ComputeSeededHash(target.key)) // The cache would show a part of the op.
	part := *op
	for part.Changes = range op.ChunkSetChanges() {
		s.applyElements(&part, target, stamp)
		s.yieldToReaders(target)
	}
}

func (s *shardState) applyElements(op *operation.Op, target *entityReference, stamp crdt.Stamp) {
	s.writeElements(op.Changes, target, stamp.ForWrites(op))
	if op.IsDuplicate {
		crdt.AddDuplicateElements(op, stamp, s.openHistory(target))
	}
}

func (s *shardState) writeElements(changes []operation.Change, target *entityReference, stamp crdt.Stamp) {
	writes := make([]listcache.Write, 0, 4)
	if len(changes) > cap(writes) {
		s.scratch.writes = slices.Grow(s.scratch.writes, len(changes))
		writes = s.scratch.writes
	}
	for rest := changes; len(rest) > 0; {
		first, length := &rest[0], 1
		if !crdt.IsSetChange(first) {
			rest = rest[1:]
			continue
		}
		for length < len(rest) && isSameSetWrite(first, &rest[length]) {
			length++
		}
		shared := stamp.ForChange(first)
		s.active.queueElements(target.key, rest[:length], shared)
		for position := range length {
			element := crdt.Element{Value: rest[position].Bytes, Stamp: shared, Removed: rest[position].Kind == operation.KindRemove}
			if element.Removed {
				s.store.removeTimes.recordRemove(target.hash, first.Field, shared.Timestamp)
			}
			if element.IsSetTombstone() { // The cache follows only single elements.
				s.store.lists.Remove(crdt.ComputeSeededHash(target.key))
			}
			writes = append(writes, listcache.NewOrderedWrite(target.index.Hasher(), first.Field, &target.Fields[first.Field], &element))
		}
		rest = rest[length:]
	}
	s.setVersion++
	s.store.lists.Update(crdt.ComputeSeededHash(target.key), writes)
}

// rewriteEntity applies everything in op but its set elements, by replacing the entity's state.
func (s *shardState) rewriteEntity(op *operation.Op, target *entityReference, stamp crdt.Stamp, exists bool) (err error) {
	entity := &s.scratch.entity
	entity.Reset()
	if exists {
		entity, err = s.readEntity(target.key)
		if err != nil {
			return err
		}
	}
	wasWritten, previousDigest := entity.Written, target.hash.DigestEntity(entity)
	if err := entity.Apply(op, stamp, s.openHistory(target)); err != nil {
		return err
	}
	digestChange := target.hash.DigestEntity(entity).Subtract(previousDigest)
	s.entityDigest = s.entityDigest.Add(digestChange)
	s.writtenDigests.RecordChange(target.ID, target.hash, wasWritten, entity.Written)
	record := s.active.entities.Insert(target.key)
	s.active.entities.Replace(record)
	s.bufferState(target, record, entity)

	if isLargeEntity(entity) {
		s.createOutline(target, entity)
	} else if changesIndex(op, digestChange) || op.IsDuplicate { // A duplicate may have ended an outline.
		s.scratch.indexer.putEntity(s, target, entity)
	}
	if exists || !entity.IsVisible() || target.Retention != nil {
		s.recordVisibility(target, entity)
	}
	return nil
}

// recordVisibility follows a change of entity, and removes it from the other indexes than the one in which the caller has put it.
func (s *shardState) recordVisibility(target *entityReference, entity *crdt.Entity) {
	hash, selected := s.store.entityHasher.hashKey(target.key), s.selectIndex(target.collection, entity)
	previousLifecycle, wasUnindexed := s.unindexed[hash]
	if selected != target.index {
		s.hideEntity(target, getEntityLifecycle(entity), !wasUnindexed)
	} else if wasUnindexed && target.index.Contains(target.id) { // An op that changes nothing leaves an evicted entity so.
		delete(s.unindexed, hash)
	}
	if previousLifecycle == operation.LifecycleDelete && (selected == nil || selected == target.index) {
		target.index.RemoveDeleted(target.id)
	}
}

func (s *shardState) bufferState(target *entityReference, record writebuffer.Record, state *crdt.Entity) {
	if measureValues(state) < minUnlockedBytes {
		s.scratch.encoded = state.AppendTo(s.scratch.encoded[:0])
		s.active.addState(record, s.scratch.encoded)
	} else {
		s.bufferLargeState(target, record, state)
	}
	latestWrite := state.FindLatestWrite()
	s.active.latestWrite = max(s.active.latestWrite, latestWrite)
	s.store.writeTimes.recordWrite(target.hash, latestWrite)
	s.recordGrowth()
}

// hideEntity records an entity that has state and is not visible.
func (s *shardState) hideEntity(target *entityReference, lifecycle operation.Lifecycle, wasVisible bool) {
	s.recordUnindexed(target.key, lifecycle)
	if wasVisible {
		target.index.Remove(target.id)
	}
	if lifecycle == operation.LifecyclePurge {
		s.store.lists.Remove(crdt.ComputeSeededHash(target.key))
		s.purgeSets(target)
	}
}

func (s *shardState) purgeSets(target *entityReference) {
	s.drainQueue()
	s.purgeCount++
	s.active.purged.add(target.ID, target.key)
	s.setVersion++
	for id := range target.Fields { // The set record of a register holds its hidden versions.
		s.active.sets.Replace(s.active.sets.Insert(append(target.key, byte(id))))
	}
}

// changesIndex reports whether op may change an indexed value. A score time depends on a stamp, which digests omit.
func changesIndex(op *operation.Op, digestChange crdt.Int128) bool {
	return digestChange != (crdt.Int128{}) || slices.ContainsFunc(op.Changes, func(change operation.Change) bool {
		return change.Kind == operation.KindSet && schema.Value(change.Bytes).IsTimestamp()
	})
}

func getIndexedValue(register *crdt.Field) schema.Value {
	return register.Value.WithScoreTime(register.Stamp.Timestamp.UnixMilli())
}

// entityIndexer converts entities to the values that an index holds, in reused memory.
type entityIndexer struct {
	values   []schema.Value
	counters []byte
}

// putEntity adds entity to the index that must hold it, if any.
func (i *entityIndexer) putEntity(owner *shardState, target *entityReference, entity *crdt.Entity) {
	if selected := owner.selectIndex(target.collection, entity); selected != nil {
		selected.Put(target.id, i.collectValues(target.collection, entity))
	}
}

// collectValues returns the value of each field. A counter is never absent, and a set always is.
func (i *entityIndexer) collectValues(target collection, entity *crdt.Entity) []schema.Value {
	i.values, i.counters = i.values[:0], i.counters[:0]
	var unwritten crdt.Field
	written := entity.Fields
	for id := range target.Fields {
		field := &unwritten
		if len(written) > 0 && int(written[0].ID) == id {
			field, written = &written[0], written[1:]
		}
		value := getIndexedValue(field)
		if target.Fields[id].Type == schema.TypeCounter {
			start := len(i.counters)
			i.counters = appendCounterValue(i.counters, &target.Fields[id], field)
			value = i.counters[start:]
		}
		i.values = append(i.values, value)
	}
	return i.values
}

// isSameSetWrite reports whether next changes the set of first, at the same time.
func isSameSetWrite(first, next *operation.Change) bool {
	return crdt.IsSetChange(next) && next.Field == first.Field && next.Timestamp == first.Timestamp
}
