package replication

import (
	"io"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// maxSnapshots bounds the snapshots that a node is downloading or installing.
const maxSnapshots = 8

// snapshotter fills a replica that needs entries that no log holds, as after the loss of a disk:
//
//	requested ──► downloaded ──► accepted, once the source has reported its positions ──► installed, and the log replayed
//
// A replica serves until its snapshot is accepted. One that fails at any step is discarded, and the next fetch plan requests another.
type snapshotter struct {
	*nodeState
	timekeeper *timekeeper
	reclaimer  *reclaimer
	prover     *prover

	downloadCount int // Invariant: it counts the snapshot of each replica, and the downloads of deleted ones.
	copyLimit     int // The argument of SetCopyLimit.
}

// Snapshot is a copy of one shard's state from a peer, for a replica that needs entries that no log holds.
type Snapshot struct {
	From  shardmap.NodeID
	Shard shard.ID
	// The driver sets Vector and Data before FinishDownload. A nil Data means that the download failed.
	Vector stream.Vector
	Data   io.ReadCloser
	// Replay selects the local entries above Vector, which are applied after the installation.
	Replay ReadPlan

	source       *link
	downloadedAt time.Duration
	isAccepted   bool // The replica is out of service and appends nothing.
}

func (r *replica) getFloor() (vector stream.Vector) {
	for _, s := range r.streams {
		vector.Advance(s.origin, s.floor)
	}
	return vector
}

// requestSnapshot starts a download from a full replica that is ahead in the given stream.
func (h *snapshotter) requestSnapshot(behind *streamState, rotation int) bool {
	replica := behind.replica
	if hasRoom := replica.isInitialized || h.downloadCount < h.copyLimit; !hasRoom || h.downloadCount >= maxSnapshots {
		return false
	}
	var candidates []*link
	for _, link := range replica.links {
		if h.isReachableFull(link) && link.isAheadIn(behind) && link.hasCommitted(replica.getFloor()) {
			candidates = append(candidates, link)
		}
	}
	source := pickLink(candidates, rotation)
	if source == nil {
		return false
	}
	replica.snapshot = &Snapshot{From: source.peer.id, Shard: replica.slot.shard(), source: source}
	h.actions.Downloads = append(h.actions.Downloads, replica.snapshot)
	h.downloadCount++
	return true
}

// FinishDownload ends a download. A snapshot with Data later appears in Batch.Installs or in Actions.Discards.
func (h *snapshotter) FinishDownload(now time.Duration, snapshot *Snapshot) {
	h.setNow(now)
	snapshot.downloadedAt = now
	replica := snapshot.source.replica
	if snapshot.Data == nil || replica.isRemoved() {
		h.discardSnapshot(snapshot)
		return
	}
	h.advanceSnapshot(replica)
	if !snapshot.isAccepted {
		snapshot.source.peer.requestPositions()
	}
}

func (h *snapshotter) discardSnapshot(snapshot *Snapshot) {
	snapshot.source.replica.snapshot = nil
	h.downloadCount--
	if snapshot.Data != nil {
		h.actions.Discards = append(h.actions.Discards, snapshot)
	}
}

// advanceSnapshot accepts a downloaded snapshot once its source has reported the snapshot's
// positions: that report's header brought the catalog and the clock that the state needs.
// It refuses one that lacks entries which the local log no longer holds.
func (h *snapshotter) advanceSnapshot(replica *replica) {
	snapshot := replica.snapshot
	if snapshot == nil || snapshot.downloadedAt == 0 || snapshot.isAccepted {
		return
	}
	if !snapshot.Vector.Covers(replica.getFloor()) || h.now-snapshot.downloadedAt > peerTimeout {
		h.discardSnapshot(snapshot)
		return
	}
	for _, link := range replica.links {
		if link.member == snapshot.source.member && link.joinEpoch == snapshot.source.joinEpoch && link.hasCommitted(snapshot.Vector) {
			snapshot.isAccepted = true
			h.pipelines.scheduleTasks()
			h.prover.publishFreshness()
		}
	}
}

func (h *snapshotter) startInstall(replica *replica) *Snapshot {
	snapshot := replica.snapshot
	replica.isInBatch, snapshot.Replay.Size = true, h.options.FetchSize
	for _, stream := range replica.streams {
		snapshot.Replay.add(stream, replica.slot, snapshot.Vector.Get(stream.origin), stream.committed)
	}
	return snapshot
}

func (h *snapshotter) finishInstall(snapshot *Snapshot) {
	replica := snapshot.source.replica
	replica.snapshot, replica.isInBatch = nil, false
	if replica.isActive { // A joining replica gets no reads yet, and must be in service when isReady lets it become active.
		replica.installedAt = h.now
	}
	h.pipelines.scheduleTasks() // Another snapshot may be waiting, or the replica may have left the map.
	h.downloadCount--
	replica.adoptCheckpoint(snapshot.Vector)
	if isFromPeer := snapshot.source.peer != nil; isFromPeer {
		for _, s := range replica.streams {
			s.replicatedFloor = max(s.replicatedFloor, s.floor)
		}
	}
	h.prover.publishFreshness()
}

// adoptCheckpoint records that the store's durable state is exactly at vector, and that the log is replayed from there.
func (r *replica) adoptCheckpoint(vector stream.Vector) {
	for _, position := range vector {
		r.getStream(position.Origin).commit(position.Sequence, position.Sequence, 0)
	}
	for _, s := range r.streams {
		s.checkpointed = vector.Get(s.origin)
		s.checkpointing, s.applied = s.checkpointed, s.committed
		s.markAllDirty()
	}
}

// SetCopyLimit sets the number of snapshots in progress at which a replica that has never been complete requests none.
// At 0 it fetches no entries either.
func (h *snapshotter) SetCopyLimit(limit int) { h.copyLimit = limit }

// mayCopy is false for a replica that has never been complete, while the node has no room for another shard.
func (h *snapshotter) mayCopy(replica *replica) bool { return replica.isInitialized || h.copyLimit > 0 }
