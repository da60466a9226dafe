package store

import (
	"sync/atomic"

	"github.com/dchest/siphash"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// entityHash stands for an entity's key. Unlike a crdt.SeededHash, it can be saved.
type entityHash [2]uint64

// entityHasher is a random SipHash key, so that users cannot choose ids whose hashes collide.
type entityHasher [2]uint64

func (h *entityHasher) hashKey(key []byte) (hash entityHash) {
	hash[0], hash[1] = siphash.Hash128(h[0], h[1], key)
	return hash
}

// hiddenFilter is a Bloom filter, with one hash function, of the entities that have been deleted or purged since
// the store was opened or were loaded so. It keeps most calls of GetLifecycle from waiting for a shard's mutex.
type hiddenFilter [1 << 15]atomic.Uint64

func (f *hiddenFilter) locateBit(hash entityHash) (word *atomic.Uint64, mask uint64) {
	return &f[hash[0]%uint64(len(f))], 1 << (hash[1] % 64)
}

// GetLifecycle returns LifecyclePurge or LifecycleDelete if the entity with a crdt.AppendKey is
// purged or deleted, and otherwise LifecycleNone. It does not read the disk.
func (r *entityReader) GetLifecycle(id shard.ID, key []byte) operation.Lifecycle {
	hash := r.entityHasher.hashKey(key)
	if word, mask := r.hiddenFilter.locateBit(hash); word.Load()&mask == 0 {
		return operation.LifecycleNone
	}
	state := r.shards[id]
	state.mutex.lockToRead(key)
	defer state.mutex.Unlock()
	return state.unindexed[hash]
}

func (s *shardState) recordUnindexed(key []byte, lifecycle operation.Lifecycle) {
	s.recordUnindexedHash(s.store.entityHasher.hashKey(key), lifecycle)
}

func (s *shardState) recordUnindexedHash(hash entityHash, lifecycle operation.Lifecycle) {
	s.unindexed[hash] = lifecycle
	if lifecycle != operation.LifecycleNone {
		word, mask := s.store.hiddenFilter.locateBit(hash)
		word.Or(mask)
	}
}

func getEntityLifecycle(entity *crdt.Entity) operation.Lifecycle {
	switch {
	case entity.Purged:
		return operation.LifecyclePurge
	case entity.Deleted:
		return operation.LifecycleDelete
	}
	return operation.LifecycleNone
}
