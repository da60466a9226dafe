package store

import (
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/store/writebuffer"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// appendCounterValue appends the value of a counter as an index takes it.
func appendCounterValue(buffer []byte, definition *schema.Field, counter *crdt.Field) []byte {
	if definition.IsDecayed() {
		return schema.AppendDecayedValue(buffer, counter.DecayedCounter())
	}
	return append(buffer, schema.CounterValue(counter.Total())...)
}

// tryApplyDecayedIncrements applies all increments of op without a disk read. The digest depends on the previous sums, which
// only the index has. So it changes nothing and returns false if the entity is not visible, or another counter is at a limit of int64.
func (s *shardState) tryApplyDecayedIncrements(op *operation.Op, target *entityReference) bool {
	deltas := appendDeltas(make([]index.Delta, 0, 4), op)
	sums := slices.Grow(make([]index.SumChange, 0, 4), len(deltas))[:len(deltas)]
	if isVisible, isExact := target.index.AddAndReportSums(target.id, deltas, sums); !isVisible || !isExact {
		return false
	}
	for position, delta := range deltas {
		if !target.Fields[delta.Field].IsDecayed() {
			s.bufferIncrement(target, delta)
			continue
		}
		s.active.queueDecayedIncrement(target.key, delta.Field, decay.Amount(delta.Amount))
		s.entityDigest = s.entityDigest.Add(computeDigestChange(target, delta.Field, sums[position].Previous, sums[position].Next))
	}
	return true
}

func computeDigestChange(target *entityReference, field schema.FieldID, previous, next decay.Sum) crdt.Int128 {
	return target.hash.DigestDecayedSum(field, next).Subtract(target.hash.DigestDecayedSum(field, previous))
}

// addDecayedEdit adds the increments of edit to a value from index.ReadValues. digestCorrection is the change
// of the digest, less the term that edit has by itself.
func addDecayedEdit(target *entityReference, value schema.Value, edit *crdt.Field) (_ schema.Value, digestCorrection crdt.Int128) {
	counter, _ := value.DecodeDecayedState()
	previous, added := counter.Increments, edit.DecayedCounter().Increments
	counter.Increments.Merge(added)
	digestChange := computeDigestChange(target, edit.ID, previous, counter.Increments)
	return schema.AppendDecayedValue(value[:0], counter), digestChange.Subtract(target.hash.DigestDecayedSum(edit.ID, added))
}

func (c *changes) queueDecayedIncrement(entityKey []byte, field schema.FieldID, amount decay.Amount) {
	queue := append(c.beginUpdate(len(entityKey), decayedOperandSize), entityKey...)
	c.queue = append(codec.AppendUint64(append(queue, byte(field)), uint64(amount)), 0)
}

func (c *changes) addDecayedIncrement(record writebuffer.Record, field schema.FieldID, amount decay.Amount) {
	encoded := c.ensureSumOperand(record, operandDecayedSum, field, decay.SumSize)
	sum := decay.DecodeSum(encoded)
	sum.Add(amount)
	sum.AppendTo(encoded[:0])
}
