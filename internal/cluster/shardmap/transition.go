package shardmap

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// MaxPairs bounds both AllPairs and Members of one shard, so that a set of either fits in 64 bits.
const MaxPairs = 64

// Progress is what a storage node reports to the membership controller.
// An outdated report delays a transition but never makes it unsafe.
type Progress struct {
	// Epoch is the epoch of the map that the node has stored and follows.
	Epoch uint64 `json:"epoch"`
	// Ready holds the shards whose joining full replica on this node has caught up.
	Ready []shard.ID `json:"ready,omitempty"`
	// ReadyLogs holds the shards whose joining log replica on this node is ready for its pair.
	ReadyLogs []shard.ID `json:"ready_logs,omitempty"`
	Seals     []Seal     `json:"seals,omitempty"`
	// Handoffs holds the shards of which a removed replica on this node has entries to hand off.
	Handoffs []shard.ID `json:"handoffs,omitempty"`
	// Unsynchronized is set while the node is not yet synchronized for one of its active pairs.
	// Stopping that pair's other member would then make the shard stale.
	Unsynchronized bool `json:"unsynchronized,omitempty"`
	// UnsynchronizedPartners holds the other nodes of the pairs, active or not, for which the node is not synchronized.
	UnsynchronizedPartners []NodeID `json:"unvouched_partners,omitempty"`
	// LacksCapacity is set while the node copies no new shard, because its memory or disk is full.
	LacksCapacity bool `json:"lacks_capacity,omitempty"`
}

// Seal states that a member of a retired pair has stopped confirming for it,
// and that two active full replicas hold every entry that the member held then.
type Seal struct {
	Shard   shard.ID    `json:"shard"`
	Retired RetiredPair `json:"retired"`
	// IsSynchronized is false if the member has restarted and not synchronized with its partner since,
	// so that the partner may hold acknowledged entries that the member's disk has lost.
	IsSynchronized bool `json:"is_vouched"`
}

// Begin starts a transition to the placement (full, log), for the map with the given epoch.
// It replaces a transition in progress. It returns false if the placement is already active
// or if too many retired pairs are waiting for their seals.
func (r Replicas) Begin(full, log []NodeID, epoch uint64) (Replicas, bool) {
	next := r
	next.Next = &Transition{Full: full, Log: log, Epoch: epoch}
	isActive := slices.Equal(full, r.Full) && slices.Equal(log, r.Log)
	if isActive || len(next.AllPairs())+len(listPairs(full, log)) > MaxPairs || len(next.Members()) > MaxPairs {
		return r, false
	}
	return r.recordChange(next, epoch), true
}

// Abort cancels the transition in progress. Its new pairs never acknowledged, so they need no seal.
func (r Replicas) Abort(epoch uint64) Replicas {
	next := r
	next.Next = nil
	return r.recordChange(next, epoch)
}

// Advance performs the steps of shard id that reports make safe, for the map draft:
// it removes sealed pairs, and announces or activates Next. It returns false if nothing changed.
func (r Replicas) Advance(id shard.ID, reports map[NodeID]Progress, draft *Map) (Replicas, bool) {
	next, epoch := r, draft.Epoch
	next.Retired = slices.DeleteFunc(slices.Clone(r.Retired), func(retired RetiredPair) bool {
		return isSealed(id, retired, reports, draft)
	})
	switch isReady := r.isNextReady(id, reports, draft); {
	case isReady && !r.Next.IsAnnounced:
		next.Next = &Transition{Full: r.Next.Full, Log: r.Next.Log, Epoch: epoch, IsAnnounced: true}
	case isReady && r.isNextKnown(reports, draft):
		next.activate(epoch)
	case len(next.Retired) == len(r.Retired):
		return r, false
	}
	return r.recordChange(next, epoch), true
}

// isSealed reports whether every write that a retired pair acknowledged is on two active full replicas, or given up.
// A member that is merely dead is not given up: if its partner is not synchronized, it may hold the only copy.
func isSealed(id shard.ID, retired RetiredPair, reports map[NodeID]Progress, layout *Map) bool {
	isLost := func(index int) bool { return layout.IsLostInPair(retired.Pair[index].Node, retired.Pair[1-index].Node) }
	for index, member := range retired.Pair {
		for _, seal := range reports[member.Node].Seals {
			isSamePair := seal.Shard == id && seal.Retired == retired
			if isSamePair && (seal.IsSynchronized || isLost(1-index)) {
				return true
			}
		}
	}
	return isLost(0) && isLost(1)
}

// isNextReady reports whether there is a transition, and every replica that it adds is ready. A shard with
// a lost member does not wait for an unreachable log replica, whose node may be the next to be replaced.
func (r Replicas) isNextReady(id shard.ID, reports map[NodeID]Progress, layout *Map) bool {
	return r.Next != nil && !slices.ContainsFunc(r.ListJoiningMembers(), func(member Member) bool {
		report, isReachable := reports[member.Node]
		ready := report.Ready
		if member.Kind == KindLog {
			if !isReachable && layout.HasLostMember(r) {
				return false
			}
			ready = report.ReadyLogs
		}
		return report.Epoch < r.Next.Epoch || !slices.Contains(ready, id)
	})
}

// isNextKnown reports whether both members of one active pair know of Next. Every freshness proof
// consults one of those two, so no replica can prove itself current without learning of the new pairs.
// If every active pair has a lost member, all remaining members must know instead.
func (r Replicas) isNextKnown(reports map[NodeID]Progress, layout *Map) bool {
	knowsNext := func(member Member) bool { return reports[member.Node].Epoch >= r.Next.Epoch }
	isAwaited := func(member Member) bool { return !knowsNext(member) && !layout.IsLost(member.Node) }
	pairs := r.ActivePairs()
	return slices.ContainsFunc(pairs, func(pair Pair) bool { return knowsNext(pair[0]) && knowsNext(pair[1]) }) ||
		!slices.ContainsFunc(pairs, func(pair Pair) bool { return slices.ContainsFunc(pair[:], isAwaited) })
}

func (r *Replicas) activate(epoch uint64) {
	for _, pair := range r.ActivePairs() {
		r.Retired = append(r.Retired, RetiredPair{Pair: pair, Epoch: epoch})
	}
	r.Full, r.Log, r.Next = r.Next.Full, r.Next.Log, nil
	active := r.ActivePairs()
	r.Retired = slices.DeleteFunc(r.Retired, func(retired RetiredPair) bool { return slices.Contains(active, retired.Pair) })
}

// recordChange sets the Epoch, Former and Joins of next, the successor of r. The members in recreated join again.
func (r Replicas) recordChange(next Replicas, epoch uint64, recreated ...Member) Replicas {
	next.Epoch, next.Joins = epoch, nil
	previousMembers := r.Members()
	for _, member := range next.Members() {
		joinEpoch := epoch
		if slices.Contains(previousMembers, member) && !slices.Contains(recreated, member) {
			joinEpoch = r.JoinEpoch(member)
		}
		if joinEpoch != 0 {
			next.Joins = append(next.Joins, Join{Member: member, Epoch: joinEpoch})
		}
	}
	next.Former = slices.Concat(r.Former, r.listRemovedPairs(next))
	return next
}
