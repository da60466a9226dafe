package admission

import (
	"cmp"
	"fmt"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication"
)

// resolveCounterSets replaces the total in each set of a counter with the initial value that gives that total
// after the increments that the store has applied and those of the batch's earlier ops. It overwrites decoded.
func resolveCounterSets(store Store, ops []replication.Op, decoded *operation.Op) error {
	opsByEntity := map[string][]*replication.Op{}
	var entitiesWithSet []string
	for index := range ops {
		if err := decoded.DecodeAbridged(ops[index].Payload); err != nil {
			return fmt.Errorf("decode op %d: %w", index, err)
		}
		entity := string(crdt.AppendKey(nil, decoded.Collection, decoded.ID))
		if !ops[index].IsDuplicate {
			opsByEntity[entity] = append(opsByEntity[entity], &ops[index])
			if decoded.HasChange(operation.KindSetCounter) {
				entitiesWithSet = append(entitiesWithSet, entity)
			}
		}
	}
	for _, entity := range entitiesWithSet {
		if entityOps := opsByEntity[entity]; entityOps != nil {
			if err := resolveEntitySets(store, entityOps, decoded); err != nil {
				return fmt.Errorf("resolve the counter sets of entity %q: %w", decoded.ID, err)
			}
			delete(opsByEntity, entity)
		}
	}
	return nil
}

// resolveEntitySets finds the duplicates among ops again, at the instant at which it reads their entity's sums.
func resolveEntitySets(store Store, ops []*replication.Op, decoded *operation.Op) error {
	lookups := make([]identity.Lookup, len(ops))
	for index, op := range ops {
		decoded.DecodeHeader(op.Payload)
		lookups[index] = identity.Lookup{Identity: decoded.Identity, Shard: op.Shard}
	}
	counters, err := store.ReadCounters(decoded.Collection, decoded.ID, lookups)
	if err != nil {
		return err
	}
	isInBatch := map[operation.Identity]bool{}
	var oldestIncrementTime, oldestSubtractedTime int64
	for index, op := range ops {
		if op.IsDuplicate = lookups[index].IsFound; op.IsDuplicate {
			continue
		}
		if err := decoded.DecodeAbridged(op.Payload); err != nil {
			return err
		}
		if decoded.HasChange(operation.KindSetCounter) {
			for position := range decoded.Changes {
				if change := &decoded.Changes[position]; change.Kind == operation.KindSetCounter {
					counters.ResolveSet(change)
				}
			}
			op.Payload, oldestSubtractedTime = decoded.AppendTo(nil), oldestIncrementTime
		}
		op.PrerequisiteTime = oldestSubtractedTime
		for _, change := range decoded.Changes {
			if change.Kind.IsIncrement() && !isInBatch[decoded.Identity] {
				counter := counters.Fields[change.Field]
				counter.AddIncrement(&change)
				counters.Fields[change.Field], oldestIncrementTime = counter, min(cmp.Or(oldestIncrementTime, op.IdentityTime), op.IdentityTime)
			}
		}
		isInBatch[decoded.Identity] = true
	}
	return nil
}
