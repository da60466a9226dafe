package router

import (
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/concurrency"
)

// mailbox passes the outcomes of calls from the transport's goroutines to the goroutine of one
// request. It wakes that goroutine once for a whole round of calls, unless an outcome is urgent.
type mailbox[T any] struct {
	signal chan struct{}
	timer  *time.Timer
	taken  []T // The result of the last wait.

	mutex sync.Mutex
	// generation is written only by the request's goroutine, which may read it without the mutex.
	generation    uint64
	outcomes      []T
	expectedCount int
	// hasOverlap is set once a call is sent while others are pending. The request may then
	// finish without some of them, so every outcome is urgent.
	hasOverlap bool
}

func newMailbox[T any]() *mailbox[T] {
	m := &mailbox[T]{signal: make(chan struct{}, 1)}
	m.timer = time.AfterFunc(time.Hour, m.wake)
	m.timer.Stop()
	return m
}

func (m *mailbox[T]) wake() {
	concurrency.TrySend(m.signal)
}

// expect announces callCount further outcomes.
func (m *mailbox[T]) expect(callCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasOverlap = m.hasOverlap || (callCount > 0 && m.expectedCount > 0)
	m.expectedCount += callCount
}

// deliver returns false if the request of that generation has ended.
func (m *mailbox[T]) deliver(generation uint64, outcome T, isUrgent bool) bool {
	m.mutex.Lock()
	if generation != m.generation {
		m.mutex.Unlock()
		return false
	}
	m.outcomes = append(m.outcomes, outcome)
	m.expectedCount--
	isUrgent = isUrgent || m.hasOverlap || m.expectedCount == 0
	m.mutex.Unlock()
	if isUrgent {
		m.wake()
	}
	return true
}

// wait returns the outcomes delivered so far, which are valid until the next wait.
// It returns after timeout at the latest, and may return early with none.
func (m *mailbox[T]) wait(timeout time.Duration) []T {
	m.timer.Reset(timeout)
	<-m.signal
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.taken, m.outcomes = m.outcomes, m.taken[:0]
	return m.taken
}

// reset ends the request, so that the outcomes of its remaining calls are dropped.
func (m *mailbox[T]) reset() {
	m.timer.Stop()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.generation++
	m.outcomes, m.expectedCount, m.hasOverlap = m.outcomes[:0], 0, false
}
