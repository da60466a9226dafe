package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// A counter set subtracts the increments that its origin has applied, and its token may follow increments that are
// still on their way. So the origin first asks the other full replicas for their positions, and applies up to those.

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

func (m *Machine) isSilent(peer *peer) bool {
	return !m.isReachable(peer) || m.now-peer.remoteTimeAt > maxHeartbeatGap
}

// beginBarriers reports whether write must wait for barriers, and then be prepared again.
func (m *Machine) beginBarriers(write *Write) bool {
	write.barriers, write.deadline = nil, write.SentAt+write.TimeLeft/3
	for index := range write.Ops {
		op := &write.Ops[index]
		if !op.SetsCounter || op.IsDuplicate {
			continue
		}
		replica := m.findReplica(newSlot(op.Shard, shardmap.KindFull))
		// A stale replica may need as long as a split and its merge last.
		if !replica.canAppend() || m.now-replica.currentAsOf > StaleAfter ||
			write.After.UnixMilli() <= m.computeMinUnappliedTime(replica.currentAsOf, m.CorrectedTime(m.now)) {
			continue
		}
		m.addBarriers(write, replica)
	}
	for _, barrier := range write.barriers {
		barrier.endsOnSlowLog = true
	}
	return len(write.barriers) > 0
}

func (m *Machine) addBarriers(write *Write, replica *replica) {
	for _, link := range replica.links {
		if link.isFull() && !slices.ContainsFunc(write.barriers, func(other *barrier) bool { return other.link == link }) {
			write.barriers = append(write.barriers, &barrier{link: link, startedAt: m.now})
			link.peer.requestPositions()
		}
	}
}

// AwaitAcknowledgedWrites logs nothing. write appears in Actions.Writes, with NeedsPreparation, once the shards of its
// ordered ops have what the connected replicas had acknowledged at now, or at deadline. Submit may follow.
func (m *Machine) AwaitAcknowledgedWrites(now time.Duration, write *Write, deadline time.Duration) {
	m.now = now
	m.recordActivity()
	write.barriers, write.deadline, write.NeedsPreparation = nil, deadline, true
	for _, op := range write.Ops {
		if replica := m.findReplica(newSlot(op.Shard, shardmap.KindFull)); (op.HasWindow || op.SetsCounter) && !op.IsDuplicate && replica.canAppend() {
			m.addBarriers(write, replica)
		}
	}
	m.delayedWrites = append(m.delayedWrites, write)
}

// HasPassedBarriers reports whether the wait of AwaitAcknowledgedWrites has ended before its deadline.
func (w *Write) HasPassedBarriers() bool { return len(w.barriers) == 0 }

// advanceBarriers removes the barriers that write has passed, and reports whether its wait is over.
func (m *Machine) advanceBarriers(write *Write) bool {
	write.barriers = slices.DeleteFunc(write.barriers, m.advanceBarrier)
	isDiverted := func(b *barrier) bool {
		return b.endsOnSlowLog && (m.isOverloaded(write) || m.shouldDivertWrites(b.link.replica))
	}
	return len(write.barriers) == 0 || m.now >= write.deadline || slices.ContainsFunc(write.barriers, isDiverted)
}

func (m *Machine) advanceBarrier(barrier *barrier) (isPassed bool) {
	// A new layout replaces the links.
	links := barrier.link.replica.links
	index := slices.IndexFunc(links, func(current *link) bool { return current.member == barrier.link.member })
	if index < 0 {
		return true
	}
	link := links[index]
	if !barrier.hasTargets && link.peer.isInOrder && link.peer.echo >= barrier.startedAt {
		barrier.hasTargets = true
		for _, stream := range link.replica.streams {
			barrier.targets = append(barrier.targets, probeTarget{stream, stream.remotes[link.index].committed})
		}
	}
	barrier.targets = slices.DeleteFunc(barrier.targets, func(target probeTarget) bool { return target.stream.applied >= target.sequence })
	return barrier.hasTargets && len(barrier.targets) == 0 || m.isSilent(link.peer)
}
