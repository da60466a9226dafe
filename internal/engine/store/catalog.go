package store

import (
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// collections is one immutable version of the catalog with the index of each collection.
type collections struct {
	catalog *schema.Catalog
	indexes []*index.Index // Indexed by schema.CollectionID.
}

// collection is the schema and the index of one collection.
type collection struct {
	*schema.Collection
	index *index.Index
}

func (s *Store) findCollection(id schema.CollectionID) (collection, error) {
	return s.collections.Load().findCollection(id)
}

func (c *collections) findCollection(id schema.CollectionID) (collection, error) {
	if int(id) >= len(c.indexes) {
		return collection{}, fmt.Errorf("%w: collection %d at catalog version %d", query.ErrSchemaUnknown, id, c.catalog.Version)
	}
	return collection{c.catalog.Collections[id], c.indexes[id]}, nil
}

func (c collection) checkField(id schema.FieldID) error {
	if int(id) >= len(c.Fields) {
		return fmt.Errorf("%w: field %d of collection %q at version %d", query.ErrSchemaUnknown, id, c.Name, c.Version)
	}
	return nil
}

// Catalog returns the newest catalog that the store knows.
func (s *Store) Catalog() *schema.Catalog { return s.collections.Load().catalog }

// SetCatalog makes catalog current, unless the store knows it or a newer one.
func (s *Store) SetCatalog(catalog *schema.Catalog) {
	if s.beginCall() == nil {
		defer s.endCall()
		_ = s.recordFailure(s.adoptCatalog(catalog)) // Every later call returns it.
	}
}

func (s *Store) adoptCatalog(catalog *schema.Catalog) error {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	current := s.collections.Load()
	if catalog == nil || catalog.Version <= current.catalog.Version {
		return nil
	}
	// A leader of version 0.1.0 omits OpFormat. Lowering it would leave the stored hashed sets behind their sets.
	if catalog.OpFormat < current.catalog.OpFormat {
		raised := *catalog
		raised.OpFormat = current.catalog.OpFormat
		catalog = &raised
	}
	indexes := slices.Clone(current.indexes)
	for id, definition := range catalog.Collections {
		if id < len(indexes) {
			if definition.Version != current.catalog.Collections[id].Version {
				indexes[id].SetCollection(definition)
			}
			continue
		}
		created, err := index.New(definition, index.Options{
			ShardCount: s.options.ShardCount, Secret: catalog.Secret, ScratchDirectory: s.selectScratchDirectory(),
			MaxSegmentEntities: index.ComputeMaxSegmentEntities(s.options.MemoryLimitBytes),
		})
		if err != nil {
			return fmt.Errorf("create the index of collection %q: %w", definition.Name, err)
		}
		indexes = append(indexes, created)
	}
	s.collections.Store(&collections{catalog: catalog, indexes: indexes})
	return nil
}

// FindIndex returns the index of a collection, or nil if the store does not know it. The caller must not write to it.
func (s *Store) FindIndex(id schema.CollectionID) *index.Index {
	target, _ := s.findCollection(id)
	return target.index
}

// Search appends the top hits of plan within scope to hits.
func (s *Store) Search(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	if err := s.beginCall(); err != nil {
		return err
	}
	defer s.endCall()
	target, err := s.findCollection(plan.Collection)
	if err != nil {
		return err
	}
	return target.index.Search(plan, scope, hits)
}

// CountEntities returns the number of visible entities in all collections.
func (s *Store) CountEntities() (count int) {
	if s.beginCall() == nil {
		defer s.endCall()
		for _, collectionIndex := range s.collections.Load().indexes {
			count += collectionIndex.Len()
		}
	}
	return count
}

// ListIndexedDefinitions returns the definitions of a collection's rank profiles that are completely indexed.
func (s *Store) ListIndexedDefinitions(id schema.CollectionID) []schema.DefinitionID {
	if s.beginCall() != nil {
		return nil
	}
	defer s.endCall()
	current, err := s.findCollection(id)
	if err != nil {
		return nil
	}
	return current.index.ListIndexedDefinitions()
}
