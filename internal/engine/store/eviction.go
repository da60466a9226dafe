package store

import (
	"bytes"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// evictionDelay exceeds the difference between the corrected clock of a node and that of any router.
	evictionDelay = 5 * time.Second
	// evictionPauseFactor limits the scans of the indexes to 0.5% of a core.
	evictionPauseFactor = 200
	maxEvictionPause    = time.Minute

	minExpirySlice = 200 * time.Microsecond
	maxExpirySlice = 20 * time.Millisecond
)

// Reads hide expired entities by their own cutoff. evictor only moves them out of the indexes, and so out of the
// routers' top tiers, where they would take memory and search time until they are freed. It changes no stored entity.
type evictor struct {
	*storeState
	collectionSet *collectionSet

	highestEvictedAsOf atomic.Int64 // At least the evictedAsOf of every shard. It falls only once the indexes are complete again.
	nextEviction       time.Time    // Only evictIfDue uses it.
}

// expiryYielder lets queries run first, but takes a fifth of the time on a saturated machine, since expiry must keep up with the uploads.
type expiryYielder struct{ nextYield time.Time }

func (y *expiryYielder) yieldIfDue() {
	if start := time.Now(); start.After(y.nextYield) {
		concurrency.Yield()
		y.nextYield = time.Now().Add(min(max(time.Since(start)/4, minExpirySlice), maxExpirySlice))
	}
}

// evictIfDue waits until the other nodes have confirmed the clock, since one that is ahead would evict visible entities.
func (e *evictor) evictIfDue() error {
	safeTime, isConfirmed := e.getSafeTime()
	if !isConfirmed {
		return nil
	}
	if err := e.lowerEvictionTimes(safeTime); err != nil {
		return e.recordFailure(err)
	}
	if !time.Now().Before(e.nextEviction) {
		scanTime := e.evictExpiredEntities(safeTime.Add(-evictionDelay))
		e.nextEviction = time.Now().Add(min(evictionPauseFactor*scanTime, maxEvictionPause))
	}
	return nil
}

func (e *evictor) getSafeTime() (safeTime time.Time, isConfirmed bool) {
	if e.options.GetSafeTime == nil {
		return time.Time{}, false
	}
	return e.options.GetSafeTime()
}

// HasEarlyEvictions reports whether the indexes may lack entities that have not expired at now, because a clock was ahead.
func (e *evictor) HasEarlyEvictions(now time.Time) bool {
	return e.highestEvictedAsOf.Load() > now.UnixMilli()
}

func (e *evictor) recordEvictionTime(unixMillis int64) {
	for highest := e.highestEvictedAsOf.Load(); highest < unixMillis && !e.highestEvictedAsOf.CompareAndSwap(highest, unixMillis); {
		highest = e.highestEvictedAsOf.Load()
	}
}

// admitEvictionTime returns the evictedAsOf with which to load a shard that has saved unixMillis.
func (e *evictor) admitEvictionTime(unixMillis int64) int64 {
	if safeTime, isConfirmed := e.getSafeTime(); isConfirmed && unixMillis > safeTime.UnixMilli() {
		unixMillis = safeTime.Add(-evictionDelay).UnixMilli()
	}
	e.recordEvictionTime(unixMillis)
	return unixMillis
}

// lowerEvictionTimes indexes again what a clock that was ahead of safeTime has evicted, here or at the source of a snapshot.
func (e *evictor) lowerEvictionTimes(safeTime time.Time) error {
	if !e.HasEarlyEvictions(safeTime) {
		return nil
	}
	highest, lowered := e.highestEvictedAsOf.Load(), safeTime.Add(-evictionDelay).UnixMilli()
	e.collectionSet.catalogMutex.Lock()
	defer e.collectionSet.catalogMutex.Unlock()
	known := e.collectionSet.collections.Load()
	for _, state := range e.shards {
		if err := state.reviseEvictions(known, known.listWithRetention(), lowered); err != nil {
			return err
		}
	}
	e.highestEvictedAsOf.CompareAndSwap(highest, lowered)
	return nil
}

func (e *evictor) evictExpiredEntities(asOf time.Time) (scanTime time.Duration) {
	asOf = asOf.Truncate(time.Millisecond)
	var ids [][]byte
	var yielder expiryYielder
	for _, target := range e.collectionSet.collections.Load().listWithRetention() {
		cutoff := target.Retention.ComputeCutoff(asOf)
		for next, isDone := entity.Slot(0), false; !isDone; isDone = next == 0 || e.Err() != nil {
			start := time.Now()
			ids, next = target.index.AppendExpiredIDs(ids[:0], target.Retention, cutoff, next)
			scanTime += time.Since(start)
			yielder.yieldIfDue()
			for _, id := range ids {
				e.shards[shard.ForEntity(id, len(e.shards))].evictEntity(target, id, asOf)
				yielder.yieldIfDue()
			}
		}
	}
	return scanTime
}

func (c *collections) listWithRetention() (targets []collection) {
	for _, definition := range c.catalog.Collections {
		if definition.Retention != nil && !c.isDeleted(definition.ID) {
			targets = append(targets, collection{definition, c.indexes[definition.ID]})
		}
	}
	return targets
}

// evictEntity does nothing if a write has renewed the entity since the scan.
func (s *shardState) evictEntity(target collection, id []byte, asOf time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, holder := range [...]*index.Index{target.index, target.index.FindDeletedIndex()} {
		if holder == nil || !holder.Contains(id) || holder.ContainsUnexpired(id, target.Retention, s.computeEvictionCutoff(target, asOf.UnixMilli())) {
			continue
		}
		key := crdt.AppendKey(make([]byte, 0, 64), target.ID, id)
		s.recordUnindexed(key, s.unindexed[s.store.entityHasher.hashKey(key)])
		s.store.lists.Remove(crdt.ComputeSeededHash(key))
		if s.store.savedIndexes.isSaving.Load() {
			s.active.evictedKeys = append(s.active.evictedKeys, bytes.Clone(key))
		}
		s.store.recordEvictionTime(asOf.UnixMilli())
		holder.Remove(id)
		s.evictedAsOf, s.isDirty = max(s.evictedAsOf, asOf.UnixMilli()), true
	}
}

// computeEvictionCutoff uses the shard's own version of the retention, which cannot change during an op.
func (s *shardState) computeEvictionCutoff(target collection, unixMillis int64) int64 {
	definition := s.evictionCatalog.Collection(target.ID)
	if definition == nil || definition.ClearedVersion != target.ClearedVersion {
		return math.MinInt64
	}
	return definition.Retention.ComputeCutoff(time.UnixMilli(unixMillis))
}

// adoptRetentions indexes again what the shard has evicted after a rise of max_age of which it did not know, as in a split.
func (s *shardState) adoptRetentions(known *collections, targets []collection) error {
	return s.reviseEvictions(known, targets, math.MaxInt64)
}

// reviseEvictions adopts the retentions of known, lowers evictedAsOf to maxEvictedAsOf, and indexes what is then no longer evicted.
// The caller holds catalogMutex.
func (s *shardState) reviseEvictions(known *collections, targets []collection, maxEvictedAsOf int64) error {
	s.mutex.Lock()
	previousCutoffs := make([]int64, len(targets))
	for position, target := range targets {
		previousCutoffs[position] = s.computeEvictionCutoff(target, s.evictedAsOf)
	}
	s.evictionCatalog = known.catalog
	if s.evictedAsOf > maxEvictedAsOf {
		s.evictedAsOf, s.isDirty = maxEvictedAsOf, true
	}
	evictedAsOf := time.UnixMilli(s.evictedAsOf)
	s.mutex.Unlock()
	for position, target := range targets {
		if cutoff := target.Retention.ComputeCutoff(evictedAsOf); cutoff < previousCutoffs[position] {
			if err := s.undoEvictions(known, target, cutoff, previousCutoffs[position]); err != nil {
				return fmt.Errorf("index the entities of collection %q that shard %d has evicted: %w", target.Name, s.id, err)
			}
		}
	}
	return nil
}

// undoEvictions indexes the entities whose retention field is from cutoff to before previousCutoff.
func (s *shardState) undoEvictions(known *collections, target collection, cutoff, previousCutoff int64) error {
	defer s.store.throttle.Suspend()()
	s.store.checkpointMutex.Lock()
	defer s.store.checkpointMutex.Unlock()
	s.store.savedIndexes.discardOrWarn("they may lack entities that are no longer evicted")
	if err := s.store.checkpointShards([]*shardState{s}); err != nil {
		return err
	}
	decoder := entityDecoder{collections: known, shard: s.id, shardCount: len(s.store.shards)}
	return s.store.scanRecords(s.store.database, keyspaceEntity.computeCollectionBounds(s.id, target.ID), func(key, value []byte) error {
		evicted, err := decoder.decodeRecord(key[keyPrefixSize:len(key):len(key)], value)
		if err != nil || decoder.entity.IsExpired(target.Retention, cutoff) || !decoder.entity.IsExpired(target.Retention, previousCutoff) {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		current, err := s.readOutline(evicted.key)
		if err != nil {
			return err
		}
		if s.findOutline(evicted.key) != nil {
			s.scratch.indexer.putOutline(s, &evicted, current)
		} else {
			s.scratch.indexer.putEntity(s, &evicted, current)
		}
		s.recordVisibility(&evicted, current)
		return nil
	})
}

// selectIndex returns the index that must hold an entity. It is nil if the entity is not written, or is evicted.
func (s *shardState) selectIndex(target collection, entity *crdt.Entity) *index.Index {
	switch retention := target.Retention; {
	case !entity.Written || retention != nil && entity.IsExpired(retention, s.computeEvictionCutoff(target, s.evictedAsOf)):
		return nil
	case entity.Deleted:
		return target.index.EnsureDeletedIndex()
	}
	return target.index
}

// findHolder returns the index that holds an entity which has not expired at cutoff, or nil. The caller holds the shard's mutex.
func (t *entityReference) findHolder(cutoff int64, includesDeleted bool) *index.Index {
	if t.index.ContainsUnexpired(t.id, t.Retention, cutoff) {
		return t.index
	}
	if deleted := t.index.FindDeletedIndex(); includesDeleted && deleted != nil && deleted.ContainsUnexpired(t.id, t.Retention, cutoff) {
		return deleted
	}
	return nil
}
