package schema

import "slices"

// HasViewerCopy reports whether each region keeps a second copy of the collection for viewers' lookups.
// Queries read sets and weights only of viewers, and a rank profile marks a collection of items, which is too large to copy.
func (c *Collection) HasViewerCopy() bool {
	return len(c.Profiles) == 0 && slices.ContainsFunc(c.Fields, func(field Field) bool { return field.Type.HasSetRecord() })
}

// HasViewerCopy is that of the collection with the given id. It is false while a node of 0.3.0 may run.
func (c *Catalog) HasViewerCopy(id CollectionID) bool {
	collection := c.Collection(id)
	return collection != nil && c.HasOpFormat4() && collection.HasViewerCopy()
}
