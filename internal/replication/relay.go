package replication

import "slices"

// A counter set subtracts the increments that its origin has applied, so a replica that applied the set first would read
// too low. The origin therefore pushes, ahead of the set, the entries of other origins that the peer has not reported.
// An entry that is not relayed still arrives by its origin's push or by a fetch, for which the peer holds the set (setorder.go).

// maxRelayableSize bounds, in bytes, the sum of relayableRun over all streams.
const maxRelayableSize = 16 << 20

const maxReusedRelayBytes = 32 << 10

// recordRelayableRun copies a run of another origin, which has just been appended, to the end of stream.relayableRun.
func (m *Machine) recordRelayableRun(stream *streamState, run *Run) {
	if !stream.isFull() || len(stream.replica.fullPeers) < 2 || run.isPacked {
		return
	}
	relayable := &stream.relayableRun
	if relayable.count == 0 || relayable.lastSequence() != run.after || m.relayableSize+run.Size() > maxRelayableSize {
		m.relayableSize -= relayable.Size()
		*relayable = Run{slot: run.slot, origin: run.origin, after: run.after}
	}
	if m.relayableSize+run.Size() <= maxRelayableSize {
		relayable.data, relayable.count = append(relayable.data, run.data...), relayable.count+run.count
		m.relayableSize += run.Size()
	}
}

// trimRelayableRuns drops the entries that every reachable full replica has reported, and recomputes relayableSize.
func (m *Machine) trimRelayableRuns() {
	if m.relayableSize == 0 {
		return
	}
	m.relayableSize = 0
	for _, replica := range m.replicas.all {
		for _, stream := range replica.streams {
			relayable := &stream.relayableRun
			if relayable.count == 0 {
				continue
			}
			minReported := relayable.lastSequence()
			for index, link := range replica.links {
				if m.canRelay(link, stream) {
					minReported = min(minReported, stream.remotes[index].committed)
				}
			}
			if minReported == relayable.lastSequence() {
				*relayable = Run{}
			} else {
				buffer := relayable.data[:0] // A busy stream would otherwise allocate one in each tick.
				if relayable.trim(minReported, relayable.lastSequence()); cap(buffer) <= maxReusedRelayBytes {
					relayable.data = append(buffer, relayable.data...)
				}
			}
			m.relayableSize += relayable.Size()
		}
	}
}

// canRelay reports whether link is to a reachable full replica that is not the origin of stream.
func (m *Machine) canRelay(link *link, stream *streamState) bool {
	return link.pushedStream != stream && m.isReachableFull(link)
}

// relayEntries queues for each peer the committed entries of other origins that it has neither reported nor been relayed.
func (m *Machine) relayEntries(replica *replica) {
	for _, link := range replica.links {
		m.relayEntriesTo(link)
		if m.isReachableFull(link) && !slices.Contains(link.peer.linksWithSet, link) {
			link.peer.linksWithSet = append(link.peer.linksWithSet, link)
		}
	}
}

// completeRelays precedes a message to peer. If that may have a counter set, it gets all positions, up to which the peer
// holds the set, and the entries that were committed since the set was queued.
func (m *Machine) completeRelays(peer *peer) {
	for _, link := range peer.linksWithSet {
		if slices.Contains(link.replica.links, link) { // A new layout replaces the links.
			m.relayEntriesTo(link)
		}
		peer.positionsSentAt = -TickInterval
	}
	peer.linksWithSet = peer.linksWithSet[:0]
}

func (m *Machine) relayEntriesTo(link *link) {
	for _, stream := range link.replica.streams {
		run, remote := stream.relayableRun, &stream.remotes[link.index]
		through := min(run.lastSequence(), stream.committed)
		if after := max(run.after, remote.committed, remote.relayed); after < through && m.canRelay(link, stream) {
			run.trim(after, through)
			link.peer.pushes.addRelayedRun(&run)
			remote.relayed = through
		}
	}
}

func (b *pushBuffer) addRelayedRun(run *Run) {
	b.data, b.lastOrigin = run.appendTo(append(b.data, itemRelayedRun)), run.origin
}
