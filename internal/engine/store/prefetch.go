package store

import (
	"slices"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// One op touches about 15 cache lines, most of them found through the one before. Prefetching the
// same step of every op of a window in turn overlaps those cache misses. It never changes an outcome.

const (
	typicalPayloadBytes = 64
	// hotShardBytes is the prefix of a shardState that an increment or a set change uses.
	hotShardBytes = unsafe.Offsetof(shardState{}.stored)
)

// prefetchEntities covers the indexes and the list cache.
func (w *applyWindow) prefetchEntities(applier *applier, decoded []decodedEntry) {
	indexes, ids := append(make([]*index.Index, 0, 8), nil), w.ids[:0]
	for first := range decoded {
		entry := &decoded[first]
		switch changes := entry.op.Changes; {
		case entry.target.index == nil || len(changes) == 0 || changes[0].Kind.IsIncrement():
		case crdt.IsSetChange(&changes[0]):
			applier.lists.Prefetch(crdt.ComputeSeededHash(entry.key))
		default:
			prefetch.Line(applier.writeTimes.getSlot(entry.target.hash))
		}
		if slices.Contains(indexes, entry.target.index) {
			continue
		}
		indexes, ids = append(indexes, entry.target.index), ids[:0]
		for position := first; position < len(decoded); position++ {
			if decoded[position].target.index == entry.target.index {
				ids = append(ids, decoded[position].target.id)
			}
		}
		entry.target.index.Prefetch(ids)
	}
}

// prefetchShards covers the search for the identities of up to windowSize lookups and, if isWrite is set,
// the rest of their shards' part in applying an op. It never waits for a mutex, so holding several cannot deadlock.
func (s *storeState) prefetchShards(lookups []identity.Lookup, isWrite bool) {
	var isLocked shard.Set
	states := make([]*shardState, 0, windowSize)
	for position := range lookups {
		if id := lookups[position].Shard; int(id) < len(s.shards) && !isLocked.Contains(id) {
			isLocked.Add(id)
			states = append(states, s.shards[id])
			prefetch.Range(s.shards[id], hotShardBytes)
		}
	}
	for _, state := range states {
		if !state.mutex.TryLock() {
			isLocked.Remove(state.id)
		}
	}
	for depth := range identity.PrefetchDepth {
		for position := range lookups {
			if lookup := &lookups[position]; isLocked.Contains(lookup.Shard) {
				s.shards[lookup.Shard].identities.Prefetch(lookup.Identity, depth, isWrite)
			}
		}
		for _, state := range states {
			if isWrite && isLocked.Contains(state.id) {
				state.prefetchChanges(depth)
			}
		}
	}
	for _, state := range states {
		if isLocked.Contains(state.id) {
			state.mutex.Unlock()
		}
	}
}

func (s *shardState) prefetchChanges(depth int) {
	switch depth {
	case 0:
		prefetch.Line(s.active)
		prefetch.Line(unsafe.SliceData(s.applied))
	case 1:
		prefetch.Range(unsafe.SliceData(s.active.queue[len(s.active.queue):]), 2*typicalPayloadBytes)
	}
}
