package store

import (
	"slices"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/model/schema"
)

// A newer catalog may delete collections, whose data takes time to drop. catalogUpdater adopts the catalogs that come from
// the caller, from the disk and from snapshots, and drops that data (drop.go).
type catalogUpdater struct {
	*storeState
	collectionSet *collectionSet
	tableStore    *tableStore
	checkpointer  *checkpointer

	// clearedVersion is the catalog version of the last deletion of a collection that every shard has dropped.
	clearedVersion atomic.Uint64
}

// SetCatalog makes catalog current, unless the store knows it or a newer one.
func (u *catalogUpdater) SetCatalog(catalog *schema.Catalog) {
	if u.beginCall() == nil {
		defer u.endCall()
		_ = u.recordFailure(u.adoptCatalog(catalog)) // Every later call returns it.
	}
}

func (u *catalogUpdater) adoptCatalog(catalog *schema.Catalog) error {
	u.collectionSet.catalogMutex.Lock()
	defer u.collectionSet.catalogMutex.Unlock()
	current := u.collectionSet.collections.Load()
	if catalog == nil || catalog.Version <= current.catalog.Version {
		return nil
	}
	// Metadata that a leader of version 0.1.0 has saved lacks OpFormat. Lowering it would leave the stored hashed sets behind their sets.
	if catalog.OpFormat < current.catalog.OpFormat {
		raised := *catalog
		raised.OpFormat = current.catalog.OpFormat
		catalog = &raised
	}
	if slices.ContainsFunc(catalog.ListCollections(), func(c *schema.Collection) bool { return c.ClearedVersion > u.clearedVersion.Load() }) {
		// A collection has taken the id of one that may still have data.
		waiting := *current
		waiting.deletions = catalog
		u.collectionSet.collections.Store(&waiting)
		if err := u.dropDeletedCollections(); err != nil {
			return err
		}
	}
	return u.collectionSet.publishCatalog(current, catalog)
}

// adoptHeader prepares the store for the records that follow source.
func (u *catalogUpdater) adoptHeader(source header) error {
	if err := u.checkShardCount(source); err != nil {
		return err
	}
	if err := u.collectionSet.checkClusterID(source); err != nil {
		return err
	}
	return u.adoptCatalog(source.Catalog)
}

func (u *catalogUpdater) loadHeader() error {
	saved, err := readHeader(u.tableStore.database)
	if err != nil || saved.Catalog == nil {
		return err
	}
	return u.adoptHeader(saved)
}
