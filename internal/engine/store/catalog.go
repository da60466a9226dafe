package store

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Every call needs the schema and the index of a collection, and a catalog may change at any time. So collectionSet
// publishes both together as one immutable value, which calls read without a lock.
type collectionSet struct {
	*storeState

	catalogMutex sync.Mutex // Serializes the writers of collections.
	collections  atomic.Pointer[collections]
}

// collections is one immutable version of the catalog with the index of each collection.
type collections struct {
	catalog *schema.Catalog
	// deletions says which collections are deleted. It is catalog, or a newer one that waits for their data to be dropped.
	deletions *schema.Catalog
	// definitions and indexes are indexed by schema.CollectionID. A deleted collection keeps its last ones, for the
	// records that it still has in Pebble, or has nil if the store never knew it.
	definitions []*schema.Collection
	indexes     []*index.Index
	hasher      shard.Hasher
}

// newUnindexedCollections returns collections that suffice to parse the records that catalog describes.
func newUnindexedCollections(catalog *schema.Catalog) *collections {
	known := &collections{catalog: catalog, deletions: catalog, indexes: make([]*index.Index, len(catalog.Collections))}
	for id := range catalog.Collections {
		known.definitions = append(known.definitions, catalog.Collection(schema.CollectionID(id)))
	}
	return known
}

// isDeleted is false for a collection that a later catalog has added.
func (c *collections) isDeleted(id schema.CollectionID) bool {
	return int(id) < len(c.indexes) && (c.catalog.Collections[id].IsDeleted() || c.deletions.IsDeletedSince(id, c.catalog.Version))
}

// listIndexes returns the indexes of the collections that are not deleted.
func (c *collectionSet) listIndexes() (indexes []*index.Index) {
	known := c.collections.Load()
	for id, held := range known.indexes {
		if !known.isDeleted(schema.CollectionID(id)) {
			indexes = append(indexes, held)
		}
	}
	return indexes
}

// collection is the schema and the index of one collection.
type collection struct {
	*schema.Collection
	index *index.Index
}

func (c *collectionSet) findCollection(id schema.CollectionID) (collection, error) {
	return c.collections.Load().findCollection(id)
}

func (c *collections) findCollection(id schema.CollectionID) (collection, error) {
	if c.isDeleted(id) {
		return collection{}, fmt.Errorf("%w: collection %d is deleted", query.ErrSchemaUnknown, id)
	}
	return c.findStoredCollection(id)
}

// findStoredCollection also finds a deleted collection whose records may not be dropped yet.
func (c *collections) findStoredCollection(id schema.CollectionID) (collection, error) {
	if int(id) >= len(c.indexes) || c.definitions[id] == nil {
		return collection{}, fmt.Errorf("%w: collection %d at catalog version %d", query.ErrSchemaUnknown, id, c.catalog.Version)
	}
	return collection{c.definitions[id], c.indexes[id]}, nil
}

func (c collection) checkField(id schema.FieldID) error {
	if int(id) >= len(c.Fields) {
		return fmt.Errorf("%w: field %d of collection %q at version %d", query.ErrSchemaUnknown, id, c.Name, c.Version)
	}
	return nil
}

// Catalog returns the newest catalog that the store knows.
func (c *collectionSet) Catalog() *schema.Catalog { return c.collections.Load().catalog }

// publishCatalog replaces current, and creates or updates the indexes. The caller holds catalogMutex.
func (c *collectionSet) publishCatalog(current *collections, catalog *schema.Catalog) error {
	next := &collections{
		catalog: catalog, deletions: catalog, hasher: shard.Hasher{Secret: catalog.Secret, ShardCount: c.options.ShardCount},
		definitions: make([]*schema.Collection, len(catalog.Collections)), indexes: make([]*index.Index, len(catalog.Collections)),
	}
	copy(next.definitions, current.definitions)
	copy(next.indexes, current.indexes)
	for id, definition := range catalog.Collections {
		if definition.IsDeleted() {
			continue
		}
		previous := next.definitions[id]
		next.definitions[id] = definition
		if previous != nil && previous.ClearedVersion == definition.ClearedVersion {
			if definition.Version != previous.Version {
				next.indexes[id].SetCollection(definition)
			}
			continue
		}
		created, err := index.New(definition, c.buildIndexOptions(catalog))
		if err != nil {
			return fmt.Errorf("create the index of collection %q: %w", definition.Name, err)
		}
		next.indexes[id] = created
	}
	c.collections.Store(next)
	targets := next.listWithRetention()
	for position := 0; position < len(c.shards) && len(targets) > 0; position++ {
		if err := c.shards[position].adoptRetentions(next, targets); err != nil {
			return err
		}
	}
	return nil
}

func (c *collectionSet) buildIndexOptions(catalog *schema.Catalog) index.Options {
	return index.Options{
		ShardCount: c.options.ShardCount, Secret: catalog.Secret, ScratchDirectory: c.selectScratchDirectory(),
		MaxSegmentEntities: index.ComputeMaxSegmentEntities(c.options.MemoryLimitBytes), IsLookupOnly: c.options.IsPartial,
		MaxHeadEntries: index.ComputeMaxHeadEntries(c.options.MemoryLimitBytes),
	}
}

// FindIndex returns the index of a collection, or nil if the store does not know it. The caller must not write to it.
func (c *collectionSet) FindIndex(id schema.CollectionID) *index.Index {
	target, _ := c.findCollection(id)
	return target.index
}

// Search appends the top hits of plan within scope to hits.
func (c *collectionSet) Search(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	if err := c.beginCall(); err != nil {
		return err
	}
	defer c.endCall()
	target, err := c.findCollection(plan.Collection)
	if err != nil {
		return err
	}
	return target.index.Search(plan, scope, hits)
}

// CountEntities returns the number of visible entities in all collections.
func (c *collectionSet) CountEntities() (count int) {
	if c.beginCall() == nil {
		defer c.endCall()
		for _, collectionIndex := range c.listIndexes() {
			count += collectionIndex.Len()
		}
	}
	return count
}

// ListIndexedDefinitions returns the definitions of a collection's rank profiles that are completely indexed.
func (c *collectionSet) ListIndexedDefinitions(id schema.CollectionID) []schema.DefinitionID {
	if c.beginCall() != nil {
		return nil
	}
	defer c.endCall()
	current, err := c.findCollection(id)
	if err != nil {
		return nil
	}
	return current.index.ListIndexedDefinitions()
}
