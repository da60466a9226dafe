package router

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/router/routing"
)

const (
	slowQueryInterval = time.Second // The shortest time between two log records.
	maxLoggedCalls    = 4
)

// slowQueryLog limits the rate of the slow-query log.
type slowQueryLog struct {
	mutex           sync.Mutex
	lastRecord      time.Time
	suppressedCount int
}

// allowRecord reports whether a slow query is logged, and how many were not since the last one.
func (l *slowQueryLog) allowRecord(now time.Time) (suppressedCount int, isAllowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.lastRecord) < slowQueryInterval {
		l.suppressedCount++
		return 0, false
	}
	suppressedCount, l.suppressedCount, l.lastRecord = l.suppressedCount, 0, now
	return suppressedCount, true
}

// logIfSlow logs the shape of a slow query and its slowest calls. It omits ids, keywords and search text.
func (r *Router) logIfSlow(answer *Answer, took time.Duration, requestID []byte) {
	if r.SlowQueryThreshold == 0 || took < r.SlowQueryThreshold {
		return
	}
	suppressedCount, isAllowed := r.slowQueries.allowRecord(time.Now())
	if !isAllowed {
		return
	}
	calls, tookMS := answer.TraceCalls(), routing.ToMilliseconds(took)
	slices.SortStableFunc(calls, func(a, b api.CallTrace) int { // An unanswered call has no TookMS.
		return cmp.Compare(cmp.Or(b.TookMS, tookMS-b.SentMS), cmp.Or(a.TookMS, tookMS-a.SentMS))
	})
	query := answer.query
	// A blocked log must not delay the answer.
	go r.Logger.Warn("slow query", "request_id", string(requestID),
		"collection", r.Meta.Current().Catalog.Collections[query.Plan.Collection].Name, "rank_profile", query.Plan.Profile.Name,
		"took_ms", tookMS, "deadline_ms", query.Deadline.Milliseconds(), "limit", query.Limit,
		"sources", len(query.Plan.Sources), "filters", len(query.Plan.Filters), "text_bytes", len(query.Plan.Text),
		"missing_shards", answer.Missing.Len(), "reasons", slices.Collect(answer.Reasons.Names),
		"calls", len(calls), "slowest_calls", calls[:min(len(calls), maxLoggedCalls)], "suppressed", suppressedCount)
}
