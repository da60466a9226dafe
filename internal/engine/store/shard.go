package store

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// shardState is the part of one shard that is in memory.
// Invariant: the shard's state is stored, then frozen, then active, and each increment is in exactly one.
type shardState struct {
	id    shard.ID
	store *Store

	mutex      shardMutex // Guards the fields from here to scratch.
	identities *identity.Table
	active     *changes
	outlines   map[crdt.SeededHash]*outline // Nil until the shard has a large entity.
	isDirty    bool                         // The next checkpoint has something to save.
	setVersion uint64                       // Rises with every change to a set.
	// Identities before partialPackEnd, in Unix milliseconds, may belong to the pack being applied.
	partialPackEnd int64
	metadata
	// stored is Pebble, or during a checkpoint a snapshot that was taken before frozen is ingested.
	stored pebble.Reader
	// frozen is what a checkpoint is saving, or nil. Changing it also needs checkpointer.checkpointMutex.
	frozen *frozenChanges
	// hasHashedSets is true if every set in stored has its hashed set. Changing it also needs checkpointer.checkpointMutex.
	hasHashedSets bool
	// unindexed holds the entities that have state and are not in their collection's index, and whether each is deleted or purged.
	// With the indexes it tells a new entity from an existing one without reading the disk.
	unindexed map[entityHash]operation.Lifecycle
	// latestFrozenWrite bounds the timestamps of the entities in stored and frozen. latestLoadedWrite is its value at the load.
	latestFrozenWrite, latestLoadedWrite hlc.Timestamp
	setDigest                            setDigest
	writtenDigests                       crdt.WrittenDigests
	evictionCatalog                      *schema.Catalog // With evictedAsOf, it decides which entities the indexes may lack.
	scratch                              *applyScratch
	cursor                               *recordCursor // Set while a slice of a pack holds the mutex.

	expiry    expiryState
	packMutex sync.Mutex // Held while a pack is applied.

	// Guarded by checkpointer.checkpointMutex.
	saved      metadata   // As of the last checkpoint.
	unerased   purgedKeys // Of the saved purges that no erasure has taken.
	generation uint64     // Rises when the shard is replaced.
}

// resetState discards what is in memory, for a shard whose stored metadata is saved.
func (s *shardState) resetState(saved metadata) {
	if s.active != nil {
		s.store.bufferedBytes.Add(-s.active.countedBytes)
		s.identities.DropBefore(math.MaxUint64)
	}
	if s.frozen != nil {
		s.store.bufferedBytes.Add(-s.frozen.countedBytes)
	}
	s.stored, s.frozen, s.active = s.store.database, nil, &changes{}
	s.saved, s.metadata, s.isDirty = saved, saved, false
	s.applied = slices.Clone(saved.applied)
	s.identities = identity.NewTable(&s.store.identityBudget, s.loadIdentities, saved.identityEnd)
	s.unindexed, s.latestFrozenWrite, s.latestLoadedWrite = map[entityHash]operation.Lifecycle{}, 0, 0
	s.scratch = new(applyScratch)
	s.writtenDigests, s.evictionCatalog = nil, s.store.Catalog()
	s.unerased = purgedKeys{isIncomplete: saved.erasedPurgeCount != saved.purgeCount}
	s.setVersion++
	s.generation++
}

func (s *shardState) loadIdentities(start, end identity.Bucket) ([]byte, error) {
	start = max(start, identity.BucketAt(time.UnixMilli(s.horizon)))
	if start >= end {
		return nil, nil
	}
	s.store.metrics.identityLoadCount.Add(uint64(end - start))
	s.scratch.storedKey = appendIdentityKey(s.scratch.storedKey[:0], s.id, start)
	if end == start+1 {
		return s.readStoredValue()
	}
	s.scratch.storedValue = s.scratch.storedValue[:0]
	bounds := &pebble.IterOptions{LowerBound: s.scratch.storedKey, UpperBound: appendIdentityKey(nil, s.id, end)}
	err := s.store.scanRecords(s.stored, bounds, func(_, value []byte) error {
		s.scratch.storedValue = append(s.scratch.storedValue, value...)
		return nil
	})
	return s.scratch.storedValue, err
}

// readStoredValue returns the value of scratch.storedKey, which is valid until the next call.
func (s *shardState) readStoredValue() (_ []byte, err error) {
	if s.cursor != nil {
		s.scratch.storedValue, err = s.cursor.appendValue(s.scratch.storedValue[:0], s, s.scratch.storedKey)
	} else {
		s.scratch.storedValue, err = appendStoredValue(s.scratch.storedValue[:0], s.stored, s.scratch.storedKey)
	}
	return s.scratch.storedValue, err
}

// readEntity returns the current state of an entity, which is valid until the mutex is released.
func (s *shardState) readEntity(key []byte) (*crdt.Entity, error) {
	s.drainQueue()
	entity := &s.scratch.entity
	entity.Reset()
	layers := append(make([]*changes, 0, 2), s.active) // Newest first.
	isReplaced := s.active.entities.IsReplaced(s.active.entities.Find(key))
	if !isReplaced && s.frozen != nil {
		layers = append(layers, s.frozen.changes)
		isReplaced = s.frozen.entities.IsReplaced(s.frozen.entities.Find(key))
	}
	if !isReplaced {
		s.store.metrics.entityReadCount.Add(1)
		s.scratch.storedKey = keyspaceEntity.appendKey(s.scratch.storedKey[:0], s.id, key)
		value, err := s.readStoredValue()
		if err == nil && len(value) > 0 {
			err = entity.Decode(value)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, layer := range slices.Backward(layers) {
		if err := layer.applyToEntity(layer.entities.Find(key), entity); err != nil {
			return nil, err
		}
	}
	return entity, nil
}

// Applied returns a copy of the version vector of a shard.
func (s *storeState) Applied(id shard.ID) stream.Vector {
	state := s.shards[id]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return slices.Clone(state.applied)
}

// FindIdentities sets IsFound, in order, for each lookup whose shard has applied a copy of the op.
// The answer is undefined for an identity that precedes the shard's Horizon.
func (a *applier) FindIdentities(lookups []identity.Lookup) error {
	if err := a.beginCall(); err != nil {
		return err
	}
	defer a.endCall()
	for window := range slices.Chunk(lookups, windowSize) {
		a.prefetchShards(window, false)
		for position := range window {
			if err := a.findIdentity(&window[position]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *storeState) findIdentity(lookup *identity.Lookup) (err error) {
	if err := s.checkShard(lookup.Shard); err != nil {
		return err
	}
	state := s.shards[lookup.Shard]
	state.mutex.lockToRead(nil)
	defer state.mutex.Unlock()
	if state.mayBeInPartialPack(lookup.Identity) {
		state.waitForPacks() // Their identities are inserted by time, so those of earlier entries may be absent until then.
	}
	lookup.IsFound, err = state.identities.Contains(lookup.Identity)
	return s.recordFailure(err)
}
