package replication

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// startupGraceTicks is how long a starting replica waits for a member that does not answer.
// It counts ticks, so that a pause of this process is not attributed to the member.
const startupGraceTicks = 20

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

func (r *replica) getSynchronizedPairs() (mask uint64) {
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
func (m *Machine) configurePairs(replica *replica) {
	previous := replica.pairs
	replica.pairs, replica.ownProbes = nil, probeQueue{}
	for _, pair := range replica.layout.AllPairs() {
		state := pairState{pair: pair, isSynchronized: replica.isMapConfirmed && pair.Contains(m.getMember(replica))}
		if index := slices.IndexFunc(previous, func(p pairState) bool { return p.pair == pair }); index >= 0 {
			state.isSynchronized = previous[index].isSynchronized
		}
		replica.pairs = append(replica.pairs, state)
	}
}

// advanceProofs makes the replica current as of the time up to which it has covered every pair.
func (m *Machine) advanceProofs(replica *replica) {
	for _, link := range replica.links {
		if link.status.asOf > 0 && link.status != link.probes.newest {
			link.probes.add(link.status, replica.streams, func(s *streamState) uint64 { return s.remotes[link.index].committed })
		}
		if status, found := link.probes.takeFinished(); found {
			link.recordSynchronization(status)
		}
	}
	if !replica.isFull() {
		return
	}
	// The replica also probes itself, because a partner acknowledges entries that it has only committed.
	if len(replica.ownProbes.probes) == 0 || m.tickCount%ticksPerHeartbeat == 0 {
		status := memberStatus{asOf: m.now, synchronizedPairs: replica.getSynchronizedPairs(), hasOverdueCommit: m.pipelines.hasOverdueCommit(m.now)}
		replica.ownProbes.add(status, replica.streams, func(s *streamState) uint64 { return s.committed })
	}
	if status, found := replica.ownProbes.takeFinished(); found {
		replica.coverPairs(status)
		replica.ownCompleteAsOf = max(replica.ownCompleteAsOf, replica.computeCompleteAsOf(m.getMember(replica), status))
	}
	currentAsOf := m.now
	for index := range replica.pairs {
		currentAsOf = min(currentAsOf, replica.pairs[index].coveredAsOf)
	}
	replica.raiseCurrentAsOf(currentAsOf)
	m.advanceCompleteness(replica)
}

func (r *replica) coverPairs(status memberStatus) {
	for index := range r.pairs {
		if pair := &r.pairs[index]; status.synchronizedPairs&(1<<index) != 0 {
			pair.coveredAsOf = max(pair.coveredAsOf, status.asOf)
		}
	}
}

func (r *replica) raiseCurrentAsOf(currentAsOf time.Duration) {
	if currentAsOf > 0 && r.isFull() {
		r.currentAsOf, r.isMapConfirmed = max(r.currentAsOf, currentAsOf), true
	}
}

// recordSynchronization is called once the replica has applied all that the member had committed when it sent status.
func (l *link) recordSynchronization(status memberStatus) {
	replica := l.replica
	replica.coverPairs(status)
	replica.raiseCurrentAsOf(status.currentAsOf)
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
func (m *Machine) advanceServing(replica *replica) {
	if replica.state == stateServing {
		return
	}
	// A snapshot ages until it is installed, so a proof that rests on it alone may be about to expire.
	minAsOf := max(m.now-StaleAfter, replica.installedAt, 1)
	isCurrent := replica.currentAsOf >= minAsOf
	if replica.currentAsOf > 0 && !replica.isInitialized {
		replica.isInitialized = true
		m.pipelines.logReplica(replica, 0)
	}
	isBehindReachableMember := slices.ContainsFunc(replica.links, func(link *link) bool {
		return link.synchronizedAsOf < minAsOf && link.peer.unreachableTicks < startupGraceTicks
	})
	if isCurrent && m.deferService(replica) {
		return
	}
	if isCurrent || replica.isInitialized && !isBehindReachableMember {
		replica.enterState(stateServing)
		replica.required.serviceDueAt = 0
	}
}

// Freshness is an immutable record of the shards in service and their proofs.
type Freshness struct {
	// Active holds the shards for which the shard map directs queries to this node.
	Active shard.Set
	// Disconnected holds the shards of which some pair may be acknowledging writes that this node does not receive.
	Disconnected shard.Set
	serving      shard.Set
	// blocked holds the shards whose first proof waits for a dead node. That can last until an operator
	// acts, so they must not make the remaining nodes of a region unready.
	blocked shard.Set
	// unsynchronizedCount counts the active pairs in which the node has yet to catch up with a reachable partner.
	unsynchronizedCount int
	oldest              time.Duration
	expiry              time.Duration   // Every shard is stale after it, unless it is 0.
	proofs              []time.Duration // The currentAsOf of each shard in serving, in ascending order of shard.
	completeAsOf        []time.Duration // Indexed by shard.
}

// NewFreshness returns a Freshness with room for shardCount proofs.
func NewFreshness(shardCount int) *Freshness {
	return &Freshness{oldest: math.MaxInt64, proofs: make([]time.Duration, 0, shardCount)}
}

// AddProof puts a shard in service. Shards are added in ascending order, before the Freshness is shared.
func (f *Freshness) AddProof(id shard.ID, currentAsOf time.Duration) {
	f.serving.Add(id)
	f.oldest, f.proofs = min(f.oldest, currentAsOf), append(f.proofs, currentAsOf)
}

// CheckServing returns nil if every active shard is in service or blocked, and stopping a peer would make none stale.
func (f *Freshness) CheckServing() error {
	if missing := f.Active.Subtract(f.serving).Subtract(f.blocked); !missing.IsEmpty() {
		return fmt.Errorf("%d of %d shards are catching up", missing.Len(), f.Active.Len())
	}
	if f.unsynchronizedCount > 0 {
		return fmt.Errorf("%d acknowledging pairs are synchronizing", f.unsynchronizedCount)
	}
	return nil
}

func (m *Machine) publishFreshness() {
	m.requireProofsAfterPause()
	freshness := NewFreshness(len(m.replicas.all))
	freshness.expiry = m.now + storageapi.ServingLease
	freshness.completeAsOf = make([]time.Duration, len(m.shardMap.Shards))
	for _, replica := range m.replicas.all {
		if replica.isActive && !replica.isRemoved() {
			freshness.Active.Add(replica.slot.shard())
		}
		for index := range replica.pairs {
			if pair := &replica.pairs[index]; !pair.isSynchronized && pair.partner != nil && pair.partner.unreachableTicks < startupGraceTicks {
				freshness.unsynchronizedCount++
			}
		}
		// The handoff of a log replica can last as long as a split, during which the node must stay ready.
		if m.isAwaitingRecreation(replica) && (replica.isFull() || replica.state != stateHandingOff) {
			freshness.unsynchronizedCount++
		}
		if proof := m.applyRequiredProof(replica, m.getPublishedProof(replica)); replica.isInService() {
			freshness.AddProof(replica.slot.shard(), proof)
			freshness.completeAsOf[replica.slot.shard()] = replica.completeAsOf
			if m.hasSilentPair(replica) {
				freshness.Disconnected.Add(replica.slot.shard())
			}
		} else if m.isAwaitingOnlyDeadMembers(replica) {
			freshness.blocked.Add(replica.slot.shard())
		}
	}
	m.actions.Freshness = freshness
}

func (m *Machine) hasSilentPair(replica *replica) bool {
	isSilent := func(member shardmap.Member) bool {
		peer := m.sessions.find(member.Node)
		return member.Node != m.options.Self && (peer == nil || m.isSilent(peer))
	}
	return slices.ContainsFunc(replica.pairs, func(state pairState) bool { return isSilent(state.pair[0]) && isSilent(state.pair[1]) })
}

// Evaluate returns the coverage at now. Proofs age by themselves, so the result is right
// even if the Machine has not run since the Freshness was published.
func (f *Freshness) Evaluate(now time.Duration) stream.Coverage {
	coverage := stream.Coverage{Serving: f.serving, MaxLag: max(f.computeLag(f.oldest, now), 0)}
	if coverage.MaxLag <= StaleAfter {
		return coverage
	}
	for id, lag := range f.Lags(now) {
		if lag > StaleAfter {
			coverage.Stale.Add(id)
		}
	}
	return coverage
}

func (f *Freshness) computeLag(proof, now time.Duration) time.Duration {
	if f.expiry != 0 && now > f.expiry {
		return max(now-proof, minStaleLag)
	}
	return now - proof
}

// Lags iterates over the shards in service and the ages of their proofs at now.
func (f *Freshness) Lags(now time.Duration) iter.Seq2[shard.ID, time.Duration] {
	return func(yield func(shard.ID, time.Duration) bool) {
		index := 0
		for id := range f.serving.All() {
			if !yield(id, f.computeLag(f.proofs[index], now)) {
				return
			}
			index++
		}
	}
}
