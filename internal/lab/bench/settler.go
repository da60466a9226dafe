package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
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
	visibility   workload.Visibility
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

// settleBatches settles the batches that were acknowledged by the given time. isProven is true if
// every replica is known to have them already.
func (s *settler) settleBatches(acknowledgedBy time.Time, isProven bool) {
	s.settleMutex.Lock()
	defer s.settleMutex.Unlock()
	for {
		s.mutex.Lock()
		first := s.head
		if first == nil || first.acknowledged.After(acknowledgedBy) {
			s.mutex.Unlock()
			return
		}
		s.head = first.next
		if !isProven {
			s.horizon = first.acknowledged
		}
		s.mutex.Unlock()
		s.history.RecordSettled(first.ops)
		first.ops = first.ops[:0]
		batches.Put(first)
	}
}

func (s *settler) settleContinuously(ctx context.Context) {
	for concurrency.Sleep(ctx, 10*time.Millisecond) {
		s.settleBatches(time.Now().Add(-settleDelay), false)
	}
}

// waitUntilSettled settles every acknowledged op, once the system reports or promises that all
// replicas have it. No request may be in flight.
func (s *session) waitUntilSettled(ctx context.Context) {
	start := time.Now()
	for time.Since(start) < stalenessLimit && !s.isLagBelow(ctx, time.Since(start)) {
		if !concurrency.Sleep(ctx, 200*time.Millisecond) {
			return
		}
	}
	s.settler.settleBatches(start, true)
}

func (s *session) isLagBelow(ctx context.Context, limit time.Duration) bool {
	reporter, ok := s.system.(LagReporter)
	if !ok {
		return false
	}
	lag, isKnown := reporter.ReadLag(ctx)
	return isKnown && lag < limit && !slices.ContainsFunc(s.listEndpoints(), func(endpoint int) bool { return !s.isAnswerLagBelow(endpoint, limit) })
}

// isAnswerLagBelow asks for a feed, because a router's top tier may lack eventual writes that every replica has.
func (s *session) isAnswerLagBelow(endpoint int, limit time.Duration) bool {
	connection := s.system.Connect(s.workload, endpoint)
	defer connection.Close()
	query, answer := s.workload.NewFeedQuery(0), new(checker.Answer)
	query.Deadline = offlineDeadline
	return connection.SendQuery(&query) == nil && connection.DecodeAnswer(&query, answer) == nil && answer.MaxLagMs+1 < convertToMs(limit)
}
