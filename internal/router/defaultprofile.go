package router

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/server/request"
)

// A schema change that makes a new rank profile the default is in progress until that is indexed, or for maxIndexWait.
// Meanwhile a query that names no profile may still use the replaced default, instead of getting no hits.

// replacedDefaultLifetime leaves the schema a second to arrive.
const replacedDefaultLifetime = maxIndexWait - time.Second

type replacedDefault struct {
	profile   *schema.RankProfile
	successor schema.DefinitionID
	expiresAt time.Time
}

// replacedDefaults holds the last replaced default profile of each collection. Calls of recordCatalog must not overlap.
type replacedDefaults struct {
	catalog      *schema.Catalog
	byCollection [schema.MaxCollections]atomic.Pointer[replacedDefault]
}

// findImplicitProfile returns the profile of the queries that name none, or nil if they are invalid.
func findImplicitProfile(collection *schema.Collection) *schema.RankProfile {
	if len(collection.Profiles) == 0 {
		return &schema.RankProfile{}
	}
	return collection.FindDefaultProfile()
}

func (d *replacedDefaults) recordCatalog(catalog *schema.Catalog, now time.Time) {
	previousCatalog := cmp.Or(d.catalog, catalog)
	d.catalog = catalog
	for index := range catalog.Collections {
		previous, next := previousCatalog.Collection(schema.CollectionID(index)), catalog.Collection(schema.CollectionID(index))
		if previous == nil || next == nil || previous.ClearedVersion != next.ClearedVersion {
			d.byCollection[index].Store(nil)
		} else if replaced, successor := findImplicitProfile(previous), findImplicitProfile(next); replaced != nil && successor != nil &&
			replaced.Name != successor.Name && previous.FindProfile(successor.Name) == nil {
			d.byCollection[index].Store(&replacedDefault{replaced, successor.ID(), now.Add(replacedDefaultLifetime)})
		}
	}
}

// findFallback returns the definition that ranks query while a node has not indexed its own, or nil.
func (d *replacedDefaults) findFallback(query *request.Query, now time.Time) *schema.RankProfile {
	profile, replaced := &query.Plan.Profile, d.byCollection[query.Plan.Collection].Load()
	if query.UsesDefaultProfile && replaced != nil && replaced.successor == profile.ID() && now.Before(replaced.expiresAt) {
		return replaced.profile
	}
	return profile.Previous
}
