package admission

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/replication"
)

// ErrCollectionDeleted means that a router has encoded an op with an outdated catalog. Every store would ignore that op.
var ErrCollectionDeleted = errors.New("the op's collection has been deleted")

// writeScratch is the reusable memory of prepareOps.
type writeScratch struct {
	decoded operation.Op
	lookups []identity.Lookup
}

var writeScratchPool = sync.Pool{New: func() any { return new(writeScratch) }}

// prepareOps fills the replication.Write from the request: it validates the ops and finds the duplicates.
func (w *Write) prepareOps() error {
	write, request, catalog := &w.Write, w.request, w.origin.GetCatalog()
	write.After, write.TimeLeft, write.Ops = request.After, request.TimeLeft, slices.Grow(write.Ops[:0], len(request.Ops))[:len(request.Ops)]
	write.ExpiresAt, write.Freshness = request.ExpiresAt, w.origin.GetFreshness()
	scratch := writeScratchPool.Get().(*writeScratch)
	defer writeScratchPool.Put(scratch)
	decoded, lookups := &scratch.decoded, scratch.lookups[:0]
	setsCounter := false
	// Another origin's copies may be applied meanwhile, in order. Going backwards, no op is logged again before a duplicate.
	for index, payload := range slices.Backward(request.Ops) {
		if err := decodeOp(decoded, payload, catalog); err != nil {
			return fmt.Errorf("prepare op %d: %w", index, err)
		}
		op := &write.Ops[index]
		*op = replication.Op{Shard: shard.ForEntity(decoded.ID, w.origin.ShardCount), Payload: payload, HasWindow: decoded.WindowMillis != 0}
		op.SetsCounter = decoded.HasChange(operation.KindSetCounter)
		setsCounter = setsCounter || op.SetsCounter
		if !decoded.Identity.IsZero() {
			op.IdentityTime = max(decoded.Identity.UnixMilli(), 1)
			lookups = append(lookups, identity.Lookup{Identity: decoded.Identity, Shard: op.Shard})
		}
	}
	scratch.lookups = lookups
	if err := w.origin.Store.FindIdentities(lookups); err != nil {
		return fmt.Errorf("find duplicate ops: %w", err)
	}
	for index := range write.Ops {
		if op, last := &write.Ops[index], len(lookups)-1; op.IdentityTime != 0 {
			op.IsDuplicate, lookups = lookups[last].IsFound, lookups[:last]
		}
	}
	if setsCounter {
		return resolveCounterSets(w.origin.Store, write.Ops, decoded)
	}
	return nil
}

// decodeOp repeats the router's structural checks, because a logged op that the store
// cannot apply would stop every replica of its shard.
func decodeOp(op *operation.Op, payload []byte, catalog *schema.Catalog) error {
	if err := op.DecodeAbridged(payload); err != nil {
		return err
	}
	if catalog.IsDeletedSince(op.Collection, op.CatalogVersion) {
		return ErrCollectionDeleted
	}
	collection := catalog.Collection(op.Collection)
	if collection == nil {
		return fmt.Errorf("collection %d is not in catalog version %d", op.Collection, catalog.Version)
	}
	for index := range op.Changes {
		change := &op.Changes[index]
		if int(change.Field) >= len(collection.Fields) {
			return fmt.Errorf("field %d is not in collection %q", change.Field, collection.Name)
		}
		if field := &collection.Fields[change.Field]; !change.Kind.AppliesTo(field) {
			return fmt.Errorf("a change of kind %d does not apply to field %q of collection %q", change.Kind, field.Name, collection.Name)
		}
		if collection.Fields[change.Field].Type == schema.TypeWeights && !hasValidWeights(op, change.Field) {
			return fmt.Errorf("a write of weights field %d of collection %q is malformed", change.Field, collection.Name)
		}
		if field := &collection.Fields[change.Field]; field.Type == schema.TypeVector && !isVectorOrNull(change.Bytes, field) {
			return fmt.Errorf("a value of field %q of collection %q is no vector of %d dimensions", field.Name, collection.Name, field.Dimensions)
		}
	}
	return nil
}

func hasValidWeights(op *operation.Op, field schema.FieldID) bool {
	return !slices.ContainsFunc(op.ListWeightsWrites(field), func(write weights.Write) bool { return !write.IsValidInOp() })
}

func isVectorOrNull(value schema.Value, field *schema.Field) bool {
	return value.IsAbsent() || value.IsVector(field.Dimensions)
}
