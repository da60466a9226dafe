package crdt

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Field is the state of one register or counter.
type Field struct {
	ID schema.FieldID
	// Stamp belongs to the write of Value for a register, and of Initial for a counter.
	Stamp   Stamp
	Value   schema.Value // Empty after a null.
	Initial int64
	Sum     Int128 // Of the counter's distinct increments.
}

func (f *Field) computeWideTotal() Int128 { return f.Sum.Add(Widen(f.Initial)) }

// Total returns a counter's value, clamped to the range of int64.
func (f *Field) Total() int64 { return f.computeWideTotal().Clamp() }

// Entity is the state of one entity, except for its sets. The zero value has never been written.
// Values alias the op or the encoding that they came from.
type Entity struct {
	Written        bool // Some op has set a register or added an element.
	Deleted        bool
	Purged         bool    // Invariant: if it is set, every other member is zero.
	LifecycleStamp Stamp   // Of the delete or restore that gave Deleted its value.
	Fields         []Field // Sorted by ID.
}

// Reset makes the entity the zero value, but keeps its memory.
func (e *Entity) Reset() { *e = Entity{Fields: e.Fields[:0]} }

// IsVisible reports whether queries and reads find the entity.
func (e *Entity) IsVisible() bool { return e.Written && !e.Deleted }

// FindLatestWrite returns the highest timestamp of the entity's stamps.
func (e *Entity) FindLatestWrite() hlc.Timestamp {
	latest := e.LifecycleStamp.Timestamp
	for index := range e.Fields {
		latest = max(latest, e.Fields[index].Stamp.Timestamp)
	}
	return latest
}

func (e *Entity) searchField(id schema.FieldID) (index int, found bool) {
	index = len(e.Fields)
	for index > 0 && e.Fields[index-1].ID >= id {
		index--
	}
	return index, index < len(e.Fields) && e.Fields[index].ID == id
}

// Field returns the state of a field, which is zero if it has never been written.
func (e *Entity) Field(id schema.FieldID) Field {
	if index, found := e.searchField(id); found {
		return e.Fields[index]
	}
	return Field{ID: id}
}

// Total returns the value of a counter.
func (e *Entity) Total(id schema.FieldID) int64 {
	field := e.Field(id)
	return field.Total()
}

// addField returns the state of a field, which it adds if the field has never been written.
func (e *Entity) addField(id schema.FieldID) *Field {
	index, found := e.searchField(id)
	if index == len(e.Fields) {
		e.Fields = append(e.Fields, Field{})
	} else if !found {
		e.Fields = slices.Insert(e.Fields, index, Field{})
	}
	e.Fields[index].ID = id
	return &e.Fields[index]
}

// mergeWrite keeps the later of two writes.
func (f *Field) mergeWrite(stamp Stamp, value schema.Value, initial int64) {
	if stamp.After(f.Stamp) {
		f.Stamp, f.Value, f.Initial = stamp, value, initial
	}
}

// MergeField keeps the later of two writes to a field, and adds update.Sum.
func (e *Entity) MergeField(update *Field) {
	if e.Purged {
		return
	}
	field := e.addField(update.ID)
	field.mergeWrite(update.Stamp, update.Value, update.Initial)
	field.Sum = field.Sum.Add(update.Sum)
}

// Merge combines two states. It is commutative and associative. It adds sums, so each increment
// must be in at most one of the two; in every other respect it is also idempotent.
func (e *Entity) Merge(other *Entity) {
	if e.Purged || other.Purged {
		e.Reset()
		e.Purged = true
		return
	}
	e.Written = e.Written || other.Written
	if other.LifecycleStamp.After(e.LifecycleStamp) {
		e.Deleted, e.LifecycleStamp = other.Deleted, other.LifecycleStamp
	}
	for index := range other.Fields {
		e.MergeField(&other.Fields[index])
	}
}

// Apply merges one logged copy of an op, except for its set elements. If another copy has been
// applied before, the caller must first pass the op to Deduplicate.
func (e *Entity) Apply(op *operation.Op, stamp Stamp) {
	if op.Lifecycle != operation.LifecycleNone {
		e.Merge(&Entity{
			Deleted:        op.Lifecycle == operation.LifecycleDelete,
			Purged:         op.Lifecycle == operation.LifecyclePurge,
			LifecycleStamp: stamp,
		})
	}
	if e.Purged {
		return
	}
	for index := range op.Changes {
		switch change := &op.Changes[index]; change.Kind {
		case operation.KindSet:
			e.Written = true
			e.addField(change.Field).mergeWrite(stamp.ForChange(change), change.Bytes, 0)
		case operation.KindInitial:
			e.addField(change.Field).mergeWrite(stamp.ForChange(change), nil, change.Integer)
		case operation.KindIncrement:
			e.MergeField(&Field{ID: change.Field, Sum: Widen(change.Integer)})
		case operation.KindAdd:
			e.Written = true
		}
	}
}

// removeIncrements deduplicates a second copy of an op. Its other changes stay: each copy has its
// own stamp, so replicas that dropped whichever copy they received second would diverge.
func removeIncrements(op *operation.Op) {
	op.Changes = slices.DeleteFunc(op.Changes, func(change operation.Change) bool {
		return change.Kind == operation.KindIncrement
	})
}
