package voter

import (
	"maps"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// recovery is the state of a fenced voter, which neither votes nor acknowledges entries.
//
// Every vote or acknowledgement of an earlier incarnation went to another voter, whose own record
// then had at least that term and those entries. A fenced voter therefore fetches the record of
// every other voter, and adopts the highest term and the most up-to-date log. It also gives up
// its vote in that term, since it may have cast it. A majority would not do: the one voter that
// shared a forgotten quorum could be the one left out. quorumRecovery runs meanwhile.
//
// Fenced voters answer each other, so the group restarts after all voters lose power. No committed
// value is lost as long as at most one voter has lost data from which it has not yet recovered.
type recovery struct {
	record   record
	answered map[shardmap.NodeID]bool
	quorum   quorumRecovery
}

// TrustDisk ends the fence without the awaited voters, and reports whether the voter is unfenced.
// It is safe only if the voter's disk has not been rolled back. An empty voter forms a new group
// if every seed has answered with an empty disk, and otherwise stays fenced.
func (v *Voter) TrustDisk() bool {
	if v.recovery != nil && !v.recovery.record.isEmpty() {
		v.joinGroup()
	} else if v.recovery != nil && len(v.listSilentVoters()) == 0 {
		v.formGroup(v.options.ListSeeds())
	}
	return v.recovery == nil
}

func (v *Voter) tickRecovery() {
	// The voters in an old record may all be gone, so the seeds and any caller are asked too.
	for _, peer := range computeUnion(v.listSilentVoters(), v.options.ListSeeds(), slices.Collect(maps.Keys(v.links))) {
		v.requestRecord(peer)
	}
	v.finishRecoveryIfComplete()
	if v.recovery != nil {
		v.tickQuorumRecovery()
	}
}

// requestRecord asks again while every answer has been empty, because the peers may form a group later.
func (v *Voter) requestRecord(peer shardmap.NodeID) {
	if peer != v.options.Self && (!v.recovery.answered[peer] || v.recovery.record.isEmpty()) {
		v.sendMessage(peer, kindRecordRequest, nil)
	}
}

func (v *Voter) hasRecordOf(id shardmap.NodeID) bool {
	return id == v.options.Self || v.recovery.answered[id]
}

func (v *Voter) receiveRecord(from shardmap.NodeID, message envelope) error {
	remote, err := decodeRecord(message.payload)
	if err != nil {
		return err
	}
	local := &v.recovery.record
	if remote.log.compare(local.log) > 0 {
		local.log = remote.log
	}
	local.term = max(local.term, remote.term)
	v.output.Record = local.encode()
	v.recovery.answered[from] = true
	if message.kind == kindUnfencedRecord {
		v.recovery.quorum.terms[from] = max(v.recovery.quorum.terms[from], remote.term)
	}
	v.finishRecoveryIfComplete()
	return nil
}

// listSilentVoters includes the voters of every configuration in the log, committed or not.
func (v *Voter) listSilentVoters() []shardmap.NodeID {
	voters := v.recovery.record.listAllVoters()
	// A record of this voter alone may have been rolled back to before the group grew.
	if v.recovery.record.isEmpty() || v.isOnlyVoter(voters) {
		voters = slices.Clone(v.options.ListSeeds())
	}
	return slices.DeleteFunc(voters, v.hasRecordOf)
}

func (v *Voter) isOnlyVoter(voters []shardmap.NodeID) bool {
	return len(voters) == 1 && voters[0] == v.options.Self
}

// listAwaitedVoters is listSilentVoters, except that a sole voter awaits its witnesses.
func (v *Voter) listAwaitedVoters() []shardmap.NodeID {
	saved := &v.recovery.record
	if v.options.ListAwaitedWitnesses != nil && v.isOnlyVoter(computeUnion(saved.listAllVoters(), v.options.ListSeeds())) {
		return v.options.ListAwaitedWitnesses()
	}
	return v.listSilentVoters()
}

func (v *Voter) finishRecoveryIfComplete() {
	if len(v.listAwaitedVoters()) > 0 {
		return
	}
	if !v.recovery.record.isEmpty() {
		v.joinGroup()
	} else if slices.Equal(v.options.ListSeeds(), v.options.Founders) {
		// Other seeds show that a group exists, and that the empty records are out of date.
		v.formGroup(v.options.Founders)
	}
}

func (v *Voter) formGroup(voters []shardmap.NodeID) {
	if slices.Contains(voters, v.options.Self) {
		v.recovery.record = record{term: 1, log: log{appliedIndex: 1, appliedTerm: 1, applied: value{voters: voters, targetVoters: voters}}}
		v.joinGroup()
	}
}

func (v *Voter) joinGroup() {
	recovered := v.recovery.record
	// A follower that has voted for itself grants no vote in this term.
	recovered.vote = toRaftID(v.options.Self)
	v.output.Record = recovered.encode()
	v.output.addCommitted(recovered.applied)
	v.recovery, v.member = nil, newMember(v.options.Self, recovered, v.options.Random)
}

// computeUnion returns the sorted union of lists.
func computeUnion(lists ...[]shardmap.NodeID) []shardmap.NodeID {
	ids := slices.Concat(lists...)
	slices.Sort(ids)
	return slices.Compact(ids)
}
