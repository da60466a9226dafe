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

// receiver checks that a message is from a peer's newest process and under a known shard map, and passes its parts to their owners.
//
// Messages may be lost, repeated or reordered. Entries and positions are safe to take in any case. A status is
// taken only while no message is missing, because a proof rests on the positions that preceded it.
type receiver struct {
	*nodeState
	timekeeper   *timekeeper
	reclaimer    *reclaimer
	diskVerifier *diskVerifier
	sequencer    *sequencer
	prover       *prover
	writer       *writer
	sender       *sender
	configurator *configurator

	received message // Reused by Receive.
}

// Receive handles the body of a peer's Message, which it does not keep.
func (r *receiver) Receive(now time.Duration, from shardmap.NodeID, body []byte) error {
	r.setNow(now)
	received := &r.received
	if err := received.decode(body); err != nil {
		return fmt.Errorf("decode replication message from %s: %w", from, err)
	}
	// Acting on a message only with its sender's map and catalog is what makes a seal final,
	// a proof aware of new pairs, and every entry applicable.
	isAhead := received.epoch > r.shardMap.Epoch || received.catalogVersion > r.catalogVersion
	if isAhead {
		r.actions.Refresh = from
	}
	peer := r.sessions.find(from)
	if peer != nil && from != r.options.Self {
		r.prover.recordContact(&received.header)
	}
	switch {
	case peer == nil && (isAhead || received.epoch == r.shardMap.Epoch):
	case isAhead:
		peer.holdMessage(body)
	case peer != nil && r.acceptSender(peer, &received.header):
		r.receiveHeader(peer, &received.header)
		if received.sequence > peer.receivedSequence {
			r.receiveContent(peer, received)
			r.configurator.dropDivergedReplicas()
		}
	default: // The hello also tells a former member that its shard map is outdated.
		r.sender.sendHello(from, &received.header)
	}
	return nil
}

func (p *peer) holdMessage(body []byte) {
	if p.heldSize > maxHeldSize {
		p.heldMessages, p.heldSize = nil, 0
	}
	p.heldMessages, p.heldSize = append(p.heldMessages, bytes.Clone(body)), p.heldSize+len(body)
}

func (r *receiver) receiveHeldMessages(peer *peer) {
	held := peer.heldMessages
	peer.heldMessages, peer.heldSize = nil, 0
	for _, body := range held {
		if err := r.Receive(r.now, peer.id, body); err != nil {
			panic(fmt.Sprintf("held message no longer decodes: %v", err))
		}
	}
}

// acceptSender reports whether a message is from the peer's newest incarnation to this one.
// Incarnations do not overlap, so one that was alive after the known one was heard is newer.
// Everything that its predecessor confirmed is discarded, since the disk may have lost it.
func (r *receiver) acceptSender(peer *peer, header *header) bool {
	if header.receiverIncarnation != r.incarnation || header.echo > r.now {
		return false
	}
	if header.incarnation == peer.incarnation {
		return true
	}
	if header.echo <= peer.acceptedAt {
		return false
	}
	peer.incarnation, peer.acceptedAt = header.incarnation, r.now
	peer.remoteTime, peer.receivedSequence, peer.rejectBefore = 0, 0, 0
	r.recordActivity()
	peer.restartSession()
	peer.abandonFetches()
	peer.clearPositions()
	for _, link := range peer.links {
		link.clearProbes()
		link.replica.reclaim.candidate = 0
		link.replica.restartSealChecks()
	}
	return true
}

func (p *peer) clearPositions() {
	for _, link := range p.links {
		link.clearStatus()
		for _, stream := range link.replica.streams {
			stream.remotes[link.index] = remotePosition{}
		}
	}
}

func (r *receiver) receiveHeader(peer *peer, header *header) {
	wasReachable, wasSilent := r.isReachable(peer), r.now-peer.remoteTimeAt >= peerTimeout
	peer.echo = max(peer.echo, header.echo)
	if header.sentAt > peer.remoteTime {
		peer.remoteTime, peer.remoteTimeAt = header.sentAt, r.now
		peer.recordRoundTrip(max(r.now-header.echo-header.echoDelay, 1))
	}
	if header.flags&flagNeedsFullState != 0 && header.echo >= peer.fullStateSentAt {
		peer.isFullStateDue = true
	}
	isSessionStarting := r.isReachable(peer) && (!wasReachable || peer.isFullStateDue)
	if wasSilent || isSessionStarting || header.flags&flagNeedsPositions != 0 {
		peer.isMessageDue = true
	}
	if header.flags&flagNeedsPositions != 0 {
		r.sender.flushPushes()
	}
	peer.rejectBefore = max(peer.rejectBefore, header.rejectBefore)
	r.timekeeper.receiveClocks(peer, header)
}

func (r *receiver) receiveContent(peer *peer, received *message) {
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
			r.receivePosition(link, position)
		}
	}
	for index := range received.statuses {
		report := &received.statuses[index]
		if link := peer.findLink(report.key, received); link != nil && peer.isInOrder && r.diskVerifier.verifyEntries(link, report, &received.unverified) {
			r.receiveStatus(link, report, received.echo)
			if received.flags&flagOverdueCommit != 0 {
				link.recordOverdueCommit()
			}
		}
	}
	for index := range received.runs {
		run := &received.runs[index]
		if link := peer.findLink(run.getPushKey(), received); link != nil {
			r.sequencer.receivePushedRun(link, run, received.flags&flagNeedsCommit != 0)
		}
	}
	if received.flags&flagNeedsCommit != 0 {
		r.sender.expediteConfirmations(peer)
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

func (r *receiver) receivePosition(link *link, position interval) {
	r.recordActivity()
	replica := link.replica
	stream := replica.ownStream
	if stream == nil || stream.origin != position.origin {
		stream = replica.getStream(position.origin)
	}
	remote := &stream.remotes[link.index]
	remote.committed, remote.base = position.through, position.after
	if replica.isFull() {
		r.writer.writes.recordConfirmation()
		stream.markDirty(replica.logPartners) // The watermark may have risen.
	} else if link.pairIndex >= 0 && remote.base > stream.appended && !r.pipelines.isLiveFull() {
		r.sequencer.appendWatermark(stream, remote.base)
	}
}

func (r *receiver) receiveStatus(link *link, report *statusReport, echo time.Duration) {
	replica := link.replica
	if report.layoutEpoch != replica.layout.Epoch {
		return
	}
	if report.usesLog && !link.status.usesLog {
		r.scheduleFetchPlan()
	}
	r.prover.recordStatus(link, report, echo)
	// Any later horizon rests on a promise of this incarnation, and a copied one could raise floors.
	if link.synchronizedAsOf == 0 && replica.isFull() && replica.completeAsOf <= 0 {
		r.reclaimer.recoverPromise(link)
	}
}
