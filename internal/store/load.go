package store

import (
	"fmt"
	"runtime"

	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/shard"
	"golang.org/x/sync/errgroup"
)

// loadState reads the header, and rebuilds the memory of every shard in parallel.
func (s *Store) loadState() error {
	err := s.loadHeader()
	if err == nil {
		err = s.adoptCatalog(s.options.Catalog)
	}
	if err != nil {
		return err
	}
	for _, collectionIndex := range s.collections.Load().indexes {
		collectionIndex.BeginLoad()
		defer collectionIndex.FinishLoad()
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for id := range shard.ID(s.options.ShardCount) {
		state := &shardState{id: id, store: s}
		s.shards = append(s.shards, state)
		group.Go(state.loadStoredState)
	}
	return group.Wait()
}

// loadStoredState rebuilds the shard's memory from Pebble. The indexes must hold none of its entities.
func (s *shardState) loadStoredState() error {
	encoded, err := appendStoredValue(nil, s.store.database, keyspaceMetadata.appendKey(nil, s.id, nil))
	if err != nil {
		return err
	}
	saved, err := decodeMetadata(encoded)
	if err != nil {
		return fmt.Errorf("metadata of shard %d: %w", s.id, err)
	}
	s.resetState(saved)
	decoder := entityDecoder{collections: s.store.collections.Load(), shard: s.id, shardCount: s.store.options.ShardCount}
	err = s.store.scanRecords(s.stored, keyspaceEntity.computeBounds(s.id), func(key, value []byte) error {
		target, err := decoder.decodeRecord(key[keyPrefixSize:], value)
		s.latestFrozenWrite = max(s.latestFrozenWrite, decoder.entity.FindLatestWrite())
		s.latestLoadedWrite = s.latestFrozenWrite
		switch {
		case err != nil:
		case decoder.entity.IsVisible():
			s.scratch.indexer.putEntity(target.collection, target.id, &decoder.entity)
		default:
			s.unindexed[crdt.ComputeSeededHash(target.key)] = decoder.entity.Purged
		}
		return err
	})
	if err == nil {
		err = decoder.verifyDigest(saved.entityDigest)
	}
	if err != nil {
		return err
	}
	return s.preloadStoredLists()
}

// entityDecoder decodes and checks the entity records of one shard, and sums their digest terms.
type entityDecoder struct {
	collections *collections
	shardCount  int
	shard       shard.ID
	entity      crdt.Entity // Of the last record.
	digest      crdt.Int128
}

func (d *entityDecoder) decodeRecord(suffix, value []byte) (target entityReference, err error) {
	target.key, target.hash = suffix, crdt.HashKey(suffix)
	if target.collection, target.id, err = d.collections.parseEntitySuffix(suffix); err != nil {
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
	return target, nil
}

// verifyDigest detects a lost, repeated or altered record that every checksum has let pass.
func (d *entityDecoder) verifyDigest(expected crdt.Int128) error {
	if d.digest != expected {
		return newMalformedError("the entities of shard %d have digest %x, but its metadata has %x", d.shard, d.digest.Bytes(), expected.Bytes())
	}
	return nil
}
