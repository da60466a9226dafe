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
	// Unsynchronized is set while the node does not yet vouch for one of its active pairs.
	// Stopping that pair's other member would then make the shard stale.
	Unsynchronized bool `json:"unsynchronized,omitempty"`
}

// Seal states that a member of a retired pair has stopped confirming for it,
// and that two active full replicas hold every entry that the member held then.
type Seal struct {
	Shard   shard.ID    `json:"shard"`
	Retired RetiredPair `json:"retired"`
	// IsVouched is false if the member has restarted and not synchronized with its partner since,
	// so that the partner may hold acknowledged entries that the member's disk has lost.
	IsVouched bool `json:"is_vouched"`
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

// Advance performs the steps of shard id that reports make safe, for the map with the given
// epoch: it removes sealed pairs, and announces or activates Next. isLost reports whether the data of a node
// has been given up. Advance returns false if nothing changed.
func (r Replicas) Advance(id shard.ID, reports map[NodeID]Progress, isLost func(NodeID) bool, epoch uint64) (Replicas, bool) {
	next := r
	next.Retired = slices.DeleteFunc(slices.Clone(r.Retired), func(retired RetiredPair) bool {
		return isSealed(id, retired, reports, isLost)
	})
	switch isReady := r.isNextReady(id, reports); {
	case isReady && !r.Next.IsAnnounced:
		next.Next = &Transition{Full: r.Next.Full, Log: r.Next.Log, Epoch: epoch, IsAnnounced: true}
	case isReady && r.isNextKnown(reports):
		next.activate(epoch)
	case len(next.Retired) == len(r.Retired):
		return r, false
	}
	return r.recordChange(next, epoch), true
}

func isSealed(id shard.ID, retired RetiredPair, reports map[NodeID]Progress, isLost func(NodeID) bool) bool {
	for index, member := range retired.Pair {
		for _, seal := range reports[member.Node].Seals {
			if seal.Shard == id && seal.Retired == retired && (seal.IsVouched || isLost(retired.Pair[1-index].Node)) {
				return true
			}
		}
	}
	return isLost(retired.Pair[0].Node) && isLost(retired.Pair[1].Node)
}

// isNextReady reports whether there is a transition, and every replica that it adds is ready.
func (r Replicas) isNextReady(id shard.ID, reports map[NodeID]Progress) bool {
	if r.Next == nil {
		return false
	}
	isReady := func(node NodeID, ready []shard.ID) bool {
		return reports[node].Epoch >= r.Next.Epoch && slices.Contains(ready, id)
	}
	isFullAwaited := func(node NodeID) bool { return !slices.Contains(r.Full, node) && !isReady(node, reports[node].Ready) }
	isLogAwaited := func(node NodeID) bool {
		return node != "" && !slices.Contains(r.Log, node) && !isReady(node, reports[node].ReadyLogs)
	}
	return !slices.ContainsFunc(r.Next.Full, isFullAwaited) && !slices.ContainsFunc(r.Next.Log, isLogAwaited)
}

// isNextKnown reports whether both members of one active pair know of Next. Every freshness proof
// consults one of those two, so no replica can prove itself current without learning of the new pairs.
func (r Replicas) isNextKnown(reports map[NodeID]Progress) bool {
	knowsNext := func(node NodeID) bool { return reports[node].Epoch >= r.Next.Epoch }
	return slices.ContainsFunc(r.ActivePairs(), func(pair Pair) bool { return knowsNext(pair[0].Node) && knowsNext(pair[1].Node) })
}

func (r *Replicas) activate(epoch uint64) {
	for _, pair := range r.ActivePairs() {
		r.Retired = append(r.Retired, RetiredPair{Pair: pair, Epoch: epoch})
	}
	r.Full, r.Log, r.Next = r.Next.Full, r.Next.Log, nil
	active := r.ActivePairs()
	r.Retired = slices.DeleteFunc(r.Retired, func(retired RetiredPair) bool { return slices.Contains(active, retired.Pair) })
}

// recordChange sets the Epoch, Former and Joins of next, the successor of r.
func (r Replicas) recordChange(next Replicas, epoch uint64) Replicas {
	next.Epoch, next.Joins = epoch, nil
	next.Former = slices.Concat(r.Former, r.listRemovedPairs(next))
	previousMembers := r.Members()
	for _, member := range next.Members() {
		joinEpoch := epoch
		if slices.Contains(previousMembers, member) {
			joinEpoch = r.JoinEpoch(member)
		}
		if joinEpoch != 0 {
			next.Joins = append(next.Joins, Join{Member: member, Epoch: joinEpoch})
		}
	}
	return next
}
