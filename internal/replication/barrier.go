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

func (m *Machine) isSilent(peer *peer) bool {
	return !m.isReachable(peer) || m.now-peer.remoteTimeAt > maxHeartbeatGap
}

// beginBarriers reports whether write must wait for barriers, and then be prepared again.
func (m *Machine) beginBarriers(write *Write) bool {
	write.barriers, write.deadline, write.awaitsUncommitted = nil, write.SentAt+write.TimeLeft/3, true
	for index := range write.Ops {
		op := &write.Ops[index]
		if !op.SetsCounter || op.IsDuplicate {
			continue
		}
		replica := m.replicas.find(newSlot(op.Shard, shardmap.KindFull))
		// A stale replica may need as long as a split and its merge last.
		if !replica.canAppend() || m.now-replica.currentAsOf > StaleAfter ||
			write.After.UnixMilli() <= m.computeMinUnappliedTime(replica.currentAsOf, m.CorrectedTime(m.now)) {
			continue
		}
		if !m.observeToken(write) {
			return false // Submit refuses the write.
		}
		m.addBarriers(write, replica)
	}
	for _, barrier := range write.barriers {
		barrier.endsOnSlowLog = true
	}
	return len(write.barriers) > 0
}

// observeToken advances the clock to write.After, unless write cannot be stamped now. It reports whether it has done so.
func (m *Machine) observeToken(write *Write) bool {
	if m.checkTimestamps(write) != "" {
		return false
	}
	m.clock.Observe(write.After)
	return true
}

func (m *Machine) addBarriers(write *Write, replica *replica) {
	for _, link := range replica.links {
		if link.isFull() && !slices.ContainsFunc(write.barriers, func(other *barrier) bool { return other.link == link }) {
			added := &barrier{link: link, startedAt: m.now}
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
func (m *Machine) AwaitAcknowledgedWrites(now time.Duration, write *Write, deadline time.Duration) {
	m.now = now
	m.recordActivity()
	write.barriers, write.deadline, write.NeedsPreparation = nil, deadline, true
	setsCounter := func(op Op) bool { return op.SetsCounter && !op.IsDuplicate }
	write.awaitsUncommitted = write.After != 0 && slices.ContainsFunc(write.Ops, setsCounter) && m.observeToken(write)
	for _, op := range write.Ops {
		if replica := m.replicas.find(newSlot(op.Shard, shardmap.KindFull)); op.dependsOnOrder() && replica.canAppend() {
			m.addBarriers(write, replica)
		}
	}
	m.writes.addDelayed(write)
}

// HasPassedBarriers reports whether the wait of AwaitAcknowledgedWrites has ended before its deadline.
func (w *Write) HasPassedBarriers() bool { return len(w.barriers) == 0 }

// advanceBarriers removes the barriers that write has passed, and reports whether its wait is over.
func (m *Machine) advanceBarriers(write *Write) bool {
	write.barriers = slices.DeleteFunc(write.barriers, func(b *barrier) bool { return m.advanceBarrier(b, write.awaitsUncommitted) })
	isDiverted := func(b *barrier) bool {
		return b.endsOnSlowLog && (m.isOverloaded(write) || m.shouldDivertWrites(b.link.replica))
	}
	return len(write.barriers) == 0 || m.now >= write.deadline || slices.ContainsFunc(write.barriers, isDiverted)
}

func (m *Machine) advanceBarrier(barrier *barrier, awaitsUncommitted bool) (isPassed bool) {
	// A new layout replaces the links.
	links := barrier.link.replica.links
	index := slices.IndexFunc(links, func(current *link) bool { return current.member == barrier.link.member })
	if index < 0 {
		return true
	}
	link := links[index]
	if !barrier.hasTargets && link.peer.isInOrder && link.peer.positionsEcho >= barrier.startedAt {
		barrier.hasTargets = true
		for _, stream := range link.replica.streams {
			sequence := stream.remotes[link.index].committed
			if awaitsUncommitted && stream == link.pushedStream {
				sequence = max(sequence, stream.getLastReceived())
			}
			barrier.targets = append(barrier.targets, probeTarget{stream, sequence})
		}
	}
	m.hastenBarrier(barrier, link)
	isSilent := m.isSilent(link.peer)
	barrier.targets = slices.DeleteFunc(barrier.targets, func(target probeTarget) bool { return target.stream.applied >= target.sequence })
	isAwaited := func(target probeTarget) bool { return !isSilent || target.stream == link.replica.ownStream }
	return (barrier.hasTargets || isSilent) && !slices.ContainsFunc(barrier.targets, isAwaited)
}

// hastenBarrier repairs the loss of a message for a barrier that has lasted a tick. Heartbeats and the usual
// delay before a fetch would take most of a write's timeout after a short split.
func (m *Machine) hastenBarrier(barrier *barrier, link *link) {
	if m.now < barrier.startedAt+TickInterval {
		return
	}
	if !barrier.hasTargets && m.now >= link.peer.messageSentAt+TickInterval {
		link.peer.requestPositions()
	}
	for _, target := range barrier.targets {
		if sequence := min(target.sequence, target.stream.getHighestRemote()); sequence > target.stream.overdue {
			target.stream.overdue, target.stream.reported, m.needsFetchPlan = sequence, max(target.stream.reported, sequence), true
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

// repeatUncommittedPushes queues this node's own uncommitted entries for the message that has its full state.
// peer may have lost their pushes, and positions omit them, so its barriers would not wait for them.
func (m *Machine) repeatUncommittedPushes(peer *peer) {
	isRepeated := map[*streamState]bool{}
	for _, link := range peer.links {
		if link.isFull() && link.replica.canAppend() && link.replica.hasUncommittedWrites() {
			isRepeated[link.replica.ownStream], peer.awaitedPushAt = true, 0
			for _, stream := range link.replica.streams { // An entry may be a counter set, whose relayed entries were lost with it.
				stream.remotes[link.index].relayed = 0
			}
			m.relayEntriesTo(link)
		}
	}
	repeatRuns := func(batch *Batch) {
		for index := range batch.appends {
			if appended := &batch.appends[index]; isRepeated[appended.stream] && appended.isForStore() {
				run := batch.getRun(appended)
				peer.pushes.addRun(&run)
			}
		}
	}
	if logging := m.pipelines.getLogging(PipelineLive); logging != nil {
		repeatRuns(logging)
	}
	repeatRuns(m.pipelines.getNext(PipelineLive))
}
