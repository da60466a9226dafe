package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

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
	// maxReadingBytes bounds the large sets that are read at once, unless there is a single read.
	maxReadingBytes   = 80 << 20
	maxPendingTargets = 64
	// measurementPauseFactor limits measuring to a quarter of a core.
	measurementPauseFactor = 3
)

// ErrTooManyLargeReads means that the sets of an entity are large, and other large sets are being read.
var ErrTooManyLargeReads = errors.New("too many reads of large sets are in progress")

// setSizes holds the stored size of the sets of each entity whose sets were large when they were last measured.
type setSizes struct {
	signal       chan struct{}
	readingBytes atomic.Int64
	largeCount   atomic.Int32 // The length of large.

	mutex   sync.Mutex // Guards the fields below.
	large   map[crdt.SeededHash]int
	pending map[crdt.SeededHash]entityReference
}

func newSetSizes() *setSizes {
	return &setSizes{
		signal: make(chan struct{}, 1),
		large:  map[crdt.SeededHash]int{}, pending: map[crdt.SeededHash]entityReference{},
	}
}

func (s *setSizes) hasLargeSets() bool { return s.largeCount.Load() > 0 }

// getSize returns 0 unless the entity's sets are known to be large.
func (s *setSizes) getSize(entity crdt.SeededHash) int {
	if !s.hasLargeSets() {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.large[entity]
}

func (s *setSizes) recordSize(entity crdt.SeededHash, sizeBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sizeBytes >= minLargeSetBytes {
		s.large[entity] = sizeBytes
	} else {
		delete(s.large, entity)
	}
	s.largeCount.Store(int32(len(s.large)))
}

// observeSet records the size of one set that some scan has read, as a lower bound for its entity.
func (s *setSizes) observeSet(suffix []byte, sizeBytes int) {
	if sizeBytes >= minLargeSetBytes {
		entity := crdt.ComputeSeededHash(suffix[:len(suffix)-1])
		s.recordSize(entity, max(sizeBytes, s.getSize(entity)))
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
		if c.Fields[id].Type == schema.TypeSet {
			fields = append(fields, schema.FieldID(id))
		}
	}
	return fields
}

func (s *Store) measurePendingSets() error {
	for entity, target := range s.setSizes.takePending() {
		start := time.Now()
		sizeBytes, err := s.shards[shard.ForEntity(target.id, len(s.shards))].measureSets(&target)
		if err != nil {
			return s.recordFailure(err)
		}
		s.setSizes.recordSize(entity, sizeBytes)
		if !concurrency.Sleep(s.backgroundContext, measurementPauseFactor*time.Since(start)) {
			break
		}
	}
	return nil
}

func (s *shardState) measureSets(target *entityReference) (sizeBytes int, err error) {
	fields := target.listSetFields()
	if len(fields) == 0 {
		return 0, nil
	}
	s.mutex.Lock()
	scan, err := s.openEntitySetScan(target.key, fields)
	s.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	err = scan.visitSets(func(_ []byte, set crdt.Set) error {
		sizeBytes += len(set)
		return nil
	})
	return sizeBytes, err
}
