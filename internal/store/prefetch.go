package store

import (
	"slices"

	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/index"
	"github.com/feeddb/feeddb/internal/operation"
	"github.com/feeddb/feeddb/internal/store/writebuffer"
	"github.com/feeddb/feeddb/internal/stream"
)

// prefetcher loads the memory that a window of entries is about to change. One op touches about
// 15 cache lines, most of them found through the one before. Reading the same step of every op in
// turn lets the processor overlap those cache misses. It never changes the outcome of an op.
type prefetcher struct {
	indexes []*index.Index
	ids     [][]byte
	locked  []*shardState
	updates []plannedUpdate
	sink    int // Receives the values read, so that the compiler keeps the reads.
}

type plannedUpdate struct {
	shard      *shardState
	identity   operation.Identity
	keyHash    uint32
	changesSet bool
}

func (p *prefetcher) prefetchInputs(shards []*shardState, entries []stream.Entry) {
	for position := range entries {
		if entry := &entries[position]; len(entry.Payload) > 0 && int(entry.Shard) < len(shards) {
			p.sink += int(entry.Payload[0]) + int(entry.Payload[len(entry.Payload)-1]) + int(shards[entry.Shard].id)
		}
	}
}

func (p *prefetcher) prefetchIndexes(decoded []decodedEntry) {
	p.indexes = append(p.indexes[:0], nil)
	for first := range decoded {
		target := decoded[first].target.index
		if slices.Contains(p.indexes, target) {
			continue
		}
		p.indexes, p.ids = append(p.indexes, target), p.ids[:0]
		for position := first; position < len(decoded); position++ {
			if decoded[position].target.index == target {
				p.ids = append(p.ids, decoded[position].target.id)
			}
		}
		target.Prefetch(p.ids)
	}
}

// prefetchShards covers all shards of the window at once, since a live batch has about one entry
// for each. It never waits for a mutex, so holding several cannot deadlock.
func (p *prefetcher) prefetchShards(shards []*shardState, entries []stream.Entry, decoded []decodedEntry) {
	p.locked, p.updates = p.locked[:0], p.updates[:0]
	for position := range entries {
		if id := int(entries[position].Shard); id < len(shards) && decoded[position].target.index != nil && p.tryLockShard(shards[id]) {
			p.updates = append(p.updates, planUpdate(shards[id], &decoded[position]))
		}
	}
	for _, state := range p.locked {
		p.sink += len(state.applied) + int(state.setVersion) + len(state.scratch.deltas)
	}
	for _, state := range p.locked {
		if len(state.applied) > 0 && len(state.scratch.deltas) > 0 {
			p.sink += int(state.applied[0].Sequence) + int(state.scratch.deltas[0].Amount)
		}
	}
	for depth := range writebuffer.PrefetchDepth {
		for position := range p.updates {
			p.sink += p.updates[position].prefetchStep(depth)
		}
	}
	for _, state := range p.locked {
		state.mutex.Unlock()
	}
}

func (p *prefetcher) tryLockShard(state *shardState) bool {
	if len(p.locked) > 0 && p.locked[len(p.locked)-1] == state {
		return true
	}
	if !state.mutex.TryLock() {
		return false
	}
	p.locked = append(p.locked, state)
	return true
}

func planUpdate(state *shardState, entry *decodedEntry) plannedUpdate {
	key, changesSet := entry.key, len(entry.op.Changes) > 0 && crdt.IsSetChange(&entry.op.Changes[0])
	if changesSet {
		key = append(key, byte(entry.op.Changes[0].Field))
	}
	return plannedUpdate{state, entry.op.Identity, writebuffer.HashKey(key), changesSet}
}

func (u *plannedUpdate) prefetchStep(depth int) int {
	if u.changesSet {
		return u.shard.active.sets.Prefetch(u.keyHash, depth)
	}
	return u.shard.active.entities.Prefetch(u.keyHash, depth) + u.shard.identities.Prefetch(u.identity, depth)
}
