package voter

import (
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// quorumRecoveryDelayTicks is how long a fenced voter first waits for all others, which would spare an election.
const quorumRecoveryDelayTicks = 8

// quorumRecovery ends a fence while some voters are silent. It needs a blocking set: unfenced voters that
// share a member, other than this voter, with every quorum. That is two of three voters, or three of five or six.
//
// Their records are not enough. A silent leader or candidate may hold a forgotten acknowledgement or vote,
// and complete its quorum after they have answered. So they must first move past every term in which
// the earlier incarnation can have acknowledged an entry, and to the last in which it can have voted.
//
// Invariant: before any voter enters term T, a quorum or a blocking set is in term T-1 or later.
// Elections keep it through member.receiveMessage, and recovery by raising the term in two steps.
type quorumRecovery struct {
	tickCount int
	// terms holds the highest term that each voter has reported while unfenced.
	terms map[shardmap.NodeID]uint64
	// baseTerm is the highest term known when a blocking set had first answered, or 0. The earlier
	// incarnation acknowledged nothing after baseTerm, and cast no vote after baseTerm+1.
	baseTerm uint64
}

func (v *Voter) tickQuorumRecovery() {
	state := &v.recovery.quorum
	state.tickCount++
	if state.tickCount <= quorumRecoveryDelayTicks {
		return
	}
	if !v.hasBlockingSet(1) {
		state.baseTerm = 0
	} else if state.baseTerm == 0 {
		state.baseTerm = v.recovery.record.term
	}
	for _, term := range []uint64{1, state.baseTerm, state.baseTerm + 1} {
		if !v.hasBlockingSet(term) {
			v.requestTerm(term)
			return
		}
	}
	v.joinGroup()
}

// hasBlockingSet reports whether, in every configuration of the log, a blocking set has reached term.
func (v *Voter) hasBlockingSet(term uint64) bool {
	hasReached := func(id shardmap.NodeID) bool { return v.recovery.quorum.terms[id] >= term }
	hasQuorumBelow := func(voters []shardmap.NodeID) bool {
		return len(slices.DeleteFunc(slices.Clone(voters), hasReached)) > len(voters)/2
	}
	return !v.recovery.record.isEmpty() && !slices.ContainsFunc(v.recovery.record.listConfigurations(), hasQuorumBelow)
}

func (v *Voter) requestTerm(term uint64) {
	for _, peer := range v.recovery.record.listAllVoters() {
		if peer != v.options.Self && v.recovery.quorum.terms[peer] < term {
			v.sendMessage(peer, kindTermRequest, codec.AppendUvarint(nil, term))
		}
	}
}

func (v *Voter) receiveTermRequest(from shardmap.NodeID, payload []byte) error {
	reader := codec.NewReader(payload)
	term := reader.Uvarint()
	if err := reader.Finish(); err != nil {
		return err
	}
	wasLeader := v.member.isLeader()
	if v.member.raiseTerm(term); wasLeader && !v.member.isLeader() {
		v.member.hastenElection()
	}
	v.sendMessage(from, kindUnfencedRecord, v.getRecord().encode())
	return nil
}
