package replication

import (
	"iter"
	"slices"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
)

// A counter set subtracts the increments that its origin had applied. Streams are applied independently, so a replica
// that lacks some of those, as after an outage or a lost message, would read too low. It therefore holds the stream
// before the set until it has the other streams up to the positions of a witness: a member that has the set.
//
// Those positions include later entries, which may follow a held set themselves. But a set subtracts only entries with
// a lower timestamp, so it need not wait for a stream that is held at a later one. The earliest set thus always advances.
//
// A held stream confirms no write. So a replica that has been stale for a while, and may have a long backlog, holds nothing.

// maxOrderedLag is the age of the freshness proof up to which a replica holds sets.
const maxOrderedLag = 2 * StaleAfter

// heldSet is the entry that follows the appended position of its stream. The entries from there on are in the reorder buffer, or are fetched again.
type heldSet struct {
	timestamp hlc.Timestamp
	sequence  uint64
	// hasTargets is unset while a message of the witness is missing, so that its positions are unknown.
	hasTargets bool
	targets    []probeTarget
	// coveredThrough is the last entry of the stream whose prerequisites are all among the targets.
	coveredThrough uint64
}

func (m *Machine) ordersSets(replica *replica) bool {
	hasRecentProof := replica.currentAsOf > 0 && m.now-replica.currentAsOf <= maxOrderedLag
	return replica.isFull() && hasRecentProof && replica.canAppend()
}

// getPreceding returns the position up to which the entries are applied before any that is appended to pipelineID now.
func (s *streamState) getPreceding(pipelineID Pipeline) uint64 {
	if s.pipeline == pipelineID {
		return s.appended
	}
	return s.applied
}

// tryAppendOrdered is tryAppendRun, but stops before a counter set whose prerequisites are missing.
func (m *Machine) tryAppendOrdered(stream *streamState, run *Run, pipelineID Pipeline) bool {
	isUnchecked := run.lastSequence() > max(stream.appended, stream.releasedThrough) && !run.hasNoCounterSet
	if !isUnchecked || !stream.canBeExtendedBy(run, pipelineID) || !m.ordersSets(stream.replica) {
		return m.tryAppendRun(stream, run, pipelineID)
	}
	if stream.heldSet != nil {
		return false
	}
	if !run.mayHaveCounterSet() {
		return m.tryAppendRun(stream, run, pipelineID)
	}
	return m.tryAppendUntilHeldSet(stream, run, pipelineID)
}

// mayHaveCounterSet spares a live run the allocations of listCounterSets.
func (r Run) mayHaveCounterSet() bool {
	for !r.isPacked && r.count > 0 {
		if operation.SetsCounter(r.Pop().Payload) {
			return true
		}
	}
	return r.isPacked
}

func (m *Machine) tryAppendUntilHeldSet(stream *streamState, run *Run, pipelineID Pipeline) bool {
	run.trim(stream.appended, run.lastSequence())
	for set := range run.listCounterSets(stream.releasedThrough) {
		if m.findTargets(stream, &set, pipelineID); set.hasTargets && len(set.targets) == 0 {
			continue
		}
		run.unpack()
		preceding := *run
		preceding.trim(run.after, set.sequence-1)
		m.tryAppendRun(stream, &preceding, pipelineID)
		stream.heldSet, m.heldStreams = &set, append(m.heldStreams, stream)
		return false
	}
	return m.tryAppendRun(stream, run, pipelineID)
}

// findWitness returns a connected full replica that has reported the entry at sequence, or else its origin, which has pushed it.
func (m *Machine) findWitness(stream *streamState, sequence uint64) (witness *link) {
	for index, link := range stream.replica.links {
		switch hasReported := stream.remotes[index].committed >= sequence; {
		case !link.isFull() || m.isSilent(link.peer):
		case hasReported && link.peer.isInOrder:
			return link
		case hasReported || link.peer == stream.originPeer && witness == nil:
			witness = link
		}
	}
	return witness
}

// findTargets fills in the witness's positions that do not precede an entry in pipelineID. Without a witness there is nothing to wait for.
func (m *Machine) findTargets(stream *streamState, set *heldSet, pipelineID Pipeline) {
	witness := m.findWitness(stream, set.sequence)
	if set.hasTargets = witness == nil || witness.peer.isInOrder; witness == nil || !set.hasTargets {
		return
	}
	set.coveredThrough = stream.remotes[witness.index].committed
	for _, other := range stream.replica.streams {
		if reported := other.remotes[witness.index].committed; other != stream && reported > other.getPreceding(pipelineID) {
			set.targets = append(set.targets, probeTarget{other, reported})
		}
	}
}

// isSupplied reports whether a connected member has the next entry of stream.
func (m *Machine) isSupplied(stream *streamState) bool {
	return slices.ContainsFunc(stream.replica.links, func(link *link) bool {
		return link.isAheadIn(stream) && !m.isSilent(link.peer)
	})
}

// advanceHeldSet removes the targets that the stream's held set has reached, and reports whether it may be appended.
func (m *Machine) advanceHeldSet(stream *streamState) bool {
	set := stream.heldSet
	if !m.ordersSets(stream.replica) {
		return true
	}
	if !set.hasTargets {
		m.findTargets(stream, set, PipelineLive)
	}
	set.targets = slices.DeleteFunc(set.targets, func(target probeTarget) bool { return target.stream.getPreceding(PipelineLive) >= target.sequence })
	isAwaited := func(target probeTarget) bool {
		other := target.stream
		isHeldLater := other.heldSet != nil && other.heldSet.timestamp >= set.timestamp
		return other.getPreceding(PipelineLive) < other.appended || !isHeldLater && m.isSupplied(other)
	}
	return set.hasTargets && !slices.ContainsFunc(set.targets, isAwaited)
}

// releaseHeldSets appends the held sets whose prerequisites have arrived. One release can allow the next.
func (m *Machine) releaseHeldSets() {
	for {
		index := slices.IndexFunc(m.heldStreams, m.advanceHeldSet)
		if index < 0 {
			return
		}
		stream := m.heldStreams[index]
		stream.releasedThrough = stream.heldSet.sequence
		if len(stream.heldSet.targets) == 0 {
			stream.releasedThrough = max(stream.releasedThrough, stream.heldSet.coveredThrough)
		}
		stream.heldSet, m.heldStreams, m.needsFetchPlan = nil, slices.Delete(m.heldStreams, index, index+1), true
		if stream.replica.canAppend() {
			m.drainReorderBuffer(stream)
			m.pipelines.scheduleCommit(m.now, 0)
		}
	}
}

// listCounterSets iterates over the run's counter sets that follow the sequence number after.
func (r *Run) listCounterSets(after uint64) iter.Seq[heldSet] {
	return func(yield func(heldSet) bool) {
		for entry, err := range r.Entries() {
			isSet := err == nil && entry.Sequence > after && operation.SetsCounter(entry.Payload)
			if isSet && !yield(heldSet{timestamp: entry.Timestamp, sequence: entry.Sequence}) {
				return
			}
		}
	}
}

// InspectRuns saves FinishFetch the search for counter sets in runs that have none. It is optional, and does not use the Machine.
func (f *Fetch) InspectRuns(runs []Run) {
	for index := 0; f.ordersSets && index < len(runs); index++ {
		runs[index].hasNoCounterSet = true
		for range runs[index].listCounterSets(0) {
			runs[index].hasNoCounterSet = false
			break
		}
	}
}
