package replication

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// sender builds the one kind of message, which carries all that is queued for a peer: a header, positions, statuses and pushed runs.
// peer explains the session, and batching.go when a message is due.
type sender struct {
	*nodeState
	timekeeper      *timekeeper
	reclaimer       *reclaimer
	diskVerifier    *diskVerifier
	relayer         *relayer
	failoverMonitor *failoverMonitor
	handoffReceiver *handoffReceiver

	messageBuffer []byte // Holds the bodies of actions.Messages.
}

func (e *sender) tickPeer(peer *peer) {
	if e.tickCount%ticksPerHeartbeat == 0 {
		peer.scheduleStatus()
	}
	if e.isReachable(peer) {
		peer.unreachableTicks = 0
	} else {
		peer.unreachableTicks++
		peer.mayHavePacks = peer.mayHavePacks || peer.unreachableTicks >= packingDelayTicks
		peer.abandonFetches()
	}
}

// sendDueMessages queues the messages of one Drain. They are valid until resetMessages.
func (e *sender) sendDueMessages() {
	for _, peer := range e.sessions.peers {
		if peer.isMessageDueAt(e.now) {
			e.sendMessage(peer)
		}
	}
}

func (e *sender) resetMessages() { e.messageBuffer = e.messageBuffer[:0] }

// sendHello answers a node with which there is no session.
func (e *sender) sendHello(to shardmap.NodeID, received *header) {
	hello := e.newHeader(received.incarnation, received.sentAt, 0)
	e.queueMessage(to, hello.appendTo(e.messageBuffer))
}

func (e *sender) newHeader(receiverIncarnation uint64, echo, echoDelay time.Duration) header {
	return header{
		flags: flagAcceptsReading | flagHasReading, reading: e.timekeeper.ReadClock(e.now),
		incarnation: e.incarnation, receiverIncarnation: receiverIncarnation,
		epoch: e.shardMap.Epoch, catalogVersion: e.catalogVersion,
		sentAt: e.now, echo: echo, echoDelay: echoDelay,
		wallClock: e.options.WallClock().UnixMilli(), clock: e.timekeeper.clock.Last(), rejectBefore: e.reclaimer.promise.durableRejectBefore,
	}
}

// queueMessage sends the bytes that buffer holds beyond messageBuffer, which it extends.
func (e *sender) queueMessage(to shardmap.NodeID, buffer []byte) {
	e.actions.Messages = append(e.actions.Messages, Message{To: to, Body: buffer[len(e.messageBuffer):]})
	e.messageBuffer = buffer
	e.sessions.countMessage()
}

// sendMessage sends a peer all that is queued for it and due. An unreachable peer gets only a hello.
func (e *sender) sendMessage(peer *peer) {
	header := e.newHeader(peer.incarnation, peer.remoteTime, e.now-peer.remoteTimeAt)
	if !peer.isInOrder {
		header.flags |= flagNeedsFullState
	}
	if e.failoverMonitor.hasSlowLog {
		header.flags |= flagSlowLog
	}
	if e.pipelines.hasOverdueCommit(e.now) {
		header.flags |= flagOverdueCommit
	}
	if peer.needsPositions {
		header.flags, peer.needsPositions = header.flags|flagNeedsPositions, false
	}
	if peer.isFullStateDue && e.isReachable(peer) {
		e.relayer.repeatUncommittedPushes(peer)
	}
	e.relayer.completeRelays(peer)
	pushes := e.takePushes(peer, &header)
	if e.isReachable(peer) {
		peer.sentSequence++
		header.sequence = peer.sentSequence
		if peer.isFullStateDue {
			header.flags |= flagFullState
			e.queueFullState(peer)
		}
		buffer := e.unverified.appendTo(header.appendTo(e.messageBuffer))
		buffer = e.appendStatuses(e.appendPositions(buffer, peer), peer)
		e.queueMessage(peer.id, codec.AppendRaw(buffer, pushes))
	} else {
		e.queueMessage(peer.id, header.appendTo(e.messageBuffer))
		peer.isFullStateDue = true
	}
	peer.isMessageDue, peer.isStatusDue, peer.messageSentAt = false, false, e.now
}

// takePushes returns the runs of the message that header starts, and schedules the message for those that wait.
func (e *sender) takePushes(peer *peer, header *header) (pushes []byte) {
	peer.messageDueAt = 0
	if !peer.mayPush(e.now) {
		peer.schedulePush(e.now, 0)
		return nil
	}
	if peer.isPushAwaited {
		header.flags, peer.isPushAwaited, peer.awaitedPushAt = header.flags|flagNeedsCommit, false, e.now
	}
	pushes, peer.pushes = peer.pushes.data, pushBuffer{data: peer.pushes.data[:0]}
	return pushes
}

func (e *sender) queueFullState(peer *peer) {
	peer.isFullStateDue, peer.isStatusDue, peer.fullStateSentAt = false, true, e.now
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
func (e *sender) appendPositions(buffer []byte, peer *peer) []byte {
	if peer.isMessageDue || peer.isStatusDue || e.now-peer.positionsSentAt >= TickInterval {
		peer.positionsSentAt = e.now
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

func (e *sender) appendStatuses(buffer []byte, peer *peer) []byte {
	if !peer.isStatusDue || e.handoffReceiver.hasUncommittedLateHandoff() {
		return codec.AppendUvarint(buffer, 0)
	}
	buffer = codec.AppendUvarint(buffer, len(peer.links))
	for _, link := range peer.links {
		replica := link.replica
		status := statusReport{
			key: link.getKey(), layoutEpoch: replica.layout.Epoch,
			synchronizedPairs: replica.getSynchronizedPairs(), usesLog: link.isFailoverTarget(), horizon: e.diskVerifier.getStatusHorizon(link),
		}
		if replica.currentAsOf > 0 {
			status.proofAge = max(e.now-replica.currentAsOf, 1)
		}
		buffer = status.appendTo(buffer)
	}
	return buffer
}
