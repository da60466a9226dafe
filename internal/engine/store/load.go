package store

import (
	"fmt"
	"runtime"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/shard"
	"golang.org/x/sync/errgroup"
)

// loadState reads the header, and loads the memory of every shard in parallel.
func (s *Store) loadState() error {
	err := s.loadHeader()
	if err == nil {
		err = s.adoptCatalog(s.options.Catalog)
	}
	if err != nil {
		return err
	}
	for id := range shard.ID(s.options.ShardCount) {
		s.shards = append(s.shards, &shardState{id: id, store: s})
	}
	if err := runOnShards(len(s.shards), func(id shard.ID) error { return s.shards[id].loadMetadata() }); err != nil {
		return err
	}
	isLoaded, err := s.savedIndexes.load()
	if err == nil && !isLoaded {
		start := time.Now()
		if err = s.rebuildIndexes(); err == nil && s.CountEntities() >= s.options.minSavedEntities {
			s.options.Logger.Info("rebuilt the indexes, because no usable saved ones were found", "entities", s.CountEntities(), "duration", time.Since(start))
		}
	}
	if err != nil {
		return err
	}
	return runOnShards(len(s.shards), func(id shard.ID) error { return s.shards[id].preloadStoredLists() })
}

// runOnShards calls process for each shard, on all processors.
func runOnShards(shardCount int, process func(shard.ID) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for id := range shard.ID(shardCount) {
		group.Go(func() error { return process(id) })
	}
	return group.Wait()
}

func (s *Store) rebuildIndexes() error {
	for _, collectionIndex := range s.listIndexes() {
		collectionIndex.BeginLoad()
	}
	start := time.Now()
	err := runOnShards(len(s.shards), func(id shard.ID) error { return s.shards[id].indexStoredEntities(nil) })
	readAt := time.Now()
	for _, collectionIndex := range s.listIndexes() {
		collectionIndex.FinishLoad()
	}
	if count := s.CountEntities(); err == nil && count > 0 {
		s.options.Logger.Info("loaded the store", "entities", count, "read_time", readAt.Sub(start), "index_time", time.Since(readAt))
	}
	return err
}

// loadStoredState rebuilds the shard's memory from Pebble. The indexes must hold none of its entities.
func (s *shardState) loadStoredState(bulk bulkLoads) error {
	err := s.loadMetadata()
	if err == nil {
		err = s.indexStoredEntities(bulk)
	}
	if err != nil {
		return err
	}
	return s.preloadStoredLists()
}

// loadMetadata resets the shard to its stored state without entities.
func (s *shardState) loadMetadata() error {
	encoded, err := appendStoredValue(nil, s.store.database, keyspaceMetadata.appendKey(nil, s.id, nil))
	if err != nil {
		return err
	}
	saved, err := decodeMetadata(encoded)
	if err != nil {
		return fmt.Errorf("metadata of shard %d: %w", s.id, err)
	}
	dropped, err := s.dropStoredRecords(s.store.collections.Load().deletions, saved, func([]byte) {})
	if err != nil {
		return err
	}
	saved.recordDrop(dropped)
	saved.evictedAsOf = s.store.admitEvictionTime(saved.evictedAsOf)
	s.resetState(saved)
	if len(encoded) > 0 {
		s.store.removeTimes.recordLoad()
	}
	return s.loadMarker()
}

func (s *shardState) indexStoredEntities(bulk bulkLoads) error {
	digest, err := s.loadEntities(bulk)
	s.latestFrozenWrite = s.latestLoadedWrite
	if err != nil {
		return err
	}
	return verifyEntityDigest(s.id, digest, s.saved.entityDigest)
}

// entityDecoder decodes and checks the entity records of one shard, and sums their digest terms.
type entityDecoder struct {
	collections    *collections
	shardCount     int
	shard          shard.ID
	entity         crdt.Entity // Of the last record.
	digest         crdt.Int128
	writtenDigests crdt.WrittenDigests
}

func (d *entityDecoder) decodeRecord(suffix, value []byte) (target entityReference, err error) {
	target.key, target.hash = suffix, crdt.HashKey(suffix)
	target.collection, target.id, err = d.collections.parseEntitySuffix(suffix)
	if err != nil {
		return target, err
	}
	if err := d.entity.Decode(value); err != nil {
		return target, fmt.Errorf("entity %q of shard %d: %w", target.id, d.shard, err)
	}
	if actual := shard.ForEntity(target.id, d.shardCount); actual != d.shard {
		return target, newMalformedError("entity %q of shard %d is among the records of shard %d", target.id, actual, d.shard)
	}
	for position := range d.entity.Fields {
		field := &d.entity.Fields[position]
		if int(field.ID) >= len(target.Fields) || !field.Value.IsAbsent() && field.Value.Type() != target.Fields[field.ID].Type {
			return target, newMalformedError("field %d of entity %q does not match the schema of collection %q", field.ID, target.id, target.Name)
		}
	}
	d.digest = d.digest.Add(target.hash.DigestEntity(&d.entity))
	d.writtenDigests.RecordChange(target.ID, target.hash, false, d.entity.Written)
	return target, nil
}

// verifyEntityDigest detects a lost, repeated or altered record that every checksum has let pass.
func verifyEntityDigest(id shard.ID, actual, expected crdt.Int128) error {
	if actual != expected {
		return newMalformedError("the entities of shard %d have digest %x, but its metadata has %x", id, actual.Bytes(), expected.Bytes())
	}
	return nil
}
