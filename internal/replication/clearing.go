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
func (m *Machine) GetClearingRole(id shard.ID) (isAssigned, isReady bool) {
	replica, layout := m.replicas.find(newSlot(id, shardmap.KindFull)), &m.shardMap.Shards[id]
	if layout.Full[0] != m.options.Self || !replica.canAppend() {
		return false, false
	}
	state := &replica.reclaim
	isSynchronized := state.horizon != 0 && state.horizonEpoch == layout.Epoch && len(layout.Retired)+len(layout.Former) == 0
	hasAppliedOwnOps := state.clearingStream == nil || state.clearingStream.applied >= state.clearingEnd
	canWrite := replica.isInService() && m.hasReachablePair(replica)
	return true, isSynchronized && hasAppliedOwnOps && canWrite
}

// AppendClearingOps appends ops that were computed while GetClearingRole reported the node as ready. It returns false,
// and appends nothing, if it no longer is. The node is ready again once it has applied them.
func (m *Machine) AppendClearingOps(now time.Duration, id shard.ID, payloads [][]byte) bool {
	m.now = now
	if _, isReady := m.GetClearingRole(id); !isReady {
		return false
	}
	m.recordActivity()
	replica, physical := m.replicas.find(newSlot(id, shardmap.KindFull)), hlc.FromTime(m.CorrectedTime(now))
	for _, payload := range payloads {
		m.entryBuffer = appendEntry(m.entryBuffer[:0], m.clock.Next(physical), payload)
		operation.SetClearingTimestamp(m.entryBuffer[len(m.entryBuffer)-len(payload):], m.clock.Last())
		stream := m.appendOwnEntry(replica)
		replica.reclaim.clearingStream, replica.reclaim.clearingEnd = stream, stream.appended
	}
	m.scheduleWrite(0)
	m.pipelines.scheduleCommit(m.now, 0)
	return true
}
