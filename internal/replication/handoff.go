package replication

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/operation"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/shardmap"
	"github.com/feeddb/feeddb/internal/stream"
)

const (
	// HandoffTimeout bounds the call of one Handoff.
	HandoffTimeout = 2 * time.Second
	// handoffRetryDelay separates a failed call from the next one to the same node.
	handoffRetryDelay = 500 * time.Millisecond
	// maxHandoffSize is the target size in bytes of the entries of one call.
	maxHandoffSize = 256 << 10
)

// Handoff is one call from a replica that has left the shard map to an active full replica.
// A seal does not make the call redundant: a member that returns from an old disk has lost its
// seal, and can acknowledge more writes with a partner that never learned of their removal.
type Handoff struct {
	To shardmap.NodeID
	// Plan selects the entries that the receiver lacked in its last reply. The driver reads it once.
	Plan ReadPlan

	header []byte
	target *handoffTarget
	sentAt time.Duration
}

// Encode returns the body for the receiver's ReceiveHandoff, given the runs read for Plan.
func (h *Handoff) Encode(runs []Run) []byte { return AppendRuns(h.header, runs) }

// handoffTarget is a removed replica's view of one active full replica.
type handoffTarget struct {
	replica   *replica
	node      shardmap.NodeID
	isCalling bool
	retryAt   time.Duration
	hasReply  bool          // The last call succeeded.
	positions stream.Vector // From that reply.
	// Every reply since heldSince, if not 0, covered the log. The last answered a call sent at heldAsOf.
	heldSince, heldAsOf time.Duration
}

// isLogCovered reports whether positions includes every entry in the replica's log.
func (r *replica) isLogCovered(positions stream.Vector) bool {
	return !slices.ContainsFunc(r.streams, func(s *streamState) bool { return s.appended > max(s.floor, positions.Get(s.origin)) })
}

func (r *replica) getHandoffTarget(node shardmap.NodeID) *handoffTarget {
	index := slices.IndexFunc(r.handoffTargets, func(target *handoffTarget) bool { return target.node == node })
	if index < 0 {
		index, r.handoffTargets = len(r.handoffTargets), append(r.handoffTargets, &handoffTarget{replica: r, node: node})
	}
	return r.handoffTargets[index]
}

// advanceHandoff allows the drop once two active full replicas have held the whole log at the same time.
func (m *Machine) advanceHandoff(replica *replica) {
	if replica.hasUnapplied() {
		return
	}
	var targets []*handoffTarget
	for _, node := range m.shardMap.Shards[replica.slot.shard()].Full {
		target := replica.getHandoffTarget(node)
		if slices.ContainsFunc(targets, target.hasHeldWith) {
			replica.isHandingOff, m.lanes[LaneBulk].hasTasks = false, true
			return
		}
		targets = append(targets, target)
	}
	for _, target := range targets {
		if !target.isCalling && m.now >= target.retryAt {
			m.startHandoff(target)
		}
	}
}

func (t *handoffTarget) hasHeldWith(other *handoffTarget) bool {
	return min(t.heldSince, other.heldSince) > 0 && max(t.heldSince, other.heldSince) <= min(t.heldAsOf, other.heldAsOf)
}

func (m *Machine) startHandoff(target *handoffTarget) {
	id := target.replica.slot.shard()
	handoff := &Handoff{To: target.node, Plan: ReadPlan{Size: min(m.options.FetchSize, maxHandoffSize)}, target: target, sentAt: m.now}
	handoff.header = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint([]byte{wireVersion}, m.shardMap.Epoch), m.catalogVersion), id)
	for _, stream := range target.replica.streams {
		after, through := target.positions.Get(stream.origin), stream.committed
		if after < stream.floor { // The receiver cannot append yet. One entry shows whether it ever can.
			after, through = stream.floor, stream.floor+1
		}
		if target.hasReply {
			handoff.Plan.add(stream, newSlot(id, shardmap.KindFull), after, through)
		}
	}
	target.isCalling, m.actions.Handoffs = true, append(m.actions.Handoffs, handoff)
}

// FinishHandoff ends a call, and does not keep reply. After a failure reply is empty.
func (m *Machine) FinishHandoff(now time.Duration, handoff *Handoff, reply []byte) {
	m.now = now
	target, reader := handoff.target, codec.NewReader(reply)
	positions := stream.ReadVector(reader)
	for _, previous := range target.positions {
		if previous.Sequence == maxSequence { // A reply marks a stream as expired only if its call had entries of it.
			positions.Advance(previous.Origin, maxSequence)
		}
	}
	target.positions = positions
	if target.isCalling, target.hasReply = false, reader.Finish() == nil; !target.hasReply {
		target.retryAt = now + handoffRetryDelay
	}
	if target.heldAsOf = handoff.sentAt; !target.hasReply || !target.replica.isLogCovered(target.positions) {
		target.heldSince = 0
	} else if target.heldSince == 0 {
		target.heldSince = now
	}
}

// HasHandoffs reports whether a replica that has left the shard map still keeps its log.
func (m *Machine) HasHandoffs() bool {
	return slices.ContainsFunc(m.replicas, func(r *replica) bool { return r.isHandingOff })
}

// ReceiveHandoff appends the entries in the body of a Handoff, which it does not keep. The reply holds
// the committed positions, and maxSequence for each of the expiredCount streams that can no longer be extended.
func (m *Machine) ReceiveHandoff(from shardmap.NodeID, body []byte) (reply []byte, expiredCount int, err error) {
	reader := codec.NewReader(body)
	readVersion(reader)
	epoch, catalogVersion, id := reader.Uvarint(), reader.Uvarint(), shard.ReadID(reader)
	runs, err := DecodeRuns(nil, reader.Raw(reader.Len()))
	if err = cmp.Or(reader.Err(), err); err != nil {
		return nil, 0, fmt.Errorf("decode handoff from %s: %w", from, err)
	}
	isAhead := epoch > m.shardMap.Epoch || catalogVersion > m.catalogVersion
	if isAhead {
		m.actions.Refresh = from
	}
	replica := m.findReplica(newSlot(id, shardmap.KindFull))
	if isAhead || !replica.canAppend() || !replica.isActive {
		return nil, 0, ErrShardUnavailable
	}
	positions := replica.getCommitted()
	// rejectBefore may be that of an old disk until the replica has adopted a peer's. Serving cannot be
	// required: if the sender has rejoined the shard, the replica may be waiting for the sender's drop.
	mayAdmit := replica.isServing || slices.ContainsFunc(replica.links, func(l *link) bool { return l.isActiveFull && l.synchronizedAsOf > 0 })
	for index := 0; index < len(runs) && mayAdmit && !m.isLiveLaneFull(); index++ {
		if stream := replica.getStream(runs[index].origin); m.admitRun(stream, runs[index]) {
			positions.Advance(stream.origin, maxSequence)
			expiredCount++
		}
	}
	return positions.AppendTo(nil), expiredCount, nil
}

// admitRun appends a run's new entries up to the first that rejectBefore excludes: the identity or
// tombstone that would cancel it may be reclaimed. It reports whether that entry ends the stream for good.
func (m *Machine) admitRun(stream *streamState, run Run) (isExpired bool) {
	var op operation.Op
	for entry, err := range run.Entries() {
		if err != nil {
			return false
		}
		if entry.Sequence <= stream.appended {
			continue
		}
		if op.Decode(entry.Payload) != nil || entry.Timestamp.UnixMilli() < m.rejectBefore || !op.Identity.IsZero() && op.Identity.UnixMilli() < m.rejectBefore {
			if entry.Sequence-1 == max(run.after, stream.appended) {
				return max(stream.appended, stream.getHighestRemote()) == stream.committed
			}
			run.trim(run.after, entry.Sequence-1)
			break
		}
		m.clock.Observe(entry.Timestamp)
	}
	m.tryAppendRun(stream, &run, LaneLive)
	return false
}
