package router

import (
	"cmp"
	"slices"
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

// isInEffect reports whether r, which may be nil, is still the fallback of successor.
func (r *replacedDefault) isInEffect(successor *schema.RankProfile, now time.Time) bool {
	return r != nil && r.successor == successor.ID() && now.Before(r.expiresAt)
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
			continue
		}
		replaced, successor := findImplicitProfile(previous), findImplicitProfile(next)
		isReplaced := replaced != nil && successor != nil && replaced.Name != successor.Name
		if isReplaced && previous.FindProfile(successor.Name) == nil {
			d.byCollection[index].Store(&replacedDefault{replaced, successor.ID(), now.Add(replacedDefaultLifetime)})
		}
	}
}

// findFallback returns the definition that ranks query while a node has not indexed its own, or nil.
func (d *replacedDefaults) findFallback(query *request.Query, now time.Time) *schema.RankProfile {
	profile, replaced := &query.Plan.Profile, d.byCollection[query.Plan.Collection].Load()
	if query.UsesDefaultProfile && replaced.isInEffect(profile, now) {
		return replaced.profile
	}
	return profile.Previous
}

// listAddedProfiles returns the profiles that collection has and replaced lacks. It includes a default
// whose own change may be in progress, because no change may be acknowledged while queries use the replaced default.
func (d *replacedDefaults) listAddedProfiles(replaced, collection *schema.Collection, now time.Time) []schema.RankProfile {
	added := slices.DeleteFunc(slices.Clone(collection.Profiles), func(profile schema.RankProfile) bool { return replaced.FindProfile(profile.Name) != nil })
	if len(collection.Profiles) == 0 && len(replaced.Profiles) > 0 {
		added = append(added, *findImplicitProfile(collection))
	}
	profile, pending := findImplicitProfile(collection), d.byCollection[collection.ID].Load()
	if profile != nil && pending.isInEffect(profile, now) {
		added = append(added, *profile)
	}
	return added
}
