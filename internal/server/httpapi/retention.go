package httpapi

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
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
	if !s.Router.HasClockSample() {
		return retention.ComputeCutoff(time.Unix(0, 0))
	}
	return retention.ComputeCutoff(s.retentionClock.advance(s.Router.GetClusterTime()))
}

// checkRetentionClock refuses a definition that changes the retention of the collection name while the time that dates the change is in doubt.
func (s *Server) checkRetentionClock(name string, definition api.Schema) *api.Error {
	catalog := s.Router.Meta.Current().Catalog
	return checkRetentionChange(catalog.FindCollection(name), definition.Retention, s.Router.ReadClock())
}

// checkRetentionChange takes a nil current for a new collection.
func checkRetentionChange(current *schema.Collection, next *api.Retention, clock hlc.Reading) *api.Error {
	raisesMaxAge := func() bool { return current != nil && current.IsMaxAgeRaised(next) }
	switch {
	case next == nil:
	case clock.Level != hlc.LevelConfirmed:
		return api.Errorf(api.CodeNotReady, "a schema with retention needs the cluster's time, but the clocks of most storage machines have not agreed within %v yet", hlc.MaxSkew)
	case clock.Jump < 0 && current != nil && !current.HasRetention(next):
		return api.Errorf(api.CodeNotReady, "the cluster's clocks have jumped back by %v; retention can change once they return, or within an hour", -clock.Jump.Round(time.Second))
	case clock.Jump > 0 && raisesMaxAge() && next.MinCutoff.IsZero():
		// The cutoff before the jump would revive entities if the jump was a correction, and the one after it would discard some if it was a fault.
		cutoff := time.UnixMicro(current.Retention.ComputeCutoff(clock.Time)).UTC()
		return api.Errorf(api.CodeNotReady, `the cluster's clocks have jumped ahead by %v; to raise max_age, correct them or, if they are right, add "min_cutoff": %q to retention`,
			clock.Jump.Round(time.Second), cutoff.Format(time.RFC3339))
	}
	return nil
}

// getRetentionTime returns the time that dates a change of retention, once checkRetentionClock has accepted it.
func (s *Server) getRetentionTime() time.Time {
	safeTime, _ := s.Router.ReadClock().GetSafeTime()
	return safeTime
}

// hideExpired adds the filter of retention, which may be nil, to plan.
func (s *Server) hideExpired(plan *query.Plan, retention *schema.Retention) {
	if retention != nil {
		minimum := query.IntegerKey(s.computeCutoff(retention))
		plan.Filters = append(plan.Filters, query.Condition{Operator: query.OperatorRange, Field: retention.Field, Minimum: minimum, Maximum: math.MaxUint64})
	}
}
