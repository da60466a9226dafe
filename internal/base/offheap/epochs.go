package offheap

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Epoch is a value of the counter of Epochs.
type Epoch uint64

// Epochs tells when no reader can still use memory that was unlinked from a shared structure.
// Readers never wait. The zero value is ready.
type Epochs struct {
	current atomic.Uint64
	readers [2]atomic.Int64 // By epoch parity. Invariant: every reader is in epoch current or current-1.

	mutex    sync.Mutex
	deferred []deferredRelease // In ascending epoch order. Guarded by mutex.
}

type deferredRelease struct {
	epoch   Epoch
	release func()
}

// Enter starts a read. The caller passes the result to Exit.
func (e *Epochs) Enter() Epoch {
	for {
		epoch := e.current.Load()
		e.readers[epoch%2].Add(1)
		if e.current.Load() == epoch {
			return Epoch(epoch)
		}
		e.readers[epoch%2].Add(-1)
	}
}

// Exit ends a read.
func (e *Epochs) Exit(epoch Epoch) { e.readers[epoch%2].Add(-1) }

// Current returns the epoch to record for memory that has just been unlinked.
func (e *Epochs) Current() Epoch { return Epoch(e.current.Load()) }

// HasDrained reports whether every reader that entered in or before epoch has exited.
func (e *Epochs) HasDrained(epoch Epoch) bool {
	for {
		current := e.current.Load()
		if current >= uint64(epoch)+2 {
			return true
		}
		if e.readers[(current+1)%2].Load() != 0 {
			return false
		}
		e.current.CompareAndSwap(current, current+1)
	}
}

// Defer has release called by Collect or Drain once all current readers have exited.
func (e *Epochs) Defer(release func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.deferred = append(e.deferred, deferredRelease{e.Current(), release})
}

// Collect calls the deferred functions that are due.
func (e *Epochs) Collect() {
	e.mutex.Lock()
	dueCount := 0
	for dueCount < len(e.deferred) && e.HasDrained(e.deferred[dueCount].epoch) {
		dueCount++
	}
	due := slices.Clone(e.deferred[:dueCount])
	e.deferred = slices.Delete(e.deferred, 0, dueCount)
	e.mutex.Unlock()
	for _, deferred := range due {
		deferred.release()
	}
}

// Drain waits until all current readers have exited, and calls the functions deferred so far.
func (e *Epochs) Drain() {
	for epoch := e.Current(); !e.HasDrained(epoch); {
		time.Sleep(time.Millisecond)
	}
	e.Collect()
}
