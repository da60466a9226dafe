package replication

import (
	"cmp"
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

// Fence keeps a region from missing an immediate write that one of its routers has had to send to another region.
//
// The region's queries read this replica, which may count as current for 5 s without the write. So the router calls it
// before it answers, and the fence ends once, for each shard, one of these holds:
//   - The replica has applied what the origin had committed when the fence began.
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
func (m *Machine) BeginFence(now time.Duration, fence *Fence) {
	m.now = now
	fence.startedAt = now
	for id := range fence.Shards.All() {
		replica := m.replicas.find(newSlot(id, shardmap.KindFull))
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
	m.fences = append(m.fences, fence)
}

func (m *Machine) advanceFences() {
	m.fences = slices.DeleteFunc(m.fences, func(fence *Fence) bool {
		m.recordActivity()
		m.pipelines.scheduleCommit(m.now, 0)
		fence.pending = slices.DeleteFunc(fence.pending, func(fenced fencedReplica) bool { return m.advanceFence(fence, fenced) })
		if len(fence.pending) == 0 {
			m.actions.Fences = append(m.actions.Fences, fence)
		}
		return len(fence.pending) == 0
	})
}

// advanceFence reports whether the fence has ended for one replica.
func (m *Machine) advanceFence(fence *Fence, fenced fencedReplica) bool {
	replica, required := fenced.replica, &fenced.replica.required
	if replica.currentAsOf >= fence.startedAt || m.hasAppliedTargets(fenced.barrier) {
		return true
	}
	isServiceDeferred := m.now < required.serviceDueAt
	if (required.isCurrent || isServiceDeferred) && m.now < fence.startedAt+fenceTimeout {
		return false
	}
	required.asOf = max(required.asOf, fence.startedAt)
	if required.isCurrent {
		m.publishFreshness()
	}
	return m.now >= required.staleSince+storageapi.ServingLease
}

// deferService reports whether a replica that has caught up must stay out of service, because it would be stale.
// Routers divert writes until it is in service, so its first proof is older than their last fence. While
// it is deferred, fences wait for their targets instead of raising asOf, and the next proof covers that.
func (m *Machine) deferService(replica *replica) bool {
	required := &replica.required
	required.serviceDueAt = cmp.Or(required.serviceDueAt, m.now+maxServiceDelay)
	return replica.currentAsOf < required.asOf && m.now < required.serviceDueAt
}

// hasAppliedTargets is advanceBarrier without its exceptions for a member that is silent or has left.
// An origin that has restarted since the write may lack it, so its positions count only once it has synchronized.
func (m *Machine) hasAppliedTargets(barrier *barrier) bool {
	if barrier == nil || !barrier.hasTargets && !barrier.link.isMemberSynchronized() {
		return false
	}
	m.advanceBarrier(barrier, false)
	return barrier.hasTargets && len(barrier.targets) == 0
}

// requireProofsAfterPause runs before each publication.
func (m *Machine) requireProofsAfterPause() {
	if m.publishedAt != 0 && m.now > m.publishedAt+storageapi.ServingLease {
		for _, replica := range m.replicas.all {
			replica.required.asOf = m.now
		}
	}
	m.publishedAt = m.now
}

// applyRequiredProof returns the proof to publish instead of proof, and records whether the replica is then current.
func (m *Machine) applyRequiredProof(replica *replica, proof time.Duration) time.Duration {
	required := &replica.required
	if proof < required.asOf {
		proof = min(proof, m.now-minStaleLag)
	}
	isCurrent := replica.isInService() && m.now-proof <= StaleAfter
	if required.isCurrent && !isCurrent {
		required.staleSince = m.now
	}
	required.isCurrent = isCurrent
	return proof
}
