package schema

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/api"
)

// RetentionChangeDelay is how long the previous max_age still applies after a change. It covers the delivery of
// the new schema, during which a router with the old one advances its cutoff.
const RetentionChangeDelay = time.Second

// Retention hides the entities whose Field is absent or precedes a cutoff. Times are Unix microseconds.
type Retention struct {
	Field  FieldID       `json:"field"`
	MaxAge time.Duration `json:"max_age_ns"`
	// MinCutoff is the cutoff at ChangedAt under the earlier definitions, or math.MinInt64.
	MinCutoff int64 `json:"min_cutoff_us"`
	ChangedAt int64 `json:"changed_at_us"`
	// PreviousMaxAge, if not 0, advances the cutoff until RetentionChangeDelay after ChangedAt.
	PreviousMaxAge time.Duration `json:"previous_max_age_ns,omitempty"`
}

// ComputeCutoff returns the lowest value of Field that is visible at now. It never falls as now rises, or from
// one version of the collection to the next. It is math.MinInt64 for a nil Retention.
func (r *Retention) ComputeCutoff(now time.Time) (unixMicros int64) {
	if r == nil {
		return math.MinInt64
	}
	cutoff := max(r.MinCutoff, now.UnixMicro()-r.MaxAge.Microseconds())
	if r.PreviousMaxAge != 0 {
		cutoff = max(cutoff, min(now.UnixMicro(), r.getPreviousEnd())-r.PreviousMaxAge.Microseconds())
	}
	return cutoff
}

// GetChangedAt returns ChangedAt, or 0 for a nil Retention.
func (r *Retention) GetChangedAt() int64 {
	if r == nil {
		return 0
	}
	return r.ChangedAt
}

func (r *Retention) getPreviousEnd() int64 { return r.ChangedAt + RetentionChangeDelay.Microseconds() }

// IsExpired reports whether an entity whose retention field has value is hidden at cutoff.
func IsExpired(value Value, cutoff int64) bool { return value.IsAbsent() || value.Int64() < cutoff }

// HidesValues is IsExpired for the values of an entity, indexed by FieldID. A nil Retention hides nothing.
func (r *Retention) HidesValues(values []Value, cutoff int64) bool {
	return r != nil && (int(r.Field) >= len(values) || IsExpired(values[r.Field], cutoff))
}

// setRetention shares the Retention of current if definition changes nothing. Otherwise DateRetention must follow.
func (c *Collection) setRetention(definition *api.Retention, current *Collection) error {
	existing := current.Retention
	if definition == nil && existing != nil {
		return api.Errorf(api.CodeSchemaConflict, "retention is absent, but collection %q has one, which cannot be removed; include it, and raise max_age to keep entities longer", c.Name)
	}
	if definition == nil {
		return nil
	}
	field, found := c.FindField(definition.Field)
	if !found || c.Fields[field].Type != TypeTimestamp {
		return newSchemaError("retention.field is %.80q, which is not a timestamp field", definition.Field)
	}
	maxAge, err := parseDuration("retention.max_age", definition.MaxAge)
	if err != nil {
		return err
	}
	c.Retention = &Retention{Field: field, MaxAge: maxAge, MinCutoff: math.MinInt64}
	if !definition.MinCutoff.IsZero() {
		c.Retention.MinCutoff = definition.MinCutoff.UnixMicro()
	}
	switch {
	case existing == nil:
	case existing.Field != field:
		return api.Errorf(api.CodeSchemaConflict, "retention.field cannot change from %q to %q", c.Fields[existing.Field].Name, definition.Field)
	case existing.MaxAge == maxAge && existing.MinCutoff >= c.Retention.MinCutoff:
		c.Retention = existing
	}
	return nil
}

// HasRetention reports whether definition leaves the retention of c as it is.
func (c *Collection) HasRetention(definition *api.Retention) bool {
	next := *c
	return next.setRetention(definition, c) == nil && next.Retention == c.Retention
}

// IsMaxAgeRaised reports whether definition is valid, and has a higher max_age than the retention of c.
func (c *Collection) IsMaxAgeRaised(definition *api.Retention) bool {
	next := *c
	return c.Retention != nil && next.setRetention(definition, c) == nil && next.Retention.MaxAge > c.Retention.MaxAge
}

// DateRetention modifies c, which Evolve has just derived from replaced, so that a changed retention
// continues from the cutoff that replaced has at now. replaced is nil for a new collection.
func (c *Collection) DateRetention(replaced *Collection, now time.Time) error {
	var previous *Retention
	if replaced != nil {
		previous = replaced.Retention
	}
	next := c.Retention
	if next == previous {
		return nil
	}
	if next.MinCutoff > now.UnixMicro() {
		return newSchemaError("retention.min_cutoff is %s, which is in the future", time.UnixMicro(next.MinCutoff).UTC().Format(time.RFC3339))
	}
	next.ChangedAt, next.MinCutoff = now.UnixMicro(), max(next.MinCutoff, previous.ComputeCutoff(now))
	if previous == nil {
		return nil
	}
	next.ChangedAt, next.PreviousMaxAge = max(next.ChangedAt, previous.ChangedAt), previous.MaxAge
	if previous.PreviousMaxAge != 0 && now.UnixMicro() < previous.getPreviousEnd() {
		next.PreviousMaxAge = min(previous.MaxAge, previous.PreviousMaxAge)
	}
	return nil
}

func (c *Collection) describeRetention() *api.Retention {
	if c.Retention == nil {
		return nil
	}
	return &api.Retention{Field: c.Fields[c.Retention.Field].Name, MaxAge: formatDuration(c.Retention.MaxAge)}
}
