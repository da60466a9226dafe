package listcache

import (
	"math"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A resent add is logged twice, and its second copy may lower the stamp of the first. Only the stored set has all stamps, but reloading
// it costs as much as a hundred lookups. The element stays present however far its stamp falls, unless some remove is above the
// copy's floor. So a list without such a remove stays valid, and only stops trusting the stamps that it has for the element.

// NewOrderedWrite is NewWrite for a write that reaches the cache after all that the store has applied before it.
func NewOrderedWrite(hasher *shard.Hasher, id schema.FieldID, field *schema.Field, element *crdt.Element) Write {
	value, isDuplicate := element.FindDuplicatedAdd()
	if !isDuplicate || field.Type != schema.TypeSet {
		return NewWrite(hasher, id, field.TTL, element)
	}
	write := NewWrite(hasher, id, field.TTL, &crdt.Element{Value: value, Stamp: element.Stamp.LowerBound()})
	write.isDuplicate = true
	return write
}

// admitDuplicate follows admitWrite, which has ruled out the removes that are not among changes.
func (l *list) admitDuplicate(duplicate *Write, changes []change) {
	for index := range changes {
		switch earlier := &changes[index]; {
		case earlier.key != duplicate.key || earlier.field != duplicate.field:
		case earlier.removed:
			l.validity.End = math.MinInt64
		default:
			l.absorbStamp(earlier)
		}
	}
}
