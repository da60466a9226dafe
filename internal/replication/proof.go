package replication

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/shardmap"
	"github.com/feeddb/feeddb/internal/stream"
)

// startupGraceTicks is how long a starting replica waits for a member that does not answer.
// It counts ticks, so that a pause of this process is not attributed to the member.
const startupGraceTicks = 20

// memberStatus is a member's statusReport, in local time.
type memberStatus struct {
	asOf         time.Duration // The member sent the status at or after this time. 0 means none.
	currentAsOf  time.Duration
	vouchedPairs uint64 // Indexed like replica.pairs.
	usesLog      bool
}

// pairState is a replica's knowledge of one acknowledging pair.
type pairState struct {
	pair shardmap.Pair
	// The replica has committed every write that the pair acknowledged before coveredAsOf.
	coveredAsOf time.Duration
	// isVouched is set once this replica, a member of the pair, is certain to hold all that
	// the pair has acknowledged. Its disk alone cannot show that, since it may be an old copy.
	isVouched bool
}

func (r *replica) getVouchedPairs() (mask uint64) {
	for index := range r.pairs {
		if r.pairs[index].isVouched {
			mask |= 1 << index
		}
	}
	return mask
}

// configurePairs follows the layout. A pair that appears after the map was confirmed has
// acknowledged nothing through an earlier incarnation, so the replica vouches for it at once.
// Coverage starts again: a sealed pair's entries may have reached the other pairs after it was measured.
func (m *Machine) configurePairs(replica *replica) {
	previous := replica.pairs
	replica.pairs, replica.appliedAsOf, replica.probedAt = nil, 0, 0
	for _, pair := range replica.layout.AllPairs() {
		state := pairState{pair: pair, isVouched: replica.isMapConfirmed && pair.Contains(m.getMember(replica))}
		if index := slices.IndexFunc(previous, func(p pairState) bool { return p.pair == pair }); index >= 0 {
			state.isVouched = previous[index].isVouched
		}
		replica.pairs = append(replica.pairs, state)
	}
}

// advanceProofs makes the replica current as of the time up to which it has covered every pair.
func (m *Machine) advanceProofs(replica *replica) {
	for _, link := range replica.links {
		link.finishProbe()
		if link.probe.asOf == 0 && link.status.asOf > 0 && link.status != link.finishedProbe {
			link.startProbe()
			link.finishProbe()
		}
	}
	if !replica.isFull() {
		return
	}
	replica.probeSelf(m.now)
	currentAsOf := m.now
	for index := range replica.pairs {
		pair := &replica.pairs[index]
		if pair.isVouched {
			pair.coveredAsOf = max(pair.coveredAsOf, replica.appliedAsOf)
		}
		currentAsOf = min(currentAsOf, pair.coveredAsOf)
	}
	replica.raiseCurrentAsOf(currentAsOf)
}

// probeSelf advances appliedAsOf: a partner acknowledges entries that this replica has only committed.
func (r *replica) probeSelf(now time.Duration) {
	isBehind := func(s *streamState) bool { return s.applied < s.probed }
	if slices.ContainsFunc(r.streams, isBehind) {
		return
	}
	r.appliedAsOf, r.probedAt = r.probedAt, now
	for _, stream := range r.streams {
		stream.probed = stream.committed
	}
	if !slices.ContainsFunc(r.streams, isBehind) {
		r.appliedAsOf = now
	}
}

func (r *replica) raiseCurrentAsOf(currentAsOf time.Duration) {
	if currentAsOf > 0 && r.isFull() {
		r.currentAsOf, r.isMapConfirmed = max(r.currentAsOf, currentAsOf), true
	}
}

// startProbe fixes the member's positions as a target. Chasing its newest positions instead
// would never succeed under a steady stream of writes.
func (l *link) startProbe() {
	l.probe = l.status
	for _, stream := range l.replica.streams {
		stream.remotes[l.index].probed = stream.remotes[l.index].committed
	}
}

func (l *link) finishProbe() {
	replica := l.replica
	if l.probe.asOf == 0 || slices.ContainsFunc(replica.streams, func(s *streamState) bool { return s.applied < s.remotes[l.index].probed }) {
		return
	}
	for index := range replica.pairs {
		if pair := &replica.pairs[index]; l.probe.vouchedPairs&(1<<index) != 0 {
			pair.coveredAsOf = max(pair.coveredAsOf, l.probe.asOf)
		}
	}
	replica.raiseCurrentAsOf(l.probe.currentAsOf)
	l.synchronizedAsOf, l.finishedProbe, l.probe = l.probe.asOf, l.probe, memberStatus{}
	if l.pairIndex >= 0 && !replica.pairs[l.pairIndex].isVouched {
		replica.pairs[l.pairIndex].isVouched = true
		for _, link := range replica.links {
			link.peer.scheduleStatus()
		}
	}
}

// advanceServing puts a full replica into service once it is proven to hold every acknowledged
// write. One that has been in service before may instead serve, as stale, once it has caught up
// with the members that it can reach.
func (m *Machine) advanceServing(replica *replica) {
	if replica.isServing {
		return
	}
	isCurrent := m.now-replica.currentAsOf <= StaleAfter
	if replica.currentAsOf > 0 && !replica.isInitialized {
		replica.isInitialized = true
		m.logReplica(replica, 0)
	}
	isBehindReachableMember := slices.ContainsFunc(replica.links, func(link *link) bool {
		return link.synchronizedAsOf == 0 && link.peer.unreachableTicks < startupGraceTicks
	})
	replica.isServing = isCurrent || replica.isInitialized && !isBehindReachableMember
}

// Freshness is an immutable record of the shards in service and their proofs.
type Freshness struct {
	// Active holds the shards for which the shard map directs queries to this node.
	Active  shard.Set
	serving shard.Set
	oldest  time.Duration
	proofs  []time.Duration // The currentAsOf of each shard in serving, in ascending order of shard.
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

// CheckServing returns nil if every active shard is in service.
func (f *Freshness) CheckServing() error {
	if missing := f.Active.Subtract(f.serving); !missing.IsEmpty() {
		return fmt.Errorf("%d of %d shards are catching up", missing.Len(), f.Active.Len())
	}
	return nil
}

func (m *Machine) publishFreshness() {
	freshness := NewFreshness(len(m.replicas))
	for _, replica := range m.replicas {
		if replica.isActive && !replica.isDropping {
			freshness.Active.Add(replica.slot.shard())
		}
		if replica.isServing && replica.canAppend() {
			freshness.AddProof(replica.slot.shard(), replica.currentAsOf)
		}
	}
	m.actions.Freshness = freshness
}

// Evaluate returns the coverage at now. Proofs age by themselves, so the result is right
// even if the Machine has not run since the Freshness was published.
func (f *Freshness) Evaluate(now time.Duration) stream.Coverage {
	coverage := stream.Coverage{Serving: f.serving, MaxLag: max(now-f.oldest, 0)}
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

// Lags iterates over the shards in service and the ages of their proofs at now.
func (f *Freshness) Lags(now time.Duration) iter.Seq2[shard.ID, time.Duration] {
	return func(yield func(shard.ID, time.Duration) bool) {
		index := 0
		for id := range f.serving.All() {
			if !yield(id, now-f.proofs[index]) {
				return
			}
			index++
		}
	}
}
