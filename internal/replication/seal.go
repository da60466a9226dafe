package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// maxReadyLag leaves a joining replica time for its activation before its proof is stale.
const maxReadyLag = StaleAfter - 1500*time.Millisecond

// sealState tracks one retired pair of which the replica is a member.
type sealState struct {
	retired        shardmap.RetiredPair
	isSynchronized bool          // Whether the replica was synchronized for the pair when target was taken.
	target         stream.Vector // What the replica had committed after it stopped confirming for the pair.
	// replicatedAt is when two active full replicas were first seen to hold target, or 0.
	replicatedAt time.Duration
	isSealed     bool
}

func (c *configurator) configureSeals(replica *replica) {
	previous := replica.seals
	replica.seals = nil
	for _, retired := range replica.layout.Retired {
		if index := slices.IndexFunc(previous, func(s sealState) bool { return s.retired == retired }); index >= 0 {
			replica.seals = append(replica.seals, previous[index])
		} else if retired.Pair.Contains(c.getMember(replica)) {
			replica.seals = append(replica.seals, sealState{retired: retired, target: replica.getCommitted()})
		}
	}
}

func (r *replica) restartSealChecks() {
	for index := range r.seals {
		r.seals[index].replicatedAt = 0
	}
}

// advanceSeals requires that two full replicas hold the target, and that both report again
// afterwards. Reports from different times could come from a disk that was lost in between.
func (r *replica) advanceSeals(now time.Duration) {
	for index := range r.seals {
		seal := &r.seals[index]
		isSynchronized := slices.ContainsFunc(r.pairs, func(p pairState) bool { return p.pair == seal.retired.Pair && p.isSynchronized })
		if isSynchronized != seal.isSynchronized {
			*seal = sealState{retired: seal.retired, isSynchronized: isSynchronized, target: r.getCommitted()}
		}
		switch {
		case seal.isSealed:
		case r.countHolders(seal.target, 0) < 2:
			seal.replicatedAt = 0
		case seal.replicatedAt == 0:
			seal.replicatedAt = now
		default:
			seal.isSealed = r.countHolders(seal.target, seal.replicatedAt) >= 2
		}
	}
}

// countHolders counts the active full replicas that have reported, after since, that they hold target.
func (r *replica) countHolders(target stream.Vector, since time.Duration) (count int) {
	if r.isActive {
		count++
	}
	for _, link := range r.links {
		if link.isActiveFull && link.status.asOf > since && link.hasCommitted(target) {
			count++
		}
	}
	return count
}

// hasCommitted reports whether the member has reported every position of vector.
func (l *link) hasCommitted(vector stream.Vector) bool {
	return !slices.ContainsFunc(vector, func(position stream.Position) bool {
		return l.replica.getStream(position.Origin).remotes[l.index].committed < position.Sequence
	})
}

// Progress returns the node's report for the membership controller.
func (m *Machine) Progress() shardmap.Progress {
	progress := shardmap.Progress{Epoch: m.shardMap.Epoch}
	for _, replica := range m.replicas.all {
		id := replica.slot.shard()
		switch {
		case replica.state == stateHandingOff:
			progress.Handoffs = append(progress.Handoffs, id)
		case !m.isReady(replica):
		case replica.isFull():
			progress.Ready = append(progress.Ready, id)
		default:
			progress.ReadyLogs = append(progress.ReadyLogs, id)
		}
		progress.Unsynchronized = progress.Unsynchronized || m.isAwaitingRecreation(replica)
		for _, pair := range replica.pairs {
			progress.Unsynchronized = progress.Unsynchronized || pair.partner != nil && !pair.isSynchronized
			partner, _ := pair.pair.FindPartner(m.options.Self)
			isUnsynchronized := !replica.isRemoved() && !pair.isSynchronized && pair.pair.Contains(m.getMember(replica))
			if isUnsynchronized && !slices.Contains(progress.UnsynchronizedPartners, partner) {
				progress.UnsynchronizedPartners = append(progress.UnsynchronizedPartners, partner)
			}
		}
		for _, seal := range replica.seals {
			if seal.isSealed {
				progress.Seals = append(progress.Seals, shardmap.Seal{Shard: id, Retired: seal.retired, IsSynchronized: seal.isSynchronized})
			}
		}
	}
	return progress
}

// isReady reports whether a joining replica has caught up, and will be synchronized for its pairs once they are announced.
// If a member is dead, the shard may have no proof until that member's pairs are sealed, which follows the activation.
func (m *Machine) isReady(replica *replica) bool {
	if replica.isActive || !replica.canAppend() || replica.layout.Next == nil {
		return false
	}
	if !replica.isFull() {
		return replica.isMapConfirmed || slices.ContainsFunc(replica.layout.Members(), m.isDead)
	}
	if isServiceDeferred := m.now < replica.required.serviceDueAt; isServiceDeferred {
		return false
	}
	return replica.state == stateServing && m.now-replica.currentAsOf <= maxReadyLag || m.isAwaitingOnlyDeadMembers(replica)
}
