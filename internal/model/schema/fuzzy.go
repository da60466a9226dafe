package schema

import (
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/api"
)

// FieldList holds distinct fields in ascending order.
type FieldList []FieldID

// Contains reports whether the list has field.
func (l FieldList) Contains(field FieldID) bool { return slices.Contains(l, field) }

// ContainsAll reports whether the list has every field of other.
func (l FieldList) ContainsAll(other FieldList) bool {
	return !slices.ContainsFunc(other, func(field FieldID) bool { return !l.Contains(field) })
}

// NewFuzzyDefinitionID returns the id by which a node reports that it has indexed fields for prefixes and typos. No rank profile has that name.
func NewFuzzyDefinitionID(fields FieldList) DefinitionID {
	return DefinitionID{Name: fmt.Sprint("fuzzy ", fields)}
}

// setFuzzyFields follows addFields. A field can become fuzzy, and stop being so, at any time.
func (c *Collection) setFuzzyFields(definitions map[string]api.Field) error {
	for id, field := range c.Fields {
		if !definitions[field.Name].Fuzzy {
			continue
		}
		if field.Type != TypeText {
			return newSchemaError("fields.%s.fuzzy is true, but only a text field can be fuzzy, not a %s field", field.Name, field.Type)
		}
		c.FuzzyFields = append(c.FuzzyFields, FieldID(id))
	}
	return nil
}

// checkFuzzyFields refuses them while a node of version 0.3.0 could drop them from the catalog.
func (c *Catalog) checkFuzzyFields(next *Collection) error {
	if len(next.FuzzyFields) > 0 && !c.HasOpFormat4() {
		return newSchemaError("fields.%s.fuzzy is true, which needs version 0.4.0 on every node; finish the upgrade first", next.Fields[next.FuzzyFields[0]].Name)
	}
	return nil
}
