package httpapi

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// retentionClock keeps the cutoffs of a router from moving back when its estimate of the cluster's time does.
type retentionClock struct{ highestUnixMillis atomic.Int64 }

// advance returns the highest estimate so far. One that is ahead by more than clocks can differ was wrong, and would hide entities for long.
func (c *retentionClock) advance(estimate time.Time) time.Time {
	for next := estimate.UnixMilli(); ; {
		highest := c.highestUnixMillis.Load()
		if next <= highest && highest-next <= 2*hlc.MaxSkew.Milliseconds() {
			return time.UnixMilli(highest)
		}
		if c.highestUnixMillis.CompareAndSwap(highest, next) {
			return time.UnixMilli(next)
		}
	}
}

// computeCutoff returns the present cutoff of retention. One answer uses one cutoff for all of its shards.
func (s *Server) computeCutoff(retention *schema.Retention) (unixMicros int64) {
	return retention.ComputeCutoff(s.retentionClock.advance(s.Router.GetClusterTime()))
}

// hideExpired adds the filter of retention, which may be nil, to plan.
func (s *Server) hideExpired(plan *query.Plan, retention *schema.Retention) {
	if retention != nil {
		minimum := query.IntegerKey(s.computeCutoff(retention))
		plan.Filters = append(plan.Filters, query.Condition{Operator: query.OperatorRange, Field: retention.Field, Minimum: minimum, Maximum: math.MaxUint64})
	}
}
