package schema

import (
	"math/rand/v2"
	"slices"

	"github.com/feeddb/feeddb/api"
)

// A deleted collection leaves a placeholder at its id, which a later collection may take. The placeholder's
// ClearedVersion stays with the id, and tells the ops and records of the deleted collection from those of its successor.

// IsDeleted reports whether c is a placeholder, which has only an ID and a ClearedVersion.
func (c *Collection) IsDeleted() bool { return c.ClearedVersion != 0 && c.Name == "" }

// DeleteCollection returns the catalog without the named collection. ifVersion is as in Evolve. Errors are *api.Error.
func (c *Catalog) DeleteCollection(name string, ifVersion *uint64) (*Catalog, error) {
	current := c.FindCollection(name)
	if current == nil {
		return nil, api.Errorf(api.CodeCollectionNotFound, "collection %.80q does not exist", name)
	}
	if err := current.checkVersion(ifVersion); err != nil {
		return nil, err
	}
	return c.replaceCollection(&Collection{ID: current.ID, ClearedVersion: c.Version + 1}), nil
}

// allocateCollection returns version 0 of a new collection, or nil at the limit. It takes the id of the earliest deleted one only once
// every id has been used, because a store must drop that one's data before it adopts the successor.
func (c *Catalog) allocateCollection(name string) *Collection {
	if len(c.Collections) < MaxCollections {
		return &Collection{ID: CollectionID(len(c.Collections)), Name: name}
	}
	var earliest *Collection
	for _, candidate := range c.Collections {
		if candidate.IsDeleted() && (earliest == nil || candidate.ClearedVersion < earliest.ClearedVersion) {
			earliest = candidate
		}
	}
	if earliest == nil {
		return nil
	}
	return &Collection{ID: earliest.ID, Name: name, ClearedVersion: earliest.ClearedVersion}
}

// AssignIdentitySalt modifies a collection that Evolve has just added. A restore requests the
// salt that the collection has in its backup. Otherwise requested is 0, and only a collection that reuses an id gets one.
func (c *Collection) AssignIdentitySalt(requested uint64) {
	switch {
	case requested != 0:
		c.IdentitySalt = requested
	case c.ClearedVersion != 0:
		c.IdentitySalt = rand.Uint64() | 1
	}
}

// ListCollections returns the collections that are not deleted, in the order of their ids.
func (c *Catalog) ListCollections() []*Collection {
	return slices.DeleteFunc(slices.Clone(c.Collections), (*Collection).IsDeleted)
}

// IsDeletedSince reports whether the collection that had id at an earlier catalogVersion has been deleted.
func (c *Catalog) IsDeletedSince(id CollectionID, catalogVersion uint64) bool {
	return int(id) < len(c.Collections) && c.Collections[id].ClearedVersion > catalogVersion
}

// HasOtherCollection reports whether id belongs to a predecessor or a successor of the collection with clearedVersion.
func (c *Catalog) HasOtherCollection(id CollectionID, clearedVersion uint64) bool {
	return int(id) < len(c.Collections) && c.Collections[id].ClearedVersion != clearedVersion
}

// FindLastDeletion returns the highest ClearedVersion, which is 0 if no collection was ever deleted.
func (c *Catalog) FindLastDeletion() (catalogVersion uint64) {
	for _, collection := range c.Collections {
		catalogVersion = max(catalogVersion, collection.ClearedVersion)
	}
	return catalogVersion
}
