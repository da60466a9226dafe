package store

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// ReadCounters returns the applied increments of an entity, visible or not. At the same
// instant it sets IsFound of those lookups that have an identity, which are of ops on that entity.
func (r *entityReader) ReadCounters(collectionID schema.CollectionID, id []byte, lookups []identity.Lookup) (crdt.Counters, error) {
	entity := &crdt.Entity{}
	target, err := r.collectionSet.findCollection(collectionID)
	if err != nil && r.collectionSet.collections.Load().deletions.IsDeletedSince(collectionID, 0) {
		return entity.CollectCounters(time.Time{}), nil
	}
	if err != nil {
		return crdt.Counters{}, err
	}
	state, err := r.beginShardCall(shard.ForEntity(id, len(r.shards)))
	if err != nil {
		return crdt.Counters{}, err
	}
	defer r.endCall()
	key := crdt.AppendKey(nil, collectionID, id)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.partialPackEnd != 0 && slices.ContainsFunc(lookups, func(lookup identity.Lookup) bool { return state.mayBeInPartialPack(lookup.Identity) }) {
		state.waitForPacks()
	}
	for index := 0; index < len(lookups) && err == nil; index++ {
		if !lookups[index].Identity.IsZero() {
			lookups[index].IsFound, err = state.identities.Contains(lookups[index].Identity)
		}
	}
	if _, isUnindexed := state.unindexed[state.store.entityHasher.hashKey(key)]; err == nil && (isUnindexed || target.index.Contains(id)) {
		entity, err = state.readOutline(key)
	}
	if err != nil {
		return crdt.Counters{}, r.recordFailure(err)
	}
	return entity.CollectCounters(time.UnixMilli(state.horizon)), nil
}

// HasIncrements reports whether the increments of counter do not sum to 0.
func HasIncrements(counter *crdt.Field) bool {
	return counter.Sum != (crdt.Int128{}) || counter.DecayedSum != nil && counter.DecayedSum.Round() != 0
}

// VisitCounters calls visit for each stored counter of an entity, visible or not.
// visit runs under the shard's mutex. An entity that has never been written costs no disk read.
func (r *entityReader) VisitCounters(collectionID schema.CollectionID, id []byte, visit func(*crdt.Field)) error {
	target, err := r.collectionSet.findCollection(collectionID)
	if err != nil && r.collectionSet.collections.Load().deletions.IsDeletedSince(collectionID, 0) {
		return nil // The router does not know of the deletion yet.
	}
	if err != nil {
		return err
	}
	state, err := r.beginShardCall(shard.ForEntity(id, len(r.shards)))
	if err != nil {
		return err
	}
	defer r.endCall()
	key := crdt.AppendKey(make([]byte, 0, 64), collectionID, id)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if _, isUnindexed := state.unindexed[state.store.entityHasher.hashKey(key)]; !isUnindexed && !target.index.Contains(id) {
		return nil
	}
	entity, err := state.readOutline(key)
	if err != nil {
		return r.recordFailure(err)
	}
	for index := range entity.Fields {
		if field := &entity.Fields[index]; int(field.ID) < len(target.Fields) && target.Fields[field.ID].Type == schema.TypeCounter {
			visit(field)
		}
	}
	return nil
}
