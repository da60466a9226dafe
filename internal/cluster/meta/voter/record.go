package voter

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	recordFormatVersion = 1
	// jointRecordFormatVersion is written only while the log enters or leaves a joint configuration.
	jointRecordFormatVersion = 2
)

// value is the whole state machine. Each entry, except a new leader's empty one, replaces it.
type value struct {
	voters       []shardmap.NodeID // Sorted; the Raft configuration.
	targetVoters []shardmap.NodeID // Sorted; the leader changes voters to this.
	data         []byte            // Empty until the first proposal.
	// outgoingVoters is not nil in a joint configuration, where a quorum is a majority of these and a majority of voters.
	outgoingVoters []shardmap.NodeID
}

// log is a snapshot at the commit index, and the entries that follow it.
type log struct {
	appliedIndex uint64 // 0 only before the voter has joined a group.
	appliedTerm  uint64
	applied      value
	entries      []*raftpb.Entry
}

// record is a voter's durable state. Invariant: no term in log exceeds term.
type record struct {
	term uint64
	vote uint64
	log
}

// toRaftID derives an id that is neither 0 nor one of the highest values, which Raft reserves.
func toRaftID(id shardmap.NodeID) uint64 { return xxhash.Sum64String(string(id))>>1 + 1 }

func (l log) isEmpty() bool { return l.appliedIndex == 0 }

func (l log) lastIndex() uint64 { return l.appliedIndex + uint64(len(l.entries)) }

func (l log) lastTerm() uint64 {
	if len(l.entries) == 0 {
		return l.appliedTerm
	}
	return l.entries[len(l.entries)-1].GetTerm()
}

// compare orders logs by Raft's "up-to-date" relation, and equal logs by their commit index.
func (l log) compare(other log) int {
	return cmp.Or(cmp.Compare(l.lastTerm(), other.lastTerm()), cmp.Compare(l.lastIndex(), other.lastIndex()), cmp.Compare(l.appliedIndex, other.appliedIndex))
}

// listConfigurations returns the voters at the commit index, and then those of each later entry that has any.
// A joint configuration counts as two.
func (l log) listConfigurations() [][]shardmap.NodeID {
	configurations := l.applied.listConfigurations()
	for _, entry := range l.entries {
		if content := must(decodeEntry(entry)); content.voters != nil {
			configurations = append(configurations, content.listConfigurations()...)
		}
	}
	return configurations
}

func (l log) listAllVoters() []shardmap.NodeID { return computeUnion(l.listConfigurations()...) }

func (l log) listLatestVoters() []shardmap.NodeID {
	configurations := l.listConfigurations()
	return configurations[len(configurations)-1]
}

func (v value) listConfigurations() [][]shardmap.NodeID {
	if v.outgoingVoters != nil {
		return [][]shardmap.NodeID{v.outgoingVoters, v.voters}
	}
	return [][]shardmap.NodeID{v.voters}
}

func (v value) toConfState() *raftpb.ConfState {
	configuration := &raftpb.ConfState{}
	for _, id := range v.voters {
		configuration.Voters = append(configuration.Voters, toRaftID(id))
	}
	for _, id := range v.outgoingVoters {
		configuration.VotersOutgoing = append(configuration.VotersOutgoing, toRaftID(id))
	}
	return configuration
}

func (v value) appendTo(buffer []byte) []byte {
	buffer = v.appendRequiredFields(buffer)
	if v.outgoingVoters != nil {
		buffer = appendIDs(buffer, v.outgoingVoters)
	}
	return buffer
}

func (v value) appendRequiredFields(buffer []byte) []byte {
	return codec.AppendBytes(appendIDs(appendIDs(buffer, v.voters), v.targetVoters), v.data)
}

func readRequiredFields(reader *codec.Reader) value {
	return value{voters: readIDs(reader), targetVoters: readIDs(reader), data: reader.Bytes()}
}

func appendIDs(buffer []byte, ids []shardmap.NodeID) []byte {
	buffer = codec.AppendUvarint(buffer, len(ids))
	for _, id := range ids {
		buffer = codec.AppendBytes(buffer, id)
	}
	return buffer
}

func readIDs(reader *codec.Reader) (ids []shardmap.NodeID) {
	for range reader.Count(1) {
		ids = append(ids, shardmap.NodeID(reader.Text()))
	}
	return ids
}

func decodeValue(data []byte) (value, error) {
	reader := codec.NewReader(data)
	decoded := readRequiredFields(reader)
	if reader.Len() > 0 {
		decoded.outgoingVoters = readIDs(reader)
	}
	if len(decoded.voters) == 0 || len(decoded.targetVoters) == 0 {
		reader.Failf("value has the voters %v and the target voters %v; neither may be empty", decoded.voters, decoded.targetVoters)
	}
	return decoded, reader.Finish()
}

// entryContent is a decoded entry. Both fields are zero for a new leader's empty entry.
type entryContent struct {
	value
	change configurationChange
}

// configurationChange is a *raftpb.ConfChange or a *raftpb.ConfChangeV2.
type configurationChange interface {
	raftpb.ConfChangeI
	proto.Message
	GetContext() []byte
}

func isJointChange(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 }

func decodeEntry(entry *raftpb.Entry) (content entryContent, err error) {
	data := entry.GetData()
	switch entry.GetType() {
	case raftpb.EntryNormal:
		if len(data) == 0 {
			return content, nil
		}
	case raftpb.EntryConfChange, raftpb.EntryConfChangeV2:
		content.change = &raftpb.ConfChange{}
		if isJointChange(entry) {
			content.change = &raftpb.ConfChangeV2{}
		}
		if err := proto.Unmarshal(data, content.change); err != nil {
			return content, err
		}
		data = content.change.GetContext()
	default:
		return content, fmt.Errorf("entry %d has the unexpected type %v", entry.GetIndex(), entry.GetType())
	}
	content.value, err = decodeValue(data)
	return content, err
}

func (r record) encode() []byte {
	buffer := []byte{recordFormatVersion}
	for _, field := range []uint64{r.term, r.vote, r.appliedIndex, r.appliedTerm} {
		buffer = codec.AppendUvarint(buffer, field)
	}
	buffer = codec.AppendUvarint(r.applied.appendRequiredFields(buffer), len(r.entries))
	for _, entry := range r.entries {
		buffer = append(codec.AppendUvarint(buffer, entry.GetTerm()), byte(entry.GetType()))
		buffer = codec.AppendBytes(buffer, entry.GetData())
	}
	if r.applied.outgoingVoters != nil || slices.ContainsFunc(r.entries, isJointChange) {
		buffer[0] = jointRecordFormatVersion
		buffer = appendIDs(buffer, r.applied.outgoingVoters)
	}
	return buffer
}

func decodeRecord(data []byte) (record, error) {
	reader := codec.NewReader(data)
	version := reader.Byte()
	if version != recordFormatVersion && version != jointRecordFormatVersion {
		reader.Failf("record has format version %d, expected %d or %d", version, recordFormatVersion, jointRecordFormatVersion)
	}
	decoded := record{term: reader.Uvarint(), vote: reader.Uvarint()}
	decoded.log = log{appliedIndex: reader.Uvarint(), appliedTerm: reader.Uvarint(), applied: readRequiredFields(reader)}
	for range reader.Count(3) {
		entry := &raftpb.Entry{Index: new(decoded.lastIndex() + 1), Term: new(reader.Uvarint()), Type: new(raftpb.EntryType(reader.Byte())), Data: reader.Bytes()}
		if _, err := decodeEntry(entry); err != nil {
			reader.Failf("%v", err)
		}
		decoded.entries = append(decoded.entries, entry)
	}
	if version == jointRecordFormatVersion {
		decoded.applied.outgoingVoters = readIDs(reader)
	}
	if decoded.lastTerm() > decoded.term {
		reader.Failf("last log term %d exceeds the current term %d", decoded.lastTerm(), decoded.term)
	}
	return decoded, reader.Finish()
}

// DecodeCommitted returns the last committed value of an Output.Record. It is empty before the first proposal.
func DecodeCommitted(data []byte) ([]byte, error) {
	decoded, err := decodeRecord(data)
	return decoded.applied.data, err
}

// must and mustSucceed panic on an error that only a violated invariant can cause.
func must[T any](result T, err error) T {
	mustSucceed(err)
	return result
}

func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("voter invariant violated: %v", err))
	}
}
