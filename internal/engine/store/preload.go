package store

import (
	"bytes"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/store/listcache"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// A miss of the list cache costs as much as the rest of a feed query. So the cache's free space is
// filled ahead of reads: when an entity is created, and when a shard is loaded.

// mayHoldViewers guesses that a collection with a rank profile holds items.
// A wrong guess costs one miss for each viewer.
func (c collection) mayHoldViewers() bool { return len(c.Profiles) == 0 }

// preloadLists caches every set of a visible entity; those not in summaries are empty. It returns
// false if it has declined to. The caller holds the shard's mutex.
func (s *shardState) preloadLists(target collection, entityKey []byte, summaries map[schema.FieldID]crdt.Summary) bool {
	entity := crdt.ComputeSeededHash(entityKey)
	if !target.mayHoldViewers() || s.store.options.IsPartial || !s.store.lists.HasCapacity(entity) {
		return false
	}
	var sets []listcache.Set
	for id, field := range target.Fields {
		if !field.Type.HasSetRecord() {
			continue
		}
		summary, isStored := summaries[schema.FieldID(id)]
		if !isStored {
			summary.Validity = crdt.UnboundedInterval()
		}
		sets = append(sets, listcache.Set{Field: schema.FieldID(id), Summary: summary})
	}
	s.store.lists.Insert(s.id, entity, sets, nil)
	return true
}

// preloadStoredLists reads sets until the cache is full. The shard must have no buffered changes.
func (s *shardState) preloadStoredLists() error {
	known := s.store.collections.Load()
	for id := range known.indexes {
		if target, err := known.findCollection(schema.CollectionID(id)); err == nil && target.mayHoldViewers() {
			if err := s.preloadCollection(known, target); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *shardState) preloadCollection(known *collections, target collection) error {
	var entityKey []byte
	var summary crdt.Summary
	summaries, now := map[schema.FieldID]crdt.Summary{}, s.store.options.Now().UnixMilli()
	finishEntity := func() (hasCapacity bool) {
		defer clear(summaries)
		_, id, _ := known.parseEntitySuffix(entityKey) // parseSetSuffix has checked it.
		return len(summaries) == 0 || !target.index.Contains(id) || s.preloadLists(target, entityKey, summaries)
	}
	bounds := keyspaceSet.computeBounds(s.id)
	bounds.LowerBound = append(bounds.LowerBound, byte(target.ID))
	err := s.store.scanRecords(s.stored, bounds, func(key, value []byte) error {
		nextKey, id, field, err := known.parseSetSuffix(key[keyPrefixSize:])
		if err != nil {
			return err
		}
		if !bytes.HasPrefix(key, bounds.LowerBound) || !bytes.Equal(nextKey, entityKey) && !finishEntity() {
			return errStopScan
		}
		summary, err = crdt.Set(value).SummarizeField(target.index.Hasher(), summary.Keys, field, now)
		entityKey, summaries[id] = append(entityKey[:0], nextKey...), summary.Clone()
		return err
	})
	if err == nil {
		finishEntity()
	}
	return err
}
