package replication

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/stream"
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
// A seal does not make the call redundant; see shardmap.FormerPair.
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
	return !slices.ContainsFunc(r.streams, func(s *streamState) bool { return s.getHandoffEnd() > max(s.floor, positions.Get(s.origin)) })
}

func (r *replica) getHandoffTarget(node shardmap.NodeID) *handoffTarget {
	index := slices.IndexFunc(r.handoffTargets, func(target *handoffTarget) bool { return target.node == node })
	if index < 0 {
		index, r.handoffTargets = len(r.handoffTargets), append(r.handoffTargets, &handoffTarget{replica: r, node: node})
	}
	return r.handoffTargets[index]
}

// advanceHandoff allows the drop once two active full replicas have held the whole log at the same time.
// If the drop is what lets this node become one of them, a single holder is enough while no other answers.
func (m *Machine) advanceHandoff(replica *replica) {
	if replica.hasUnapplied() {
		return
	}
	m.advanceSalvages(replica)
	var targets []*handoffTarget
	full, hasTwoHolders := m.shardMap.Shards[replica.slot.shard()].Full, false
	for _, node := range full {
		target := replica.getHandoffTarget(node)
		hasTwoHolders = hasTwoHolders || slices.ContainsFunc(targets, target.hasHeldWith)
		targets = append(targets, target)
	}
	isRejoining := replica.isFull() && slices.Contains(full, m.options.Self)
	if hasTwoHolders || isRejoining && hasSoleHolder(targets) {
		replica.enterState(stateDropping)
		m.pipelines.scheduleTasks()
		return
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

// hasSoleHolder reports whether one of targets holds the log, and the last call to each other one failed.
func hasSoleHolder(targets []*handoffTarget) bool {
	answering := slices.DeleteFunc(slices.Clone(targets), func(t *handoffTarget) bool { return t.retryAt > 0 && !t.hasReply })
	return len(answering) == 1 && answering[0].heldSince > 0
}

func (m *Machine) startHandoff(target *handoffTarget) {
	id := target.replica.slot.shard()
	handoff := &Handoff{To: target.node, Plan: ReadPlan{Size: min(m.options.FetchSize, maxHandoffSize)}, target: target, sentAt: m.now}
	handoff.header = codec.AppendUvarint(codec.AppendUvarint([]byte{wireVersion}, m.shardMap.Epoch), m.catalogVersion)
	handoff.header = codec.AppendUvarint(codec.AppendUvarint(handoff.header, target.replica.slot), target.replica.joinEpoch)
	for _, stream := range target.replica.streams {
		after, through := target.positions.Get(stream.origin), stream.committed
		if after < stream.floor { // The receiver cannot append yet. One entry shows whether it ever can.
			after, through = stream.floor, stream.floor+1
		}
		if target.hasReply {
			handoff.Plan.add(stream, newSlot(id, shardmap.KindFull), after, min(through, stream.getHandoffEnd()))
		}
	}
	target.isCalling, m.actions.Handoffs = true, append(m.actions.Handoffs, handoff)
}

// FinishHandoff ends a call, and does not keep reply. After a failure reply is empty.
func (m *Machine) FinishHandoff(now time.Duration, handoff *Handoff, reply []byte) {
	m.now = now
	target := handoff.target
	received, err := decodeHandoffReply(reply)
	target.isCalling, target.hasReply, target.positions = false, err == nil, received.committed
	if err != nil {
		target.retryAt = now + handoffRetryDelay
	}
	for _, stream := range target.replica.streams {
		// A gap is permanent only if this log cannot fill it either.
		position, refusal := received.committed.Get(stream.origin), received.refusals.Get(stream.origin)
		if refusal == refusalExpired || refusal == refusalGap && position < stream.floor {
			m.beginSalvage(stream, position, received.rejectBefore)
		}
	}
	target.heldAsOf = handoff.sentAt
	if !target.hasReply || !target.replica.isLogCovered(target.positions) {
		target.heldSince = 0
	} else if target.heldSince == 0 {
		target.heldSince = now
	}
}

// The reasons for which a receiver cannot extend a stream, however long it waits for other members.
const (
	refusalNone    = iota
	refusalGap     // No member has the entries before the sender's. Every disk that held them is lost.
	refusalExpired // The next entry needs an identity or a tombstone that may be reclaimed.
)

// handoffReply is the reply to a Handoff.
type handoffReply struct {
	committed    stream.Vector
	rejectBefore int64
	refusals     stream.Vector // Holds a reason instead of a sequence number.
}

func (r *handoffReply) encode() []byte {
	return r.refusals.AppendTo(codec.AppendVarint(r.committed.AppendTo(nil), r.rejectBefore))
}

func decodeHandoffReply(data []byte) (handoffReply, error) {
	reader := codec.NewReader(data)
	reply := handoffReply{committed: stream.ReadVector(reader), rejectBefore: reader.Varint(), refusals: stream.ReadVector(reader)}
	if err := reader.Finish(); err != nil {
		return handoffReply{}, err
	}
	return reply, nil
}

// ReceiveHandoff appends the entries in the body of a Handoff, which it does not keep, and returns the reply.
func (m *Machine) ReceiveHandoff(from shardmap.NodeID, body []byte) ([]byte, error) {
	reader := codec.NewReader(body)
	readVersion(reader)
	epoch, catalogVersion, senderSlot, joinEpoch := reader.Uvarint(), reader.Uvarint(), slot(reader.Bounded(maxSlot)), reader.Uvarint()
	runs, err := DecodeRuns(nil, reader.Raw(reader.Len()))
	err = cmp.Or(reader.Err(), err)
	if err != nil {
		return nil, fmt.Errorf("decode handoff from %s: %w", from, err)
	}
	isAhead := epoch > m.shardMap.Epoch || catalogVersion > m.catalogVersion
	if isAhead {
		m.actions.Refresh = from
	}
	replica := m.replicas.find(newSlot(senderSlot.shard(), shardmap.KindFull))
	if isAhead || !replica.canAppend() || !replica.isActive {
		return nil, ErrShardUnavailable
	}
	sender := shardmap.Join{Member: shardmap.Member{Node: from, Kind: senderSlot.kind()}, Epoch: joinEpoch}
	isAwaited := m.shardMap.Shards[senderSlot.shard()].HasFormerMember(sender)
	reply := handoffReply{committed: replica.getCommitted(), rejectBefore: m.promise.rejectBefore}
	if isAwaited {
		reply.rejectBefore = 0 // A salvage can merge entries of any age.
	}
	mayAdmit := replica.canAdmitHandoff(sender.Member)
	for index := 0; index < len(runs) && mayAdmit && !m.pipelines.isLiveFull(); index++ {
		runs[index].slot = replica.slot
		reply.refusals.Advance(runs[index].origin, m.admitRun(replica.getStream(runs[index].origin), runs[index], sender, isAwaited))
	}
	return reply.encode(), nil
}

// canAdmitHandoff reports whether the replica has heard from a peer, before which rejectBefore and the shard map may be those of an old disk.
// Serving cannot be required: if sender has rejoined the shard, the replica may be waiting for its drop.
// A rejoined sender may be the only other full replica, so any other member then counts as that peer.
func (r *replica) canAdmitHandoff(sender shardmap.Member) bool {
	hasRejoined := sender.Kind == shardmap.KindFull && slices.Contains(r.layout.Full, sender.Node)
	hasOtherPeer := slices.ContainsFunc(r.links, func(l *link) bool { return l.member.Node != sender.Node })
	isHeard := func(l *link) bool { return (l.isActiveFull || hasRejoined) && l.synchronizedAsOf > 0 }
	return hasRejoined && !hasOtherPeer || slices.ContainsFunc(r.links, isHeard)
}

// admitRun appends a run's new entries. Unless reclamation has waited for the sender (isAwaited), it stops at the
// first that needs an identity or tombstone below rejectBefore. It returns the reason if the stream has ended for good.
func (m *Machine) admitRun(stream *streamState, run Run, sender shardmap.Join, isAwaited bool) (refusal uint64) {
	isAtEnd := max(stream.appended, stream.getHighestRemote()) == stream.committed
	if hasGap := run.after > stream.appended; hasGap && isAtEnd && m.hasAllEntries(stream.replica, sender.Member) {
		return refusalGap
	} else if hasGap {
		return refusalNone
	}
	var op operation.Op
	isLate := false
	for entry, err := range run.Entries() {
		if err != nil {
			return refusalNone
		}
		if entry.Sequence > stream.appended && !m.options.canMerge(&op, &entry, m.promise.rejectBefore) {
			isRecent := sender.Epoch == divergedJoinEpoch && m.followsLastPromise(stream.replica, &op, entry.Timestamp)
			if (isAwaited || isRecent) && m.options.canMerge(&op, &entry, 0) {
				isLate = true
			} else if entry.Sequence-1 == stream.appended && isAtEnd {
				return refusalExpired
			} else if entry.Sequence-1 == stream.appended {
				return refusalNone
			} else {
				run.trim(run.after, entry.Sequence-1)
				break
			}
		}
		m.clock.Observe(entry.Timestamp)
	}
	if m.tryAppendRun(stream, &run, PipelineLive) && isLate {
		m.lateHandoff = probeTarget{stream, stream.appended}
	}
	return refusalNone
}

// hasAllEntries reports whether no member is expected to fill a gap in the replica's streams. If sender is a log replica
// that is being recreated, a proof may be waiting for its handoff, so catching up with the full replicas is enough.
func (m *Machine) hasAllEntries(replica *replica, sender shardmap.Member) bool {
	isRecreated := sender.Kind == shardmap.KindLog && slices.Contains(replica.layout.Members(), sender)
	isBehind := func(link *link) bool { return link.isFull() && !m.isGivenUp(link) && !m.isSynchronized(link) }
	return m.now-replica.currentAsOf <= StaleAfter || isRecreated && !slices.ContainsFunc(replica.links, isBehind)
}

// hasUncommittedLateHandoff reports whether the committed positions omit an entry below rejectBefore.
// The node then sends no status, on which a peer could base a reclamation.
func (m *Machine) hasUncommittedLateHandoff() bool {
	return m.lateHandoff.stream != nil && m.lateHandoff.stream.committed < m.lateHandoff.sequence
}
