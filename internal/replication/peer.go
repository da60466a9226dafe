package replication

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// peer is the session with one node that shares a shard with this one. A node that holds both
// kinds of replica of one shard is its own peer.
//
// A message with statuses carries every position that has changed since it was last sent. While no
// message is lost, the receiver then knows at least what the sender had committed at the echoed time.
type peer struct {
	id         shardmap.NodeID
	machineKey string
	links      []*link // Invariant: not empty.
	linksByKey []*link // Indexed by the linkKey that the peer sends.

	incarnation uint64        // 0 until the first handshake.
	acceptedAt  time.Duration // When incarnation was first heard.
	// echo is the newest local time that the peer has returned: it was alive after that time.
	// Invariant: echo <= now, and it is 0 before the first handshake.
	echo time.Duration
	// positionsEcho is the echo of the newest message with positions. A hello has none, although it may follow a request for them.
	positionsEcho    time.Duration
	remoteTime       time.Duration // The highest sentAt received, for the next echo.
	remoteTimeAt     time.Duration // When remoteTime arrived.
	roundTrip        time.Duration
	timeAtStart      time.Time     // Its corrected time at now = 0, or zero if that is unknown.
	clock            hlc.Timestamp // The highest that it has reported.
	rejectBefore     int64
	unreachableTicks int
	hasSlowLog       bool
	mayHavePacks     bool // It was unreachable for long enough to prepare some, and has sent nothing else since.

	receivedSequence uint64
	isInOrder        bool // No message is missing since the last full state.
	heldMessages     [][]byte
	heldSize         int

	sentSequence    uint64
	fullStateSentAt time.Duration
	isMessageDue    bool // The next Drain sends a message with all of dirtyPositions.
	isStatusDue     bool
	isFullStateDue  bool
	needsPositions  bool
	dirtyPositions  []dirtyPosition
	positionsSentAt time.Duration

	// messageDueAt is when pushes and confirmations are sent. Invariant: it is set while there are pushes.
	messageDueAt  deadline
	messageSentAt time.Duration
	pushes        pushBuffer
	linksWithSet  []*link // Those for which a counter set was queued since the last message.
	isPushAwaited bool    // A write in pushes expects its first confirmation from this peer.
	awaitedPushAt time.Duration
	// confirmations holds the members of dirtyPositions whose entries the peer has pushed.
	confirmations   []*streamState
	hasPushedLazily bool // A run has arrived without flagNeedsCommit since the last message with it.

	fetches      [2]*Fetch // In flight, indexed by the kind of the local replicas.
	fetchTimeout time.Duration
}

type pushBuffer struct {
	data       []byte
	lastOrigin stream.Origin
}

func (b *pushBuffer) addRun(run *Run) { b.data = run.appendItem(b.data, &b.lastOrigin) }

type dirtyPosition struct {
	link   *link
	stream *streamState
}

// isReachable reports whether messages have recently passed in both directions.
func (m *Machine) isReachable(peer *peer) bool { return peer.echo > 0 && m.now-peer.echo < peerTimeout }

// isReachableFull reports whether link is to a full replica on a reachable node.
func (m *Machine) isReachableFull(link *link) bool { return link.isFull() && m.isReachable(link.peer) }

// restartSession makes both sides send their full state.
func (p *peer) restartSession() {
	p.clearDirtyPositions()
	p.isInOrder, p.isFullStateDue, p.isMessageDue = false, true, true
}

func (p *peer) clearDirtyPositions() {
	for _, dirty := range p.dirtyPositions {
		dirty.stream.dirtyLinks &^= 1 << dirty.link.index
	}
	p.dirtyPositions = p.dirtyPositions[:0]
	p.clearConfirmations()
}

func (p *peer) clearConfirmations() {
	for _, stream := range p.confirmations {
		stream.isConfirmationQueued = false
	}
	p.confirmations = p.confirmations[:0]
}

// recordRoundTrip follows a shorter sample at once and a longer one slowly, since that may be queueing.
func (p *peer) recordRoundTrip(sample time.Duration) {
	if p.roundTrip == 0 || sample < p.roundTrip {
		p.roundTrip = sample
	} else {
		p.roundTrip += (sample - p.roundTrip) / 16
	}
}

func (p *peer) scheduleStatus() { p.isStatusDue, p.isMessageDue = true, true }

// requestPositions asks for positions that would otherwise come with the peer's next heartbeat.
func (p *peer) requestPositions() { p.needsPositions, p.isMessageDue = true, true }

func (m *Machine) tickPeer(peer *peer) {
	if m.tickCount%ticksPerHeartbeat == 0 {
		peer.scheduleStatus()
	}
	if m.isReachable(peer) {
		peer.unreachableTicks = 0
	} else {
		peer.unreachableTicks++
		peer.mayHavePacks = peer.mayHavePacks || peer.unreachableTicks >= packingDelayTicks
		peer.abandonFetches()
	}
}

func (m *Machine) newHeader(receiverIncarnation uint64, echo, echoDelay time.Duration) header {
	return header{
		flags: flagAcceptsReading | flagHasReading, reading: m.ReadClock(m.now),
		incarnation: m.incarnation, receiverIncarnation: receiverIncarnation,
		epoch: m.shardMap.Epoch, catalogVersion: m.catalogVersion,
		sentAt: m.now, echo: echo, echoDelay: echoDelay,
		wallClock: m.options.WallClock().UnixMilli(), clock: m.clock.Last(), rejectBefore: m.promise.durableRejectBefore,
	}
}

// queueMessage sends the bytes that buffer holds beyond messageBuffer, which it extends.
func (m *Machine) queueMessage(to shardmap.NodeID, buffer []byte) {
	m.actions.Messages = append(m.actions.Messages, Message{To: to, Body: buffer[len(m.messageBuffer):]})
	m.messageBuffer = buffer
	m.sessions.countMessage()
}

// sendMessage sends a peer all that is queued for it and due. An unreachable peer gets only a hello.
func (m *Machine) sendMessage(peer *peer) {
	header := m.newHeader(peer.incarnation, peer.remoteTime, m.now-peer.remoteTimeAt)
	if !peer.isInOrder {
		header.flags |= flagNeedsFullState
	}
	if m.hasSlowLog {
		header.flags |= flagSlowLog
	}
	if m.pipelines.hasOverdueCommit(m.now) {
		header.flags |= flagOverdueCommit
	}
	if peer.needsPositions {
		header.flags, peer.needsPositions = header.flags|flagNeedsPositions, false
	}
	if peer.isFullStateDue && m.isReachable(peer) {
		m.repeatUncommittedPushes(peer)
	}
	m.completeRelays(peer)
	pushes := m.takePushes(peer, &header)
	if m.isReachable(peer) {
		peer.sentSequence++
		header.sequence = peer.sentSequence
		if peer.isFullStateDue {
			header.flags |= flagFullState
			m.queueFullState(peer)
		}
		buffer := m.unverified.appendTo(header.appendTo(m.messageBuffer))
		buffer = m.appendStatuses(m.appendPositions(buffer, peer), peer)
		m.queueMessage(peer.id, codec.AppendRaw(buffer, pushes))
	} else {
		m.queueMessage(peer.id, header.appendTo(m.messageBuffer))
		peer.isFullStateDue = true
	}
	peer.isMessageDue, peer.isStatusDue, peer.messageSentAt = false, false, m.now
}

// takePushes returns the runs of the message that header starts, and schedules the message for those that wait.
func (m *Machine) takePushes(peer *peer, header *header) (pushes []byte) {
	peer.messageDueAt = 0
	if !m.mayPush(peer) {
		m.schedulePush(peer, 0)
		return nil
	}
	if peer.isPushAwaited {
		header.flags, peer.isPushAwaited, peer.awaitedPushAt = header.flags|flagNeedsCommit, false, m.now
	}
	pushes, peer.pushes = peer.pushes.data, pushBuffer{data: peer.pushes.data[:0]}
	return pushes
}

func (m *Machine) queueFullState(peer *peer) {
	peer.isFullStateDue, peer.isStatusDue, peer.fullStateSentAt = false, true, m.now
	for _, link := range peer.links {
		for _, stream := range link.replica.streams {
			if stream.committed > 0 {
				stream.markDirty(1 << link.index)
			}
		}
	}
}

// appendPositions sends all changed positions about once a tick. In between, a busy node would
// send one for nearly every entry, and only the confirmations are urgent.
func (m *Machine) appendPositions(buffer []byte, peer *peer) []byte {
	if peer.isMessageDue || peer.isStatusDue || m.now-peer.positionsSentAt >= TickInterval {
		peer.positionsSentAt = m.now
		return appendDirtyPositions(buffer, peer)
	}
	buffer = codec.AppendUvarint(buffer, len(peer.confirmations))
	for _, stream := range peer.confirmations {
		buffer = interval{newLinkKey(stream.slot, shardmap.KindFull), stream.origin, stream.floor, stream.committed}.appendTo(buffer)
	}
	peer.clearConfirmations()
	return buffer
}

func appendDirtyPositions(buffer []byte, peer *peer) []byte {
	buffer = codec.AppendUvarint(buffer, len(peer.dirtyPositions))
	for _, dirty := range peer.dirtyPositions {
		base := dirty.stream.floor
		if !dirty.link.isFull() {
			base = dirty.stream.getWatermark()
		}
		buffer = interval{dirty.link.getKey(), dirty.stream.origin, base, dirty.stream.committed}.appendTo(buffer)
	}
	peer.clearDirtyPositions()
	return buffer
}

func (m *Machine) appendStatuses(buffer []byte, peer *peer) []byte {
	if !peer.isStatusDue || m.hasUncommittedLateHandoff() {
		return codec.AppendUvarint(buffer, 0)
	}
	buffer = codec.AppendUvarint(buffer, len(peer.links))
	for _, link := range peer.links {
		replica := link.replica
		status := statusReport{
			key: link.getKey(), layoutEpoch: replica.layout.Epoch,
			synchronizedPairs: replica.getSynchronizedPairs(), usesLog: link.isFailoverTarget(), horizon: m.getStatusHorizon(link),
		}
		if replica.currentAsOf > 0 {
			status.proofAge = max(m.now-replica.currentAsOf, 1)
		}
		buffer = status.appendTo(buffer)
	}
	return buffer
}
