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

func (m *Machine) configureSeals(replica *replica) {
	previous := replica.seals
	replica.seals = nil
	for _, retired := range replica.layout.Retired {
		if index := slices.IndexFunc(previous, func(s sealState) bool { return s.retired == retired }); index >= 0 {
			replica.seals = append(replica.seals, previous[index])
		} else if retired.Pair.Contains(m.getMember(replica)) {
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
func (m *Machine) advanceSeals(replica *replica) {
	for index := range replica.seals {
		seal := &replica.seals[index]
		isSynchronized := slices.ContainsFunc(replica.pairs, func(p pairState) bool { return p.pair == seal.retired.Pair && p.isSynchronized })
		if isSynchronized != seal.isSynchronized {
			*seal = sealState{retired: seal.retired, isSynchronized: isSynchronized, target: replica.getCommitted()}
		}
		switch {
		case seal.isSealed:
		case replica.countHolders(seal.target, 0) < 2:
			seal.replicatedAt = 0
		case seal.replicatedAt == 0:
			seal.replicatedAt = m.now
		default:
			seal.isSealed = replica.countHolders(seal.target, seal.replicatedAt) >= 2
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
	return replica.state == stateServing && m.now-replica.currentAsOf <= maxReadyLag || m.isAwaitingOnlyDeadMembers(replica)
}

func (m *Machine) isDead(member shardmap.Member) bool {
	node, _ := m.shardMap.FindNode(member.Node)
	return node.IsDead
}

// isAwaitingOnlyDeadMembers reports whether a full replica has a dead member, and has caught up with all others.
// Once an operator has accepted a loss, the reachable full replicas are enough: other nodes may be lost too,
// and a log replica may be handing off.
func (m *Machine) isAwaitingOnlyDeadMembers(replica *replica) bool {
	isDead := func(link *link) bool { return m.isDead(link.member) }
	isBehind := func(link *link) bool {
		mayBeHandingOff := !link.isFull() && m.shardMap.HasLostMember(replica.layout)
		isExempt := isDead(link) || m.isGivenUp(link) || mayBeHandingOff
		return !isExempt && !m.isSynchronized(link)
	}
	return slices.ContainsFunc(replica.links, isDead) && !slices.ContainsFunc(replica.links, isBehind)
}

// isGivenUp reports whether the member of link is unreachable in a shard for which an operator has accepted a loss.
func (m *Machine) isGivenUp(link *link) bool {
	return link.peer.unreachableTicks >= startupGraceTicks && m.shardMap.HasLostMember(link.replica.layout)
}

// isSynchronized reports whether the replica has applied all that the member of link had committed StaleAfter ago.
func (m *Machine) isSynchronized(link *link) bool {
	return link.synchronizedAsOf > 0 && m.now-link.synchronizedAsOf <= StaleAfter
}
