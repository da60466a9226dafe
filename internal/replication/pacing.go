package replication

import "time"

// An fsync or a message costs as much CPU as applying a hundred entries, so both are paced. A write
// waits for that once: its origin pushes at intervals to the partner whose confirmation it expects,
// and that partner commits at once. Every other commit and message has a whole round trip to spare.
const (
	// pushInterval separates the pushes to a partner for which writes wait. A push joins another
	// message up to pushAdvance early.
	pushInterval = 2500 * time.Microsecond
	pushAdvance  = pushInterval / 4
	// maxPushDelay bounds the wait of the other pushes and confirmations.
	maxPushDelay = 16 * time.Millisecond
	// maxCommitDelay bounds the wait of entries whose commit no write awaits yet.
	maxCommitDelay = 10 * time.Millisecond
	// minCommitInterval separates the starts of the live lane's commits, whatever the number of peers.
	minCommitInterval = 500 * time.Microsecond
	// unpacedSize is the size in bytes of a push or a record whose fixed costs are negligible.
	unpacedSize = 128 << 10
)

// deadline is a time by which something is due, or 0 for never.
type deadline time.Duration

// advanceTo makes the deadline no later than limit. A limit of 0 changes nothing.
func (d *deadline) advanceTo(limit time.Duration) {
	if *d == 0 || limit != 0 && deadline(limit) < *d {
		*d = deadline(limit)
	}
}

func (d deadline) hasPassed(now time.Duration) bool { return d != 0 && time.Duration(d) <= now }

// NextDeadline returns, after Drain, the future time by which the driver must call Drain and HasBatch again, or 0.
func (m *Machine) NextDeadline() time.Duration {
	var next deadline
	if lane := &m.lanes[LaneLive]; !lane.dueAt.hasPassed(m.now) {
		next = lane.dueAt
	}
	for _, peer := range m.peers {
		next.advanceTo(time.Duration(peer.messageDueAt))
	}
	return time.Duration(next)
}

// scheduleCommit starts the next live commit within delay, or as soon after that as the lane allows.
func (m *Machine) scheduleCommit(delay time.Duration) {
	if lane := &m.lanes[LaneLive]; len(lane.next.Record) >= unpacedSize {
		lane.dueAt.advanceTo(m.now)
	} else if len(lane.next.Record) > 0 {
		lane.dueAt.advanceTo(max(m.now+delay, lane.takenAt+minCommitInterval))
	}
}

// schedulePush is called after a write has added to a peer's pushes.
func (m *Machine) schedulePush(peer *peer) {
	switch {
	case len(peer.pushes.data) >= unpacedSize:
		peer.messageDueAt.advanceTo(m.now)
	case peer.isPushAwaited:
		peer.messageDueAt.advanceTo(peer.awaitedPushAt + pushInterval)
	default:
		peer.messageDueAt.advanceTo(m.now + maxPushDelay)
	}
}

// mayPush reports whether a message that is sent now carries the peer's pushes.
func (m *Machine) mayPush(peer *peer) bool {
	return !peer.isPushAwaited || m.now-peer.awaitedPushAt >= pushInterval-pushAdvance || len(peer.pushes.data) >= unpacedSize
}

// scheduleConfirmation tells the replicas that may be waiting for a stream's commit. The others hear with the next positions.
func (m *Machine) scheduleConfirmation(s *streamState, lane Lane) {
	if lane == LaneBulk || !s.isFull() {
		for _, link := range s.replica.links {
			if link.canAcknowledge && link.isFull() && (s.isFull() || link.status.usesLog) {
				link.peer.isMessageDue = true
			}
		}
		return
	}
	if s.originPeer == nil {
		return
	}
	if !s.isConfirmationQueued {
		s.originPeer.confirmations, s.isConfirmationQueued = append(s.originPeer.confirmations, s), true
	}
	if s.isAwaitedByOrigin {
		s.originPeer.messageDueAt.advanceTo(m.now)
	} else {
		s.originPeer.messageDueAt.advanceTo(m.now + maxPushDelay)
	}
}
