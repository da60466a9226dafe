package replication

import (
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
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

// reclaimer decides when a replica may forget identities and tombstones.
//
// They are needed only while an older op can still arrive, and no node can see that alone. So it takes three steps:
//
//	each node logs a promise ──► a replica has heard it from every member ──► it catches up with all of them twice
//	    (rejectBefore)                       (candidate)                                  (horizon)
type reclaimer struct {
	*nodeState
	timekeeper *timekeeper

	promise promise
}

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
func (c *reclaimer) raiseRejectBefore(unixMilli int64) {
	if c.promise.tryRaise(unixMilli) {
		c.timekeeper.clock.Observe(hlc.FromTime(time.UnixMilli(unixMilli)))
		c.logNode()
	}
}

func (c *reclaimer) advanceReclamation() {
	c.promise.raiseMinIdentityTime(c.computeRejectTarget())
	c.advancePromise()
	for _, replica := range c.replicas.all {
		if replica.isInService() {
			c.advanceHorizon(replica)
		}
	}
}

func (r *replica) isMissingElsewhere(vector stream.Vector) bool {
	return slices.ContainsFunc(r.links, func(link *link) bool { return link.isActiveFull && !link.hasCommitted(vector) })
}

func (c *reclaimer) advanceHorizon(replica *replica) {
	state := &replica.reclaim
	if len(c.shardMap.Shards[replica.slot.shard()].Former) > 0 { // replica.layout does not follow Former.
		return
	}
	if state.candidate == 0 {
		promised := c.promise.durableRejectBefore
		for _, link := range replica.links {
			promised = min(promised, link.peer.rejectBefore)
		}
		if promised > state.horizon {
			state.candidate, state.roundCount, state.roundStartedAt, state.spreading = promised, 0, c.now, nil
			state.candidateEpoch = c.shardMap.Shards[replica.slot.shard()].Epoch
		}
		return
	}
	if state.roundCount > 0 && replica.isMissingElsewhere(state.spreading) {
		state.roundStartedAt = c.now + ticksPerRetention*TickInterval
	}
	if slices.ContainsFunc(replica.links, func(link *link) bool { return link.synchronizedAsOf < state.roundStartedAt }) {
		return
	}
	state.roundStartedAt, state.spreading = c.now, replica.getCommitted()
	state.roundCount++
	if state.roundCount == reclaimRounds {
		state.horizon, state.horizonEpoch, state.candidate = state.candidate, state.candidateEpoch, 0
		batch := c.pipelines.getNext(PipelineMaintenance)
		batch.Reclaims = append(batch.Reclaims, Reclaim{replica.slot.shard(), time.UnixMilli(state.horizon)})
	}
}

// recordSavedTime raises the saved time to the time at which the cluster had issued timestamp and promised rejectBefore.
func (c *reclaimer) recordSavedTime(timestamp hlc.Timestamp) {
	reachedAt := timestamp.UnixMilli()
	if c.promise.rejectBefore != 0 {
		reachedAt = max(reachedAt, c.promise.rejectBefore+(c.options.RetryWindow+hlc.MaxSkew).Milliseconds())
	}
	c.timekeeper.time.raiseSavedTime(c.now, reachedAt)
}

// computeRejectTarget returns the highest rejectBefore that the time allows, or 0. That promise cannot be withdrawn.
func (c *reclaimer) computeRejectTarget() int64 {
	safeTime, isConfirmed := c.timekeeper.ReadClock(c.now).GetSafeTime()
	// A new cluster has no earlier time that could refute its clocks, and nothing to reclaim yet.
	if isNew := c.promise.rejectBefore == 0 && c.now < c.options.RetryWindow; isNew || !isConfirmed {
		return 0
	}
	step := min(max(c.options.RetryWindow/8, minRejectStep), maxRejectStep)
	return c.timekeeper.time.limitGap(safeTime, step+2*c.now).Add(-c.options.RetryWindow - hlc.MaxSkew).Truncate(step).UnixMilli()
}

// recoverPromise repeats a promise that the disk may have lost, and on which the member at source may have reclaimed identities.
// A promise that is ahead of the time is copied only if all members have made it, since no horizon exceeds the lowest.
func (c *reclaimer) recoverPromise(source *link) {
	promised, lowest := source.peer.rejectBefore, int64(math.MaxInt64)
	for _, link := range source.replica.links {
		if link.peer.id != c.options.Self {
			lowest = min(lowest, link.peer.rejectBefore)
		}
	}
	if reading := c.timekeeper.ReadClock(c.now); reading.Level == hlc.LevelConfirmed {
		promised = min(promised, max(lowest, reading.Time.Add(-min(reading.Jump, 0)).UnixMilli()))
	}
	if isEmpty := !c.timekeeper.time.hasSavedTime(); promised > c.promise.rejectBefore {
		reached := c.timekeeper.ReadClock(c.now).Time.Add(-c.now)
		c.raiseRejectBefore(promised)
		c.recordSavedTime(0)
		// A promise trails the time in any case. Taking that for downtime would stop reclamation for as long.
		if isEmpty {
			c.timekeeper.time.closeGap(reached, maxPromiseLag)
		}
	}
}

// getPromiseToLog keeps the recovered promise while a replica is unverified, so that another restart finds it too.
func (c *reclaimer) getPromiseToLog() int64 {
	if len(c.unverified.slots) > 0 {
		return min(c.unverified.rejectBefore, c.promise.rejectBefore)
	}
	return c.promise.rejectBefore
}

// advancePromise raises rejectBefore once the entries that may precede the new value are replicated.
// Otherwise the disk of a cut-off node could hold both an entry below a later horizon and a promise that is not.
func (c *reclaimer) advancePromise() {
	if !c.promise.hasProposal() {
		if c.promise.propose(c.computeMaxRejectBefore()); !c.promise.hasProposal() {
			return
		}
		for _, replica := range c.replicas.all {
			replica.reclaim.entriesBeforePromise = replica.reclaim.entriesBeforePromise[:0]
			for _, stream := range replica.streams {
				replica.reclaim.entriesBeforePromise.Advance(stream.origin, stream.appended)
			}
		}
	}
	if !slices.ContainsFunc(c.replicas.all, (*replica).delaysPromise) {
		c.raiseRejectBefore(c.promise.nextRejectBefore)
	}
}

// delaysPromise reports whether fewer than two full replicas are known to hold an entry of entriesBeforePromise.
func (r *replica) delaysPromise() bool {
	if r.isRemoved() || len(r.layout.Full) < 2 {
		return false
	}
	return slices.ContainsFunc(r.reclaim.entriesBeforePromise, func(position stream.Position) bool {
		return r.getStream(position.Origin).getReplicated() < position.Sequence
	})
}

func (c *reclaimer) logNode() {
	batch := c.pipelines.getNext(PipelineLive)
	batch.rejectBefore = c.getPromiseToLog()
	batch.Record = appendNodeItem(batch.Record, c.timekeeper.clock.Last(), batch.rejectBefore)
}

// RecordHorizon takes the horizon of a shard that was loaded or installed. That of a backup can exceed rejectBefore,
// and the shard has no identities below it.
func (c *reclaimer) RecordHorizon(id shard.ID, horizon time.Time) {
	c.raiseRejectBefore(horizon.UnixMilli())
	if replica := c.replicas.find(newSlot(id, shardmap.KindFull)); replica != nil {
		replica.loadedHorizon = max(replica.loadedHorizon, horizon.UnixMilli())
	}
}
