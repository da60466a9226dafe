package crdt

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Field is the state of one register or counter.
type Field struct {
	ID schema.FieldID
	// Stamp belongs to the write of Value for a register, and of Initial for a counter.
	Stamp   Stamp
	Value   schema.Value // Empty after a null. That of a counter is empty or a setBasis.
	Initial int64
	Sum     Int128 // Of the counter's distinct increments.
	// DecayedSum takes the place of Sum in a decayed counter. It is nil or not empty, and its target is immutable.
	DecayedSum *decay.Sum
	Clearing   *ClearingRecord // Nil or immutable.
}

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

// MergeField keeps the later of two writes to a field, and adds the increments of update.
func (e *Entity) MergeField(update *Field) {
	if e.Purged {
		return
	}
	field := e.addField(update.ID)
	if write, winner := update.getWrite(), field.getWrite(); write.isAfter(&winner) {
		field.Stamp, field.Value, field.Initial = update.Stamp, update.Value, update.Initial
	}
	field.AddIncrementsOf(update)
	field.mergeClearing(update.Clearing)
}

// Merge combines two states. It is commutative and associative. It adds sums, so each increment
// must be in at most one of the two; in every other respect it is also idempotent. It keeps no
// history, so each losing write must be below the LowerBound of the winner.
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

// ResetToOp makes the entity a merge operand with the writes and increments of op.
func (e *Entity) ResetToOp(op *operation.Op, stamp Stamp) {
	e.Reset()
	_ = e.Apply(op, stamp, nil) // An empty entity has no copy to replace, so nothing reads the history.
}

// Apply merges one logged copy of an op, except for its set elements. The op has passed Deduplicate.
func (e *Entity) Apply(op *operation.Op, stamp Stamp, history History) (err error) {
	if op.Lifecycle == operation.LifecyclePurge {
		e.Merge(&Entity{Purged: true})
	}
	if e.Purged {
		return nil
	}
	writeStamp := stamp.ForWrites(op)
	applyWrite := func(write registerWrite) {
		e.mergeWrite(write, history)
		if op.IsDuplicate && err == nil {
			write.stamp = stamp.forReplacement(op)
			err = e.mergeDuplicate(write, history)
		}
	}
	if op.Lifecycle != operation.LifecycleNone {
		applyWrite(registerWrite{lifecycleField, writeStamp, nil, int64(selectFlag(op.Lifecycle == operation.LifecycleDelete, 1))})
	}
	for index := range op.Changes {
		change := &op.Changes[index]
		e.Written = e.Written || change.Kind.MakesVisible()
		switch change.Kind {
		case operation.KindInitial:
			applyWrite(registerWrite{change.Field, writeStamp.ForChange(change), nil, change.Integer})
			e.addField(change.Field).mergeClearing(decodeClearingRecord(change.Bytes))
		case operation.KindSet, operation.KindSetCounter:
			applyWrite(registerWrite{change.Field, writeStamp.ForChange(change), change.Bytes, change.Integer})
		case operation.KindIncrement, operation.KindDecayedIncrement:
			e.addField(change.Field).AddIncrement(change)
		case operation.KindDecayedSum:
			e.addField(change.Field).addDecayedSum(decay.DecodeSum(change.Bytes))
		}
	}
	return err
}

func removeIncrements(op *operation.Op) {
	op.Changes = slices.DeleteFunc(op.Changes, func(change operation.Change) bool {
		return change.Kind.IsIncrement()
	})
}
