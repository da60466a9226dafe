package schema

import (
	"slices"
)

// DefinitionID identifies one definition of a rank profile within its collection.
type DefinitionID struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"`
}

// ID returns the identifier of the definition.
func (p *RankProfile) ID() DefinitionID { return DefinitionID{p.Name, p.Version} }

// ListPendingDefinitions returns the current definitions that fewer nodes have indexed than their Previous.
// If any node has that, the silentNodeCount nodes whose indexes are unknown count as having only that.
func (c *Collection) ListPendingDefinitions(indexedNodeCounts map[DefinitionID]int, silentNodeCount int) (pending []DefinitionID) {
	for _, profile := range c.Profiles {
		if profile.Previous == nil {
			continue
		}
		if previousCount := indexedNodeCounts[profile.Previous.ID()]; previousCount > 0 && indexedNodeCounts[profile.ID()] < previousCount+silentNodeCount {
			pending = append(pending, profile.ID())
		}
	}
	return pending
}

// AppendUncheckedDefinitions adds to pending, which ListPendingDefinitions returned for checkedVersion, the definitions
// that concurrent changes have introduced since. A checkedVersion of 0 means that no version was checked.
func (c *Collection) AppendUncheckedDefinitions(pending []DefinitionID, checkedVersion uint64) []DefinitionID {
	for _, profile := range c.Profiles {
		if checkedVersion != 0 && profile.Version > checkedVersion && profile.Previous != nil {
			pending = append(pending, profile.ID())
		}
	}
	return pending
}

// SkipPendingDefinitions modifies c, which Evolve has just derived from replaced. A profile that replaces
// a pending definition inherits that definition's Previous, so that queries still have an index to fall back on.
func (c *Collection) SkipPendingDefinitions(replaced *Collection, pending []DefinitionID) {
	for index := range c.Profiles {
		profile := &c.Profiles[index]
		if profile.Previous != nil && profile.Version > replaced.Version && slices.Contains(pending, profile.Previous.ID()) {
			profile.Previous = replaced.FindProfile(profile.Name).Previous
		}
	}
}
