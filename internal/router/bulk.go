package router

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/server/request"
)

// A bulk query, such as a page of an export, has a long deadline and many hits or ids. It shares
// the event loop and the connections with feeds, which would otherwise wait behind hundreds of them.
const (
	minBulkDeadline = 4 * api.DefaultDeadline
	minBulkHits     = 200
	// maxBulkHits bounds the hits of the bulk queries in progress.
	maxBulkHits = 4000
	// maxBulkHoldTime is how long a query counts for that bound, so that a stalled one does not stop the others.
	maxBulkHoldTime       = api.DefaultDeadline / 2
	maxWaitingBulkQueries = 2048
	// bulkLimitTime is how long after a read with a shorter deadline the bound applies.
	bulkLimitTime = time.Minute
)

var errBulkOverload = api.Errorf(api.CodeOverloaded, "over %d queries for %d or more hits are waiting", maxWaitingBulkQueries, minBulkHits)

// bulkLimiter makes bulk queries wait for each other, in the order of their arrival. It is safe for concurrent use.
type bulkLimiter struct {
	hits         *semaphore.Weighted
	origin       time.Time
	activeUntil  atomic.Int64 // A duration since origin.
	waitingCount atomic.Int32
}

func newBulkLimiter() *bulkLimiter {
	return &bulkLimiter{hits: semaphore.NewWeighted(maxBulkHits), origin: time.Now()}
}

// AdmitBulkQuery delays a bulk query by up to half of its deadline, and admits any other at once.
// After a success the caller must call release once it has rendered the answer.
func (r *Router) AdmitBulkQuery(query *request.Query, caller Caller) (release func(), err *api.Error) {
	return r.bulk.admitQuery(int64(max(query.Limit, len(query.Plan.IDs))), query.Deadline, caller)
}

func (l *bulkLimiter) recordRead(deadline time.Duration, receivedAt time.Time) {
	if deadline < minBulkDeadline {
		l.activeUntil.Store(int64(receivedAt.Sub(l.origin) + bulkLimitTime))
	}
}

func (l *bulkLimiter) admitQuery(hitCount int64, deadline time.Duration, caller Caller) (release func(), err *api.Error) {
	if deadline < minBulkDeadline || hitCount < minBulkHits || int64(time.Since(l.origin)) >= l.activeUntil.Load() {
		return func() {}, nil
	}
	return l.acquireHits(min(hitCount, maxBulkHits), caller.ReceivedAt.Add(deadline/2), caller)
}

func (l *bulkLimiter) acquireHits(hitCount int64, waitDeadline time.Time, caller Caller) (release func(), err *api.Error) {
	defer l.waitingCount.Add(-1)
	if l.waitingCount.Add(1) > maxWaitingBulkQueries {
		return nil, errBulkOverload
	}
	isAcquired := l.hits.TryAcquire(hitCount)
	if !isAcquired {
		ctx, cancel := context.WithDeadline(context.Background(), waitDeadline)
		defer cancel()
		caller.Task.RunBlocking(func() { isAcquired = l.hits.Acquire(ctx, hitCount) == nil })
	}
	if !isAcquired {
		return func() {}, nil
	}
	timer := time.AfterFunc(maxBulkHoldTime, func() { l.hits.Release(hitCount) })
	return func() {
		if timer.Stop() {
			l.hits.Release(hitCount)
		}
	}, nil
}
