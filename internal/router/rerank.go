package router

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/rerank"
	"github.com/feeddb/feeddb/internal/router/reranking"
)

const (
	// maxInlineRerankTime is the highest estimated cost of a rerank that runs on the event loop, and to its end.
	// A larger one leaves the loop, waits for a slot, and stops at the deadline.
	maxInlineRerankTime = 250 * time.Microsecond
	maxWaitingReranks   = 256
)

var (
	errRerankOverload = api.Errorf(api.CodeOverloaded, `the router has more large reranks in progress than it can finish in time; retry, lower "candidates" or shorten "expression"`)
	errRerankTimeout  = api.Errorf(api.CodeTimeout, `the rerank did not finish within the deadline; raise "deadline_ms", lower "candidates" or shorten "expression"`)
)

// rerankLimiter lets large reranks use a quarter of the processors, or one. It is safe for concurrent use.
type rerankLimiter struct {
	slots        *semaphore.Weighted
	waitingCount atomic.Int32
}

func newRerankLimiter() *rerankLimiter {
	return &rerankLimiter{slots: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1)))}
}

// acquireSlot reports whether the caller has a slot, which it must release, by waitDeadline.
func (l *rerankLimiter) acquireSlot(waitDeadline time.Time) bool {
	if l.slots.TryAcquire(1) {
		return true
	}
	defer l.waitingCount.Add(-1)
	ctx, cancel := context.WithDeadline(context.Background(), waitDeadline)
	defer cancel()
	return l.waitingCount.Add(1) <= maxWaitingReranks && l.slots.Acquire(ctx, 1) == nil
}

// rerankHits replaces the hits of the answer, which are candidates, with the page. It sets Refusal if it cannot.
func (a *Answer) rerankHits(deadline time.Time) {
	spec := &a.query.Rerank
	cost := time.Duration(spec.EstimateNanoseconds(len(a.Hits)) + reranking.EstimateRenderNanoseconds(spec, a.Hits))
	if cost <= maxInlineRerankTime {
		a.runRerank(spec, nil)
		return
	}
	a.mailbox.task.RunBlocking(func() {
		limiter := a.router.reranks
		if !limiter.acquireSlot(deadline.Add(-cost)) {
			a.Refusal = errRerankOverload
			return
		}
		defer limiter.slots.Release(1)
		a.runRerank(spec, func() bool {
			concurrency.Yield()
			return time.Now().Before(deadline)
		})
	})
	if a.Refusal != nil {
		a.router.metrics.unfinishedReranks.Add(1)
	}
}

func (a *Answer) runRerank(spec *rerank.Request, yield func() bool) {
	page, err := a.reranker.Rerank(spec, &a.rankedPlan, a.Hits, yield)
	switch err {
	case nil:
		if a.rankedPlan.Diagnosis.IsSet {
			a.recordRerankValues()
		}
		a.Hits, a.DiscardedHits = append(a.Hits[:0], page...), a.reranker.Discarded()
	case query.ErrDeadlineExceeded:
		a.Refusal = errRerankTimeout
	default:
		a.Refusal = api.Errorf(api.CodeInternal, "%v", err)
	}
}
