package operation

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// WritesWeights reports whether the change has a weights.Write as its Bytes.
func (c *Change) WritesWeights() bool { return c.Kind == KindAdd && weights.IsWrite(c.Bytes) }

// IncrementsWeights reports whether the change adds to keys of a weights field.
func (c *Change) IncrementsWeights() bool {
	return c.WritesWeights() && weights.Write(c.Bytes).Kind() == weights.KindIncrement
}

// incrementsWeights is right for an abridged op too, because an increment sorts first among the writes of its field.
func (o *Op) incrementsWeights() bool {
	for index := range o.Changes {
		if o.Changes[index].IncrementsWeights() {
			return true
		}
	}
	return false
}

// ListWeightsWrites returns the adds of one weights field, also if the op is abridged.
func (o *Op) ListWeightsWrites(field schema.FieldID) (writes []weights.Write) {
	part := Op{Changes: slices.DeleteFunc(slices.Clone(o.Changes), func(change Change) bool { return change.Field != field }), EncodedSets: o.EncodedSets}
	for change := range part.iterateSetChanges {
		if change.Kind == KindAdd {
			writes = append(writes, change.Bytes)
		}
	}
	return writes
}
