// Package index holds the visible entities of one collection on one node, and answers exact ranked
// queries over them while their counters change. docs/internals/index.md describes the design.
package index

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/livehead"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/search"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// ErrClosed is the result of a search of a closed index.
var ErrClosed = errors.New("index is closed")

const maintenanceInterval = 500 * time.Millisecond

// Options configures an Index.
type Options struct {
	// ShardCount is the number of shards of the cluster.
	ShardCount int
	// Secret is that of the catalog.
	Secret shard.Secret
	// ScratchDirectory receives unlinked files that back the entities larger than 1 KiB.
	// If it is empty, the default temporary directory is used.
	ScratchDirectory string
	// MaxSegmentEntities bounds the time and temporary memory of building one segment. An entity counts
	// once for every 256 bytes. The default and maximum is 8,388,608; lower values
	// make searches open more segments.
	MaxSegmentEntities int
	// MaxHeadEntries is the head.Cache.TotalLengthLimit of each rank profile.
	MaxHeadEntries int
	// HasFewWriters saves about 3 MiB in a small index. More than a few concurrent writers then wait for each other.
	HasFewWriters bool
	// IsLookupOnly omits the rankings, for an index whose entities are only read by id. A search then scans all entities.
	IsLookupOnly bool
	// LiveHeads, if not nil, lets frequent searches have live heads within it. Those suit an index with few writers.
	LiveHeads *livehead.Budget
}

// Index is the in-memory index of one collection. It is safe for concurrent use,
// except that only searches, Prefetch and Close may overlap or follow Close. Retire allows more.
type Index struct {
	store     *entity.Store
	rankings  *ranking.Group
	profiles  atomic.Pointer[[]*indexedProfile] // A writer loads it under the entity's lock.
	watchers  watchers
	liveHeads *livehead.Budget
	isClosed  atomic.Bool
	isRetired atomic.Bool

	isLookupOnly      bool
	maxHeadEntries    int
	shardRemovalCount atomic.Uint64
	longScanCount     atomic.Int32

	deleted  atomic.Pointer[Index] // Stored under mutex.
	restores restoreLog

	// mutex guards the fields below, and stores to profiles and isClosed.
	mutex       sync.Mutex
	collection  *schema.Collection
	isLoading   bool
	maintenance *time.Timer
	closing     sync.WaitGroup // Rankings that are being closed, and calls of Save.
}

// New returns an empty index.
func New(collection *schema.Collection, options Options) (*Index, error) {
	index, err := newUnranked(collection, options, nil)
	if err != nil {
		return nil, err
	}
	if options.HasFewWriters {
		index.store.UseFewStripes()
	}
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.addProfiles(false)
	return index, nil
}

// newUnranked returns an empty index without rankings. fieldCounts is the argument of entity.NewStore.
func newUnranked(collection *schema.Collection, options Options, fieldCounts []int) (*Index, error) {
	if options.ShardCount < 1 || options.ShardCount > shard.MaxCount {
		return nil, fmt.Errorf("create index: ShardCount is %d; expected 1 to %d", options.ShardCount, shard.MaxCount)
	}
	if options.MaxSegmentEntities < 0 || options.MaxSegmentEntities > segment.MaxLength {
		return nil, fmt.Errorf("create index: MaxSegmentEntities is %d; expected 0 to %d", options.MaxSegmentEntities, segment.MaxLength)
	}
	if options.ScratchDirectory != "" {
		if err := os.MkdirAll(options.ScratchDirectory, 0o700); err != nil {
			return nil, fmt.Errorf("create index: %w", err)
		}
	}
	index := &Index{store: entity.NewStore(collection.Fields, shard.Hasher{Secret: options.Secret, ShardCount: options.ShardCount}, options.ScratchDirectory, fieldCounts...), collection: collection}
	index.rankings = ranking.NewGroup(cmp.Or(options.MaxSegmentEntities, segment.MaxLength))
	index.liveHeads, index.isLookupOnly, index.maxHeadEntries = options.LiveHeads, options.IsLookupOnly, options.MaxHeadEntries
	index.rankings.SetFuzzyFields(collection.FuzzyFields)
	index.profiles.Store(new([]*indexedProfile))
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.maintenance = time.AfterFunc(maintenanceInterval, index.maintain)
	return index, nil
}

// Hasher returns the hasher of the ids and keywords in queries.
func (x *Index) Hasher() *shard.Hasher { return &x.store.Hasher }

// Fields returns the fields of the newest schema.
func (x *Index) Fields() []entity.Field { return x.store.Layout().Fields }

// Len returns the number of entities.
func (x *Index) Len() int { return x.store.Len() }

// Contains reports whether the index holds id. If not, it prefetches the memory that a Put of id writes.
func (x *Index) Contains(id []byte) bool {
	if x.IsRetired() {
		return false
	}
	handle := x.store.Lock(id)
	if !handle.Exists {
		handle.PrefetchInsertion()
	}
	handle.Unlock()
	return handle.Exists
}

// Prefetch loads into the processor's cache what Contains and AddToCounters read for ids.
// Overlapping the cache misses of a batch is several times faster than taking them one by one.
func (x *Index) Prefetch(ids [][]byte) {
	defer x.store.Epochs.Exit(x.store.Epochs.Enter())
	if x.isClosed.Load() {
		return
	}
	var buffer [entity.MaxPrefetchedIDs]entity.Slot
	for batch := range slices.Chunk(ids, entity.MaxPrefetchedIDs) {
		slots := x.store.PrefetchIDs(buffer[:0], batch)
		for _, profile := range *x.profiles.Load() {
			for _, slot := range slots {
				profile.PrefetchPlacement(slot)
			}
		}
	}
}

// PostponeCompactions holds back the rebuilding of large segments until the given time. A flood of writes would soon outdate them again.
func (x *Index) PostponeCompactions(until time.Time) {
	for _, profile := range *x.profiles.Load() {
		profile.PostponeCompactions(until)
	}
}

// Search appends the best scope.Limit matches of plan to hits, in the order of an answer.
func (x *Index) Search(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	defer x.store.Epochs.Exit(x.store.Epochs.Enter())
	if x.isClosed.Load() {
		return ErrClosed
	}
	switch {
	case plan.Draw.ReplacesSearch:
		return x.drawHits(plan, scope, hits)
	case plan.Counting.IsSet():
		return x.countMatches(plan, scope, hits)
	case plan.Diagnosis.IsSet:
		return x.searchAndDiagnose(plan, scope, hits)
	default:
		return x.searchHits(plan, scope, hits)
	}
}

func (x *Index) searchHits(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	if plan.IncludesDeleted {
		return x.searchWithDeleted(plan, scope, hits)
	}
	return x.searchVisible(plan, scope, hits)
}

func (x *Index) searchVisible(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	if profile := x.findRanking(&plan.Profile); profile != nil {
		if profile.liveHeads.Search(plan, scope, hits) {
			return nil
		}
		if profile.isIndexingFuzzyFields(plan) {
			return query.ErrProfileNotReady
		}
		return search.Run(x.store, profile.Ranking, &profile.heads, plan, scope, hits)
	}
	if !plan.HasIDs && !x.shouldScan(&plan.Profile) {
		return x.attemptLongScan(plan, scope, hits)
	}
	return search.Run(x.store, nil, nil, plan, scope, hits)
}

func (x *Index) maintain() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed.Load() {
		return
	}
	x.removeUnusedProfiles()
	for _, profile := range *x.profiles.Load() {
		profile.Maintain()
		profile.heads.Maintain()
		profile.liveHeads.Maintain()
	}
	for _, store := range x.listEntityStores() {
		store.WaitForWriters()
		store.Epochs.Collect()
	}
	x.maintenance.Reset(concurrency.UntilNextTick(maintenanceInterval))
}

// Retire makes the lookups of single entities find nothing, so that they may overlap or follow Close. It must not
// overlap a lookup or a write, and no write may follow.
func (x *Index) Retire() { x.isRetired.Store(true) }

// IsRetired reports whether Retire has been called.
func (x *Index) IsRetired() bool { return x.isRetired.Load() }

// Close waits for running searches and releases all memory.
func (x *Index) Close() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed.Swap(true) {
		return nil
	}
	x.maintenance.Stop()
	x.removeProfiles(func(*indexedProfile) bool { return true })
	x.closing.Wait()
	for _, store := range x.listEntityStores() {
		store.Epochs.Drain()
		store.Free()
	}
	return nil
}
