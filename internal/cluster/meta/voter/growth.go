package voter

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func (v value) listJoiningVoters() []shardmap.NodeID {
	return slices.DeleteFunc(slices.Clone(v.targetVoters), func(id shardmap.NodeID) bool { return slices.Contains(v.voters, id) })
}

// probeJoiningVoters refills a leader's unfencedPeers. Only an unfenced node answers a term request, and term 0 changes nothing.
func (v *Voter) probeJoiningVoters() {
	clear(v.member.unfencedPeers)
	if !v.member.isLeader() {
		return
	}
	for _, id := range v.member.snapshot.applied.listJoiningVoters() {
		v.sendMessage(id, kindTermRequest, codec.AppendUvarint(nil, 0))
	}
}

// enterJointConfiguration proposes to add all of joining at once, and reports whether it did. Single
// additions would pass through four voters in three regions, of which one region holds half.
//
// The joining voters must have recovered first, because after the loss of a region the others would be no
// blocking set for them. A group of even size tolerates one exception: its blocking set is one less than its quorum.
func (m *member) enterJointConfiguration(joining []shardmap.NodeID) bool {
	next := m.snapshot.applied
	next.outgoingVoters, next.voters = next.voters, computeUnion(next.voters, joining)
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	fencedCount, maxFencedCount := 0, 1-len(next.voters)%2
	for _, id := range joining {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(toRaftID(id))})
		if !m.unfencedPeers[id] {
			fencedCount++
		}
	}
	if fencedCount > maxFencedCount {
		return false
	}
	change.Context = next.appendTo(nil)
	mustSucceed(m.node.ProposeConfChange(change))
	return true
}

func (m *member) leaveJointConfiguration() {
	next := m.snapshot.applied
	next.outgoingVoters = nil
	mustSucceed(m.node.ProposeConfChange(&raftpb.ConfChangeV2{Context: next.appendTo(nil)}))
}

// listAdmittingVoters returns the voters that have yet to finish adding this one, or nil if it is a member or no seed.
func (v *Voter) listAdmittingVoters() []shardmap.NodeID {
	voters := v.member.snapshot.applied.listConfigurations()[0]
	if slices.Contains(voters, v.options.Self) || !slices.Contains(v.options.ListSeeds(), v.options.Self) {
		return nil
	}
	return voters
}
