// Package listcache caches viewers' sets as sorted lists of query keys, and keeps the cached
// lists current as writes arrive and elements expire.
package listcache

import (
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/shard"
)

const (
	stripeCount = 16
	// evictionSampleSize entries are drawn at random, and the least recently used one is evicted.
	evictionSampleSize = 5
	entryOverheadBytes = 96
)

type entry struct {
	shard     shard.ID
	lists     []list
	sizeBytes int
	lastUse   uint64
}

func (e *entry) findList(field schema.FieldID) *list {
	for index := range e.lists {
		if e.lists[index].field == field {
			return &e.lists[index]
		}
	}
	return nil
}

func (e *entry) removeList(field schema.FieldID) {
	e.lists = slices.DeleteFunc(e.lists, func(cached list) bool { return cached.field == field })
}

type stripe struct {
	mutex      sync.Mutex
	entries    map[crdt.KeyHash]*entry
	limitBytes int
	useCount   uint64
	Statistics
}

// Statistics describes the use of a Cache.
type Statistics struct {
	SizeBytes           int
	HitCount, MissCount uint64
}

// Cache holds lists by entity and field. It is safe for concurrent use, but the caller must
// serialize Insert, Update and Remove for one entity.
type Cache struct{ stripes [stripeCount]stripe }

// New returns a cache of about limitBytes. Each of its 16 stripes keeps at least one entity.
func New(limitBytes int) *Cache {
	cache := &Cache{}
	for index := range cache.stripes {
		cache.stripes[index] = stripe{entries: map[crdt.KeyHash]*entry{}, limitBytes: limitBytes / stripeCount}
	}
	return cache
}

func (c *Cache) lockStripe(index uint64) *stripe {
	locked := &c.stripes[index%stripeCount]
	locked.mutex.Lock()
	return locked
}

// Lookup appends the lists of fields as of the Unix millisecond now. If one of them is not cached,
// it returns lists unchanged and false.
func (c *Cache) Lookup(entity crdt.KeyHash, fields []schema.FieldID, now int64, lists []query.KeyList) ([]query.KeyList, bool) {
	s := c.lockStripe(entity.Low)
	defer s.mutex.Unlock()
	found, initialLength := s.entries[entity], len(lists)
	for _, field := range fields {
		var cached *list
		if found != nil {
			cached = found.findList(field)
		}
		if cached == nil || !cached.Validity.Contains(now) {
			s.MissCount++
			return lists[:initialLength], false
		}
		s.markUsed(found)
		if cached.mergedCount < len(cached.changes) {
			cached.mergeChanges()
			s.updateSize(found)
		}
		lists = append(lists, slices.Clip(cached.Keys))
	}
	s.HitCount++
	return lists, true
}

// Insert caches one set: summary and the writes that arrived while it was being read.
func (c *Cache) Insert(hasher *shard.Hasher, id shard.ID, entity crdt.KeyHash, field schema.FieldID, summary crdt.Summary, ttl time.Duration, missedWrites []crdt.Element) {
	inserted := list{field: field, Summary: summary}
	for index := range missedWrites {
		if !inserted.recordWrite(hasher, &missedWrites[index], ttl) {
			return
		}
	}
	s := c.lockStripe(entity.Low)
	defer s.mutex.Unlock()
	target := s.entries[entity]
	if target == nil {
		target = &entry{shard: id}
		s.entries[entity] = target
	}
	target.removeList(field)
	target.lists = append(target.lists, inserted)
	s.markUsed(target)
	s.updateSize(target)
}

// HasRoom reports whether lists of entity are unlikely to evict others.
func (c *Cache) HasRoom(entity crdt.KeyHash) bool {
	s := c.lockStripe(entity.Low)
	defer s.mutex.Unlock()
	return s.SizeBytes < s.limitBytes-s.limitBytes/16
}

// Write is one add or remove.
type Write struct {
	crdt.Element
	Field schema.FieldID
	TTL   time.Duration
}

// Update applies writes atomically to those lists of entity that are cached.
func (c *Cache) Update(hasher *shard.Hasher, entity crdt.KeyHash, writes []Write) {
	s := c.lockStripe(entity.Low)
	defer s.mutex.Unlock()
	target := s.entries[entity]
	if target == nil {
		return
	}
	for index := range writes {
		write := &writes[index]
		if cached := target.findList(write.Field); cached != nil && !cached.recordWrite(hasher, &write.Element, write.TTL) {
			target.removeList(write.Field)
		}
	}
	for index := range target.lists {
		target.lists[index].limitChanges()
	}
	s.updateSize(target)
}

// Remove drops the lists of entity.
func (c *Cache) Remove(entity crdt.KeyHash) {
	s := c.lockStripe(entity.Low)
	defer s.mutex.Unlock()
	s.removeEntry(entity)
}

// RemoveShard drops the lists of the entities of one shard.
func (c *Cache) RemoveShard(id shard.ID) {
	for index := range uint64(stripeCount) {
		s := c.lockStripe(index)
		for entity, cached := range s.entries {
			if cached.shard == id {
				s.removeEntry(entity)
			}
		}
		s.mutex.Unlock()
	}
}

// Statistics returns the totals over all stripes.
func (c *Cache) Statistics() (total Statistics) {
	for index := range uint64(stripeCount) {
		s := c.lockStripe(index)
		total.SizeBytes += s.SizeBytes
		total.HitCount += s.HitCount
		total.MissCount += s.MissCount
		s.mutex.Unlock()
	}
	return total
}

func (s *stripe) markUsed(used *entry) {
	s.useCount++
	used.lastUse = s.useCount
}

func (s *stripe) removeEntry(entity crdt.KeyHash) {
	if removed := s.entries[entity]; removed != nil {
		s.SizeBytes -= removed.sizeBytes
		delete(s.entries, entity)
	}
}

// updateSize accounts for a change to an entry, and evicts others while the stripe is too large.
func (s *stripe) updateSize(changed *entry) {
	s.SizeBytes -= changed.sizeBytes
	changed.sizeBytes = entryOverheadBytes
	for index := range changed.lists {
		changed.sizeBytes += changed.lists[index].sizeBytes()
	}
	s.SizeBytes += changed.sizeBytes
	for s.SizeBytes > s.limitBytes && len(s.entries) > 1 {
		s.removeEntry(s.selectEviction(changed))
	}
}

func (s *stripe) selectEviction(exempt *entry) (selected crdt.KeyHash) {
	sampleCount, oldestUse := 0, s.useCount+1
	for entity, candidate := range s.entries { // Iteration starts at a random entry.
		if candidate != exempt && candidate.lastUse < oldestUse {
			selected, oldestUse = entity, candidate.lastUse
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	return selected
}
