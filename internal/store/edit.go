package store

import (
	"cmp"

	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/operation"
)

// The index holds a visible entity's values but not their stamps. An edit or a delete that is newer
// than every stamp on disk wins whatever those are, so it needs no disk read, which costs as much as 50 increments.

// isCertainToWin reports whether op, on a visible entity, writes only registers, sets and the deleted
// mark, and is later than the entity's previous writes of those.
func (s *shardState) isCertainToWin(op *operation.Op, target *entityReference, stamp crdt.Stamp) bool {
	if op.Lifecycle == operation.LifecyclePurge || stamp.Timestamp <= s.latestFrozenWrite {
		return false
	}
	for position := range op.Changes {
		change := &op.Changes[position]
		if !crdt.IsSetChange(change) && (change.Kind != operation.KindSet || cmp.Or(change.Timestamp, stamp.Timestamp) <= s.latestFrozenWrite) {
			return false
		}
	}
	return s.active.findState(s.active.entities.Find(target.key)) == nil
}

// applyWinningEdit buffers an op for which isCertainToWin holds as a merge operand.
func (s *shardState) applyWinningEdit(op *operation.Op, target *entityReference, stamp crdt.Stamp) {
	edit, values := &s.scratch.entity, &s.scratch.values
	edit.Reset()
	edit.Written = true
	digestChange := crdt.Int128{}.Subtract(target.hash.DigestEntity(edit))
	edit.Apply(op, stamp)
	digestChange = digestChange.Add(target.hash.DigestEntity(edit))
	target.index.ReadValues(target.id, values)
	for _, field := range edit.Fields {
		digestChange = digestChange.Subtract(target.hash.DigestRegister(field.ID, values.ByField[field.ID]))
		values.ByField[field.ID] = field.Value
	}
	s.entityDigest = s.entityDigest.Add(digestChange)
	s.bufferState(s.active.entities.Insert(target.key), edit)
	if edit.Deleted {
		s.hideEntity(target, false, true)
	} else if digestChange != (crdt.Int128{}) {
		target.index.Put(target.id, values.ByField)
	}
}
