package replication

import (
	"errors"
	"fmt"
	"slices"
)

// CheckInvariants returns an error that names a violated invariant and its values, or nil. It changes nothing.
// Each invariant is explained at the fields that it relates, and holds between any two inputs after the recovery.
//
// The cost is proportional to the Machine's whole state, so only tests and the simulation call it.
func (m *Machine) CheckInvariants() error {
	for _, check := range [...]func(*Machine) error{
		(*Machine).checkPromises, (*Machine).checkPendingWrites, (*Machine).checkPipelines, (*Machine).checkIndexes,
	} {
		if err := check(m); err != nil {
			return err
		}
	}
	for _, peer := range m.sessions.peers {
		if err := m.checkPeer(peer); err != nil {
			return fmt.Errorf("peer %s: %w", peer.id, err)
		}
	}
	for _, replica := range m.replicas.all {
		if err := m.checkReplica(replica); err != nil {
			return fmt.Errorf("replica of shard %d, kind %d, in state %q: %w", replica.slot.shard(), replica.slot.kind(), replica.state, err)
		}
	}
	return nil
}

func (m *Machine) checkPromises() error {
	switch {
	case m.reclaimer.promise.durableRejectBefore > m.reclaimer.promise.rejectBefore:
		return fmt.Errorf("durableRejectBefore %d exceeds rejectBefore %d", m.reclaimer.promise.durableRejectBefore, m.reclaimer.promise.rejectBefore)
	case m.reclaimer.promise.rejectBefore > m.timekeeper.clock.Last().UnixMilli():
		return fmt.Errorf("rejectBefore %d exceeds the clock %d", m.reclaimer.promise.rejectBefore, m.timekeeper.clock.Last().UnixMilli())
	}
	return nil
}

func (m *Machine) checkPendingWrites() error {
	opCount := 0
	for _, write := range m.writer.writes.pending {
		opCount += len(write.Ops)
		unmet := write.conditions[write.metCount:]
		if len(unmet) == 0 {
			return fmt.Errorf("a pending write has met all of its %d conditions", len(write.conditions))
		}
		if !m.writer.writes.hasConfirmation && unmet[0].isMet() {
			return fmt.Errorf("position %d of stream %016x is confirmed, but hasConfirmation is unset", unmet[0].sequence, unmet[0].stream.origin)
		}
	}
	if opCount != m.writer.writes.pendingOps {
		return fmt.Errorf("pendingOps is %d, but the pending writes have %d ops", m.writer.writes.pendingOps, opCount)
	}
	return nil
}

func (m *Machine) checkPipelines() error {
	for id := range pipelineCount {
		pipeline := &m.pipelines[id]
		if count := len(pipeline.taken); count > MaxTakenBatches || pipeline.isLogging && count == 0 {
			return fmt.Errorf("pipeline %d has %d taken batches and isLogging = %t", id, count, pipeline.isLogging)
		}
		for index, batch := range pipeline.taken {
			isCommitted := index < len(pipeline.taken)-1 || !pipeline.isLogging
			if err := batch.checkRuns(id, isCommitted); err != nil {
				return err
			}
		}
		if err := pipeline.next.checkRuns(id, false); err != nil {
			return err
		}
	}
	return nil
}

// checkRuns checks that the runs of an unfinished batch are in (applied, committed] if it is committed, and otherwise in (committed, appended].
func (b *Batch) checkRuns(id Pipeline, isCommitted bool) error {
	for index := range b.appends {
		run := &b.appends[index]
		after, through := run.stream.committed, run.stream.appended
		if isCommitted {
			after, through = run.stream.applied, run.stream.committed
		}
		if run.stream.pipeline != id {
			return fmt.Errorf("stream %016x has unapplied entries in pipelines %d and %d", run.origin, id, run.stream.pipeline)
		}
		if run.after < after || run.through > through {
			return fmt.Errorf("a batch with isCommitted = %t has (%d, %d] of stream %016x, expected a part of (%d, %d]", isCommitted, run.after, run.through, run.origin, after, through)
		}
	}
	return nil
}

// checkIndexes compares the Machine's lists and counters with the replicas that they summarize.
func (m *Machine) checkIndexes() error {
	relayableSize, snapshotCount := 0, 0
	for _, replica := range m.replicas.all {
		if replica.snapshot != nil {
			snapshotCount++
		}
		for _, stream := range replica.streams {
			relayableSize += stream.relayableRun.Size()
		}
	}
	switch {
	case snapshotCount > m.snapshotter.downloadCount:
		return fmt.Errorf("downloadCount is %d, but %d replicas have a snapshot", m.snapshotter.downloadCount, snapshotCount)
	case relayableSize > m.relayer.relayableSize || m.relayer.relayableSize > maxRelayableSize:
		return fmt.Errorf("relayableSize is %d, expected from %d to %d", m.relayer.relayableSize, relayableSize, maxRelayableSize)
	case slices.ContainsFunc(m.sequencer.heldStreams, func(s *streamState) bool { return s.heldSet == nil }):
		return fmt.Errorf("one of %d heldStreams has no heldSet", len(m.sequencer.heldStreams))
	}
	return nil
}

func (m *Machine) checkPeer(peer *peer) error {
	switch {
	case len(peer.links) == 0:
		return fmt.Errorf("the peer shares no shard in epoch %d", m.shardMap.Epoch)
	case peer.echo > m.now:
		return fmt.Errorf("echo %v exceeds now %v", peer.echo, m.now)
	case peer.incarnation == 0 && peer.echo != 0:
		return fmt.Errorf("echo is %v before the first handshake", peer.echo)
	case len(peer.pushes.data) > 0 && peer.messageDueAt == 0:
		return fmt.Errorf("%d bytes of pushes have no messageDueAt", len(peer.pushes.data))
	}
	for _, stream := range peer.confirmations {
		if !stream.isConfirmationQueued {
			return fmt.Errorf("stream %016x is in confirmations without isConfirmationQueued", stream.origin)
		}
	}
	return nil
}

func (m *Machine) checkReplica(replica *replica) error {
	if err := m.checkState(replica); err != nil {
		return err
	}
	if err := m.checkProofs(replica); err != nil {
		return err
	}
	for _, link := range replica.links {
		if err := link.checkStatus(); err != nil {
			return fmt.Errorf("link to %s: %w", link.member.Node, err)
		}
	}
	for _, stream := range replica.streams {
		if err := m.checkStream(stream); err != nil {
			return fmt.Errorf("stream %016x with floor %d, applied %d, committed %d and appended %d: %w",
				stream.origin, stream.floor, stream.applied, stream.committed, stream.appended, err)
		}
	}
	return nil
}

// checkState checks the invariants of replicaState.
func (m *Machine) checkState(replica *replica) error {
	isUnverified := replica.unverifiedEntries != nil
	switch {
	case isUnverified != slices.Contains(m.unverified.slots, replica.slot):
		return fmt.Errorf("unverifiedEntries is %v, but the unverified slots are %v", replica.unverifiedEntries, m.unverified.slots)
	case replica.isInBatch && (replica.canAppend() || replica.hasUnapplied()):
		return fmt.Errorf("a batch replaces the data, with canAppend = %t and hasUnapplied = %t", replica.canAppend(), replica.hasUnapplied())
	case replica.state == stateServing && !(replica.isFull() && replica.isInitialized):
		return fmt.Errorf("the replica serves with isInitialized = %t", replica.isInitialized)
	case replica.isRemoved() && (len(replica.links)+len(replica.seals) > 0 || isUnverified):
		return fmt.Errorf("the replica has %d links, %d seals and unverifiedEntries %v", len(replica.links), len(replica.seals), replica.unverifiedEntries)
	case replica.state == stateHandingOff && m.isBeingDropped(replica):
		return fmt.Errorf("a batch drops the replica, which has the entries %v", replica.getCommitted())
	case replica.isRemoved():
		return nil
	}
	layout := &m.shardMap.Shards[replica.slot.shard()]
	if joinEpoch := layout.JoinEpoch(m.getMember(replica)); replica.layout.Epoch != layout.Epoch || replica.joinEpoch != joinEpoch {
		return fmt.Errorf("the layout's epoch is %d and joinEpoch %d, expected %d and %d", replica.layout.Epoch, replica.joinEpoch, layout.Epoch, joinEpoch)
	}
	return nil
}

func (m *Machine) isBeingDropped(replica *replica) bool {
	return slices.ContainsFunc(m.pipelines[PipelineMaintenance].taken, func(batch *Batch) bool { return slices.Contains(batch.dropped, replica) })
}

func (m *Machine) checkProofs(replica *replica) error {
	switch horizon := max(replica.reclaim.horizon, replica.reclaim.candidate); {
	case replica.currentAsOf > m.now:
		return fmt.Errorf("currentAsOf %v exceeds now %v", replica.currentAsOf, m.now)
	case replica.completeAsOf > max(replica.currentAsOf, 0):
		return fmt.Errorf("completeAsOf %v exceeds currentAsOf %v", replica.completeAsOf, replica.currentAsOf)
	case replica.currentAsOf > 0 && !replica.isMapConfirmed:
		return fmt.Errorf("currentAsOf is %v without isMapConfirmed", replica.currentAsOf)
	case horizon > m.reclaimer.promise.durableRejectBefore:
		return fmt.Errorf("the horizon %d exceeds durableRejectBefore %d", horizon, m.reclaimer.promise.durableRejectBefore)
	}
	for index := range replica.pairs {
		switch state := &replica.pairs[index]; {
		case state.coveredAsOf > m.now:
			return fmt.Errorf("coveredAsOf %v of pair %v exceeds now %v", state.coveredAsOf, state.pair, m.now)
		case state.isSynchronized && !state.pair.Contains(m.getMember(replica)):
			return fmt.Errorf("the replica is synchronized for pair %v, of which it is no member", state.pair)
		}
	}
	return nil
}

func (l *link) checkStatus() error {
	switch {
	case max(l.status.asOf, l.synchronizedAsOf) > l.peer.echo:
		return fmt.Errorf("asOf %v or synchronizedAsOf %v exceeds the echo %v", l.status.asOf, l.synchronizedAsOf, l.peer.echo)
	case l.status.currentAsOf > l.status.asOf:
		return fmt.Errorf("currentAsOf %v of the status exceeds its asOf %v", l.status.currentAsOf, l.status.asOf)
	case l.canAcknowledge && l.replica.pairs[l.pairIndex].partner != l.peer:
		return fmt.Errorf("the link can acknowledge, but its peer is not the partner in pair %v", l.replica.pairs[l.pairIndex].pair)
	}
	return nil
}

func (m *Machine) checkStream(s *streamState) error {
	hasStore := s.isFull() && !s.replica.isRemoved()
	switch {
	case max(s.floor, s.applied) > s.committed || s.committed > s.appended:
		return errors.New("expected floor, applied <= committed <= appended")
	case hasStore && (s.floor > s.checkpointed || s.checkpointed > s.applied):
		return fmt.Errorf("checkpointed is %d, expected floor <= checkpointed <= applied", s.checkpointed)
	case s.measured > s.awaited || s.awaited > s.appended:
		return fmt.Errorf("measured is %d and awaited %d, expected measured <= awaited <= appended", s.measured, s.awaited)
	case s.early.applied > s.early.taken || s.early.taken > s.early.requested || s.early.requested > s.appended:
		return fmt.Errorf("early is %+v, expected applied <= taken <= requested <= appended", s.early)
	case s.relayableRun.count > 0 && s.relayableRun.lastSequence() > s.appended:
		return fmt.Errorf("relayableRun ends at %d", s.relayableRun.lastSequence())
	case s.heldSet != nil && !slices.Contains(m.sequencer.heldStreams, s):
		return fmt.Errorf("the set at %d is held, but the stream is not in heldStreams", s.heldSet.sequence)
	case s.isFetching != m.isInFetch(s):
		return fmt.Errorf("isFetching is %t, which the fetches in flight contradict", s.isFetching)
	case s.isConfirmationQueued && (s.originPeer == nil || !slices.Contains(s.originPeer.confirmations, s)):
		return errors.New("isConfirmationQueued is set, but the stream is not in the confirmations of originPeer")
	}
	if err := s.checkIndex(m.log.firstSegment); err != nil {
		return err
	}
	return s.checkRemotes()
}

func (m *Machine) isInFetch(stream *streamState) bool {
	return slices.ContainsFunc(m.sessions.peers, func(peer *peer) bool {
		fetch := peer.fetches[stream.slot.kind()]
		return fetch != nil && slices.Contains(fetch.streams, stream)
	})
}

func (s *streamState) checkIndex(firstSegment uint32) error {
	switch {
	case (len(s.index) == 0) != (s.floor == s.committed):
		return fmt.Errorf("the index has %d points", len(s.index))
	case len(s.index) == 0:
		return nil
	case s.index[0].after != s.floor:
		return fmt.Errorf("the index starts after %d, expected the floor", s.index[0].after)
	case s.index[0].location.Segment() < firstSegment:
		return fmt.Errorf("the index starts in segment %d, before firstSegment %d", s.index[0].location.Segment(), firstSegment)
	}
	return nil
}

func (s *streamState) checkRemotes() error {
	if len(s.remotes) != len(s.replica.links) {
		return fmt.Errorf("the stream has %d remotes for %d links", len(s.remotes), len(s.replica.links))
	}
	for index, link := range s.replica.links {
		switch remote, isDirty := s.remotes[index], s.dirtyLinks&(1<<index) != 0; {
		case remote.base > remote.committed:
			return fmt.Errorf("%s reports the base %d above its position %d", link.member.Node, remote.base, remote.committed)
		case s == s.replica.ownStream && remote.committed > s.appended:
			return fmt.Errorf("%s reports position %d of this replica's own stream", link.member.Node, remote.committed)
		case isDirty != slices.Contains(link.peer.dirtyPositions, dirtyPosition{link, s}):
			return fmt.Errorf("dirtyLinks is %b, which the dirtyPositions of %s contradict", s.dirtyLinks, link.member.Node)
		}
	}
	return nil
}
