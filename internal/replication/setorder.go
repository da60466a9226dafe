package replication

import (
	"iter"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
)

// maxOrderedLag is how long a replica holds sets after its last freshness proof, or after its node began to catch up.
const maxOrderedLag = 2 * StaleAfter

// sequencer appends the entries of other origins: each stream without a gap, and each counter set after its increments.
//
// A counter set subtracts the increments that its origin had applied. Streams are applied independently, so a replica
// that lacks some of those, as after an outage or a lost message, would read too low. It therefore holds the stream
// before the set until it has the other streams up to the positions of a witness: a member that has the set.
//
// Those positions include later entries, which may follow a held set themselves. But a set subtracts only entries with
// a lower timestamp, so it need not wait for a stream that is held at a later one. The earliest set thus always advances.
//
// A held stream confirms no write, and streams that wait for each other advance by one set at a time, with a further
// fetch whenever the reorder buffer is full. So a stale replica holds nothing while its node merges a long backlog.
type sequencer struct {
	*nodeState
	relayer *relayer

	reorderBuffer reorderBuffer
	heldStreams   []*streamState

	behindSince    time.Duration // The first of the consecutive ticks, up to the last, at which entries were overdue, or 0.
	hasLongBacklog bool          // At the last tick the missing entries exceeded one fetch, or behindSince was over maxOrderedLag ago.
}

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

func (q *sequencer) ordersSets(replica *replica) bool {
	if !replica.isFull() || !replica.canAppend() {
		return false
	}
	hasRecentProof := replica.currentAsOf > 0 && q.now-replica.currentAsOf <= maxOrderedLag
	return hasRecentProof || !q.hasLongBacklog
}

// measureBacklog follows markOverdue at each tick, so it counts an entry before the entry is fetched.
// Entries that only a silent member has are no backlog. All replicas count together, because they share the reorder buffer.
func (q *sequencer) measureBacklog() {
	missingCount, isBehind := uint64(0), false
	for _, replica := range q.replicas.all {
		if !replica.isFull() || !replica.canAppend() {
			continue
		}
		for _, stream := range replica.streams {
			if stream.appended < stream.reported && q.isSupplied(stream) {
				missingCount, isBehind = missingCount+stream.reported-stream.appended, isBehind || stream.appended < stream.overdue
			}
		}
	}
	if !isBehind {
		q.behindSince = 0
	} else if q.behindSince == 0 {
		q.behindSince = q.now
	}
	isProlonged := isBehind && q.now-q.behindSince > maxOrderedLag
	q.hasLongBacklog = isProlonged || missingCount > uint64(q.options.FetchSize/typicalEntrySize)
}

// getPreceding returns the position up to which the entries are applied before any that is appended to pipelineID now.
func (s *streamState) getPreceding(pipelineID Pipeline) uint64 {
	if s.pipeline == pipelineID {
		return s.appended
	}
	return s.applied
}

// tryAppendOrdered is tryAppendRun, but stops before a counter set whose prerequisites are missing.
func (q *sequencer) tryAppendOrdered(stream *streamState, run *Run, pipelineID Pipeline) bool {
	isUnchecked := run.lastSequence() > max(stream.appended, stream.releasedThrough) && !run.hasNoCounterSet
	if !isUnchecked || !stream.canBeExtendedBy(run, pipelineID) || !q.ordersSets(stream.replica) {
		return q.tryAppendRun(stream, run, pipelineID)
	}
	if stream.heldSet != nil {
		return false
	}
	if !run.mayHaveCounterSet() {
		return q.tryAppendRun(stream, run, pipelineID)
	}
	return q.tryAppendUntilHeldSet(stream, run, pipelineID)
}

// mayHaveCounterSet spares a run the allocations and the decoding of listCounterSets. It searches the whole of a pack.
func (r Run) mayHaveCounterSet() bool {
	if r.isPacked {
		selected := r.Pack()
		return selected.HasCounterSet()
	}
	for r.count > 0 {
		if operation.SetsCounter(r.Pop().Payload) {
			return true
		}
	}
	return false
}

func (q *sequencer) tryAppendUntilHeldSet(stream *streamState, run *Run, pipelineID Pipeline) bool {
	run.trim(stream.appended, run.lastSequence())
	for set := range run.listCounterSets(stream.releasedThrough) {
		if q.findTargets(stream, &set, pipelineID); set.hasTargets && len(set.targets) == 0 {
			continue
		}
		run.unpack()
		preceding := *run
		preceding.trim(run.after, set.sequence-1)
		q.tryAppendRun(stream, &preceding, pipelineID)
		stream.heldSet, q.heldStreams = &set, append(q.heldStreams, stream)
		return false
	}
	return q.tryAppendRun(stream, run, pipelineID)
}

// findWitness returns a connected full replica that has reported the entry at sequence, or else its origin, which has pushed it.
func (q *sequencer) findWitness(stream *streamState, sequence uint64) (witness *link) {
	for index, link := range stream.replica.links {
		switch hasReported := stream.remotes[index].committed >= sequence; {
		case !link.isFull() || q.isSilent(link.peer):
		case hasReported && link.peer.isInOrder:
			return link
		case hasReported || link.peer == stream.originPeer && witness == nil:
			witness = link
		}
	}
	return witness
}

// findTargets fills in the witness's positions that do not precede an entry in pipelineID.
// Without a witness there is nothing to wait for, unless a member has just relayed the stream, and will report the set once it has committed it.
func (q *sequencer) findTargets(stream *streamState, set *heldSet, pipelineID Pipeline) {
	witness := q.findWitness(stream, set.sequence)
	if witness == nil {
		set.hasTargets = stream.relayedAt == 0 || q.now-stream.relayedAt > maxCommitDelay+maxHeartbeatGap
		return
	}
	if set.hasTargets = witness.peer.isInOrder; !set.hasTargets {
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
func (q *sequencer) isSupplied(stream *streamState) bool {
	return slices.ContainsFunc(stream.replica.links, func(link *link) bool {
		return link.isAheadIn(stream) && !q.isSilent(link.peer)
	})
}

// advanceHeldSet removes the targets that the stream's held set has reached, and reports whether it may be appended.
func (q *sequencer) advanceHeldSet(stream *streamState) bool {
	set := stream.heldSet
	if !q.ordersSets(stream.replica) {
		return true
	}
	if !set.hasTargets {
		q.findTargets(stream, set, PipelineLive)
	}
	set.targets = slices.DeleteFunc(set.targets, func(target probeTarget) bool { return target.stream.getPreceding(PipelineLive) >= target.sequence })
	isAwaited := func(target probeTarget) bool {
		other := target.stream
		isHeldLater := other.heldSet != nil && other.heldSet.timestamp >= set.timestamp
		return other.getPreceding(PipelineLive) < other.appended || !isHeldLater && q.isSupplied(other)
	}
	return set.hasTargets && !slices.ContainsFunc(set.targets, isAwaited)
}

// releaseHeldSets appends the held sets whose prerequisites have arrived. One release can allow the next.
func (q *sequencer) releaseHeldSets() {
	for {
		index := slices.IndexFunc(q.heldStreams, q.advanceHeldSet)
		if index < 0 {
			return
		}
		stream := q.heldStreams[index]
		stream.releasedThrough = stream.heldSet.sequence
		if len(stream.heldSet.targets) == 0 {
			stream.releasedThrough = max(stream.releasedThrough, stream.heldSet.coveredThrough)
		}
		stream.heldSet, q.heldStreams = nil, slices.Delete(q.heldStreams, index, index+1)
		q.scheduleFetchPlan()
		if stream.replica.canAppend() {
			q.drainReorderBuffer(stream)
			q.pipelines.scheduleCommit(q.now, 0)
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
		runs[index].hasNoCounterSet = !runs[index].mayHaveCounterSet()
	}
}

// tryAppendRun appends the new entries of a run. It returns false if they cannot be appended yet.
func (q *sequencer) tryAppendRun(stream *streamState, run *Run, pipelineID Pipeline) bool {
	if run.lastSequence() <= stream.appended {
		return true
	}
	if !stream.canBeExtendedBy(run, pipelineID) {
		return false
	}
	run.trim(stream.appended, run.lastSequence())
	q.pipelines.appendRun(q.now, stream, run, pipelineID)
	q.relayer.recordRelayableRun(stream, run)
	return true
}
