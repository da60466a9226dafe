// Package store holds the merged state of the shards of one node.
//
// Apply updates the indexes and a write buffer in memory. A checkpoint writes the buffer as sorted
// tables and adds them to Pebble in one atomic step, together with the identities and the version
// vectors. Pebble's own log and memtable are unused: the caller's log makes writes durable, and
// after a crash the caller replays the entries above Applied.
//
// Increments, set changes and most edits are written without reading the stored state, as merge operands.
// Other changes read the entity and replace it. docs/formats/store.md gives the disk format.
//
// Lock order: catalogMutex, checkpointMutex, packGate, a shard's packMutex, its mutex, then the locks of the list cache or an index.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/engine/store/listcache"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/prometheus/client_golang/prometheus"
)

var (
	// ErrCorrupt means that the directory holds damaged data. The caller deletes it and rebuilds
	// the shards from other replicas.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrClosed is returned by calls that begin after Close.
	ErrClosed = errors.New("store is closed")
)

// UnmeasuredDiskHeadroom keeps the saved indexes as they are: it neither discards them, nor lets a routine save begin.
const UnmeasuredDiskHeadroom = math.MaxInt64/2 - 1

// Options configures a Store. Only Directory and ShardCount are required.
type Options struct {
	Directory  string
	ShardCount int
	// Catalog is the newest catalog that the caller knows. The store uses its saved one if that is newer.
	Catalog *schema.Catalog
	FS      vfs.FS
	Now     func() time.Time // The wall clock by which set elements expire.
	// GetSafeTime returns the time by which expired entities leave the indexes. None do if it is nil or unconfirmed.
	GetSafeTime func() (safeTime time.Time, isConfirmed bool)
	// GetDiskHeadroom returns the bytes that the disk can take before writes are refused. The saved indexes give way before that.
	// Nil means half of the free space. It may return UnmeasuredDiskHeadroom.
	GetDiskHeadroom func() int64
	Logger          *slog.Logger
	Registry        prometheus.Registerer
	// BeforeApply, if set, receives the argument of every Apply. It must not keep it.
	BeforeApply func([]stream.Entry)
	// BeforeApplyPack is the same for each pack of ApplyPacks.
	BeforeApplyPack func(pack.Pack)
	// IsPartial marks a second copy of some collections. Apply then accepts gaps in a stream, only reads fill the list cache, and nothing is indexed for searches.
	IsPartial bool

	// MemoryLimitBytes, if not 0, lowers the defaults of the sizes below to a quarter of it together, and the size of index merges.
	MemoryLimitBytes int64
	// MachineNodeCount, if not 0, is the number of nodes on this machine, which divide the default WriteBufferBytes among them.
	MachineNodeCount int
	// WriteBufferBytes is the size of the buffered changes at which the store starts a checkpoint
	// by itself. Apply blocks at three times that. Default 128 MiB.
	WriteBufferBytes int64
	// ListCacheBytes bounds the viewers' lists in memory, at 8 bytes an element. Default 512 MiB.
	ListCacheBytes int64
	// IdentityCacheBytes bounds the identities in memory, at about 26 bytes each. Default 64 MiB.
	IdentityCacheBytes int64
	// IdentityFilterBytes bounds the filters of older identities, at about 1.4 bytes each. They
	// exist only while op_id times are scattered. Default 320 MiB.
	IdentityFilterBytes int64
	// BlockCacheBytes is the size of Pebble's block cache. Default 64 MiB.
	BlockCacheBytes int64

	minArchivedBytes int    // Replaces defaultMinArchivedBytes.
	keyErasureBytes  int64  // Replaces defaultKeyErasureBytes.
	minSavedEntities int    // Replaces defaultMinSavedEntities.
	isSavedByTest    bool   // No background task saves or discards the indexes, or frees entities, so two stores can be compared.
	whileUnlocked    func() // If set, runs in each call of runUnlocked.
}

func (o *Options) applyDefaults() {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	o.Catalog = cmp.Or(o.Catalog, &schema.Catalog{})
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	memoryBytes := cmp.Or(o.MemoryLimitBytes, math.MaxInt64)
	o.WriteBufferBytes = cmp.Or(o.WriteBufferBytes, min(128<<20, memoryBytes/32, max(memoryBytes/32/int64(max(o.MachineNodeCount, 1)), 16<<20)))
	o.ListCacheBytes = cmp.Or(o.ListCacheBytes, min(512<<20, memoryBytes/8))
	o.IdentityCacheBytes = cmp.Or(o.IdentityCacheBytes, min(64<<20, memoryBytes/32))
	o.IdentityFilterBytes = cmp.Or(o.IdentityFilterBytes, min(320<<20, memoryBytes/32))
	o.minArchivedBytes = cmp.Or(o.minArchivedBytes, defaultMinArchivedBytes)
	o.keyErasureBytes = cmp.Or(o.keyErasureBytes, defaultKeyErasureBytes)
	o.minSavedEntities = cmp.Or(o.minSavedEntities, defaultMinSavedEntities)
	o.BlockCacheBytes = cmp.Or(o.BlockCacheBytes, min(64<<20, memoryBytes/32))
}

// Store is the state of one node. It is safe for concurrent use.
//
// It consists of one part for each job, whose type explains it. The exported methods of the parts are the Store's.
// A part calls only the parts above it that its type names. A shardState and savedIndexes can reach all of them.
type Store struct {
	storeState
	collectionSet  // The current catalog and the indexes.
	tableStore     // Pebble and its files.
	checkpointer   // Saves of the write buffers.
	catalogUpdater // New catalogs, and deleted collections.
	reclaimer      // Horizons and sweeps.
	eraser         // Shadowed records on the disk.
	evictor        // Expired entities in the indexes.
	expirer        // Expired entities on the disk.
	applier        // Log entries and packs.
	assessor       // Ops that are not logged yet.
	entityReader   // Reads other than searches.
	snapshotter    // Copies of whole shards.

	closeOnce sync.Once
}

// connectParts gives each part the shared state and the parts that it calls.
func (s *Store) connectParts() {
	state := &s.storeState
	s.savedIndexes.store = s
	s.collectionSet = collectionSet{storeState: state}
	s.tableStore = tableStore{storeState: state, collectionSet: &s.collectionSet}
	s.checkpointer = checkpointer{
		storeState: state, collectionSet: &s.collectionSet, tableStore: &s.tableStore,
		checkpointSignal: make(chan struct{}, 1), idleSignal: make(chan struct{}, 1), sweepSignal: make(chan struct{}, 1),
	}
	s.catalogUpdater = catalogUpdater{storeState: state, collectionSet: &s.collectionSet, tableStore: &s.tableStore, checkpointer: &s.checkpointer}
	s.reclaimer = reclaimer{storeState: state, checkpointer: &s.checkpointer}
	s.eraser = eraser{storeState: state, tableStore: &s.tableStore, checkpointer: &s.checkpointer}
	s.evictor = evictor{storeState: state, collectionSet: &s.collectionSet}
	s.expirer = expirer{storeState: state, collectionSet: &s.collectionSet, checkpointer: &s.checkpointer}
	s.applier = applier{storeState: state, collectionSet: &s.collectionSet, checkpointer: &s.checkpointer}
	s.assessor = assessor{
		storeState: state, collectionSet: &s.collectionSet, tableStore: &s.tableStore,
		reservations: reservations{byEntity: map[crdt.SeededHash]*reservation{}},
	}
	s.entityReader = entityReader{storeState: state, collectionSet: &s.collectionSet, catalogUpdater: &s.catalogUpdater}
	s.snapshotter = snapshotter{storeState: state, collectionSet: &s.collectionSet, tableStore: &s.tableStore, checkpointer: &s.checkpointer, catalogUpdater: &s.catalogUpdater, eraser: &s.eraser}
}

// Open opens or creates the store in options.Directory, and loads or rebuilds the indexes.
func Open(options Options) (*Store, error) {
	if options.ShardCount < 1 || options.ShardCount > shard.MaxCount {
		return nil, fmt.Errorf("open store: ShardCount %d is not between 1 and %d", options.ShardCount, shard.MaxCount)
	}
	options.applyDefaults()
	s := &Store{storeState: storeState{
		options:        options,
		throttle:       newTableThrottle(),
		lists:          listcache.New(int(options.ListCacheBytes)),
		identityBudget: identity.Budget{LimitBytes: options.IdentityCacheBytes, FilterLimitBytes: options.IdentityFilterBytes},
		writeTimes:     newWriteTimes(options.WriteBufferBytes),
		removeTimes:    removeTimes{bySet: newWriteTimes(options.WriteBufferBytes / 8)},
		entityHasher:   entityHasher(shard.NewSecret()),
		setSizes:       newSetSizes(),
		lifetime:       lifetime{logger: options.Logger, shutdown: shutdown{abandoned: make(chan struct{})}},
	}}
	s.connectParts()
	getBuildID()
	s.backgroundContext, s.stopBackground = context.WithCancel(context.Background())
	s.collections.Store(newUnindexedCollections(&schema.Catalog{}))
	if err := s.openDatabase(); err != nil {
		return nil, fmt.Errorf("open store in %s: %w", options.Directory, err)
	}
	if err := s.loadState(); err != nil {
		return nil, errors.Join(fmt.Errorf("load store in %s: %w", options.Directory, s.recordFailure(err)), s.Close())
	}
	s.registerMetrics()
	s.compactions.start()
	if s.savedIndexes.series.Load() != nil {
		s.background.Go(s.verifyStoredEntities)
	}
	s.background.Go(func() { s.runOnSignal(s.checkpointSignal, "checkpoint", s.checkpointIfFull) })
	s.background.Go(func() { s.runOnSignal(s.idleSignal, "checkpoint", s.checkpointIfLarge) })
	s.background.Go(func() { s.runOnSignal(s.sweepSignal, "sweep", s.sweepAfterMerge) })
	s.background.Go(s.runErasures)
	if !options.isSavedByTest {
		s.background.Go(func() { s.runPeriodically("save indexes", s.savedIndexes.maintain) })
		s.background.Go(func() { s.runPeriodically("free entities", s.freeExpiredEntities) })
	}
	s.background.Go(func() { s.runPeriodically("evict entities", s.evictIfDue) })
	s.background.Go(func() { s.runPeriodically("drop collections", s.dropDeletedCollections) })
	s.background.Go(func() { s.runOnSignal(s.setSizes.signal, "measure sets", s.measurePendingSets) })
	return s, nil
}

// Close waits for running calls and releases the store. Changes since the last checkpoint are discarded.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() { err = s.RunShutdown(s.releaseResources) })
	return err
}

func (s *Store) releaseResources() (err error) {
	s.failure.CompareAndSwap(nil, &ErrClosed)
	defer s.throttle.Suspend()() // Pebble waits for its running compactions.
	s.stopBackground()
	s.background.Wait()
	for s.activeCallCount.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	s.unregisterMetrics()
	s.lists.Close()
	for _, collectionIndex := range s.collections.Load().indexes {
		if collectionIndex != nil {
			err = errors.Join(err, collectionIndex.Close())
		}
	}
	return errors.Join(err, s.database.Close(), s.databaseConfig.Lock.Close())
}
