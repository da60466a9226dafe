// Package identity remembers which ops a shard has applied, so that a resent increment counts once.
//
// Identities are grouped into buckets by the time in their op_id. The owner of a Table stores
// buckets on disk; the Table caches the recently used ones as hash sets. Live writes and a log
// that is merged after a split both advance in time order, so either uses one bucket at a time.
// Bloom filters spare most loads for ops that are not in time order.
// The package performs no I/O and reads no clock.
package identity

import (
	"cmp"
	"container/list"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// bucketShift gives buckets of 1,024 ms. It is part of the disk format.
	bucketShift = 10
	// minimumCachedBuckets is the number of buckets that a table may cache whatever its Budget.
	minimumCachedBuckets = 4
)

// Bucket numbers an interval of op_id time.
type Bucket uint64

// BucketAt returns the bucket that contains t.
func BucketAt(t time.Time) Bucket { return Bucket(max(t.UnixMilli(), 0) >> bucketShift) }

// Run holds identities of one bucket, RecordSize bytes each, in any order.
// The concatenation of the Records of two runs is their union.
type Run struct {
	Bucket  Bucket
	Records []byte
}

// ValidateRecords returns an error if records cannot be the Records of a Run.
func ValidateRecords(records []byte) error {
	if len(records)%RecordSize != 0 {
		return fmt.Errorf("%w: %d bytes of identities are not a multiple of %d", codec.ErrMalformed, len(records), RecordSize)
	}
	return nil
}

// Lookup is a search for one identity in the table of one shard.
type Lookup struct {
	Identity operation.Identity
	Shard    shard.ID
	IsFound  bool
}

// Loader returns the stored records of the buckets in [start, end). The result need only be valid until the next call.
type Loader func(start, end Bucket) ([]byte, error)

// Budget bounds the total size of the caches of several tables. It is safe for concurrent use.
type Budget struct {
	LimitBytes, FilterLimitBytes int64 // Of the cached buckets, and of the filters.
	usedBytes, filterBytes       atomic.Int64
}

// UsedBytes returns the size of the cached buckets and the filters.
func (b *Budget) UsedBytes() int64 { return b.usedBytes.Load() + b.filterBytes.Load() }

type cachedBucket struct {
	bucket Bucket
	set    recordSet // Invariant: the union of the stored, frozen and active records of bucket.
	// records, if not nil, is the bucket's active run, and replaces its member of Table.active.
	records []byte
	recency *list.Element
}

// Table is the set of identities of one shard. It is not safe for concurrent use.
type Table struct {
	// recent holds members of cache by bucket modulo its length. Clients' clocks differ, so live writes alternate between buckets.
	recent [minimumCachedBuckets]*cachedBucket
	budget *Budget
	load   Loader

	active    map[Bucket][]byte // Inserted since the last Freeze.
	frozen    map[Bucket][]byte // Between Freeze and ReleaseFrozen.
	storedEnd Bucket            // No bucket at or above storedEnd has stored or frozen records.

	spare   recordSet // The memory of the last evicted bucket.
	cache   map[Bucket]*cachedBucket
	recency list.List // Of *cachedBucket, by when each last entered recent, newest first.

	filters    map[segment]*filter
	loadCounts map[segment]int // Since the last Freeze, of the segments without a filter.
}

// NewTable returns a table whose stored buckets are all below storedEnd.
// load may be nil if storedEnd is 0 and Freeze is never called.
func NewTable(budget *Budget, load Loader, storedEnd Bucket) *Table {
	return &Table{
		budget: budget, load: load, storedEnd: storedEnd, active: map[Bucket][]byte{}, cache: map[Bucket]*cachedBucket{},
		filters: map[segment]*filter{}, loadCounts: map[segment]int{},
	}
}

// Contains reports whether identity is in the table.
func (t *Table) Contains(identity operation.Identity) (bool, error) {
	bucket, key := splitIdentity(identity)
	cached, _, err := t.fetchBucket(bucket, key)
	return cached != nil && cached.set.contains(key), err
}

// PrefetchDepth is the number of dependent cache misses in a search.
const PrefetchDepth = 3

// Prefetch starts loading the memory that a search for identity, or its insertion, needs at one
// depth. It reads the memory of the lower depths.
func (t *Table) Prefetch(identity operation.Identity, depth int, isInsertion bool) {
	bucket, key := splitIdentity(identity)
	switch recent := &t.recent[bucket%minimumCachedBuckets]; {
	case depth == 0:
		prefetch.Line(recent)
	case *recent == nil:
	case depth == 1:
		prefetch.Value(*recent)
	case (*recent).bucket == bucket:
		cached := *recent
		prefetch.Range(&cached.set.slots[key.computeHomeIndex(len(cached.set.slots))], 2*RecordSize)
		if isInsertion && len(cached.records) > 0 {
			prefetch.Range(&cached.records[len(cached.records)-1], 4*RecordSize)
		}
	}
}

// Insert adds identity and reports whether it was absent.
func (t *Table) Insert(identity operation.Identity) (isNew bool, err error) {
	return t.insertRecord(splitIdentity(identity))
}

// InsertRun adds every identity of run.
func (t *Table) InsertRun(run Run) error {
	if err := ValidateRecords(run.Records); err != nil {
		return err
	}
	for encoded := range slices.Chunk(run.Records, RecordSize) {
		if _, err := t.insertRecord(run.Bucket, decodeRecord(encoded)); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) insertRecord(bucket Bucket, key record) (isNew bool, err error) {
	cached, excluding, err := t.fetchBucket(bucket, key)
	if err != nil {
		return false, err
	}
	if excluding != nil {
		excluding.insert(key)
		t.active[bucket] = key.appendTo(slices.Grow(t.active[bucket], RecordSize))
		return true, nil
	}
	if cached.set.isFull() {
		t.budget.usedBytes.Add(cached.set.grow())
	}
	if !cached.set.insert(key) {
		return false, nil
	}
	if cached.records == nil {
		cached.records = t.active[bucket]
		if cached.records == nil {
			cached.records = make([]byte, 0, t.predictRunSize(bucket))
		}
	}
	cached.records = key.appendTo(cached.records)
	return true, nil
}

// predictRunSize assumes that the write rate is about that of the previous bucket.
func (t *Table) predictRunSize(bucket Bucket) int {
	if previous := t.cache[bucket-1]; previous != nil {
		return len(previous.records) + len(previous.records)/8
	}
	return 0
}

// fetchBucket returns either the cached bucket or a filter that proves that it lacks key.
func (t *Table) fetchBucket(bucket Bucket, key record) (cached *cachedBucket, excluding *filter, err error) {
	recent := &t.recent[bucket%minimumCachedBuckets]
	if *recent != nil && (*recent).bucket == bucket {
		return *recent, nil, nil
	}
	cached = t.cache[bucket]
	if cached != nil {
		t.recency.MoveToFront(cached.recency)
	} else if excluding := t.findExcludingFilter(bucket, key); excluding != nil {
		return nil, excluding, nil
	} else {
		cached, err = t.loadBucket(bucket)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("load identity bucket %d: %w", bucket, err)
	}
	*recent = cached
	return cached, nil, nil
}

func (t *Table) loadStored(start, end Bucket) ([]byte, error) {
	if start >= t.storedEnd {
		return nil, nil
	}
	records, err := t.load(start, end)
	return records, cmp.Or(err, ValidateRecords(records))
}

// bucketParts holds the stored, frozen and active records of a bucket.
type bucketParts [3][]byte

func (t *Table) readRecords(bucket Bucket) (bucketParts, error) {
	stored, err := t.loadStored(bucket, bucket+1)
	return bucketParts{stored, t.frozen[bucket], t.active[bucket]}, err
}

func (t *Table) loadBucket(bucket Bucket) (*cachedBucket, error) {
	parts, err := t.readRecords(bucket)
	if err != nil {
		return nil, err
	}
	expectedCount := (len(parts[0]) + len(parts[1]) + len(parts[2])) / RecordSize
	if previous := t.cache[bucket-1]; previous != nil {
		expectedCount = max(expectedCount, previous.set.count)
	}

	for len(t.cache) >= minimumCachedBuckets && t.budget.usedBytes.Load() > t.budget.LimitBytes {
		t.evictBucket(t.recency.Back().Value.(*cachedBucket))
	}
	cached := &cachedBucket{bucket: bucket}
	cached.set, t.spare = t.spare, recordSet{}
	cached.set.reset(expectedCount)
	for _, records := range parts {
		for ; len(records) > 0; records = records[RecordSize:] {
			cached.set.insert(decodeRecord(records))
		}
	}
	t.budget.usedBytes.Add(cached.set.sizeBytes())
	cached.recency = t.recency.PushFront(cached)
	t.cache[bucket] = cached
	return cached, t.countLoad(cached)
}

func (t *Table) storeActiveRun(cached *cachedBucket) {
	if cached.records != nil {
		t.addToFilter(cached.bucket, cached.records[len(t.active[cached.bucket]):])
		t.active[cached.bucket] = cached.records
	}
}

func (t *Table) evictBucket(cached *cachedBucket) {
	t.storeActiveRun(cached)
	t.budget.usedBytes.Add(-cached.set.sizeBytes())
	t.recency.Remove(cached.recency)
	delete(t.cache, cached.bucket)
	t.spare = cached.set
	t.recent[cached.bucket%minimumCachedBuckets] = nil
}

// ActiveRuns returns the identities inserted since the last Freeze, sorted by bucket.
func (t *Table) ActiveRuns() []Run {
	for _, cached := range t.cache {
		t.storeActiveRun(cached)
	}
	runs := make([]Run, 0, len(t.active))
	for _, bucket := range slices.Sorted(maps.Keys(t.active)) {
		runs = append(runs, Run{bucket, t.active[bucket]})
	}
	return runs
}

// Freeze returns ActiveRuns for the caller to store, and the storedEnd that holds once it has.
// The table keeps the runs until ReleaseFrozen, which must precede the next Freeze.
func (t *Table) Freeze() (runs []Run, storedEnd Bucket) {
	runs = t.ActiveRuns()
	if len(runs) > 0 {
		t.storedEnd = max(t.storedEnd, runs[len(runs)-1].Bucket+1)
	}
	t.frozen, t.active = t.active, map[Bucket][]byte{}
	for _, cached := range t.cache {
		cached.records = nil
	}
	t.dropIdleFilters()
	return runs, t.storedEnd
}

// ReleaseFrozen records that the Loader now returns the runs of the last Freeze.
func (t *Table) ReleaseFrozen() { t.frozen = nil }

// DropBefore forgets the active and cached identities of the buckets below end.
// Deleting the stored ones is the caller's task.
func (t *Table) DropBefore(end Bucket) {
	for bucket, cached := range t.cache {
		if bucket < end {
			t.evictBucket(cached)
		}
	}
	for number := range t.filters {
		if number < end.getSegment() {
			t.dropFilter(number)
		}
	}
	maps.DeleteFunc(t.active, func(bucket Bucket, _ []byte) bool { return bucket < end })
}
