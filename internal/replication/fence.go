package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// fenceTimeout allows for two commits of a slow log. A longer wait makes the shard stale instead.
	fenceTimeout = 1200 * time.Millisecond
	// maxServiceDelay allows for two heartbeats, which bring the next proof, and for their transit.
	maxServiceDelay = 1500 * time.Millisecond
	// minStaleLag is the lag that a shard reports while it is stale for a reason other than the age of its proof.
	minStaleLag = StaleAfter + time.Millisecond
)

// fenceSet holds the fences in progress. Fence explains them.
type fenceSet struct {
	*nodeState
	prover          *prover
	failoverMonitor *failoverMonitor
	earlyApplier    *earlyApplier

	fences []*Fence
}

// Fence keeps a region from missing an immediate write that one of its routers has had to send to another region.
//
// The region's queries read this replica, which may count as current for 5 s without the write. So the router calls it
// before it answers, and the fence ends once, for each shard, one of these holds:
//   - The replica has applied what the origin had committed when the fence began. With a slow log it does so early: see earlyApplier.
//   - The replica has not been current for a storageapi.ServingLease, so neither are its readers and top tiers, and it
//     stays stale until its proof covers the start of the fence.
//
// A paused node answers no fence. Its Freshness therefore expires after a ServingLease, and it needs a new proof when it resumes.
type Fence struct {
	storageapi.FenceRequest
	// Caller is the driver's own reference to whoever waits for the end of the fence.
	Caller any

	startedAt time.Duration
	pending   []fencedReplica
}

type fencedReplica struct {
	replica *replica
	barrier *barrier // Nil if the replica has no link to the origin.
}

// requiredProof makes a replica stale while its currentAsOf is below asOf.
type requiredProof struct {
	asOf time.Duration
	// staleSince is when the replica last stopped being published as current, or 0 if it has not been in this process. It is valid unless isCurrent.
	staleSince time.Duration
	isCurrent  bool
	// serviceDueAt is when a replica that has caught up enters service even as stale. It is 0 before that catch-up, and in service.
	serviceDueAt time.Duration
}

// BeginFence starts a fence, which appears in Actions.Fences when it has ended.
func (f *fenceSet) BeginFence(now time.Duration, fence *Fence) {
	f.setNow(now)
	fence.startedAt = now
	for id := range fence.Shards.All() {
		replica := f.replicas.find(newSlot(id, shardmap.KindFull))
		if replica == nil {
			continue
		}
		fenced := fencedReplica{replica: replica}
		if index := slices.IndexFunc(replica.links, func(l *link) bool { return l.isFull() && l.member.Node == fence.Origin }); index >= 0 {
			fenced.barrier = &barrier{link: replica.links[index], startedAt: now}
			fenced.barrier.link.peer.requestPositions()
		}
		fence.pending = append(fence.pending, fenced)
	}
	f.fences = append(f.fences, fence)
}

func (f *fenceSet) advanceFences() {
	f.fences = slices.DeleteFunc(f.fences, func(fence *Fence) bool {
		f.recordActivity()
		f.pipelines.scheduleCommit(f.now, 0)
		fence.pending = slices.DeleteFunc(fence.pending, func(fenced fencedReplica) bool { return f.advanceFence(fence, fenced) })
		if len(fence.pending) == 0 {
			f.actions.Fences = append(f.actions.Fences, fence)
		}
		return len(fence.pending) == 0
	})
}

func (f *fenceSet) stopFences() {
	f.actions.Fences, f.fences = append(f.actions.Fences, f.fences...), nil
}

// advanceFence reports whether the fence has ended for one replica.
func (f *fenceSet) advanceFence(fence *Fence, fenced fencedReplica) bool {
	replica, required := fenced.replica, &fenced.replica.required
	if replica.currentAsOf >= fence.startedAt || f.hasAppliedTargets(fenced.barrier) {
		return true
	}
	isServiceDeferred := f.now < required.serviceDueAt
	if (required.isCurrent || isServiceDeferred) && f.now < fence.startedAt+fenceTimeout {
		return false
	}
	required.asOf = max(required.asOf, fence.startedAt)
	if required.isCurrent {
		f.prover.publishFreshness()
	}
	return f.now >= required.staleSince+storageapi.ServingLease
}

// hasAppliedTargets is barrier.advance without its exceptions for a member that is silent or has left.
// An origin that has restarted since the write may lack it, so its positions count only once it has synchronized.
func (f *fenceSet) hasAppliedTargets(barrier *barrier) bool {
	if barrier == nil || !barrier.hasTargets && !barrier.link.isMemberSynchronized() {
		return false
	}
	barrier.advance(f.nodeState, false)
	if f.failoverMonitor.shouldDivertWrites(barrier.link.replica) {
		f.earlyApplier.requestEarlyApply(barrier.targets)
	}
	return barrier.hasTargets && !slices.ContainsFunc(barrier.targets, func(target probeTarget) bool { return !target.isVisible() })
}

// FindLayoutEpoch returns the highest epoch at which layout has changed the replicas of an op's shard.
func (w *Write) FindLayoutEpoch(layout *shardmap.Map) (epoch uint64) {
	for index := range w.Ops {
		epoch = max(epoch, layout.Shards[w.Ops[index].Shard].Epoch)
	}
	return epoch
}
