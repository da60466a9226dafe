package tier

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// A collection's index takes memory however few entities it has. With many small collections that would far exceed the
// sizes of their rules. So it counts against CopyOptions.SizeBytes, and a collection for which there is no room gets no rule.
const (
	// emptyIndexBytes, and emptyRankingBytes for each rank profile, include the garbage that the Go heap allows beside them.
	emptyIndexBytes   = 1 << 20
	emptyRankingBytes = 768 << 10
	// uncountedIndexCount indexes are allowed at any size, so that a few collections do not shrink each other's rules twice.
	uncountedIndexCount = 4
	// All further empty indexes together take at most one part in indexShareDivisor of SizeBytes.
	indexShareDivisor = 2
)

// measureIndexOverhead returns the counted memory of the indexes while they are empty, together with that of added unless it is nil.
func (c *collections) measureIndexOverhead(added *schema.Collection) (sizeBytes int) {
	indexCount := 0
	for id, definition := range c.catalog.Collections {
		if c.indexes[id] == nil && definition != added {
			continue
		}
		if indexCount++; indexCount > uncountedIndexCount {
			sizeBytes += emptyIndexBytes + max(len(definition.Profiles), 1)*emptyRankingBytes
		}
	}
	return sizeBytes
}

// makeRoomForIndex reports whether the collection with id has an index, or may get one. If not, it removes the
// rules of the collections that no query has used for replacementTimeout, whose indexes are dropped once they are empty.
func (c *Copy) makeRoomForIndex(id schema.CollectionID, now time.Time) bool {
	known := c.collections.Load()
	if known.measureIndexOverhead(known.catalog.Collection(id)) <= c.SizeBytes/indexShareDivisor || known.indexes[id] != nil {
		return true
	}
	var isUsed [schema.MaxCollections]bool
	for _, r := range c.rules {
		isUsed[r.profile.collection] = isUsed[r.profile.collection] || now.Sub(r.usedAt) <= replacementTimeout
	}
	c.removeRules(func(r *rule) bool { return !isUsed[r.profile.collection] })
	return false
}

// dropUnusedIndexes returns, for the caller to close, the indexes that have neither a rule nor an entity. An empty index
// equals an absent one, so the Followers continue. One that still gets a change for the collection fails, and starts afresh.
func (c *Copy) dropUnusedIndexes() (dropped []*index.Index) {
	if len(c.listUnusedIndexes()) == 0 || !c.indexMutex.TryLock() { // Waiting would block the Followers on the event loop.
		return nil
	}
	defer c.indexMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.collections.Load()
	for _, id := range c.listUnusedIndexesLocked() {
		dropped, next.indexes[id] = append(dropped, next.indexes[id]), nil
	}
	c.collections.Store(&next)
	c.setRules(c.rules)
	return dropped
}

func (c *Copy) listUnusedIndexes() []schema.CollectionID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listUnusedIndexesLocked()
}

func (c *Copy) listUnusedIndexesLocked() (ids []schema.CollectionID) {
	for position, held := range &c.collections.Load().indexes {
		id := schema.CollectionID(position)
		isEmpty := held != nil && !c.isClosed && held.Len() == 0
		if isEmpty && !slices.ContainsFunc(c.rules, func(r *rule) bool { return r.profile.collection == id }) {
			ids = append(ids, id)
		}
	}
	return ids
}
