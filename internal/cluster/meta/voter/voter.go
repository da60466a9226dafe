// Package voter is one member of the Raft group that agrees on the cluster's metadata. It performs
// no I/O and reads no clock: ticks and messages are its inputs, and Flush returns its actions.
//
// The replicated state machine is one opaque value that each log entry replaces, so the log is
// compacted after every commit and a voter's whole durable state is one small record.
//
// Raft assumes that a disk never forgets. A voter cannot tell that its disk was rolled back, so it
// starts fenced, and joins Raft only after the recovery that recovery.go and quorumrecovery.go describe.
package voter

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// Options configures a Voter.
type Options struct {
	Self shardmap.NodeID
	// Record is the last Output.Record on disk, or nil.
	Record []byte
	// ListSeeds returns the sorted voters according to a source outside Raft. Recovery asks them.
	ListSeeds func() []shardmap.NodeID
	// Founders are the sorted voters of a new cluster. They form a group if all their disks are empty.
	Founders []shardmap.NodeID
	// ListAwaitedWitnesses, if not nil, is called by a fenced voter that knows of no other voter. It returns the nodes
	// that may know of one and have yet to update ListSeeds.
	ListAwaitedWitnesses func() []shardmap.NodeID
	// Random must give different values in each incarnation of the node.
	Random *rand.Rand
}

// Message is a message for the Receive method of another Voter. It may be lost, duplicated or reordered.
type Message struct {
	To   shardmap.NodeID
	Body []byte
}

// Output holds a Voter's actions. Record must be durable before any other field is acted on.
// If it cannot be saved, the Voter must be discarded.
type Output struct {
	Record    []byte // nil if unchanged.
	Messages  []Message
	Committed [][]byte // Committed values, which may skip or repeat some.
	Confirmed []uint64 // The ids of the ConfirmLeadership calls that a quorum has answered.
}

// Status describes a Voter as of its last Flush.
type Status struct {
	IsFenced bool
	// AwaitedVoters lists the nodes from which a fenced voter has yet to hear, or that have yet to add a recovered one.
	AwaitedVoters []shardmap.NodeID
	Voters        []shardmap.NodeID
	Leader        shardmap.NodeID // "" if unknown.
	Term          uint64
	// CanPropose is set on a leader whose whole log is committed.
	CanPropose bool
}

// Voter is not safe for concurrent use.
type Voter struct {
	options     Options
	incarnation uint64
	links       map[shardmap.NodeID]*link
	output      Output

	// Exactly one of these is not nil.
	recovery *recovery
	member   *member
}

// New returns a fenced Voter.
func New(options Options) (*Voter, error) {
	var saved record
	if options.Record != nil {
		var err error
		saved, err = decodeRecord(options.Record)
		if err != nil {
			return nil, fmt.Errorf("decode the voter's record: %w", err)
		}
	}
	return &Voter{
		options:     options,
		incarnation: options.Random.Uint64(),
		links:       map[shardmap.NodeID]*link{},
		recovery:    &recovery{record: saved, answered: map[shardmap.NodeID]bool{}, quorum: quorumRecovery{terms: map[shardmap.NodeID]uint64{}}},
	}, nil
}

// Tick advances time. An election starts after 5 to 9 ticks without a leader.
func (v *Voter) Tick() {
	if v.member != nil {
		v.member.tick()
		v.probeJoiningVoters()
	} else {
		v.tickRecovery()
	}
}

// Receive handles a Message.Body. It keeps a reference to body.
func (v *Voter) Receive(from shardmap.NodeID, body []byte) error {
	message, err := decodeEnvelope(body)
	if err != nil || !v.admitMessage(from, message) {
		return err
	}
	switch {
	case message.kind == kindRecordRequest:
		v.sendMessage(from, kindRecord, v.getRecord().encode())
	case message.kind == kindTermRequest && v.member != nil:
		return v.receiveTermRequest(from, message.payload)
	case (message.kind == kindRecord || message.kind == kindUnfencedRecord) && v.recovery != nil:
		return v.receiveRecord(from, message)
	case message.kind == kindUnfencedRecord:
		v.member.unfencedPeers[from] = true
	case message.kind == kindHandshake && v.recovery != nil:
		v.requestRecord(from)
	case message.kind == kindRaft && v.member != nil:
		return v.member.receiveMessage(from, message.payload)
	}
	return nil
}

// ConfirmLeadership asks a quorum whether this voter still leads, and reports whether it believes
// so. If the quorum agrees, id appears in an Output, and every value committed before the call has
// then been reported.
func (v *Voter) ConfirmLeadership(id uint64) bool {
	return v.member != nil && v.member.confirmLeadership(id)
}

// Propose appends a value that is not empty. It requires Status.CanPropose. Once the value is
// committed, the group changes its members to targetVoters, which must be sorted and not empty.
func (v *Voter) Propose(data []byte, targetVoters []shardmap.NodeID) {
	if !v.Status().CanPropose || len(targetVoters) == 0 {
		panic(fmt.Sprintf("voter %s cannot propose for the voters %v: %+v", v.options.Self, targetVoters, v.Status()))
	}
	v.member.propose(data, slices.Clone(targetVoters))
}

// Flush returns the actions that have accumulated since its last call.
func (v *Voter) Flush() Output {
	if v.member != nil {
		v.member.flush(&v.output, func(to shardmap.NodeID, payload []byte) { v.sendMessage(to, kindRaft, payload) })
	}
	output := v.output
	v.output = Output{}
	return output
}

// Status returns the voter's state.
func (v *Voter) Status() Status {
	if v.member != nil {
		status := v.member.getStatus()
		status.AwaitedVoters = v.listAdmittingVoters()
		return status
	}
	return Status{IsFenced: true, AwaitedVoters: v.listAwaitedVoters(), Voters: v.recovery.record.applied.voters, Term: v.recovery.record.term}
}

func (v *Voter) getRecord() record {
	if v.member != nil {
		return v.member.getRecord()
	}
	return v.recovery.record
}
