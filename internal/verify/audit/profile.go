package audit

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/verify/history"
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

// mayFollow reports whether the change can be the accepted one or take effect after it. Each change adds one field.
func (c *schemaChange) mayFollow(accepted *schemaAnswer) bool {
	return c.answer.Version >= accepted.Version || len(c.request.Fields) > len(accepted.Fields)
}

// checkProfile checks that a query's weight comes from a schema change that was not refused and,
// with no fault, has not been replaced for longer than indexingTime.
func (a *auditor) checkProfile(r *read) {
	collection := a.collections[r.request.Collection]
	if collection == nil {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(collection.changes), func(change *schemaChange) bool {
		return change.answer.event.Start > r.End || change.answer.isRefusal() || !change.definesWeight(r.weight)
	})
	if !a.assert(Ranking, len(sources) > 0, r.Event, "the scores use the weight %v, which no schema change defined", r.weight) ||
		!a.isHealthy(r.Exchange.Region, r.Start-indexingTime, r.End) {
		return
	}
	newest := &schemaAnswer{}
	for _, accepted := range collection.accepted {
		if accepted.event.End < r.Start-indexingTime && accepted.Version > newest.Version {
			newest = accepted
		}
	}
	isCurrent := slices.ContainsFunc(sources, func(change *schemaChange) bool { return change.mayFollow(newest) })
	a.assert(OutdatedProfile, isCurrent, r.Event, "the scores use the weight %v, which schema version %d had replaced", r.weight, newest.Version)
}
