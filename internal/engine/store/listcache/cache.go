// Package listcache caches viewers' sets as sorted lists of query keys, outside the Go heap, and
// keeps the cached lists current as writes arrive and elements expire.
package listcache

import (
	"math"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	stripeCount = 16
	// maxBuilderBytes is the size beyond which a stripe does not keep its temporary memory.
	maxBuilderBytes = 1 << 20
	// A write prefetches typicalHeaderBytes of a block, and a read up to maxPrefetchedBytes.
	typicalHeaderBytes = 448
	maxPrefetchedBytes = 4096
)

type stripe struct {
	mutex sync.Mutex // Guards everything below.
	arena
	builder             builder
	changes             []change // The memory in which an entry's changes exceed its capacity.
	hitCount, missCount uint64
	weights             weightsStates
	weightsList         []byte // The memory of refreshWeights.
}

// Statistics describes the use of a Cache.
type Statistics struct {
	SizeBytes           int
	HitCount, MissCount uint64
}

// Cache holds lists by entity and field. It is safe for concurrent use, but the caller must
// serialize Insert, Update and Remove for one entity.
type Cache struct {
	stripes     [stripeCount]stripe
	stripeBytes int
}

// New returns a cache of limitBytes. It holds no entity whose lists exceed a sixteenth of that.
func New(limitBytes int) *Cache {
	cache := &Cache{stripeBytes: min(limitBytes/stripeCount, maxArenaBytes)}
	for index := range cache.stripes {
		cache.stripes[index].capacity = cache.stripeBytes
	}
	return cache
}

// CanHold returns false if lists of sizeBytes are too large to be cached.
func (c *Cache) CanHold(sizeBytes int) bool { return sizeBytes <= c.stripeBytes }

// Close releases the memory. The cache then stays empty.
func (c *Cache) Close() { c.visitStripes((*stripe).releaseMemory) }

func (c *Cache) lockStripe(index uint64) *stripe {
	locked := &c.stripes[index%stripeCount]
	locked.mutex.Lock()
	return locked
}

func (c *Cache) visitStripes(visit func(*stripe)) {
	for index := range uint64(stripeCount) {
		s := c.lockStripe(index)
		visit(s)
		s.mutex.Unlock()
	}
}

// AppendCopy appends a copy of keys to lists. It reuses the memory of the list that it overwrites.
func AppendCopy(lists []query.KeyList, keys query.KeyList) []query.KeyList {
	lists = slices.Grow(lists, 1)[:len(lists)+1]
	lists[len(lists)-1] = codec.AppendRaw(lists[len(lists)-1][:0], keys)
	return lists
}

// Lookup appends the lists of fields as of the Unix millisecond now, as AppendCopy does.
// If one of them is not cached, it returns lists unchanged and false.
func (c *Cache) Lookup(entity crdt.SeededHash, fields []schema.FieldID, now int64, lists []query.KeyList) ([]query.KeyList, bool) {
	s := c.lockStripe(entity[0])
	defer s.mutex.Unlock()
	found := s.findEntry(entity)
	if found != nil {
		prefetch.Range(found, uintptr(min(found.sizeBytes, maxPrefetchedBytes)))
		if found.mergedCount < found.changeCount {
			found = s.mergeChanges(found, found.getChanges())
		}
	}
	isValid := found != nil && found.hasValidLists(fields, now)
	if !isValid && len(s.weights.byEntity) > 0 {
		found = s.refreshWeights(entity, fields, now)
		isValid = found != nil && found.hasValidLists(fields, now)
	}
	if !isValid {
		s.missCount++
		return lists, false
	}
	for _, field := range fields {
		_, keys := found.findList(field)
		lists = AppendCopy(lists, keys)
	}
	found.isUsed = true
	s.hitCount++
	return lists, true
}

// ListMissingFields returns those of fields that would make a Lookup fail.
func (c *Cache) ListMissingFields(entity crdt.SeededHash, fields []schema.FieldID, now int64) []schema.FieldID {
	s := c.lockStripe(entity[0])
	defer s.mutex.Unlock()
	found := s.findEntry(entity)
	if found == nil {
		return fields
	}
	return slices.DeleteFunc(slices.Clone(fields), func(field schema.FieldID) bool { return found.hasValidLists([]schema.FieldID{field}, now) })
}

// Set is the state of one set of an entity.
type Set struct {
	Field schema.FieldID
	crdt.Summary
}

// Insert caches copies of sets of distinct fields, and the writes that arrived while they were being read.
func (c *Cache) Insert(id shard.ID, entity crdt.SeededHash, sets []Set, missedWrites []Write) {
	s := c.lockStripe(entity[0])
	defer s.mutex.Unlock()
	for _, set := range sets {
		if set.Weights != nil {
			s.insertState(entity, weightsState{set.Weights, id, set.Field})
		}
	}
	s.updateStates(entity, missedWrites)
	s.applyWrites(s.insertLists(id, entity, sets), missedWrites)
}

// insertLists returns the result of storeEntry.
func (s *stripe) insertLists(id shard.ID, entity crdt.SeededHash, sets []Set) *entry {
	previous := s.findEntry(entity)
	var changes []change
	if previous != nil {
		changes = previous.getChanges()
		for index := range sets {
			if replaced, _ := previous.findList(sets[index].Field); replaced != nil {
				replaced.validity.End = math.MinInt64
			}
		}
	}
	s.builder.mergeEntry(previous, changes)
	for _, set := range sets {
		added := list{field: set.Field, validity: set.Validity, adds: timestampBound{older: set.LastAdd}, removes: timestampBound{older: set.LastRemove}}
		s.builder.addList(added, set.Keys, nil)
	}
	return s.storeEntry(id, entity, previous)
}

// HasCapacity reports whether lists of entity are unlikely to evict others.
func (c *Cache) HasCapacity(entity crdt.SeededHash) bool {
	s := c.lockStripe(entity[0])
	defer s.mutex.Unlock()
	return s.hasCapacity(0)
}

// Update applies writes atomically to those lists of entity that are cached.
func (c *Cache) Update(entity crdt.SeededHash, writes []Write) {
	s := c.lockStripe(entity[0])
	defer s.mutex.Unlock()
	s.updateStates(entity, writes)
	s.applyWrites(s.findEntry(entity), writes)
}

// Prefetch starts loading the memory that an Update of entity changes.
func (c *Cache) Prefetch(entity crdt.SeededHash) {
	s := c.lockStripe(entity[0])
	defer s.mutex.Unlock()
	for offset := range s.directory.findOffsets(uint32(entity[1])) {
		prefetch.Range(s.getEntry(offset), typicalHeaderBytes)
	}
}

// Remove drops the lists of entity.
func (c *Cache) Remove(entity crdt.SeededHash) {
	s := c.lockStripe(entity[0])
	defer s.mutex.Unlock()
	s.weights.removeEntity(entity)
	if found := s.findEntry(entity); found != nil {
		s.freeEntry(found)
	}
}

// RemoveShard drops the lists of the entities of one shard.
func (c *Cache) RemoveShard(id shard.ID) {
	c.visitStripes(func(s *stripe) {
		s.weights.removeShard(id)
		for _, slot := range slices.Clone(s.directory.slots) {
			if slot.block != 0 && s.getEntry(slot.getOffset()).shard == id {
				s.freeEntry(s.getEntry(slot.getOffset()))
			}
		}
	})
}

// Statistics returns the totals over all stripes.
func (c *Cache) Statistics() (total Statistics) {
	c.visitStripes(func(s *stripe) {
		total = Statistics{total.SizeBytes + s.liveBytes + s.weights.sizeBytes, total.HitCount + s.hitCount, total.MissCount + s.missCount}
	})
	return total
}

// applyWrites adds writes to the changes of target, which may be nil. They are merged once they
// exceed its capacity or a reader needs them.
func (s *stripe) applyWrites(target *entry, writes []Write) {
	if target == nil {
		return
	}
	changes := target.getChanges()
	isInPlace := len(changes)+len(writes) <= cap(changes)
	if !isInPlace {
		prefetch.Range(target, uintptr(min(target.sizeBytes, 4*maxPrefetchedBytes)))
		s.changes = slices.Grow(s.changes[:0], len(changes)+len(writes))
		changes = append(s.changes, changes...)
	}
	for index := range writes {
		write := &writes[index]
		switch cached, _ := target.findList(write.field); {
		case cached == nil || !cached.admitWrite(write):
		case write.isDuplicate:
			cached.admitDuplicate(write, changes)
		default:
			changes = append(changes, write.change)
		}
	}
	if isInPlace {
		target.changeCount = uint32(len(changes))
	} else {
		s.mergeChanges(target, changes)
	}
}

// mergeChanges returns the result of storeEntry.
func (s *stripe) mergeChanges(target *entry, changes []change) *entry {
	s.builder.mergeEntry(target, changes)
	return s.storeEntry(target.shard, target.entity, target)
}

// storeEntry replaces target, which may be nil, with the builder's content. It returns the entity's
// entry, or nil if the content is empty or too large.
func (s *stripe) storeEntry(id shard.ID, entity crdt.SeededHash, target *entry) *entry {
	sizeBytes, isEmpty := s.builder.computeSize(), len(s.builder.lists) == 0
	needsOtherSize := func() bool { return sizeBytes > target.sizeBytes || sizeBytes < target.sizeBytes/2 }
	if target != nil && (isEmpty || needsOtherSize()) {
		s.freeEntry(target)
		target = nil
	}
	if target == nil && !isEmpty {
		target = s.allocateEntry(entity, sizeBytes+len(s.builder.keys)/growthDivisor)
	}
	if target != nil {
		target.shard = id
		s.builder.copyTo(target)
	}
	if cap(s.builder.keys)+computeHeaderSize(0, cap(s.changes)) > maxBuilderBytes {
		s.builder, s.changes = builder{}, nil
	}
	return target
}
