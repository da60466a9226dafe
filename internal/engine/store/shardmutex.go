package store

import (
	"bytes"
	"sync"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// minUnlockedBytes is the size of the values from which work on them is worth a call of runUnlocked.
const minUnlockedBytes = 64 << 10

// shardMutex is a mutex whose holder can let readers of other entities in during long work on one entity.
type shardMutex struct {
	mutex   sync.Mutex // Guards the fields below.
	busyKey []byte     // The key of that entity during runUnlocked, otherwise nil.
	resumed chan struct{}
}

// Lock acquires the mutex for any purpose.
func (m *shardMutex) Lock() {
	m.mutex.Lock()
	for m.busyKey != nil {
		m.waitForHolder()
	}
}

// lockToRead acquires the mutex only to read identities, and the entity with entityKey if that is not nil.
func (m *shardMutex) lockToRead(entityKey []byte) {
	m.mutex.Lock()
	for m.busyKey != nil && bytes.Equal(m.busyKey, entityKey) {
		m.waitForHolder()
	}
}

// TryLock is lockToRead(nil), but does not wait.
func (m *shardMutex) TryLock() bool { return m.mutex.TryLock() }

func (m *shardMutex) Unlock() { m.mutex.Unlock() }

func (m *shardMutex) waitForHolder() {
	resumed := m.resumed
	m.mutex.Unlock()
	<-resumed
	m.mutex.Lock()
}

// runUnlocked runs work while callers of lockToRead may hold the shard's mutex, which the caller holds.
// They may drain the queue, so work must use neither the write buffer nor s.scratch. Earlier pointers into scratch stay valid.
func (s *shardState) runUnlocked(target *entityReference, work func()) {
	m := &s.mutex
	if m.busyKey != nil { // The caller is such a reader itself.
		work()
		return
	}
	scratch := s.scratch
	s.scratch, m.busyKey, m.resumed = new(applyScratch), target.key, make(chan struct{})
	m.mutex.Unlock()
	if s.store.options.whileUnlocked != nil {
		s.store.options.whileUnlocked()
	}
	work()
	m.mutex.Lock()
	s.scratch, m.busyKey = scratch, nil
	close(m.resumed)
}

// runUnlockedIfLarge calls work on sizeBytes of values, under the rules of runUnlocked.
func (s *shardState) runUnlockedIfLarge(target *entityReference, sizeBytes int, work func()) {
	if sizeBytes < minUnlockedBytes {
		work()
	} else {
		s.runUnlocked(target, work)
	}
}

// yieldToReaders separates two steps of long work on target.
func (s *shardState) yieldToReaders(target *entityReference) {
	s.drainQueue()
	s.runUnlocked(target, concurrency.Yield)
}
