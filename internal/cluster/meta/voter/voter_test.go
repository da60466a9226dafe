package voter

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

var testVoters = []shardmap.NodeID{"a", "b", "c"}

func newTestRecord() record {
	applied := value{voters: testVoters, targetVoters: testVoters, data: []byte("value")}
	return record{term: 3, log: log{appliedIndex: 5, appliedTerm: 2, applied: applied, entries: []*raftpb.Entry{{Term: new(uint64(3)), Data: applied.appendTo(nil)}}}}
}

func newTestVoter(self shardmap.NodeID, saved []byte, seed uint64) *Voter {
	return must(New(Options{Self: self, Record: saved, ListSeeds: func() []shardmap.NodeID { return testVoters }, Random: rand.New(rand.NewPCG(seed, 0))}))
}

func TestLinkRefusesEarlierIncarnation(t *testing.T) {
	receiver := newTestVoter("a", nil, 1)
	takeMessage := func(sender *Voter) envelope {
		messages := sender.Flush().Messages
		return must(decodeEnvelope(messages[len(messages)-1].Body))
	}
	connect := func(sender *Voter) envelope {
		sender.sendMessage("a", kindRaft, nil)
		if receiver.admitMessage("b", takeMessage(sender)) {
			t.Fatal("a message without the receiver's token was admitted")
		}
		sender.admitMessage("a", takeMessage(receiver))
		sender.sendMessage("a", kindRaft, nil)
		message := takeMessage(sender)
		if !receiver.admitMessage("b", message) {
			t.Fatal("a message with the receiver's token was refused")
		}
		return message
	}
	delayed := connect(newTestVoter("b", nil, 2))
	connect(newTestVoter("b", nil, 3))
	for copyIndex := range 2 {
		if receiver.admitMessage("b", delayed) {
			t.Errorf("copy %d of an earlier incarnation's message was admitted", copyIndex)
		}
	}
}

func TestTrustDiskUnfencesOnlyVoterWithData(t *testing.T) {
	for _, saved := range [][]byte{nil, newTestRecord().encode()} {
		voter := newTestVoter("a", saved, 1)
		for range 100 {
			voter.Tick()
		}
		if !voter.Status().IsFenced {
			t.Fatal("the voter unfenced itself without hearing from the others")
		}
		if isUnfenced := voter.TrustDisk(); isUnfenced != (saved != nil) || voter.Status().IsFenced == isUnfenced {
			t.Errorf("record of %d bytes: TrustDisk() = %v, status = %+v", len(saved), isUnfenced, voter.Status())
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(newTestRecord().encode())
	joint := newTestRecord()
	joint.applied.outgoingVoters = testVoters[:1]
	f.Add(joint.encode())
	f.Add(envelope{kind: kindRecord, payload: []byte{1}}.encode())
	f.Add(must(proto.Marshal(&raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: newTestRecord().entries})))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeRaftMessage(data)
		if message, err := decodeEnvelope(data); err == nil && !bytes.Equal(message.encode(), data) {
			t.Errorf("envelope %x encodes back to %x", data, message.encode())
		}
		if decoded, err := decodeRecord(data); err == nil {
			if again, err := decodeRecord(decoded.encode()); err != nil || !bytes.Equal(again.encode(), decoded.encode()) {
				t.Errorf("record %x does not survive a round trip: %v", data, err)
			}
		}
	})
}

func TestVoterRolledBackToAGroupOfOneAwaitsItsSeeds(t *testing.T) {
	alone := value{voters: testVoters[:1], targetVoters: testVoters[:1]}
	voter := newTestVoter("a", record{term: 1, log: log{appliedIndex: 1, appliedTerm: 1, applied: alone}}.encode(), 1)
	for range 100 {
		voter.Tick()
	}
	if status := voter.Status(); !status.IsFenced || len(status.AwaitedVoters) != 2 {
		t.Errorf("status = %+v, expected a fenced voter that awaits b and c", status)
	}
}
