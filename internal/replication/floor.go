package replication

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// An op takes effect at the lowest timestamp of its copies, unless the floor of a copy is higher. Floors do not follow
// the order of ops, so none may exceed the timestamp of any copy, acknowledged or not. That takes a proof of
// completeness, for which all full replicas must answer, whereas a proof of freshness needs one member of each pair.

// maxCommitDelay is how long an entry can stay uncommitted before its node sets flagOverdueCommit.
const maxCommitDelay = time.Second

// computeCompleteAsOf returns the time before which the positions that member sent with status include all that it has stamped, or 0.
// Until it is synchronized, a partner may hold an entry that member pushed and then lost in a crash.
func (r *replicaProof) computeCompleteAsOf(member shardmap.Member, status memberStatus) time.Duration {
	for index := range r.pairs {
		if r.pairs[index].pair.Contains(member) && status.synchronizedPairs&(1<<index) == 0 {
			return 0
		}
	}
	if status.hasOverdueCommit {
		return 0
	}
	return status.asOf - maxCommitDelay
}

func (v *prover) advanceCompleteness(replica *replica) {
	if len(v.shardMap.Shards[replica.slot.shard()].Former) > 0 { // Its members may hold entries, and send no status.
		replica.formerPairSeenAt = v.now
	}
	completeAsOf := replica.ownCompleteAsOf
	for _, link := range replica.links {
		if link.isFull() {
			completeAsOf = min(completeAsOf, link.completeAsOf)
		}
	}
	if completeAsOf > replica.formerPairSeenAt {
		replica.completeAsOf = max(replica.completeAsOf, min(completeAsOf, replica.currentAsOf))
	}
}

// computeMinUnappliedTime returns a Unix millisecond that precedes the timestamp of every entry that a replica lacks, or 0.
func (k *timekeeper) computeMinUnappliedTime(completeAsOf time.Duration, physical time.Time) int64 {
	if completeAsOf <= 0 {
		return 0
	}
	return physical.Add(completeAsOf - k.now - maxClockDifference - k.time.measureStepSince(completeAsOf)).UnixMilli()
}

// computeMinCopyTime returns a Unix millisecond that precedes the timestamp of every op whose op_id has identityTime or a later one.
func computeMinCopyTime(identityTime int64) int64 {
	return identityTime - (api.MaxOpIDAhead + maxClockDifference).Milliseconds()
}

// computeFloor returns a Unix millisecond that precedes the timestamp of every other copy of op.
// Replicas keep the writes that op overwrites back to that time, so it is as late as can be proven.
func (c *reclaimer) computeFloor(op *Op, physical time.Time, freshness *Freshness) int64 {
	floor := max(computeMinCopyTime(op.IdentityTime), c.promise.rejectBefore)
	if freshness != nil && int(op.Shard) < len(freshness.completeAsOf) {
		safeTime := physical.Add(-max(c.timekeeper.time.getJump(c.now), 0)) // A copy may have been stamped before the jump.
		floor = max(floor, c.timekeeper.computeMinUnappliedTime(freshness.completeAsOf[op.Shard], safeTime))
	}
	return floor
}

// computeMaxRejectBefore returns the highest rejectBefore that raises no floor of an op that minIdentityTime admits.
// A peer that restarts copies the result, so it is also limited by the proofs of the other full replicas.
func (c *reclaimer) computeMaxRejectBefore() int64 {
	if c.options.RetryWindow/8 >= maxRejectStep { // The bound that needs no proof delays reclamation by only one step.
		return computeMinCopyTime(c.promise.minIdentityTime)
	}
	proven, physical := c.promise.minIdentityTime, c.timekeeper.CorrectedTime(c.now)
	for _, replica := range c.replicas.all {
		if replica.isActive && !replica.isRemoved() {
			proven = min(proven, c.timekeeper.computeMinUnappliedTime(replica.completeAsOf, physical))
		}
		for _, link := range replica.links {
			if link.isActiveFull && !replica.isRemoved() {
				proven = min(proven, c.timekeeper.computeMinUnappliedTime(link.status.currentAsOf, physical))
			}
		}
	}
	return max(proven, computeMinCopyTime(c.promise.minIdentityTime))
}
