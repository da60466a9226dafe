package crdt

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// If each replica freed an expired entity by itself, a new op would meet the old state on some and none on others. So one
// replica logs clearing ops, which overwrite that state just below its horizon and subtract its increments. What remains merges like
// no state at all, and each replica drops it when its own horizon allows. journal/retention.md has the alternatives.

// A sum that exceeds maxClearingIncrements times the range of int64 takes several passes.
const maxClearingIncrements = 64

// IsExpired reports whether retention hides the entity at cutoff.
func (e *Entity) IsExpired(retention *schema.Retention, cutoff int64) bool {
	return schema.IsExpired(e.Field(retention.Field).Value, cutoff)
}

// Expiry decides which entities of one collection a replica frees at one horizon.
type Expiry struct {
	Collection     *schema.Collection // It has a Retention.
	CatalogVersion uint64
	Horizon        time.Time
}

// IsDue reports whether an entity had expired before the horizon, and has had no register written since.
func (x *Expiry) IsDue(entity *Entity) bool {
	retention := x.Collection.Retention
	isSettled := !entity.Purged && retention.ChangedAt <= x.Horizon.UnixMicro() &&
		entity.FindLatestWrite() < hlc.FromTime(x.Horizon)
	return isSettled && entity.IsExpired(retention, retention.ComputeCutoff(x.Horizon))
}

// Clearing builds the clearing op of one entity. It is a single op, because a crash or a split could separate two.
type Clearing struct {
	op operation.Op
	// hasRecentElement is set if a set was written since the horizon, and affectsIncrements if dropping the entity would change a later sum.
	hasRecentElement, affectsIncrements bool
}

// BeginClearing covers the registers and counters of an entity that IsDue. AddSet must follow for each of its sets.
func (x *Expiry) BeginClearing(id []byte, entity *Entity) *Clearing {
	c := &Clearing{op: operation.Op{CatalogVersion: x.CatalogVersion, Collection: x.Collection.ID, ID: id, ClearedThrough: hlc.FromTime(x.Horizon) - 1}}
	if entity.Deleted {
		c.op.Lifecycle = operation.LifecycleRestore
	}
	for _, field := range entity.Fields {
		if !field.Value.IsAbsent() && !isSetBasis(field.Value) {
			c.addChange(operation.Change{Kind: operation.KindSet, Field: field.ID})
		}
		reset := operation.Change{Kind: operation.KindInitial, Field: field.ID}
		if field.Clearing.getTimestamp() > c.op.ClearedThrough { // A set that has not seen that clearing may still arrive.
			c.affectsIncrements = true
		} else if record := c.subtractIncrements(x, &field); record != (ClearingRecord{}) {
			reset.Bytes = record.appendTo(nil)
		}
		if field.Initial != 0 || isSetBasis(field.Value) || reset.Bytes != nil {
			c.addChange(reset)
		}
	}
	return c
}

// subtractIncrements returns the record of the changes that it adds, without a timestamp.
func (c *Clearing) subtractIncrements(x *Expiry, field *Field) (record ClearingRecord) {
	for count := 0; record.sum != field.Sum && count < maxClearingIncrements; count++ {
		amount := record.sum.Subtract(field.Sum).Clamp()
		record.sum = record.sum.Subtract(Widen(amount))
		c.addChange(operation.Change{Kind: operation.KindIncrement, Field: field.ID, Integer: amount})
	}
	switch sum := field.DecayedSum; {
	case sum == nil:
	case !sum.IsCancelled():
		record.decayedSum = *sum
		c.addChange(operation.Change{Kind: operation.KindDecayedSum, Field: field.ID, Bytes: sum.Negate().AppendTo(nil)})
	case sum.MayTruncate(decay.NewFactor(x.Horizon.UnixMilli(), x.Collection.Fields[field.ID].HalfLife).ToAmount(1)):
		c.affectsIncrements = true
	}
	return record
}

func (c *Clearing) addChange(change operation.Change) { c.op.Changes = append(c.op.Changes, change) }

func (c *Clearing) hasOp() bool {
	return len(c.op.Changes) > 0 || c.op.Lifecycle != operation.LifecycleNone
}

// AddSet removes the elements of one set field with a set tombstone.
func (c *Clearing) AddSet(field schema.FieldID, set Set) error {
	cursor, hasAdd := set.NewCursor(), false
	for cursor.Next() && !c.hasRecentElement {
		c.hasRecentElement, hasAdd = cursor.Stamp.Timestamp > c.op.ClearedThrough, hasAdd || !cursor.Removed
	}
	if hasAdd {
		c.addChange(operation.Change{Kind: operation.KindRemove, Field: field, Bytes: setTombstone})
	}
	return cursor.Err()
}

// ListOps returns the encoded clearing op, if any. There is none while a set is still written.
func (c *Clearing) ListOps() [][]byte {
	if c.hasRecentElement || !c.hasOp() {
		return nil
	}
	return [][]byte{c.op.AppendTo(nil)}
}

// IsComplete reports whether every op that can still arrive has the same effect on the entity as on one without state.
func (c *Clearing) IsComplete() bool {
	return !c.hasOp() && !c.hasRecentElement && !c.affectsIncrements
}

// IncrementAges bounds the age of increments, which have no stamp, by the time since a pass first saw their sum.
// The zero value is ready for use.
type IncrementAges struct{ previous, current map[uint64]int64 } // Unix milliseconds, by the digest of an entity.

// IsBehindHorizon is false while an entity that IsDue, and lacks the retention field, may have been incremented since
// the horizon. Its upload may then still follow.
func (a *IncrementAges) IsBehindHorizon(x *Expiry, key KeyHash, entity *Entity, now time.Time) bool {
	hasIncrements := slices.ContainsFunc(entity.Fields, func(field Field) bool { return field.Sum != (Int128{}) || field.DecayedSum != nil })
	if !hasIncrements || !entity.Field(x.Collection.Retention.Field).Value.IsAbsent() {
		return true
	}
	digest := key.DigestEntity(entity).Low
	seenAt, wasSeen := a.previous[digest]
	if !wasSeen {
		seenAt = now.Add(2 * hlc.MaxSkew).UnixMilli()
	}
	if a.current == nil {
		a.current = map[uint64]int64{}
	}
	a.current[digest] = seenAt
	return seenAt < x.Horizon.UnixMilli()
}

// FinishPass forgets the entities that have not been seen since the previous call.
func (a *IncrementAges) FinishPass() { a.previous, a.current = a.current, nil }

// WrittenDigests holds, by collection, the part of a digest that says which entities are written. A cleared entity is
// written until its replica drops it, so the digest of a collection with retention leaves that part out.
type WrittenDigests []Int128

// RecordChange follows a change of one entity's Written.
func (w *WrittenDigests) RecordChange(collection schema.CollectionID, key KeyHash, wasWritten, isWritten bool) {
	if wasWritten == isWritten {
		return
	}
	difference := int64(selectFlag(isWritten, writtenFlag)) - int64(selectFlag(wasWritten, writtenFlag))
	w.addPart(int(collection), key.DigestCounter(lifecycleField, Widen(difference)))
}

// Merge adds the parts of other entities.
func (w *WrittenDigests) Merge(other WrittenDigests) {
	for id, part := range other {
		w.addPart(id, part)
	}
}

func (w *WrittenDigests) addPart(id int, part Int128) {
	for len(*w) <= id {
		*w = append(*w, Int128{})
	}
	(*w)[id] = (*w)[id].Add(part)
}

// SubtractFrom returns digest without the parts of the collections that have retention.
func (w WrittenDigests) SubtractFrom(digest Int128, catalog *schema.Catalog) Int128 {
	for id, part := range w {
		if catalog.Collections[id].Retention != nil {
			digest = digest.Subtract(part)
		}
	}
	return digest
}
