package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// Sets are written without being read, so their sizes are found by reading those of one op in setSampleBytes.
	setSampleBytes = 512 << 10
	// The sets of an entity are large from minLargeSetBytes. Reading them takes several times that much memory.
	minLargeSetBytes = 4 << 20
	// maxStoredSetBytes bounds the sets of an entity together with their hidden versions.
	maxStoredSetBytes = 2 * api.MaxEntitySetBytes
	// maxReadingBytes bounds the large sets that are read at once, unless there is a single read.
	maxReadingBytes   = 80 << 20
	maxPendingTargets = 64
	// measurementPauseFactor limits measuring to a quarter of a core.
	measurementPauseFactor = 3
)

// ErrTooManyLargeReads means that the sets of an entity are large, and other large sets are being read.
var ErrTooManyLargeReads = errors.New("too many reads of large sets are in progress")

// setSize is the size of the sets of one entity.
type setSize struct {
	storedBytes int
	// countedBytes is what api.MaxEntitySetBytes applies to. It omits hidden versions, of which clients have no control.
	countedBytes int
	// filters is nil unless a measurement has found at least api.MaxEntitySetBytes.
	filters elementFilters
}

// setSizes holds the stored size of the sets of each entity whose sets were large when they were last measured.
type setSizes struct {
	signal       chan struct{}
	readingBytes atomic.Int64
	largeCount   atomic.Int32 // The length of large.

	mutex   sync.Mutex // Guards the fields below.
	large   map[crdt.SeededHash]setSize
	pending map[crdt.SeededHash]entityReference
}

func newSetSizes() *setSizes {
	return &setSizes{
		signal: make(chan struct{}, 1),
		large:  map[crdt.SeededHash]setSize{}, pending: map[crdt.SeededHash]entityReference{},
	}
}

func (s *setSizes) hasLargeSets() bool { return s.largeCount.Load() > 0 }

// getSize returns 0 unless the entity's sets are known to be large.
func (s *setSizes) getSize(entity crdt.SeededHash) int { return s.getSizes(entity).storedBytes }

func (s *setSizes) getSizes(entity crdt.SeededHash) setSize {
	if !s.hasLargeSets() {
		return setSize{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.large[entity]
}

func (s *setSizes) recordSize(entity crdt.SeededHash, size setSize) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if size.storedBytes >= minLargeSetBytes {
		s.large[entity] = size
	} else {
		delete(s.large, entity)
	}
	s.largeCount.Store(int32(len(s.large)))
}

// observeSet records the size of one set that some scan has read, as a lower bound for its entity.
func (s *setSizes) observeSet(suffix []byte, set crdt.Set) {
	if len(set) < minLargeSetBytes {
		return
	}
	entity := crdt.ComputeSeededHash(suffix[:len(suffix)-1])
	if known := s.getSizes(entity); len(set) > known.storedBytes {
		if len(set) >= api.MaxEntitySetBytes { // A smaller set cannot reach the limit, so its reads skip this pass.
			known.countedBytes = max(known.countedBytes, len(set)-set.CountHiddenBytes())
		}
		s.recordSize(entity, setSize{len(set), known.countedBytes, known.filters})
	}
}

func (s *setSizes) requestMeasurement(target entityReference) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending) < maxPendingTargets {
		s.pending[crdt.ComputeSeededHash(target.key)] = target
		concurrency.TrySend(s.signal)
	}
}

func (s *setSizes) takePending() (pending map[crdt.SeededHash]entityReference) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending, s.pending = s.pending, map[crdt.SeededHash]entityReference{}
	return pending
}

// beginRead admits a read of the sets of an entity. Unless it fails, the caller calls endRead.
func (s *setSizes) beginRead(entity crdt.SeededHash) (endRead func(), err error) {
	sizeBytes := int64(s.getSize(entity))
	if sizeBytes == 0 {
		return func() {}, nil
	}
	endRead = func() { s.readingBytes.Add(-sizeBytes) }
	if s.readingBytes.Add(sizeBytes) > max(maxReadingBytes, sizeBytes) {
		endRead()
		return nil, ErrTooManyLargeReads
	}
	return endRead, nil
}

func (c collection) listSetFields() (fields []schema.FieldID) {
	for id := range c.Fields {
		if c.Fields[id].Type.HasSetRecord() {
			fields = append(fields, schema.FieldID(id))
		}
	}
	return fields
}

func (s *storeState) measurePendingSets() error {
	for entity, target := range s.setSizes.takePending() {
		start := time.Now()
		size, err := s.shards[shard.ForEntity(target.id, len(s.shards))].measureSets(&target)
		if err != nil {
			return s.recordFailure(err)
		}
		s.setSizes.recordSize(entity, size)
		if !concurrency.Sleep(s.backgroundContext, measurementPauseFactor*time.Since(start)) {
			break
		}
	}
	return nil
}

func (s *shardState) measureSets(target *entityReference) (size setSize, err error) {
	err = s.visitEntitySets(target, func(_ []byte, set crdt.Set) error {
		size.storedBytes += len(set)
		size.countedBytes += len(set) - set.CountHiddenBytes()
		return nil
	})
	if err != nil || size.storedBytes < api.MaxEntitySetBytes {
		return size, err
	}
	size.filters = elementFilters{}
	err = s.visitEntitySets(target, func(suffix []byte, set crdt.Set) (err error) {
		size.filters[schema.FieldID(suffix[len(suffix)-1])], err = newElementFilter(set)
		return err
	})
	return size, err
}

func (s *shardState) visitEntitySets(target *entityReference, visit func(suffix []byte, set crdt.Set) error) error {
	fields := target.listSetFields()
	if len(fields) == 0 {
		return nil
	}
	s.mutex.Lock()
	scan, err := s.openEntitySetScan(target.key, fields)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return scan.visitSets(visit)
}
