package audit

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// indexingTime is how long the previous definition of a rank profile may serve the verifier's small collection.
const indexingTime = 2 * time.Second

// schemaChange is one PUT of a schema.
type schemaChange struct {
	request api.Schema
	answer  *schemaAnswer
}

func (c *schemaChange) definesWeight(weight float64) bool {
	for _, profile := range c.request.RankProfiles {
		if profile.Weights[history.FieldTotal] == weight {
			return true
		}
	}
	return false
}

// mayFollow reports whether the change can have produced the version shown, or a later one. Each change adds one field.
func (c *schemaChange) mayFollow(shown *schemaAnswer) bool {
	if c.answer.Version > 0 {
		return c.answer.Version >= shown.Version
	}
	return len(c.request.Fields) >= len(shown.Fields)
}

// checkProfile checks that a query's weight comes from a schema change that was not refused and,
// while the faults are constant, that the router had not shown a replacement for it indexingTime earlier.
func (a *auditor) checkProfile(r *read) {
	collection := a.collections[r.request.Collection]
	if collection == nil {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(collection.changes), func(change *schemaChange) bool {
		return change.answer.event.Start > r.End || change.answer.isRefusal() || !change.definesWeight(r.weight)
	})
	if !a.assert(Ranking, len(sources) > 0, r.Event, "the scores use the weight %v, which no schema change defined", r.weight) ||
		!slices.Contains(a.getExpectation(r.Start-indexingTime, r.End).Complete, r.Exchange.Region) {
		return
	}
	newest := &schemaAnswer{}
	for _, shown := range collection.reads {
		if shown.event.Exchange.Router == r.Exchange.Router && shown.event.End < r.Start-indexingTime && shown.Version > newest.Version {
			newest = shown
		}
	}
	isCurrent := slices.ContainsFunc(sources, func(change *schemaChange) bool { return change.mayFollow(newest) })
	a.assert(OutdatedProfile, isCurrent, r.Event, "the scores use the weight %v, which schema version %d had replaced", r.weight, newest.Version)
}
