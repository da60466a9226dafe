package schema

import (
	"maps"
	"slices"

	"github.com/feeddb/feeddb/api"
)

// HasOpFormat3 reports whether every member runs version 0.3.0 or later.
func (c *Catalog) HasOpFormat3() bool { return c.OpFormat >= 3 }

// HasOpFormat4 reports whether every member runs version 0.4.0 or later. It never becomes false again: from then on
// the transport refuses nodes of version 0.3.0. A message or op that such a node cannot decode may be sent only if it is true.
func (c *Catalog) HasOpFormat4() bool { return c.OpFormat >= 4 }

// RequireUpgradedNodes returns an *api.Error that names feature while some node may run version 0.1.0.
// Such a node ignores the keys of a schema that it does not know, also as the leader. None can join once this returns nil.
func (c *Catalog) RequireUpgradedNodes(feature string) error {
	if c.HasProvisionalStamps() {
		return nil
	}
	return api.Errorf(api.CodeSchemaConflict, "%s is available only once every node of the cluster is upgraded from 0.1.0; nothing was changed", feature)
}

// CheckFeatures is RequireUpgradedNodes for the keys of definition that would make version 0.1.0 give wrong answers.
func (c *Catalog) CheckFeatures(definition api.Schema) error {
	if definition.Retention != nil {
		return c.RequireUpgradedNodes("retention")
	}
	for _, name := range slices.Sorted(maps.Keys(definition.Fields)) {
		if definition.Fields[name].HalfLife != "" {
			return c.RequireUpgradedNodes("fields." + name + ".half_life")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(definition.RankProfiles)) {
		if definition.RankProfiles[name].DivideBy != nil {
			return c.RequireUpgradedNodes("rank_profiles." + name + ".divide_by")
		}
	}
	return nil
}

// CheckDefaultProfile is RequireUpgradedNodes for a definition of the named collection that has several rank profiles and a default.
// A leader of version 0.1.0 would drop that default, and queries that name no profile would then fail.
func (c *Catalog) CheckDefaultProfile(name string, definition api.Schema) error {
	defaultName := definition.DefaultRankProfile
	if current := c.FindCollection(name); defaultName == "" && current != nil && current.FindDefaultProfile() != nil {
		defaultName = current.FindDefaultProfile().Name
	}
	if _, hasDefault := definition.RankProfiles[defaultName]; hasDefault && len(definition.RankProfiles) > 1 {
		return c.RequireUpgradedNodes("a default among several rank profiles")
	}
	return nil
}
