package replication

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// slot names one replica of a node: the shard times two, plus the kind.
type slot uint16

const maxSlot = 2*shard.MaxCount - 1

func newSlot(id shard.ID, kind shardmap.Kind) slot { return slot(id)<<1 | slot(kind) }
func (s slot) shard() shard.ID                     { return shard.ID(s >> 1) }
func (s slot) kind() shardmap.Kind                 { return shardmap.Kind(s & 1) }

// replica is this node's full or log replica of one shard.
type replica struct {
	slot      slot
	state     replicaState
	isActive  bool // The replica is in layout.Full.
	snapshot  *Snapshot
	ownStream *streamState // That of origin, or nil before the first write.
	// nearestPartner holds the reachable full replica that was expected, at the last tick, to confirm first.
	nearestPartner *peer
	failover       failoverState
	links          []*link // One for each other member, except between two log replicas.
	fullPeers      []*peer // Those of the links to full replicas.
	logPartners    uint64  // The links to log replicas that form a pair with this replica.

	origin    stream.Origin   // Of the stream to which this replica appends writes.
	streams   []*streamState  // Sorted by origin.
	origins   []stream.Origin // Those of streams, so that a search touches one cache line.
	joinEpoch uint64

	// These fields follow the shard map.
	layout shardmap.Replicas
	seals  []sealState

	isLogged bool // The record that created the replica is durable.
	// isInitialized is durable, and set once a full replica has held every acknowledged write.
	isInitialized bool
	// isInBatch is set while an unfinished batch drops the replica or installs its snapshot.
	// Invariant: the replica then appends nothing and has no unapplied entry, which the store would apply to the wrong data.
	isInBatch bool
	replicaProof
	required    requiredProof
	installedAt time.Duration // The end of the last installation of a snapshot into an active replica, or 0.

	reclaim reclaimState
	// The highest horizons that were loaded or installed, and that a member has reported, in Unix milliseconds.
	loadedHorizon, remoteHorizon int64
	// unverifiedEntries is what the replica recovered from its disk, or nil once a member has reported it.
	// Invariant: it is not nil exactly while the slot is in nodeState.unverified, from which the members learn to distrust it.
	unverifiedEntries stream.Vector

	replicaDeparture
}

func (r *replica) isFull() bool { return r.slot.kind() == shardmap.KindFull }

// hasUncommittedWrites reports whether the replica has stamped entries that it has not committed.
func (r *replica) hasUncommittedWrites() bool {
	return r.ownStream != nil && r.ownStream.appended > r.ownStream.committed
}

func (r *replica) hasUnapplied() bool {
	return slices.ContainsFunc(r.streams, func(s *streamState) bool { return s.appended > s.applied })
}

// getStream returns the stream of origin, which it creates if necessary.
func (r *replica) getStream(origin stream.Origin) *streamState {
	index, found := slices.BinarySearch(r.origins, origin)
	if !found {
		r.origins = slices.Insert(r.origins, index, origin)
		r.streams = slices.Insert(r.streams, index, &streamState{replica: r, slot: r.slot, origin: origin, remotes: make([]remotePosition, len(r.links))})
	}
	return r.streams[index]
}

func (r *replica) getCommitted() (vector stream.Vector) {
	for _, s := range r.streams {
		vector.Advance(s.origin, s.committed)
	}
	return vector
}

// link is a replica's view of one other member of its shard.
type link struct {
	replica      *replica
	index        int // In replica.links and streamState.remotes.
	peer         *peer
	pushedStream *streamState // That of the member's last push, or nil.
	member       shardmap.Member
	joinEpoch    uint64 // The later of the two members' join epochs. Older messages describe other data.
	pairIndex    int    // In replica.pairs, or -1 if the two members form no pair.

	canAcknowledge bool // The two members form an active pair. Invariant: peer is then that pair's partner.
	isActiveFull   bool // The member is in layout.Full.
	isRetained     bool // The log keeps entries until the member has them.

	linkProof
}

func (l *link) isFull() bool { return l.member.Kind == shardmap.KindFull }

// isFullPartner and isLogPartner report whether the member, of that kind, can acknowledge a write together with the replica.
func (l *link) isFullPartner() bool { return l.canAcknowledge && l.isFull() }
func (l *link) isLogPartner() bool  { return l.canAcknowledge && !l.isFull() }

// isAheadIn reports whether the member has reported entries of stream that the replica has not appended.
func (l *link) isAheadIn(stream *streamState) bool {
	return stream.remotes[l.index].committed > stream.appended
}

// remotePosition is what one member has reported of one stream, in its current incarnation.
//
// Invariant: base <= committed. In a replica's ownStream committed <= appended, since no other process extends that stream.
type remotePosition struct {
	committed uint64
	// base is the member's floor or, if the local replica is a log replica, its watermark.
	base uint64
	// relayed is the last position that relayEntries has queued for the member.
	relayed uint64
}

// indexWindowBits sets the granularity of a stream's index: one point for each 1 MiB of the log.
const indexWindowBits = 20

// indexPoint states that the entry that follows after is in the record at location.
type indexPoint struct {
	after    uint64
	location wal.Location
}

// streamState is one stream of one replica. Its positions divide the entries:
//
//	     floor       checkpointed      applied        committed        appended
//	───────┼──────────────┼───────────────┼───────────────┼───────────────┼──►
//	       │◄──────────────── in the log, fsynced ───────►│◄─ in memory ─►│
//	◄─ durable in store ─►│
//
// Invariant: floor, applied <= committed <= appended, so neither a query nor a peer learns of an entry that a crash can remove.
// Invariant: the entries in (applied, appended] are all in the batches of one pipeline, which keeps them in order.
type streamState struct {
	replica    *replica
	origin     stream.Origin
	floor      uint64
	committed  uint64
	appended   uint64
	applied    uint64
	pipeline   Pipeline
	slot       slot
	lastWindow wal.Location // Of the last point of index.
	// Invariant: index is empty if floor == committed. Otherwise it starts at floor, in a segment that is not being truncated.
	index []indexPoint

	remotes    []remotePosition // Indexed like replica.links.
	originPeer *peer            // The peer that has pushed entries of this stream, if any.
	dirtyLinks uint64           // Invariant: exactly the links whose peer has this stream in dirtyPositions.

	isAwaitedByOrigin    bool // The last push had flagNeedsCommit.
	isConfirmationQueued bool // Invariant: set exactly while the stream is in originPeer.confirmations.
	outOfOrderRuns       []Run
	relayableRun         Run    // A copy of the newest entries of another origin, until the peers report them. Invariant: it ends by appended.
	awaited              uint64 // The highest sequence number for which a write has waited. Invariant: measured <= awaited <= appended.

	// Invariant, on a full replica that is not removed: floor <= checkpointed <= applied, so a restart can replay what the store lacks.
	checkpointed  uint64
	checkpointing uint64 // What the checkpoint in progress covers.
	// replicatedFloor is the highest floor whose entries another full replica has reported, or sent in a snapshot.
	// floor can exceed it: after the log has lost its last record, the store may hold the only copy of an entry.
	replicatedFloor uint64

	reported   uint64 // The highest remote position at the last tick.
	overdue    uint64 // The same at the tick before. Entries up to it are fetched, not awaited.
	isFetching bool   // Invariant: set exactly while a fetch in flight requests the stream.

	heldSet         *heldSet      // Invariant: not nil exactly while the stream is in sequencer.heldStreams.
	releasedThrough uint64        // No counter set up to this position is held again.
	relayedAt       time.Duration // When a member other than the origin last pushed entries of this stream, or 0.

	early earlyProgress

	measured uint64 // The value of awaited when the failover timer last started.
}

func (s *streamState) isFull() bool { return s.slot.kind() == shardmap.KindFull }

// commit records that the log holds the entries in (after, through] at location. If after is
// beyond the committed position, the entries in between are held elsewhere and the floor rises.
func (s *streamState) commit(after, through uint64, location wal.Location) {
	if after > s.committed {
		s.floor, s.committed, s.index = after, after, s.index[:0]
	}
	if through > s.committed {
		if window := location >> indexWindowBits; len(s.index) == 0 || s.lastWindow != window {
			s.index, s.lastWindow = append(s.index, indexPoint{s.committed, location}), window
		}
		s.committed = through
	}
	s.appended = max(s.appended, s.committed)
}

// locate returns a location at or shortly before the entry that follows after, which must be in the log.
func (s *streamState) locate(after uint64) wal.Location {
	return s.index[sort.Search(len(s.index), func(index int) bool { return s.index[index].after > after })-1].location
}

func (s *streamState) getHighestRemote() (highest uint64) {
	for index := range s.remotes {
		highest = max(highest, s.remotes[index].committed)
	}
	return highest
}

// getReplicated returns the highest position that two active full replicas report.
func (s *streamState) getReplicated() uint64 {
	var highest, second uint64
	if s.replica.isActive {
		highest = s.committed
	}
	for index, link := range s.replica.links {
		if committed := s.remotes[index].committed; link.isActiveFull {
			highest, second = max(highest, committed), max(second, min(highest, committed))
		}
	}
	return second
}

// getWatermark returns the position up to which a log replica need not store entries.
func (s *streamState) getWatermark() uint64 {
	watermark := min(s.getReplicated(), s.committed)
	if s.replica.isActive {
		watermark = max(watermark, s.replicatedFloor)
	}
	return watermark
}

// markDirty queues the stream's position for the next message to each link in mask.
func (s *streamState) markDirty(mask uint64) {
	for added := mask &^ s.dirtyLinks; added != 0; added &= added - 1 {
		link := s.replica.links[bits.TrailingZeros64(added)]
		link.peer.dirtyPositions = append(link.peer.dirtyPositions, dirtyPosition{link, s})
	}
	s.dirtyLinks |= mask
}

func (s *streamState) markAllDirty() { s.markDirty(1<<len(s.remotes) - 1) }
