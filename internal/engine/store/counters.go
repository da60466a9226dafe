package store

import (
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// SumIncrements returns the sum of the applied increments of each counter of an entity, visible or not.
func (s *Store) SumIncrements(collectionID schema.CollectionID, id []byte) (map[schema.FieldID]crdt.Field, error) {
	sums := map[schema.FieldID]crdt.Field{}
	return sums, s.VisitIncrementedCounters(collectionID, id, func(counter *crdt.Field) { sums[counter.ID] = counter.ExtractIncrements() })
}

// VisitIncrementedCounters calls visit for each counter of an entity, visible or not, whose increments do not
// sum to 0. visit runs under the shard's mutex. An entity that has never been written costs no disk read.
func (s *Store) VisitIncrementedCounters(collectionID schema.CollectionID, id []byte, visit func(*crdt.Field)) error {
	target, err := s.findCollection(collectionID)
	if err != nil && s.collections.Load().deletions.IsDeletedSince(collectionID, 0) {
		return nil // The router does not know of the deletion yet.
	}
	if err != nil {
		return err
	}
	state, err := s.beginShardCall(shard.ForEntity(id, len(s.shards)))
	if err != nil {
		return err
	}
	defer s.endCall()
	key := crdt.AppendKey(make([]byte, 0, 64), collectionID, id)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if _, isUnindexed := state.unindexed[crdt.ComputeSeededHash(key)]; !isUnindexed && !target.index.Contains(id) {
		return nil
	}
	entity, err := state.readEntity(key)
	if err != nil {
		return s.recordFailure(err)
	}
	for index := range entity.Fields {
		if field := &entity.Fields[index]; field.Sum != (crdt.Int128{}) || field.DecayedSum != nil && field.DecayedSum.Round() != 0 {
			visit(field)
		}
	}
	return nil
}
