package replication

import (
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A clearing op subtracts the increments of an expired entity, so its origin must have applied every earlier one. Only a
// shard's first full replica logs them, and only after it has synchronized with all members of the current layout.

// GetClearingRole reports whether this node is the one that logs a shard's clearing ops, and whether its store has all earlier ones.
func (w *writer) GetClearingRole(id shard.ID) (isAssigned, isReady bool) {
	replica, layout := w.replicas.find(newSlot(id, shardmap.KindFull)), &w.shardMap.Shards[id]
	if layout.Full[0] != w.options.Self || !replica.canAppend() {
		return false, false
	}
	state := &replica.reclaim
	isSynchronized := state.horizon != 0 && state.horizonEpoch == layout.Epoch && len(layout.Retired)+len(layout.Former) == 0
	hasAppliedOwnOps := state.clearingStream == nil || state.clearingStream.applied >= state.clearingEnd
	canWrite := replica.isInService() && w.hasReachablePair(replica) && !replica.isStoreAheadOfLog()
	return true, isSynchronized && hasAppliedOwnOps && canWrite
}

// AppendClearingOps appends ops that were computed while GetClearingRole reported the node as ready. It returns false,
// and appends nothing, if it no longer is. The node is ready again once it has applied them.
func (w *writer) AppendClearingOps(now time.Duration, id shard.ID, payloads [][]byte) bool {
	w.setNow(now)
	if _, isReady := w.GetClearingRole(id); !isReady {
		return false
	}
	w.recordActivity()
	replica, physical := w.replicas.find(newSlot(id, shardmap.KindFull)), hlc.FromTime(w.timekeeper.CorrectedTime(now))
	for _, payload := range payloads {
		w.entryBuffer = appendEntry(w.entryBuffer[:0], w.timekeeper.clock.Next(physical), payload)
		operation.SetClearingTimestamp(w.entryBuffer[len(w.entryBuffer)-len(payload):], w.timekeeper.clock.Last())
		stream := w.appendOwnEntry(replica)
		replica.reclaim.clearingStream, replica.reclaim.clearingEnd = stream, stream.appended
	}
	w.scheduleWrite(0)
	w.pipelines.scheduleCommit(w.now, 0)
	return true
}
