package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

// The refusals of Restore.
var (
	ErrShardUnavailable = errors.New("the node is not serving the shard")
	ErrShardNotEmpty    = errors.New("the shard already holds other data")
)

// Restore fills an empty shard from another cluster's snapshot, of which the caller sets Shard,
// Vector and Data. Unless Restore fails, the snapshot later appears in Batch.Installs or in
// Actions.Discards. No log holds its entries, so the other full replicas download it from this one.
// Later writes are ordered after latestWrite, the snapshot's highest timestamp, which may be ahead of the time.
func (h *snapshotter) Restore(now time.Duration, snapshot *Snapshot, latestWrite hlc.Timestamp) error {
	h.setNow(now)
	replica := h.replicas.find(newSlot(snapshot.Shard, shardmap.KindFull))
	if !replica.isInService() || replica.snapshot != nil {
		return ErrShardUnavailable
	}
	if slices.ContainsFunc(replica.streams, func(s *streamState) bool { return s.appended > 0 }) {
		return ErrShardNotEmpty
	}
	h.timekeeper.clock.Observe(latestWrite)
	batch := h.pipelines.getNext(PipelineMaintenance) // Its record is durable before the installation.
	batch.Record = appendNodeItem(batch.Record, h.timekeeper.clock.Last(), h.reclaimer.promise.durableRejectBefore)
	snapshot.source, snapshot.downloadedAt, snapshot.isAccepted = &link{replica: replica}, now, true
	replica.snapshot = snapshot
	h.pipelines.scheduleTasks()
	h.downloadCount++
	h.prover.publishFreshness()
	return nil
}
