package router

import (
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

// mailbox passes the outcomes of calls from the transport to the task of one
// request. It wakes that task once for a whole round of calls, unless an outcome is urgent.
type mailbox[T any] struct {
	task  *eventloop.Task // Set before the first call of a request.
	taken []T             // The result of the last takeOutcomes.

	mutex sync.Mutex
	// generation is written only by the request's task, which may read it without the mutex.
	generation    uint64
	outcomes      []T
	expectedCount int
	// hasOverlap is set once a call is sent while others are pending. The request may then
	// finish without some of them, so every outcome is urgent.
	hasOverlap bool
}

// expect announces callCount further outcomes.
func (m *mailbox[T]) expect(callCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasOverlap = m.hasOverlap || (callCount > 0 && m.expectedCount > 0)
	m.expectedCount += callCount
}

// expectDisjoint is expect for calls that replace none of those that are pending.
func (m *mailbox[T]) expectDisjoint(callCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expectedCount += callCount
}

// addOutcome lets the request's own task add an outcome that is not expected.
func (m *mailbox[T]) addOutcome(outcome T) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.outcomes = append(m.outcomes, outcome)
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
	task := m.task
	m.mutex.Unlock()
	if isUrgent {
		task.Wake()
	}
	return true
}

// wait is takeOutcomes after a wait that ends at deadline at the latest. It may return early with none.
func (m *mailbox[T]) wait(deadline time.Time) []T {
	m.task.Wait(deadline)
	return m.takeOutcomes()
}

// takeOutcomes returns the outcomes delivered since its last call, which are valid until the next.
func (m *mailbox[T]) takeOutcomes() []T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.taken, m.outcomes = m.outcomes, m.taken[:0]
	return m.taken
}

// reset ends the request, so that the outcomes of its remaining calls are dropped.
func (m *mailbox[T]) reset() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.generation++
	m.outcomes, m.expectedCount, m.hasOverlap = m.outcomes[:0], 0, false
}
