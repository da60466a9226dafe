package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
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

// departures empties the replicas that have left the shard map, or whose disk has diverged.
//
// Such a replica's log may hold the only copy of an acknowledged write, and no member fetches from it any more. So it
// pushes the log itself, and is dropped only once two active full replicas have held all of it at the same time:
//
//	Handoff      offers each stream to each active full replica
//	Salvage      moves what can still be merged to a new stream, if a receiver has refused the old one for good
//	relocation   copies the entries to the end of the log, so that a long handoff does not prevent truncation
type departures struct {
	*nodeState
	logRetainer *logRetainer

	relocation   *relocation // Nil unless one is in progress.
	salvageReads []salvageRead
}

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

// replicaDeparture is the progress of a replica in stateHandingOff. Only departures and the methods of replicaDeparture change its fields.
type replicaDeparture struct {
	handoffTargets []*handoffTarget
	salvages       []*salvageState
}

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

func (d *departures) getHandoffTarget(r *replica, node shardmap.NodeID) *handoffTarget {
	index := slices.IndexFunc(r.handoffTargets, func(target *handoffTarget) bool { return target.node == node })
	if index < 0 {
		index, r.handoffTargets = len(r.handoffTargets), append(r.handoffTargets, &handoffTarget{replica: r, node: node})
	}
	return r.handoffTargets[index]
}

// advanceHandoff allows the drop once two active full replicas have held the whole log at the same time.
// If the drop is what lets this node become one of them, a single holder is enough while no other answers.
func (d *departures) advanceHandoff(replica *replica) {
	if replica.hasUnapplied() {
		return
	}
	d.advanceSalvages(replica)
	var targets []*handoffTarget
	full, hasTwoHolders := d.shardMap.Shards[replica.slot.shard()].Full, false
	for _, node := range full {
		target := d.getHandoffTarget(replica, node)
		hasTwoHolders = hasTwoHolders || slices.ContainsFunc(targets, target.hasHeldWith)
		targets = append(targets, target)
	}
	isRejoining := replica.isFull() && slices.Contains(full, d.options.Self)
	if hasTwoHolders || isRejoining && hasSoleHolder(targets) {
		replica.enterState(stateDropping)
		d.pipelines.scheduleTasks()
		return
	}
	for _, target := range targets {
		if !target.isCalling && d.now >= target.retryAt {
			d.startHandoff(target)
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

func (d *departures) startHandoff(target *handoffTarget) {
	id := target.replica.slot.shard()
	handoff := &Handoff{To: target.node, Plan: ReadPlan{Size: min(d.options.FetchSize, maxHandoffSize)}, target: target, sentAt: d.now}
	handoff.header = codec.AppendUvarint(codec.AppendUvarint([]byte{wireVersion}, d.shardMap.Epoch), d.catalogVersion)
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
	target.isCalling, d.actions.Handoffs = true, append(d.actions.Handoffs, handoff)
}

// FinishHandoff ends a call, and does not keep reply. After a failure reply is empty.
func (d *departures) FinishHandoff(now time.Duration, handoff *Handoff, reply []byte) {
	d.setNow(now)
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
			d.beginSalvage(stream, position, received.rejectBefore)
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
