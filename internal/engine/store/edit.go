package store

import (
	"cmp"
	"math"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// The index holds a visible entity's values but not their stamps. An edit or a delete that is newer
// than every stamp on disk wins whatever those are, so it needs no disk read, which costs as much as 50 increments.

// isCertainToWin reports whether op, on a visible entity, neither purges it nor sets an initial
// value, and stays later than the entity's previous writes of registers and of the deleted mark.
func (s *shardState) isCertainToWin(op *operation.Op, target *entityReference, stamp crdt.Stamp) bool {
	latestWrite := min(s.latestFrozenWrite, max(s.latestLoadedWrite, s.store.writeTimes.getBound(target.hash)))
	isSpecial := op.Lifecycle == operation.LifecyclePurge || op.IsDuplicate || op.ClearedThrough != 0
	if isSpecial || stamp.LowerBound().Timestamp <= latestWrite {
		return false
	}
	for position := range op.Changes {
		change := &op.Changes[position]
		setsCounter := change.Kind == operation.KindInitial || change.Kind == operation.KindSetCounter
		if setsCounter ||
			change.Kind == operation.KindSet && cmp.Or(change.Timestamp, stamp.Timestamp) <= latestWrite {
			return false
		}
	}
	return s.active.findState(s.active.entities.Find(target.key)) == nil
}

// tryApplyWinningEdit buffers an op for which isCertainToWin holds as a merge operand.
// It changes nothing and returns false if a counter is or would be at a limit of int64, or if the entity would become large.
func (s *shardState) tryApplyWinningEdit(op *operation.Op, target *entityReference, stamp crdt.Stamp) bool {
	edit, values := &s.scratch.entity, &s.scratch.values
	digestChange := crdt.Int128{}.Subtract(target.hash.DigestEntity(&crdt.Entity{Written: true}))
	edit.ResetToOp(op, stamp)
	edit.Written = true
	digestChange = digestChange.Add(target.hash.DigestEntity(edit))
	target.index.ReadValues(target.id, values)
	for _, field := range edit.Fields {
		if target.Fields[field.ID].IsDecayed() {
			value, digestCorrection := addDecayedEdit(target, values.ByField[field.ID], &field)
			values.ByField[field.ID], digestChange = value, digestChange.Add(digestCorrection)
			continue
		}
		if target.Fields[field.ID].Type == schema.TypeCounter {
			previous := values.ByField[field.ID].Int64()
			total := field.Sum.Add(crdt.Widen(previous)).Clamp()
			if max(previous, total) == math.MaxInt64 || min(previous, total) == math.MinInt64 {
				return false
			}
			values.ByField[field.ID] = schema.CounterValue(total)
			continue
		}
		previous, _ := values.ByField[field.ID].CutScoreTime()
		digestChange = digestChange.Subtract(target.hash.DigestRegister(field.ID, previous))
		values.ByField[field.ID] = getIndexedValue(&field)
	}
	sizeBytes := 0
	for id, value := range values.ByField[:len(target.Fields)] {
		if target.Fields[id].Type != schema.TypeCounter {
			sizeBytes += len(value)
		}
	}
	if sizeBytes > maxSmallEntityBytes {
		return false
	}
	s.entityDigest = s.entityDigest.Add(digestChange)
	s.bufferState(target, s.active.entities.Insert(target.key), edit)
	if edit.Deleted {
		target.index.EnsureDeletedIndex().Put(target.id, values.ByField)
		s.hideEntity(target, operation.LifecycleDelete, true)
	} else if changesIndex(op, digestChange) {
		target.index.Put(target.id, values.ByField)
	}
	return true
}
