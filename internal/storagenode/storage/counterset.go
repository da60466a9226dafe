package storage

import (
	"fmt"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication"
)

type counterKey struct {
	entity string // crdt.AppendKey.
	field  schema.FieldID
}

// resolveCounterSets replaces the total in each set of a counter with the initial value that gives that total
// after the increments that the store has applied and those of the batch's earlier ops. It overwrites decoded.
func (s *Storage) resolveCounterSets(ops []replication.Op, decoded *operation.Op) error {
	appliedSums, batchSums := map[string]map[schema.FieldID]crdt.Field{}, map[counterKey]crdt.Field{}
	isInBatch := map[operation.Identity]bool{}
	for index := range ops {
		op := &ops[index]
		if op.IsDuplicate {
			continue
		}
		if err := decoded.Decode(op.Payload); err != nil {
			return fmt.Errorf("decode op %d: %w", index, err)
		}
		entity := string(crdt.AppendKey(nil, decoded.Collection, decoded.ID))
		if decoded.HasChange(operation.KindSetCounter) {
			if appliedSums[entity] == nil {
				sums, err := s.store.SumIncrements(decoded.Collection, decoded.ID)
				if err != nil {
					return fmt.Errorf("read the counters of op %d: %w", index, err)
				}
				appliedSums[entity] = sums
			}
			for position, change := range decoded.Changes {
				if change.Kind == operation.KindSetCounter {
					counter, batchSum := appliedSums[entity][change.Field], batchSums[counterKey{entity, change.Field}]
					counter.AddIncrementsOf(&batchSum)
					decoded.Changes[position].Integer = counter.ComputeInitial(change.Integer)
				}
			}
			op.Payload = decoded.AppendTo(nil)
		}
		for _, change := range decoded.Changes {
			if key := (counterKey{entity, change.Field}); change.Kind.IsIncrement() && !isInBatch[decoded.Identity] {
				batchSum := batchSums[key]
				batchSum.AddIncrement(&change)
				batchSums[key] = batchSum
			}
		}
		isInBatch[decoded.Identity] = true
	}
	return nil
}
