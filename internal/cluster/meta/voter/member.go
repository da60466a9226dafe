package voter

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	standardlog "log"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	heartbeatTicks = 1
	electionTicks  = 5
	// firstElectionStepTicks separates the voters' first elections, so that a new cluster has a
	// leader sooner than after a full timeout. Pre-votes keep them from disturbing a live leader.
	firstElectionStepTicks = 2
	maxMessageBytes        = 1 << 20
	maxInflightMessages    = 8
)

// member is an unfenced voter: a Raft node and its state machine.
type member struct {
	self    shardmap.NodeID
	random  *rand.Rand
	node    *raft.RawNode
	storage *raft.MemoryStorage
	// snapshot holds no entries. After a flush its index is the commit index.
	snapshot log
	names    map[uint64]shardmap.NodeID // By Raft id.
	// unfencedPeers holds the nodes that have reported since the last tick that they are unfenced.
	unfencedPeers map[shardmap.NodeID]bool

	// The library draws its election timeouts from crypto/rand, which a simulation cannot replay.
	// So only a leader ticks the library, and this timer starts elections.
	idleTicks    int
	timeoutTicks int
}

func newMember(self shardmap.NodeID, saved record, random *rand.Rand) *member {
	m := &member{self: self, random: random, storage: raft.NewMemoryStorage(), names: map[uint64]shardmap.NodeID{}, unfencedPeers: map[shardmap.NodeID]bool{}}
	m.timeoutTicks = 1 + firstElectionStepTicks*slices.Index(saved.applied.voters, self)
	m.setApplied(saved.appliedIndex, saved.appliedTerm, saved.applied)
	mustSucceed(m.storage.ApplySnapshot(&raftpb.Snapshot{
		Data:     saved.applied.appendTo(nil),
		Metadata: &raftpb.SnapshotMetadata{Index: &saved.appliedIndex, Term: &saved.appliedTerm, ConfState: saved.applied.toConfState()},
	}))
	mustSucceed(m.storage.Append(saved.entries))
	mustSucceed(m.storage.SetHardState(&raftpb.HardState{Term: &saved.term, Vote: &saved.vote, Commit: &saved.appliedIndex}))
	m.node = must(raft.NewRawNode(&raft.Config{
		ID:                        toRaftID(self),
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   m.storage,
		Applied:                   saved.appliedIndex,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightMsgs:           maxInflightMessages,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: standardlog.New(io.Discard, "", 0)},
	}))
	return m
}

func (m *member) isLeader() bool { return m.node.BasicStatus().RaftState == raft.StateLeader }

func (m *member) tick() {
	if m.isLeader() {
		m.resetElectionTimer()
		m.node.Tick()
		return
	}
	m.idleTicks++
	if m.idleTicks == electionTicks {
		mustSucceed(m.node.ForgetLeader()) // From now on it grants pre-votes.
	}
	if m.idleTicks >= m.timeoutTicks {
		m.resetElectionTimer()
		mustSucceed(m.node.Campaign())
	}
}

func (m *member) resetElectionTimer() {
	m.idleTicks, m.timeoutTicks = 0, electionTicks+m.random.IntN(electionTicks)
}

func (m *member) receiveMessage(from shardmap.NodeID, payload []byte) error {
	message, err := decodeRaftMessage(payload)
	if err != nil {
		return fmt.Errorf("decode Raft message: %w", err)
	}
	if slices.Contains(electionMessageTypes, message.GetType()) && m.isEitherRemoved(from) && !m.isCandidateAhead(message) {
		return nil
	}
	m.names[toRaftID(from)] = from
	if message.GetType() == raftpb.MsgPreVote && message.GetTerm() > 0 {
		m.raiseTerm(message.GetTerm() - 1) // The sender's own term; see quorumRecovery.
	}
	previousTerm, wasLeader := m.node.BasicStatus().GetTerm(), m.isLeader()
	// Step refuses only messages that are safe to drop, such as a response from a removed voter.
	_ = m.node.Step(message)
	status := m.node.BasicStatus()
	isFromLeader := status.Lead == message.GetFrom() && slices.Contains([]raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap}, message.GetType())
	if isFromLeader || status.GetTerm() != previousTerm {
		m.resetElectionTimer()
	}
	if wasLeader && message.GetType() == raftpb.MsgAppResp && !m.isLeader() {
		m.hastenElection()
	}
	return nil
}

// hastenElection makes a leader that a recovery has deposed campaign at its next tick. No other voter is a candidate then, and
// their timeouts can end in the same tick and split the vote, which would leave the group without a leader for seconds.
func (m *member) hastenElection() { m.timeoutTicks = 1 + m.idleTicks }

// raiseTerm makes the voter a follower without a leader in term, unless it has reached that term.
func (m *member) raiseTerm(term uint64) {
	if term > m.node.BasicStatus().GetTerm() {
		mustSucceed(m.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term}))
	}
}

var electionMessageTypes = []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp}

// isEitherRemoved reports whether the newest configuration in the log, committed or not, lacks peer or this voter.
//
// The library lets a voter take part in elections until its removal is applied. Recovery does not
// wait for a removed voter, so a term that only it and a rolled-back voter knew could be used twice.
// A group that shrinks to one voter is exempt, because it may need the leaving voter to finish.
func (m *member) isEitherRemoved(peer shardmap.NodeID) bool {
	latest := m.getRecord().listLatestVoters()
	return len(latest) > 1 && !(slices.Contains(latest, m.self) && slices.Contains(latest, peer))
}

// isCandidateAhead reports whether message requests a vote for a log that is more up to date than this voter's.
// That log may add either of the two, so the candidate's own isEitherRemoved decides whether the vote counts.
func (m *member) isCandidateAhead(message *raftpb.Message) bool {
	local := m.getRecord()
	isRequest := message.GetType() == raftpb.MsgPreVote || message.GetType() == raftpb.MsgVote
	return isRequest && cmp.Or(cmp.Compare(message.GetLogTerm(), local.lastTerm()), cmp.Compare(message.GetIndex(), local.lastIndex())) > 0
}

func decodeRaftMessage(payload []byte) (*raftpb.Message, error) {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(payload, message); err != nil {
		return nil, err
	}
	for _, entry := range message.GetEntries() {
		if _, err := decodeEntry(entry); err != nil {
			return nil, err
		}
	}
	if message.GetType() == raftpb.MsgSnap {
		if _, err := decodeValue(message.GetSnapshot().GetData()); err != nil {
			return nil, err
		}
	}
	return message, nil
}

func (m *member) confirmLeadership(id uint64) bool {
	if !m.isLeader() {
		return false
	}
	m.node.ReadIndex(codec.AppendUint64(nil, id))
	return true
}

func (m *member) propose(data []byte, targetVoters []shardmap.NodeID) {
	next := m.snapshot.applied
	next.targetVoters, next.data = targetVoters, data
	mustSucceed(m.node.Propose(next.appendTo(nil)))
}

// canPropose reports whether this is a leader that has applied its whole log, which includes an
// entry of its own term.
func (m *member) canPropose() bool {
	return m.isLeader() && !m.node.HasReady() && must(m.storage.LastIndex()) == m.snapshot.appliedIndex
}

// proposeVoterChange takes one step toward the target voters, and reports whether it took one.
// A group of three removes before it adds, because the voter that leaves may be dead and the one
// that joins must hear from all others.
func (m *member) proposeVoterChange() bool {
	next := m.snapshot.applied
	leaving := slices.DeleteFunc(slices.Clone(next.voters), func(id shardmap.NodeID) bool { return slices.Contains(next.targetVoters, id) })
	joining := next.listJoiningVoters()
	change := &raftpb.ConfChange{}
	switch {
	case next.outgoingVoters != nil:
		m.leaveJointConfiguration()
		return true
	case len(leaving) > 0 && !m.areStayingVotersCurrent():
		return false
	case len(leaving) > 0 && (len(next.voters) >= 3 || len(joining) == 0):
		change.Type, change.NodeId = raftpb.ConfChangeRemoveNode.Enum(), new(toRaftID(leaving[0]))
		next.voters = slices.DeleteFunc(slices.Clone(next.voters), func(id shardmap.NodeID) bool { return id == leaving[0] })
	case len(joining) > 1:
		return m.enterJointConfiguration(joining)
	case len(joining) > 0:
		change.Type, change.NodeId = raftpb.ConfChangeAddNode.Enum(), new(toRaftID(joining[0]))
		next.voters = computeUnion(next.voters, joining[:1])
	default:
		return false
	}
	change.Context = next.appendTo(nil)
	mustSucceed(m.node.ProposeConfChange(change))
	return true
}

// areStayingVotersCurrent reports whether the group's target voters have the whole log: all of them, or a quorum.
// One that does not may not know that it is a voter, and could not elect a leader after a removal.
func (m *member) areStayingVotersCurrent() bool {
	progressByID := m.node.Status().Progress
	currentCount, behindCount := 0, 0
	for _, id := range m.snapshot.applied.targetVoters {
		if progress, isMember := progressByID[toRaftID(id)]; progress.Match >= m.snapshot.appliedIndex {
			currentCount++
		} else if isMember {
			behindCount++
		}
	}
	return behindCount == 0 || currentCount > len(progressByID)/2
}

// flush runs Raft until it has nothing to do. Raft is told that entries are stable before they
// are, which is safe because nothing in output takes effect before output.Record is durable.
func (m *member) flush(output *Output, send func(to shardmap.NodeID, payload []byte)) {
	isChanged := false
	for m.node.HasReady() || (m.canPropose() && m.proposeVoterChange()) {
		ready := m.node.Ready()
		isChanged = m.storeReady(ready, output) || isChanged
		m.applyEntries(ready.CommittedEntries, output)
		for _, readState := range ready.ReadStates {
			output.Confirmed = append(output.Confirmed, binary.LittleEndian.Uint64(readState.RequestCtx))
		}
		m.node.Advance(ready)
		for _, message := range ready.Messages {
			send(m.names[message.GetTo()], must(proto.Marshal(message)))
			if message.GetType() == raftpb.MsgSnap {
				m.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish) // If it is lost, the next probe fails and resends it.
			}
		}
	}
	if isChanged {
		output.Record = m.getRecord().encode()
	}
}

// storeReady updates storage, and reports whether it changed.
func (m *member) storeReady(ready raft.Ready, output *Output) bool {
	hasSnapshot, hasHardState := !raft.IsEmptySnap(ready.Snapshot), !raft.IsEmptyHardState(ready.HardState)
	if hasSnapshot {
		mustSucceed(m.storage.ApplySnapshot(ready.Snapshot))
		metadata := ready.Snapshot.GetMetadata()
		m.setApplied(metadata.GetIndex(), metadata.GetTerm(), must(decodeValue(ready.Snapshot.GetData())))
		output.addCommitted(m.snapshot.applied)
	}
	if hasHardState {
		mustSucceed(m.storage.SetHardState(ready.HardState))
	}
	mustSucceed(m.storage.Append(ready.Entries))
	return hasSnapshot || hasHardState || len(ready.Entries) > 0
}

// applyEntries applies committed entries and compacts the log up to the last of them.
func (m *member) applyEntries(entries []*raftpb.Entry, output *Output) {
	if len(entries) == 0 {
		return
	}
	for _, entry := range entries {
		content := must(decodeEntry(entry))
		switch {
		case content.change != nil:
			m.node.ApplyConfChange(content.change)
		case content.voters == nil:
			content.value = m.snapshot.applied
		default:
			output.addCommitted(content.value)
		}
		m.setApplied(entry.GetIndex(), entry.GetTerm(), content.value)
	}
	must(m.storage.CreateSnapshot(m.snapshot.appliedIndex, m.snapshot.applied.toConfState(), m.snapshot.applied.appendTo(nil)))
	mustSucceed(m.storage.Compact(m.snapshot.appliedIndex))
}

func (m *member) setApplied(index, term uint64, applied value) {
	m.snapshot = log{appliedIndex: index, appliedTerm: term, applied: applied}
	for _, id := range applied.voters {
		m.names[toRaftID(id)] = id
	}
}

func (m *member) getRecord() record {
	hardState, _, err := m.storage.InitialState()
	mustSucceed(err)
	current := record{term: hardState.GetTerm(), vote: hardState.GetVote(), log: m.snapshot}
	if lastIndex := must(m.storage.LastIndex()); lastIndex > current.appliedIndex {
		current.entries = must(m.storage.Entries(current.appliedIndex+1, lastIndex+1, math.MaxUint64))
	}
	return current
}

func (m *member) getStatus() Status {
	status := m.node.BasicStatus()
	return Status{Voters: m.snapshot.applied.voters, Leader: m.names[status.Lead], Term: status.GetTerm(), CanPropose: m.canPropose()}
}

func (o *Output) addCommitted(committed value) {
	if len(committed.data) > 0 {
		o.Committed = append(o.Committed, committed.data)
	}
}
