package shardmap

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// FormerPair is a pair that has left AllPairs, and whose members may still hold entries that no
// replica has. It suspends the shard's reclamation, so those entries can be merged at any age.
//
// A seal cannot rule such entries out. A member that starts from an old disk has lost its seal,
// and can acknowledge writes with a partner that never learned of the removal.
type FormerPair struct {
	Members [2]Join `json:"members"`
	// Epoch is the map epoch of the last change to this value.
	Epoch uint64 `json:"epoch"`
	// IsStopped is set once each member has reported a map without the pair, which then logs nothing more.
	IsStopped bool `json:"is_stopped,omitempty"`
}

// HasFormerMember reports whether reclamation has waited for member at all times since it joined.
func (r Replicas) HasFormerMember(member Join) bool {
	return slices.ContainsFunc(r.Former, func(former FormerPair) bool { return slices.Contains(former.Members[:], member) })
}

// HasFormerNode reports whether node holds a member of a former pair.
func (r Replicas) HasFormerNode(node NodeID) bool {
	return slices.ContainsFunc(r.Former, func(former FormerPair) bool {
		return former.Members[0].Member.Node == node || former.Members[1].Member.Node == node
	})
}

// ReleaseFormerPairs advances the former pairs of shard id, for the map with the given epoch. A pair is
// marked as stopped after one round of reports, and removed after a second. One round is not
// enough: a member may roll back after its report and before its partner's.
// hasLeft reports whether a node has left the cluster, so that no report can come from it.
func (r Replicas) ReleaseFormerPairs(id shard.ID, reports map[NodeID]Progress, hasLeft func(NodeID) bool, epoch uint64) Replicas {
	if r.Next != nil { // A member of a former pair may be in Next, and would hand off only after an Abort.
		return r
	}
	var remaining []FormerPair
	for _, former := range r.Former {
		isAwaited := func(join Join) bool {
			report := reports[join.Member.Node]
			return !hasLeft(join.Member.Node) && (report.Epoch < max(former.Epoch, r.Epoch) || slices.Contains(report.Handoffs, id))
		}
		if slices.ContainsFunc(former.Members[:], isAwaited) {
			remaining = append(remaining, former)
		} else if !former.IsStopped {
			remaining = append(remaining, FormerPair{Members: former.Members, Epoch: epoch, IsStopped: true})
		}
	}
	r.Former = remaining
	return r
}

// listRemovedPairs returns the pairs of r that its successor next lacks, or has with a recreated member.
func (r Replicas) listRemovedPairs(next Replicas) (removed []FormerPair) {
	remaining := next.AllPairs()
	isRecreated := func(join Join) bool { return next.JoinEpoch(join.Member) != join.Epoch }
	for _, pair := range r.AllPairs() {
		members := [2]Join{{pair[0], r.JoinEpoch(pair[0])}, {pair[1], r.JoinEpoch(pair[1])}}
		if !slices.Contains(remaining, pair) || slices.ContainsFunc(members[:], isRecreated) {
			removed = append(removed, FormerPair{Members: members, Epoch: next.Epoch})
		}
	}
	return removed
}
