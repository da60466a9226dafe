package bench

import (
	"context"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/checker"
	"github.com/feeddb/feeddb/internal/concurrency"
	"github.com/feeddb/feeddb/internal/workload"
)

const (
	// stalenessLimit is how far behind a shard may be without being reported stale.
	stalenessLimit = 5 * time.Second
	// settleDelay leaves 500 ms between sending a query and checking its answer.
	settleDelay = stalenessLimit + 500*time.Millisecond
)

// batch is a pooled buffer of ops.
type batch struct {
	ops          []workload.Op
	acknowledged time.Time
	next         *batch
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// settler marks ops as settled in the history, settleDelay after their acknowledgement.
type settler struct {
	history *checker.History
	// settleMutex is held while ops are being settled.
	settleMutex sync.Mutex

	mutex      sync.Mutex
	head, tail *batch // In the order of acknowledgement.
	// horizon is at least the acknowledgement time of every settled op.
	horizon time.Time
}

// addBatch takes ownership of a batch that has just been acknowledged.
func (s *settler) addBatch(added *batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added.acknowledged, added.next = time.Now(), nil
	if s.head == nil {
		s.head = added
	} else {
		s.tail.next = added
	}
	s.tail = added
}

// hasSettledSince reports whether an op is settled that a query sent at the given time need not see.
func (s *settler) hasSettledSince(sent time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return sent.Sub(s.horizon) < stalenessLimit
}

// settleDueBatches settles the batches whose delay has passed, and reports whether others remain.
func (s *settler) settleDueBatches() (hasMore bool) {
	s.settleMutex.Lock()
	defer s.settleMutex.Unlock()
	for {
		s.mutex.Lock()
		first := s.head
		if first == nil || time.Since(first.acknowledged) < settleDelay {
			s.mutex.Unlock()
			return first != nil
		}
		s.head, s.horizon = first.next, first.acknowledged
		s.mutex.Unlock()
		s.history.RecordSettled(first.ops)
		first.ops = first.ops[:0]
		batches.Put(first)
	}
}

const settleInterval = 10 * time.Millisecond

func (s *settler) settleContinuously(ctx context.Context) {
	for concurrency.Sleep(ctx, settleInterval) {
		s.settleDueBatches()
	}
}

// waitUntilSettled returns once every acknowledged op is settled, or ctx is done.
func (s *settler) waitUntilSettled(ctx context.Context) {
	for s.settleDueBatches() && concurrency.Sleep(ctx, settleInterval) {
	}
}
