package index

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// isIndexingFuzzyFields reports whether a search of plan would have to read the texts of too many entities,
// because their segments are older than one of its fuzzy fields. The caller is within an epoch.
func (p *indexedProfile) isIndexingFuzzyFields(plan *query.Plan) bool {
	fields := plan.TextMatch.FuzzyFields
	return len(fields) > 0 && !plan.HasIDs && p.View().CountUnindexedEntries(fields) > maxReplacedEntities
}

func (x *Index) hasIndexedFuzzyFields(fields schema.FieldList) bool {
	return !slices.ContainsFunc(*x.profiles.Load(), func(profile *indexedProfile) bool { return profile.View().CountUnindexedEntries(fields) > 0 })
}

// estimateFuzzyGrowth returns about the memory that a further fuzzy field adds: its prefixes have up to as many postings as its words.
func (x *Index) estimateFuzzyGrowth() (sizeBytes int) {
	for _, profile := range *x.profiles.Load() {
		sizeBytes += profile.EstimateSize() * 3 / 4
	}
	return sizeBytes
}
