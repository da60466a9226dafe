package store

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// The store ignores the ops of a deleted collection from the moment that it learns of the deletion, and drops its
// data in the background. A shard's metadata says which deletions its records reflect, so a shard from an old disk
// or from an older snapshot drops the rest when it is loaded.

// computeCollectionBounds returns the range of the keys of one collection in one of listContentKeyspaces.
// It leaves out the marker of keyspaceHashedSet.
func (k keyspace) computeCollectionBounds(id shard.ID, collection schema.CollectionID) *pebble.IterOptions {
	prefix := slices.Clip(k.appendKey(nil, id, []byte{byte(collection)}))
	return &pebble.IterOptions{LowerBound: append(prefix, 0), UpperBound: append(prefix, 0xff, 0xff)}
}

func (u *catalogUpdater) hasPendingDrop() bool {
	return u.collectionSet.collections.Load().deletions.FindLastDeletion() > u.clearedVersion.Load()
}

// dropDeletedCollections returns once no shard has data of a collection that was deleted before the call.
func (u *catalogUpdater) dropDeletedCollections() error {
	if !u.hasPendingDrop() {
		return nil
	}
	u.checkpointer.checkpointMutex.Lock()
	defer u.checkpointer.checkpointMutex.Unlock()
	return u.finishPendingDrop()
}

// finishPendingDrop is dropDeletedCollections for a caller that holds checkpointMutex.
func (u *catalogUpdater) finishPendingDrop() error {
	if !u.hasPendingDrop() {
		return nil
	}
	known := u.collectionSet.collections.Load()
	u.savedIndexes.discardOrWarn("a collection was deleted")
	for _, retired := range u.retireIndexes(known) {
		if err := retired.Close(); err != nil {
			return err
		}
	}
	if err := u.checkpointer.checkpointShards(u.shards); err != nil { // The write buffers then have no record to drop.
		return err
	}
	for _, state := range u.shards {
		dropped, err := state.dropStoredRecords(known.deletions, state.saved, func(key []byte) {
			state.mutex.Lock()
			defer state.mutex.Unlock()
			state.forgetEntity(key)
		})
		if err != nil {
			return fmt.Errorf("drop the deleted collections of shard %d: %w", state.id, err)
		}
		state.mutex.Lock()
		state.adoptDrop(known, dropped)
		state.mutex.Unlock()
	}
	u.clearedVersion.Store(known.deletions.FindLastDeletion())
	return nil
}

// retireIndexes ends the use of the indexes of deleted collections by the calls that have already resolved them.
func (u *catalogUpdater) retireIndexes(known *collections) (retired []*index.Index) {
	for _, state := range u.shards {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		maps.DeleteFunc(state.outlines, func(_ crdt.SeededHash, held *outline) bool { return known.isDeleted(held.collection) })
	}
	for id, held := range known.indexes {
		if held != nil && known.isDeleted(schema.CollectionID(id)) {
			held.Retire()
			retired = append(retired, held)
		}
	}
	return retired
}

// forgetEntity removes what the memory holds of an entity outside the indexes and the write buffer.
func (s *shardState) forgetEntity(key []byte) {
	entity := crdt.ComputeSeededHash(key)
	delete(s.unindexed, s.store.entityHasher.hashKey(key))
	s.store.lists.Remove(entity)
	if s.store.setSizes.hasLargeSets() {
		s.store.setSizes.recordSize(entity, setSize{})
	}
}

// droppedRecords describes the records that one shard has dropped.
type droppedRecords struct {
	clearedVersion uint64
	entityCount    uint64
	entityDigest   crdt.Int128
}

func (m *metadata) recordDrop(dropped droppedRecords) {
	m.clearedVersion, m.entityDigest = dropped.clearedVersion, m.entityDigest.Subtract(dropped.entityDigest)
	m.purgeCount += dropped.entityCount
}

func (s *shardState) adoptDrop(known *collections, dropped droppedRecords) {
	for id := range s.writtenDigests {
		if known.isDeleted(schema.CollectionID(id)) {
			s.writtenDigests[id] = crdt.Int128{}
		}
	}
	s.recordDrop(dropped)
	s.saved.recordDrop(dropped)
	if dropped.entityCount > 0 {
		s.setDigest.generation, s.unerased.isIncomplete = 0, true
	}
}

// dropStoredRecords deletes from Pebble the collections that catalog has deleted since saved, which is the shard's
// stored metadata, and updates that atomically. It passes each entity to visit.
func (s *shardState) dropStoredRecords(catalog *schema.Catalog, saved metadata, visit func(key []byte)) (droppedRecords, error) {
	dropped := droppedRecords{clearedVersion: catalog.FindLastDeletion()}
	var droppedIDs []schema.CollectionID
	var entity crdt.Entity
	for _, definition := range catalog.Collections {
		if definition.ClearedVersion <= saved.clearedVersion || len(saved.applied) == 0 {
			continue
		}
		previousCount := dropped.entityCount
		err := s.store.scanRecords(s.store.database, keyspaceEntity.computeCollectionBounds(s.id, definition.ID), func(key, value []byte) error {
			err := entity.Decode(value)
			dropped.entityCount++
			dropped.entityDigest = dropped.entityDigest.Add(crdt.HashKey(key[keyPrefixSize:]).DigestEntity(&entity))
			visit(key[keyPrefixSize:])
			return s.store.recordFailure(err)
		})
		if err != nil {
			return dropped, err
		}
		if dropped.entityCount > previousCount {
			droppedIDs = append(droppedIDs, definition.ID)
		} else if hasSets, err := s.store.hasRecords(keyspaceSet.computeCollectionBounds(s.id, definition.ID)); err != nil {
			return dropped, err
		} else if hasSets { // Hidden versions can outlast a freed entity.
			droppedIDs = append(droppedIDs, definition.ID)
		}
	}
	// A restored shard has the clearedVersion of another cluster, which may be higher.
	if len(droppedIDs) == 0 && saved.clearedVersion <= dropped.clearedVersion {
		return dropped, nil
	}
	saved.recordDrop(dropped)
	return dropped, s.ingestDrop(saved, droppedIDs)
}

func (s *shardState) ingestDrop(saved metadata, droppedIDs []schema.CollectionID) error {
	tables := &tableWriter{store: &s.store.tableStore}
	defer tables.removeTables()
	tables.writeRecord(keyspaceMetadata.appendKey(nil, s.id, nil), saved.appendTo(nil), true)
	_ = tables.finishTable() // ingestTables returns the error.
	for _, space := range listContentKeyspaces() {
		for _, id := range droppedIDs {
			bounds := space.computeCollectionBounds(s.id, id)
			tables.beginReplacement(bounds.LowerBound)
			tables.endReplacement(bounds.UpperBound)
		}
	}
	if err := s.store.saveCatalog(); err != nil {
		return err
	}
	return s.store.ingestTables(tables)
}
