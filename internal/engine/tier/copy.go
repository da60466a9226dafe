package tier

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/index/livehead"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// CopyOptions are the settings of a Copy.
type CopyOptions struct {
	ShardCount int
	// SizeBytes bounds the sum of the sizes of the rules, and of the overhead of their indexes. Between two loads a rule can exceed its size by a quarter.
	SizeBytes        int
	ScratchDirectory string // As in index.Options.
}

// Copy is one router's partial replica of all shards. It is safe for concurrent use.
type Copy struct {
	CopyOptions
	collections atomic.Pointer[collections]
	view        atomic.Pointer[view] // Nil after a change that it must reflect.
	// generation rises before the entities of any shard stop being what an earlier view says.
	generation atomic.Uint64
	proofRates proofRates
	liveHeads  *livehead.Budget
	// indexMutex is read-locked while a Follower writes to the indexes, and locked while one is dropped. It precedes mutex.
	indexMutex sync.RWMutex

	mutex     sync.Mutex // Guards the fields below, the published state of each Follower, and the stores to the fields above.
	followers []*Follower
	isClosed  bool
	demand
}

// collections is one immutable version of the catalog with the index of each collection that has a rule or entities.
type collections struct {
	catalog *schema.Catalog
	indexes [schema.MaxCollections]*index.Index
	// droppedCount is the number of indexes that were closed because their collection is deleted.
	droppedCount int
	// A node below minCatalogVersion has another collection at the id of one of indexes.
	minCatalogVersion uint64
}

// NewCopy returns an empty Copy.
func NewCopy(options CopyOptions) *Copy {
	c := &Copy{CopyOptions: options, liveHeads: livehead.NewBudget(options.SizeBytes / 2)}
	c.collections.Store(&collections{catalog: new(schema.Catalog)})
	return c
}

// SetCatalog adopts a newer catalog.
func (c *Copy) SetCatalog(catalog *schema.Catalog) {
	for _, dropped := range c.replaceCatalog(catalog) {
		dropped.Close() // It waits for searches, which may need the mutexes.
	}
}

// replaceCatalog returns the indexes of the collections that catalog has deleted.
func (c *Copy) replaceCatalog(catalog *schema.Catalog) (dropped []*index.Index) {
	if catalog.FindLastDeletion() > c.collections.Load().catalog.Version {
		c.indexMutex.Lock()
		defer c.indexMutex.Unlock()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.collections.Load()
	if c.isClosed || catalog.Version <= next.catalog.Version {
		return nil
	}
	for id, definition := range catalog.Collections {
		switch held := next.indexes[id]; {
		case held == nil:
		case definition.ClearedVersion > next.catalog.Version:
			c.removeRules(func(r *rule) bool { return r.profile.collection == definition.ID })
			next.indexes[id], next.droppedCount = nil, next.droppedCount+1
			dropped = append(dropped, held)
		default:
			held.SetCollection(definition)
		}
	}
	next.catalog = catalog
	c.collections.Store(&next)
	return dropped
}

func (c *Copy) ensureIndex(id schema.CollectionID) error {
	next := *c.collections.Load()
	if next.indexes[id] != nil {
		return nil
	}
	definition := next.catalog.Collection(id)
	if definition == nil {
		return fmt.Errorf("collection %d is not in catalog version %d", id, next.catalog.Version)
	}
	created, err := index.New(definition, index.Options{ShardCount: c.ShardCount, Secret: next.catalog.Secret, ScratchDirectory: c.ScratchDirectory, HasFewWriters: true, LiveHeads: c.liveHeads})
	if err == nil {
		next.indexes[id], next.minCatalogVersion = created, max(next.minCatalogVersion, definition.ClearedVersion)
		c.collections.Store(&next)
	}
	return err
}

// Statistics describes a Copy.
type Statistics struct {
	EntityCount, RuleCount int
	RuleBytes              int // The sum of the rules' sizes.
	ShardCount             int // The shards that it can serve.
}

// GetStatistics returns the state at now.
func (c *Copy) GetStatistics(now time.Time) Statistics {
	statistics := Statistics{ShardCount: c.getView(now).coverage.Serving.Len()}
	for _, held := range c.collections.Load().listIndexes() {
		statistics.EntityCount += held.Len()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	statistics.RuleCount, statistics.RuleBytes = len(c.rules), sumSizes(c.rules)
	return statistics
}

func (c *collections) listIndexes() []*index.Index {
	return slices.DeleteFunc(slices.Clone(c.indexes[:]), func(held *index.Index) bool { return held == nil })
}

// Close releases the memory. Every Follower must be closed.
func (c *Copy) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	for _, held := range c.collections.Load().listIndexes() {
		held.Close()
	}
}
