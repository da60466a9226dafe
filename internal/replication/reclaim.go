package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	// rejectBefore advances in steps of an eighth of the retry window, within these bounds.
	minRejectStep = time.Second
	maxRejectStep = 10 * time.Minute
	// reclaimRounds is how often a replica synchronizes with every member before it reclaims.
	// The second round catches an entry that was on its way between two members during the first.
	reclaimRounds = 2
)

// reclaimState tracks the proof of a full replica's next reclamation horizon. Horizons are Unix milliseconds.
//
// Invariant: horizon, candidate <= promise.durableRejectBefore, so that after a crash the node admits no op whose identity is reclaimed.
type reclaimState struct {
	horizon int64
	// candidate, if not 0, is a horizon below which every member had promised to admit nothing.
	candidate      int64
	roundCount     int
	roundStartedAt time.Duration
	// spreading is what the replica had committed after the first round. Every active full replica must have it before
	// the second, since one that lacks a clearing op logs counter sets that need the record of that op.
	spreading stream.Vector
	// entriesBeforePromise is what a full or log replica had appended when promise.nextRejectBefore was chosen.
	entriesBeforePromise stream.Vector
	// The epochs of the shard's layout when the proofs of horizon and candidate began.
	horizonEpoch, candidateEpoch uint64
	// The last clearing op of this process is entry clearingEnd of clearingStream, unless that is nil.
	clearingStream *streamState
	clearingEnd    uint64
}

// raiseRejectBefore promises to admit no op_id, and to issue no timestamp, below a time.
func (m *Machine) raiseRejectBefore(unixMilli int64) {
	if m.promise.tryRaise(unixMilli) {
		m.clock.Observe(hlc.FromTime(time.UnixMilli(unixMilli)))
		m.logNode()
	}
}

func (m *Machine) advanceReclamation() {
	m.promise.raiseMinIdentityTime(m.computeRejectTarget())
	m.advancePromise()
	for _, replica := range m.replicas.all {
		if replica.isInService() {
			m.advanceHorizon(replica)
		}
	}
}

func (r *replica) isMissingElsewhere(vector stream.Vector) bool {
	return slices.ContainsFunc(r.links, func(link *link) bool { return link.isActiveFull && !link.hasCommitted(vector) })
}

func (m *Machine) advanceHorizon(replica *replica) {
	state := &replica.reclaim
	if len(m.shardMap.Shards[replica.slot.shard()].Former) > 0 { // replica.layout does not follow Former.
		return
	}
	if state.candidate == 0 {
		promised := m.promise.durableRejectBefore
		for _, link := range replica.links {
			promised = min(promised, link.peer.rejectBefore)
		}
		if promised > state.horizon {
			state.candidate, state.roundCount, state.roundStartedAt, state.spreading = promised, 0, m.now, nil
			state.candidateEpoch = m.shardMap.Shards[replica.slot.shard()].Epoch
		}
		return
	}
	if state.roundCount > 0 && replica.isMissingElsewhere(state.spreading) {
		state.roundStartedAt = m.now + ticksPerRetention*TickInterval
	}
	if slices.ContainsFunc(replica.links, func(link *link) bool { return link.synchronizedAsOf < state.roundStartedAt }) {
		return
	}
	state.roundStartedAt, state.spreading = m.now, replica.getCommitted()
	state.roundCount++
	if state.roundCount == reclaimRounds {
		state.horizon, state.horizonEpoch, state.candidate = state.candidate, state.candidateEpoch, 0
		batch := m.pipelines.getNext(PipelineMaintenance)
		batch.Reclaims = append(batch.Reclaims, Reclaim{replica.slot.shard(), time.UnixMilli(state.horizon)})
	}
}
