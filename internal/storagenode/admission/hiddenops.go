package admission

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication"
)

// appendHiddenOps appends the ops on purged entities, and the field changes of deleted ones.
// An entity's state is that of the store, followed by the earlier elements of ops.
func appendHiddenOps(hidden []api.HiddenOp, ops []replication.Op, store Store) []api.HiddenOp {
	var header operation.Op
	var changedInBatch map[string]operation.Lifecycle
	key := make([]byte, 0, 64)
	for index := range ops {
		header.DecodeHeader(ops[index].Payload)
		key = crdt.AppendKey(key[:0], header.Collection, header.ID)
		lifecycle, isChanged := changedInBatch[string(key)]
		if !isChanged {
			lifecycle = store.GetLifecycle(ops[index].Shard, key)
		}
		switch {
		case lifecycle == operation.LifecyclePurge:
			hidden = append(hidden, api.HiddenOp{Index: index, Entity: api.EntityPurged})
		case header.Lifecycle != operation.LifecycleNone:
			if changedInBatch == nil {
				changedInBatch = map[string]operation.Lifecycle{}
			}
			changedInBatch[string(key)] = header.Lifecycle
		case lifecycle == operation.LifecycleDelete:
			hidden = append(hidden, api.HiddenOp{Index: index, Entity: api.EntityDeleted})
		}
	}
	return hidden
}
