package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// The refusals of Restore.
var (
	ErrShardUnavailable = errors.New("the node is not serving the shard")
	ErrShardNotEmpty    = errors.New("the shard already holds other data")
)

// RecordHorizon takes the horizon of a shard that was loaded or installed. That of a backup can exceed rejectBefore,
// and the shard has no identities below it.
func (m *Machine) RecordHorizon(id shard.ID, horizon time.Time) {
	m.raiseRejectBefore(horizon.UnixMilli())
	if replica := m.replicas.find(newSlot(id, shardmap.KindFull)); replica != nil {
		replica.loadedHorizon = max(replica.loadedHorizon, horizon.UnixMilli())
	}
}

// Restore fills an empty shard from another cluster's snapshot, of which the caller sets Shard,
// Vector and Data. Unless Restore fails, the snapshot later appears in Batch.Installs or in
// Actions.Discards. No log holds its entries, so the other full replicas download it from this one.
// Later writes are ordered after latestWrite, the snapshot's highest timestamp, which may be ahead of the time.
func (m *Machine) Restore(now time.Duration, snapshot *Snapshot, latestWrite hlc.Timestamp) error {
	m.now = now
	replica := m.replicas.find(newSlot(snapshot.Shard, shardmap.KindFull))
	if !replica.isInService() || replica.snapshot != nil {
		return ErrShardUnavailable
	}
	if slices.ContainsFunc(replica.streams, func(s *streamState) bool { return s.appended > 0 }) {
		return ErrShardNotEmpty
	}
	m.clock.Observe(latestWrite)
	batch := m.pipelines.getNext(PipelineMaintenance) // Its record is durable before the installation.
	batch.Record = appendNodeItem(batch.Record, m.clock.Last(), m.promise.durableRejectBefore)
	snapshot.source, snapshot.downloadedAt, snapshot.isAccepted = &link{replica: replica}, now, true
	replica.snapshot = snapshot
	m.pipelines.scheduleTasks()
	m.downloadCount++
	m.publishFreshness()
	return nil
}
