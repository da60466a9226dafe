package replication

import "slices"

// maxRelayableSize bounds, in bytes, the sum of relayableRun over all streams.
const maxRelayableSize = 16 << 20

const maxReusedRelayBytes = 32 << 10

// relayer keeps the newest entries of other origins, to push them ahead of a counter set.
//
// A counter set subtracts the increments that its origin has applied, so a replica that applied the set first would read
// too low. The origin therefore pushes, ahead of the set, the entries of other origins that the peer has not reported.
// An entry that is not relayed still arrives by its origin's push or by a fetch, for which the peer holds the set (setorder.go).
type relayer struct {
	*nodeState

	relayableSize int // Invariant: the bytes in the relayableRun of all streams <= relayableSize <= maxRelayableSize.
}

// recordRelayableRun copies a run of another origin, which has just been appended, to the end of stream.relayableRun.
func (y *relayer) recordRelayableRun(stream *streamState, run *Run) {
	if !stream.isFull() || len(stream.replica.fullPeers) < 2 || run.isPacked {
		return
	}
	relayable := &stream.relayableRun
	if relayable.count == 0 || relayable.lastSequence() != run.after || y.relayableSize+run.Size() > maxRelayableSize {
		y.relayableSize -= relayable.Size()
		*relayable = Run{slot: run.slot, origin: run.origin, after: run.after}
	}
	if y.relayableSize+run.Size() <= maxRelayableSize {
		relayable.data, relayable.count = append(relayable.data, run.data...), relayable.count+run.count
		y.relayableSize += run.Size()
	}
}

// trimRelayableRuns drops the entries that every reachable full replica has reported, and recomputes relayableSize.
func (y *relayer) trimRelayableRuns() {
	if y.relayableSize == 0 {
		return
	}
	y.relayableSize = 0
	for _, replica := range y.replicas.all {
		for _, stream := range replica.streams {
			relayable := &stream.relayableRun
			if relayable.count == 0 {
				continue
			}
			minReported := relayable.lastSequence()
			for index, link := range replica.links {
				if y.canRelay(link, stream) {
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
			y.relayableSize += relayable.Size()
		}
	}
}

// canRelay reports whether link is to a reachable full replica that is not the origin of stream.
func (y *relayer) canRelay(link *link, stream *streamState) bool {
	return link.pushedStream != stream && y.isReachableFull(link)
}

// relayEntries queues for each peer the committed entries of other origins that it has neither reported nor been relayed.
func (y *relayer) relayEntries(replica *replica) {
	for _, link := range replica.links {
		y.relayEntriesTo(link)
		if y.isReachableFull(link) && !slices.Contains(link.peer.linksWithSet, link) {
			link.peer.linksWithSet = append(link.peer.linksWithSet, link)
		}
	}
}

// completeRelays precedes a message to peer. If that may have a counter set, it gets all positions, up to which the peer
// holds the set, and the entries that were committed since the set was queued.
func (y *relayer) completeRelays(peer *peer) {
	for _, link := range peer.linksWithSet {
		if slices.Contains(link.replica.links, link) { // A new layout replaces the links.
			y.relayEntriesTo(link)
		}
		peer.positionsSentAt = -TickInterval
	}
	peer.linksWithSet = peer.linksWithSet[:0]
}

func (y *relayer) relayEntriesTo(link *link) {
	for _, stream := range link.replica.streams {
		run, remote := stream.relayableRun, &stream.remotes[link.index]
		through := min(run.lastSequence(), stream.committed)
		if after := max(run.after, remote.committed, remote.relayed); after < through && y.canRelay(link, stream) {
			run.trim(after, through)
			link.peer.pushes.addRelayedRun(&run)
			remote.relayed = through
		}
	}
}

func (b *pushBuffer) addRelayedRun(run *Run) {
	b.data, b.lastOrigin = run.appendTo(append(b.data, itemRelayedRun)), run.origin
}

// repeatUncommittedPushes queues this node's own uncommitted entries for the message that has its full state.
// peer may have lost their pushes, and positions omit them, so its barriers would not wait for them.
func (y *relayer) repeatUncommittedPushes(peer *peer) {
	isRepeated := map[*streamState]bool{}
	for _, link := range peer.links {
		if link.isFull() && link.replica.canAppend() && link.replica.hasUncommittedWrites() {
			isRepeated[link.replica.ownStream], peer.awaitedPushAt = true, 0
			for _, stream := range link.replica.streams { // An entry may be a counter set, whose relayed entries were lost with it.
				stream.remotes[link.index].relayed = 0
			}
			y.relayEntriesTo(link)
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
	if logging := y.pipelines.getLogging(PipelineLive); logging != nil {
		repeatRuns(logging)
	}
	repeatRuns(y.pipelines.getNext(PipelineLive))
}
