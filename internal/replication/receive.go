package replication

import (
	"bytes"
	"fmt"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	// maxHeldSize bounds, in bytes, a peer's messages that wait for a newer shard map or catalog.
	maxHeldSize = 8 << 20
	// A relayed proof's age grows by one part in clockDriftDivisor, for the peer's clock rate.
	clockDriftDivisor = 100
)

// Receive handles the body of a peer's Message, which it does not keep.
func (m *Machine) Receive(now time.Duration, from shardmap.NodeID, body []byte) error {
	m.now = now
	received := &m.received
	if err := received.decode(body); err != nil {
		return fmt.Errorf("decode replication message from %s: %w", from, err)
	}
	// Acting on a message only with its sender's map and catalog is what makes a seal final,
	// a proof aware of new pairs, and every entry applicable.
	isAhead := received.epoch > m.shardMap.Epoch || received.catalogVersion > m.catalogVersion
	if isAhead {
		m.actions.Refresh = from
	}
	switch peer := m.sessions.find(from); {
	case peer == nil && (isAhead || received.epoch == m.shardMap.Epoch):
	case isAhead:
		peer.holdMessage(body)
	case peer != nil && m.acceptSender(peer, &received.header):
		m.receiveHeader(peer, &received.header)
		if received.sequence > peer.receivedSequence {
			m.receiveContent(peer, received)
			m.dropDivergedReplicas()
		}
	default: // The hello also tells a former member that its shard map is outdated.
		hello := m.newHeader(received.incarnation, received.sentAt, 0)
		m.queueMessage(from, hello.appendTo(m.messageBuffer))
	}
	return nil
}

func (p *peer) holdMessage(body []byte) {
	if p.heldSize > maxHeldSize {
		p.heldMessages, p.heldSize = nil, 0
	}
	p.heldMessages, p.heldSize = append(p.heldMessages, bytes.Clone(body)), p.heldSize+len(body)
}

func (m *Machine) receiveHeldMessages(peer *peer) {
	held := peer.heldMessages
	peer.heldMessages, peer.heldSize = nil, 0
	for _, body := range held {
		if err := m.Receive(m.now, peer.id, body); err != nil {
			panic(fmt.Sprintf("held message no longer decodes: %v", err))
		}
	}
}

// acceptSender reports whether a message is from the peer's newest incarnation to this one.
// Incarnations do not overlap, so one that was alive after the known one was heard is newer.
// Everything that its predecessor confirmed is discarded, since the disk may have lost it.
func (m *Machine) acceptSender(peer *peer, header *header) bool {
	if header.receiverIncarnation != m.incarnation || header.echo > m.now {
		return false
	}
	if header.incarnation == peer.incarnation {
		return true
	}
	if header.echo <= peer.acceptedAt {
		return false
	}
	peer.incarnation, peer.acceptedAt = header.incarnation, m.now
	peer.remoteTime, peer.receivedSequence, peer.rejectBefore = 0, 0, 0
	m.recordActivity()
	peer.restartSession()
	peer.abandonFetches()
	peer.clearPositions()
	for _, link := range peer.links {
		link.probes = probeQueue{}
		link.replica.reclaim.candidate = 0
		link.replica.restartSealChecks()
	}
	return true
}

func (p *peer) clearPositions() {
	for _, link := range p.links {
		link.status = memberStatus{}
		for _, stream := range link.replica.streams {
			stream.remotes[link.index] = remotePosition{}
		}
	}
}

func (m *Machine) receiveHeader(peer *peer, header *header) {
	wasReachable, wasSilent := m.isReachable(peer), m.now-peer.remoteTimeAt >= peerTimeout
	peer.echo = max(peer.echo, header.echo)
	if header.sentAt > peer.remoteTime {
		peer.remoteTime, peer.remoteTimeAt = header.sentAt, m.now
		peer.recordRoundTrip(max(m.now-header.echo-header.echoDelay, 1))
	}
	if header.flags&flagNeedsFullState != 0 && header.echo >= peer.fullStateSentAt {
		peer.isFullStateDue = true
	}
	isSessionStarting := m.isReachable(peer) && (!wasReachable || peer.isFullStateDue)
	if wasSilent || isSessionStarting || header.flags&flagNeedsPositions != 0 {
		peer.isMessageDue = true
	}
	if header.flags&flagNeedsPositions != 0 {
		m.flushPushes()
	}
	peer.rejectBefore = max(peer.rejectBefore, header.rejectBefore)
	m.receiveClocks(peer, header)
}

func (m *Machine) receiveContent(peer *peer, received *message) {
	if received.flags&flagFullState != 0 {
		peer.clearPositions()
		peer.isInOrder = true
	} else if peer.isInOrder && received.sequence != peer.receivedSequence+1 {
		peer.isInOrder, peer.isMessageDue = false, true
	}
	peer.receivedSequence, peer.hasSlowLog = received.sequence, received.flags&flagSlowLog != 0
	peer.positionsEcho = max(peer.positionsEcho, received.echo)
	peer.prefetchLinks(received)
	for _, position := range received.positions {
		if link := peer.findLink(position.key, received); link != nil {
			m.receivePosition(link, position)
		}
	}
	for index := range received.statuses {
		report := &received.statuses[index]
		if link := peer.findLink(report.key, received); link != nil && peer.isInOrder && m.verifyEntries(link, report, &received.unverified) {
			m.receiveStatus(link, report, received.echo)
			link.status.hasOverdueCommit = link.status.hasOverdueCommit || received.flags&flagOverdueCommit != 0
		}
	}
	for index := range received.runs {
		run := &received.runs[index]
		if link := peer.findLink(run.getPushKey(), received); link != nil {
			m.receivePushedRun(link, run, received.flags&flagNeedsCommit != 0)
		}
	}
	if received.flags&flagNeedsCommit != 0 {
		m.expediteConfirmations(peer)
	} else if len(received.runs) > 0 {
		peer.hasPushedLazily = true
	}
}

// getPushKey returns the key of the link on which an origin has pushed the run.
func (r *Run) getPushKey() linkKey {
	return newLinkKey(newSlot(r.Shard(), shardmap.KindFull), r.slot.kind())
}

// findLink returns nil if the sender, at its map epoch, was not the member that this node knows, or if its replica may have diverged.
func (p *peer) findLink(key linkKey, received *message) *link {
	if int(key) >= len(p.linksByKey) {
		return nil
	}
	link := p.linksByKey[key]
	if link == nil || received.epoch < link.joinEpoch || received.unverified.mayHaveDiverged(key.senderSlot(), link.replica) {
		return nil
	}
	return link
}

func (m *Machine) receivePosition(link *link, position interval) {
	m.recordActivity()
	replica := link.replica
	stream := replica.ownStream
	if stream == nil || stream.origin != position.origin {
		stream = replica.getStream(position.origin)
	}
	remote := &stream.remotes[link.index]
	remote.committed, remote.base = position.through, position.after
	if replica.isFull() {
		m.writes.recordConfirmation()
		stream.markDirty(replica.logPartners) // The watermark may have risen.
	} else if link.pairIndex >= 0 && remote.base > stream.appended && !m.pipelines.isLiveFull() {
		m.appendWatermark(stream, remote.base)
	}
}

func (m *Machine) appendWatermark(stream *streamState, watermark uint64) {
	m.pipelines.appendRun(m.now, stream, &Run{slot: stream.replica.slot, origin: stream.origin, after: watermark}, PipelineLive)
	m.drainReorderBuffer(stream)
}

// receiveStatus dates a status by the echo, the latest local time known to precede its sending.
func (m *Machine) receiveStatus(link *link, report *statusReport, echo time.Duration) {
	replica := link.replica
	if report.layoutEpoch != replica.layout.Epoch {
		return
	}
	m.needsFetchPlan = m.needsFetchPlan || report.usesLog && !link.status.usesLog
	link.status = memberStatus{asOf: echo, synchronizedPairs: report.synchronizedPairs, usesLog: report.usesLog}
	if currentAsOf := echo - report.proofAge - report.proofAge/clockDriftDivisor; report.proofAge > 0 && report.proofAge < echo && currentAsOf > 0 {
		link.status.currentAsOf, replica.isMapConfirmed = currentAsOf, true
	}
	// Any later horizon rests on a promise of this incarnation, and a copied one could raise floors.
	if link.synchronizedAsOf == 0 && replica.isFull() && replica.completeAsOf <= 0 {
		m.recoverPromise(link)
	}
}

func (m *Machine) receivePushedRun(link *link, run *pushedRun, isAwaited bool) {
	replica := link.replica
	if !replica.canAppend() || m.pipelines.isLiveFull() {
		return
	}
	stream := link.pushedStream
	if stream == nil || stream.origin != run.origin {
		stream = replica.getStream(run.origin)
	}
	if !run.isRelayed {
		link.pushedStream, stream.originPeer, stream.isAwaitedByOrigin = stream, link.peer, isAwaited
	}
	if !m.tryAppendOrdered(stream, &run.Run, PipelineLive) {
		m.reorderBuffer.add(m.now, stream, run.Run)
	} else if len(stream.outOfOrderRuns) > 0 {
		m.drainReorderBuffer(stream)
	}
}
