package storage

import (
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/operation"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/storageapi"
)

// PrepareWrite fills write from a request: it validates the ops and finds the duplicates.
func (s *Storage) PrepareWrite(write *replication.Write, request *storageapi.WriteRequest, catalog *schema.Catalog) error {
	write.After, write.TimeLeft, write.Ops = request.After, request.TimeLeft, slices.Grow(write.Ops[:0], len(request.Ops))[:len(request.Ops)]
	var decoded operation.Op
	// Another origin's copies may be applied meanwhile, in order. Going backwards, no op is logged again before a duplicate.
	for index, payload := range slices.Backward(request.Ops) {
		err := decodeOp(&decoded, payload, catalog)
		op := replication.Op{Shard: shard.ForEntity(decoded.ID, len(s.options.Map.Shards)), Payload: payload}
		if err == nil && !decoded.Identity.IsZero() {
			op.IdentityTime = max(decoded.Identity.UnixMilli(), 1)
			op.IsDuplicate, err = s.store.HasIdentity(op.Shard, decoded.Identity)
		}
		if err != nil {
			return fmt.Errorf("prepare op %d: %w", index, err)
		}
		write.Ops[index] = op
	}
	return nil
}

// decodeOp repeats the router's structural checks, because a logged op that the store
// cannot apply would stop every replica of its shard.
func decodeOp(op *operation.Op, payload []byte, catalog *schema.Catalog) error {
	if err := op.Decode(payload); err != nil {
		return err
	}
	collection := catalog.Collection(op.Collection)
	if collection == nil {
		return fmt.Errorf("collection %d is not in catalog version %d", op.Collection, catalog.Version)
	}
	for index := range op.Changes {
		if field := op.Changes[index].Field; int(field) >= len(collection.Fields) {
			return fmt.Errorf("field %d is not in collection %q", field, collection.Name)
		}
	}
	return nil
}
