package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// startupGraceTicks is how long a starting replica waits for a member that does not answer.
// It counts ticks, so that a pause of this process is not attributed to the member.
const startupGraceTicks = 20

// maxContactEchoAge ends the lease of a node that can only receive before its partners stop pushing entries to it.
const maxContactEchoAge = peerTimeout - storageapi.ServingLease - ticksPerHeartbeat*TickInterval

// prover finds how current each replica is, puts it into service, and publishes that as a Freshness.
//
// A shard has no leader, so a replica may lack acknowledged writes, and an answer must say so. Clocks cannot be compared.
// But every acknowledged write is on both members of some pair, and an echo dates a member's positions in local time:
//
//	this node ── "my time is 100" ───────────────────► member
//	          ◄─ "I heard 100, and I have up to 42" ──
//	          applies entry 42, and so has all that the member held at 100
//
// That covers the member's pairs as of 100. The replica is current as of the time up to which it has covered every pair.
type prover struct {
	*nodeState
	timekeeper *timekeeper

	leaseStart  time.Duration // Of the last Freshness, or 0 before the first.
	contactedAt time.Duration // When a message last showed that a partner and this node reach each other.
}

// memberStatus is a member's statusReport, in local time.
type memberStatus struct {
	asOf              time.Duration // The member sent the status at or after this time. 0 means none.
	currentAsOf       time.Duration
	synchronizedPairs uint64 // Indexed like replica.pairs.
	usesLog           bool
	hasOverdueCommit  bool
}

// pairState is a replica's knowledge of one acknowledging pair.
type pairState struct {
	pair    shardmap.Pair
	partner *peer // Of an active pair to which the replica belongs; otherwise nil.
	// The replica has applied every write that the pair acknowledged before coveredAsOf. Invariant: coveredAsOf <= now.
	coveredAsOf time.Duration
	// isSynchronized is set once this replica, a member of the pair, is certain to hold all that
	// the pair has acknowledged. Its disk alone cannot show that, since it may be an old copy.
	// Invariant: it is unset in a pair of other members.
	isSynchronized bool
}

// replicaProof is what a replica has proved about itself. Only prover and the methods of replicaProof change its fields.
type replicaProof struct {
	// The replica has applied every write acknowledged before currentAsOf. It never decreases.
	// Invariant: currentAsOf <= now, and a positive one implies isMapConfirmed.
	currentAsOf time.Duration
	// isMapConfirmed is set once some replica has proved itself current, since this process
	// started, under a shard map no newer than this node's. The map was then not rolled back.
	isMapConfirmed bool
	pairs          []pairState // They follow the shard map.
	ownProbes      probeQueue

	// The replica has applied every entry stamped before completeAsOf, and its own before ownCompleteAsOf. 0 means no proof.
	// Invariant: a positive completeAsOf <= currentAsOf, since it is the stronger claim.
	completeAsOf, ownCompleteAsOf time.Duration
	formerPairSeenAt              time.Duration // The last tick at which the shard had a former pair.
}

// linkProof is what a replica has proved about one other member. Only prover and the methods of linkProof change its fields.
type linkProof struct {
	// status is the newest one received in order.
	// Invariant: status.currentAsOf <= status.asOf <= peer.echo, and synchronizedAsOf <= peer.echo.
	// Only an echo shows that the member's report is newer than a local time.
	status memberStatus
	probes probeQueue
	// The replica has applied all that the member had committed at synchronizedAsOf. 0 means never.
	synchronizedAsOf time.Duration
	// The replica has applied all that the member had stamped before completeAsOf.
	completeAsOf time.Duration
}

func (l *linkProof) clearStatus()         { l.status = memberStatus{} }
func (l *linkProof) clearProbes()         { l.probes = probeQueue{} }
func (l *linkProof) recordOverdueCommit() { l.status.hasOverdueCommit = true }

func (r *replicaProof) getSynchronizedPairs() (mask uint64) {
	for index := range r.pairs {
		if r.pairs[index].isSynchronized {
			mask |= 1 << index
		}
	}
	return mask
}

// isMemberSynchronized reports whether the member's process has said that it holds all that its pairs have acknowledged.
func (l *link) isMemberSynchronized() bool {
	for index, state := range l.replica.pairs {
		if state.pair.Contains(l.member) && l.status.synchronizedPairs&(1<<index) == 0 {
			return false
		}
	}
	return true
}

// configurePairs follows the layout. A pair that appears after the map was confirmed has
// acknowledged nothing through an earlier incarnation, so the replica is synchronized for it at once.
// Coverage starts again: a sealed pair's entries may have reached the other pairs after it was measured.
func (v *prover) configurePairs(replica *replica) {
	previous := replica.pairs
	replica.pairs, replica.ownProbes = nil, probeQueue{}
	for _, pair := range replica.layout.AllPairs() {
		state := pairState{pair: pair, isSynchronized: replica.isMapConfirmed && pair.Contains(v.getMember(replica))}
		if index := slices.IndexFunc(previous, func(p pairState) bool { return p.pair == pair }); index >= 0 {
			state.isSynchronized = previous[index].isSynchronized
		}
		replica.pairs = append(replica.pairs, state)
	}
}

// recordStatus dates a status by the echo, the latest local time known to precede its sending.
func (v *prover) recordStatus(link *link, report *statusReport, echo time.Duration) {
	link.status = memberStatus{asOf: echo, synchronizedPairs: report.synchronizedPairs, usesLog: report.usesLog}
	hasProof := report.proofAge > 0 && report.proofAge < echo
	if currentAsOf := echo - report.proofAge - report.proofAge/clockDriftDivisor; hasProof && currentAsOf > 0 {
		link.status.currentAsOf, link.replica.isMapConfirmed = currentAsOf, true
	}
}

// advanceProofs makes the replica current as of the time up to which it has covered every pair.
func (v *prover) advanceProofs(replica *replica) {
	for _, link := range replica.links {
		if link.status.asOf > 0 && link.status != link.probes.newest {
			link.probes.add(link.status, replica.streams, func(s *streamState) uint64 { return s.remotes[link.index].committed })
		}
		if status, found := link.probes.takeFinished(); found {
			v.recordSynchronization(link, status)
		}
	}
	if !replica.isFull() {
		return
	}
	// The replica also probes itself, because a partner acknowledges entries that it has only committed.
	if len(replica.ownProbes.probes) == 0 || v.tickCount%ticksPerHeartbeat == 0 {
		status := memberStatus{asOf: v.now, synchronizedPairs: replica.getSynchronizedPairs(), hasOverdueCommit: v.pipelines.hasOverdueCommit(v.now)}
		replica.ownProbes.add(status, replica.streams, func(s *streamState) uint64 { return s.committed })
	}
	if status, found := replica.ownProbes.takeFinished(); found {
		replica.coverPairs(status)
		replica.ownCompleteAsOf = max(replica.ownCompleteAsOf, replica.computeCompleteAsOf(v.getMember(replica), status))
	}
	currentAsOf := v.now
	for index := range replica.pairs {
		currentAsOf = min(currentAsOf, replica.pairs[index].coveredAsOf)
	}
	replica.raiseCurrentAsOf(currentAsOf)
	v.advanceCompleteness(replica)
}

func (r *replicaProof) coverPairs(status memberStatus) {
	for index := range r.pairs {
		if pair := &r.pairs[index]; status.synchronizedPairs&(1<<index) != 0 {
			pair.coveredAsOf = max(pair.coveredAsOf, status.asOf)
		}
	}
}

func (r *replicaProof) raiseCurrentAsOf(currentAsOf time.Duration) {
	if currentAsOf > 0 {
		r.currentAsOf, r.isMapConfirmed = max(r.currentAsOf, currentAsOf), true
	}
}

// recordSynchronization is called once the replica has applied all that the member had committed when it sent status.
func (v *prover) recordSynchronization(l *link, status memberStatus) {
	replica := l.replica
	replica.coverPairs(status)
	if replica.isFull() {
		replica.raiseCurrentAsOf(status.currentAsOf)
	}
	l.synchronizedAsOf, l.completeAsOf = status.asOf, max(l.completeAsOf, replica.computeCompleteAsOf(l.member, status))
	if l.pairIndex >= 0 && !replica.pairs[l.pairIndex].isSynchronized {
		replica.pairs[l.pairIndex].isSynchronized = true
		for _, link := range replica.links {
			link.peer.scheduleStatus()
		}
	}
}

// advanceServing puts a full replica into service once it is proven to hold every acknowledged
// write. One that has been in service before may instead serve, as stale, once it has caught up
// with the members that it can reach.
func (v *prover) advanceServing(replica *replica) {
	if replica.state == stateServing {
		return
	}
	// A snapshot ages until it is installed, so a proof that rests on it alone may be about to expire.
	minAsOf := max(v.now-StaleAfter, replica.installedAt, 1)
	isCurrent := replica.currentAsOf >= minAsOf
	if replica.currentAsOf > 0 && !replica.isInitialized {
		replica.isInitialized = true
		v.pipelines.logReplica(replica, 0)
	}
	isBehindReachableMember := slices.ContainsFunc(replica.links, func(link *link) bool {
		return link.synchronizedAsOf < minAsOf && link.peer.unreachableTicks < startupGraceTicks
	})
	if isCurrent && v.deferService(replica) {
		return
	}
	if isCurrent || replica.isInitialized && !isBehindReachableMember {
		replica.enterState(stateServing)
		replica.required.serviceDueAt = 0
	}
}

func (v *prover) publishFreshness() {
	v.renewLease()
	freshness := NewFreshness(len(v.replicas.all))
	freshness.expiry = v.leaseStart + storageapi.ServingLease
	freshness.completeAsOf = make([]time.Duration, len(v.shardMap.Shards))
	for _, replica := range v.replicas.all {
		if replica.isActive && !replica.isRemoved() {
			freshness.Active.Add(replica.slot.shard())
		}
		for index := range replica.pairs {
			if pair := &replica.pairs[index]; !pair.isSynchronized && pair.partner != nil && pair.partner.unreachableTicks < startupGraceTicks {
				freshness.unsynchronizedCount++
			}
		}
		// The handoff of a log replica can last as long as a split, during which the node must stay ready.
		if v.isAwaitingRecreation(replica) && (replica.isFull() || replica.state != stateHandingOff) {
			freshness.unsynchronizedCount++
		}
		if proof := v.applyRequiredProof(replica, v.getPublishedProof(replica)); replica.isInService() {
			freshness.AddProof(replica.slot.shard(), proof)
			freshness.completeAsOf[replica.slot.shard()] = replica.completeAsOf
			if v.hasSilentPair(replica) {
				freshness.Disconnected.Add(replica.slot.shard())
			}
		} else if v.isAwaitingOnlyDeadMembers(replica) {
			freshness.blocked.Add(replica.slot.shard())
		}
	}
	v.actions.Freshness = freshness
}

func (v *prover) hasSilentPair(replica *replica) bool {
	isSilent := func(member shardmap.Member) bool {
		peer := v.sessions.find(member.Node)
		return member.Node != v.options.Self && (peer == nil || v.isSilent(peer))
	}
	return slices.ContainsFunc(replica.pairs, func(state pairState) bool { return isSilent(state.pair[0]) && isSilent(state.pair[1]) })
}

// getPublishedProof makes every shard stale while the time, by which reads hide expired data, is unknown.
func (v *prover) getPublishedProof(replica *replica) time.Duration {
	if v.timekeeper.time.getLevel(v.now) == hlc.LevelUnknown {
		return -stream.UnknownLag
	}
	return replica.currentAsOf
}

// deferService reports whether a replica that has caught up must stay out of service, because it would be stale.
// Routers divert writes until it is in service, so its first proof is older than their last fence. While
// it is deferred, fences wait for their targets instead of raising asOf, and the next proof covers that.
func (v *prover) deferService(replica *replica) bool {
	required := &replica.required
	required.serviceDueAt = cmp.Or(required.serviceDueAt, v.now+maxServiceDelay)
	return replica.currentAsOf < required.asOf && v.now < required.serviceDueAt
}

// renewLease runs before each publication. Routers end the fences of a node that is silent to its partners, whether it is
// paused or isolated. So the lease counts from the last contact with a partner, and after it the node needs a new proof.
func (v *prover) renewLease() {
	if v.leaseStart != 0 && v.now > v.leaseStart+storageapi.ServingLease {
		for _, replica := range v.replicas.all {
			replica.required.asOf = v.now
		}
	}
	if v.leaseStart = v.now; v.contactedAt != 0 && v.hasSeveralPartners() {
		v.leaseStart = v.contactedAt
	}
}

// hasSeveralPartners reports whether two other nodes may acknowledge a write without this one.
func (v *prover) hasSeveralPartners() bool {
	partnerCount := len(v.sessions.peers)
	if v.sessions.find(v.options.Self) != nil {
		partnerCount--
	}
	return partnerCount >= 2
}

// recordContact takes the header of each message from another node. An idle node ticks too rarely to renew its lease in time.
func (v *prover) recordContact(header *header) {
	if header.receiverIncarnation != v.incarnation || v.now-header.echo > maxContactEchoAge {
		return
	}
	if v.contactedAt = v.now; v.isIdle() && v.now > v.leaseStart+TickInterval {
		v.publishFreshness()
	}
}

// applyRequiredProof returns the proof to publish instead of proof, and records whether the replica is then current.
func (v *prover) applyRequiredProof(replica *replica, proof time.Duration) time.Duration {
	required := &replica.required
	if proof < required.asOf {
		proof = min(proof, v.now-minStaleLag)
	}
	isCurrent := replica.isInService() && v.now-proof <= StaleAfter
	if required.isCurrent && !isCurrent {
		required.staleSince = v.now
	}
	required.isCurrent = isCurrent
	return proof
}
