package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// A counter set subtracts the increments that its origin has applied, and its token may follow increments that are
// still on their way. So the origin first asks the other full replicas for their positions, and applies up to those.
// The token may also be the expiry of an abandoned increment. The request carries the token in its clock, so the peer
// refuses that attempt from then on. If the peer has stamped it earlier, it has pushed it by its answer, committed or not.

// maxHeartbeatGap is the longest time between two messages of a peer that is connected.
const maxHeartbeatGap = (ticksPerHeartbeat + 3) * TickInterval

// barrier is passed once the local replica has applied what the member at link had committed at startedAt.
type barrier struct {
	link       *link
	startedAt  time.Duration
	hasTargets bool
	targets    []probeTarget
	// endsOnSlowLog is set if the write is refused, for another replica to take, as soon as the local log is slow or stalled.
	endsOnSlowLog bool
}

// beginBarriers reports whether write must wait for barriers, and then be prepared again.
func (w *writer) beginBarriers(write *Write) bool {
	write.barriers, write.deadline, write.awaitsUncommitted = nil, write.SentAt+write.TimeLeft/3, true
	for index := range write.Ops {
		op := &write.Ops[index]
		if !op.SetsCounter || op.IsDuplicate {
			continue
		}
		replica := w.replicas.find(newSlot(op.Shard, shardmap.KindFull))
		// A stale replica may need as long as a split and its merge last.
		if !replica.canAppend() || w.now-replica.currentAsOf > StaleAfter ||
			write.After.UnixMilli() <= w.timekeeper.computeMinUnappliedTime(replica.currentAsOf, w.timekeeper.CorrectedTime(w.now)) {
			continue
		}
		if !w.timekeeper.observeToken(write) {
			return false // Submit refuses the write.
		}
		w.addBarriers(write, replica)
	}
	for _, barrier := range write.barriers {
		barrier.endsOnSlowLog = true
	}
	return len(write.barriers) > 0
}

// observeToken advances the clock to write.After, unless write cannot be stamped now. It reports whether it has done so.
func (k *timekeeper) observeToken(write *Write) bool {
	if k.checkTimestamps(write) != "" {
		return false
	}
	k.clock.Observe(write.After)
	return true
}

func (w *writer) addBarriers(write *Write, replica *replica) {
	for _, link := range replica.links {
		if link.isFull() && !slices.ContainsFunc(write.barriers, func(other *barrier) bool { return other.link == link }) {
			added := &barrier{link: link, startedAt: w.now}
			if write.awaitsUncommitted && replica.ownStream != nil {
				added.targets = []probeTarget{{replica.ownStream, replica.ownStream.appended}}
			}
			write.barriers = append(write.barriers, added)
			link.peer.requestPositions()
		}
	}
}

// AwaitAcknowledgedWrites logs nothing. write appears in Actions.Writes, with NeedsPreparation, once the shards of its
// ordered ops have what the connected replicas had acknowledged at now, or at deadline. Submit may follow.
func (w *writer) AwaitAcknowledgedWrites(now time.Duration, write *Write, deadline time.Duration) {
	w.setNow(now)
	w.recordActivity()
	write.barriers, write.deadline, write.NeedsPreparation = nil, deadline, true
	setsCounter := func(op Op) bool { return op.SetsCounter && !op.IsDuplicate }
	write.awaitsUncommitted = write.After != 0 && slices.ContainsFunc(write.Ops, setsCounter) && w.timekeeper.observeToken(write)
	for _, op := range write.Ops {
		if replica := w.replicas.find(newSlot(op.Shard, shardmap.KindFull)); op.dependsOnOrder() && replica.canAppend() {
			w.addBarriers(write, replica)
		}
	}
	w.writes.addDelayed(write)
}

// HasPassedBarriers reports whether the wait of AwaitAcknowledgedWrites has ended before its deadline.
func (w *Write) HasPassedBarriers() bool { return len(w.barriers) == 0 }

// advanceBarriers removes the barriers that write has passed, and reports whether its wait is over.
func (w *writer) advanceBarriers(write *Write) bool {
	write.barriers = slices.DeleteFunc(write.barriers, func(b *barrier) bool { return b.advance(w.nodeState, write.awaitsUncommitted) })
	isDiverted := func(b *barrier) bool {
		return b.endsOnSlowLog && (w.isOverloaded(write) || w.failoverMonitor.shouldDivertWrites(b.link.replica))
	}
	return len(write.barriers) == 0 || w.now >= write.deadline || slices.ContainsFunc(write.barriers, isDiverted)
}

func (b *barrier) advance(node *nodeState, awaitsUncommitted bool) (isPassed bool) {
	// A new layout replaces the links.
	links := b.link.replica.links
	index := slices.IndexFunc(links, func(current *link) bool { return current.member == b.link.member })
	if index < 0 {
		return true
	}
	link := links[index]
	if !b.hasTargets && link.peer.isInOrder && link.peer.positionsEcho >= b.startedAt {
		b.hasTargets = true
		for _, stream := range link.replica.streams {
			sequence := stream.remotes[link.index].committed
			if awaitsUncommitted && stream == link.pushedStream {
				sequence = max(sequence, stream.getLastReceived())
			}
			b.targets = append(b.targets, probeTarget{stream, sequence})
		}
	}
	b.hasten(node, link)
	isSilent := node.isSilent(link.peer)
	b.targets = slices.DeleteFunc(b.targets, func(target probeTarget) bool { return target.stream.applied >= target.sequence })
	isAwaited := func(target probeTarget) bool { return !isSilent || target.stream == link.replica.ownStream }
	return (b.hasTargets || isSilent) && !slices.ContainsFunc(b.targets, isAwaited)
}

// hasten repairs the loss of a message for a barrier that has lasted a tick. Heartbeats and the usual
// delay before a fetch would take most of a write's timeout after a short split.
func (b *barrier) hasten(node *nodeState, link *link) {
	if node.now < b.startedAt+TickInterval {
		return
	}
	if !b.hasTargets && node.now >= link.peer.messageSentAt+TickInterval {
		link.peer.requestPositions()
	}
	for _, target := range b.targets {
		if sequence := min(target.sequence, target.stream.getHighestRemote()); sequence > target.stream.overdue {
			target.stream.overdue, target.stream.reported = sequence, max(target.stream.reported, sequence)
			node.scheduleFetchPlan()
		}
	}
}

// getLastReceived returns the sequence of the last entry that is appended or in the reorder buffer.
func (s *streamState) getLastReceived() uint64 {
	sequence := s.appended
	for index := range s.outOfOrderRuns {
		sequence = max(sequence, s.outOfOrderRuns[index].lastSequence())
	}
	return sequence
}
