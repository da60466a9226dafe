package replication

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// wireVersion starts every message and fetch request. docs/formats/replication.md gives their layouts.
const wireVersion = 3

// The flags of a message.
const (
	flagFullState      = 1 << iota // The positions replace all earlier ones instead of updating them.
	flagNeedsFullState             // The sender has missed a message.
	flagNeedsPositions             // The sender is waiting for the positions that have changed.
	flagNeedsCommit                // Writes are waiting for the receiver to commit the runs.
	flagSlowLog                    // The sender's commits take over slowCommitTime.
	flagAcceptsReading             // Always set. A node of 0.3.0 omits flagHasReading until it has received this one.
	flagHasReading                 // The header ends with reading.
	flagOverdueCommit              // The positions omit an entry that the sender appended over maxCommitDelay ago.
)

// header starts every message.
type header struct {
	flags               byte
	incarnation         uint64
	receiverIncarnation uint64 // As the sender knows it. echo is a time of this incarnation.
	epoch               uint64
	catalogVersion      uint64
	// sequence numbers the messages that carry positions. It is 0 in a hello, which is only a header.
	sequence     uint64
	sentAt       time.Duration // On the sender's monotonic clock.
	echo         time.Duration // The highest sentAt that the sender has received.
	echoDelay    time.Duration // The time from that receipt to sentAt.
	wallClock    int64         // Uncorrected Unix milliseconds.
	clock        hlc.Timestamp
	rejectBefore int64
	reading      hlc.Reading
}

func (h *header) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint64(codec.AppendUint64(append(buffer, wireVersion, h.flags), h.incarnation), h.receiverIncarnation)
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, h.epoch), h.catalogVersion), h.sequence)
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, h.sentAt), h.echo), h.echoDelay)
	buffer = codec.AppendVarint(codec.AppendUint64(codec.AppendVarint(buffer, h.wallClock), h.clock), h.rejectBefore)
	if h.flags&flagHasReading != 0 {
		buffer = h.reading.AppendTo(buffer, time.UnixMilli(h.wallClock))
	}
	return buffer
}

func readVersion(reader *codec.Reader) {
	if version := reader.Byte(); version != wireVersion {
		reader.Failf("replication protocol version %d, expected %d", version, wireVersion)
	}
}

func readDuration(reader *codec.Reader) time.Duration {
	return time.Duration(reader.Bounded(math.MaxInt64))
}

func (h *header) read(reader *codec.Reader) {
	readVersion(reader)
	h.flags, h.incarnation, h.receiverIncarnation = reader.Byte(), reader.Uint64(), reader.Uint64()
	h.epoch, h.catalogVersion, h.sequence = reader.Uvarint(), reader.Uvarint(), reader.Uvarint()
	h.sentAt, h.echo, h.echoDelay = readDuration(reader), readDuration(reader), readDuration(reader)
	h.wallClock, h.clock, h.rejectBefore = reader.Varint(), hlc.Timestamp(reader.Uint64()), reader.Varint()
	h.reading = hlc.Reading{}
	if h.flags&flagHasReading != 0 {
		h.reading = hlc.DecodeReading(reader, time.UnixMilli(h.wallClock))
	}
}

// linkKey names a link on the wire: the sender's slot times two, plus the kind of the receiver's replica.
type linkKey uint16

func newLinkKey(sender slot, receiver shardmap.Kind) linkKey {
	return linkKey(sender)<<1 | linkKey(receiver)
}

func (l *link) getKey() linkKey                { return newLinkKey(l.replica.slot, l.member.Kind) }
func (k linkKey) senderSlot() slot             { return slot(k >> 1) }
func (k linkKey) receiverSlot() slot           { return newSlot(k.senderSlot().shard(), shardmap.Kind(k&1)) }
func readLinkKey(reader *codec.Reader) linkKey { return linkKey(reader.Bounded(2*maxSlot + 1)) }

// interval names the entries in (after, through] of one stream of a link. In a message it is what
// the sender can supply, so through is its committed position. In a fetch it is what the sender needs.
type interval struct {
	key            linkKey
	origin         stream.Origin
	after, through uint64
}

func (i interval) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint64(codec.AppendUvarint(buffer, i.key), i.origin)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, i.through), i.through-i.after)
}

func readIntervals(intervals []interval, reader *codec.Reader) []interval {
	for range reader.Count(11) {
		next := interval{key: readLinkKey(reader), origin: stream.Origin(reader.Uint64()), through: readSequence(reader)}
		next.after = next.through - uint64(reader.Bounded(int(next.through)))
		intervals = append(intervals, next)
	}
	return intervals
}

// statusReport is the part of a heartbeat that describes one link.
type statusReport struct {
	key               linkKey
	layoutEpoch       uint64 // Identifies the list of pairs that synchronizedPairs indexes.
	synchronizedPairs uint64
	proofAge          time.Duration // The sender is current as of this long before sentAt. 0 means no proof.
	usesLog           bool
	horizon           int64 // In Unix milliseconds. It is sent only with flagHasReading.
}

func (s *statusReport) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, s.key), s.layoutEpoch), s.synchronizedPairs)
	buffer = codec.AppendBool(codec.AppendUvarint(buffer, s.proofAge), s.usesLog)
	return codec.AppendVarint(buffer, s.horizon)
}

func readStatusReport(reader *codec.Reader, hasHorizon bool) statusReport {
	report := statusReport{readLinkKey(reader), reader.Uvarint(), reader.Uvarint(), readDuration(reader), reader.Bool(), 0}
	if hasHorizon {
		report.horizon = reader.Varint()
	}
	return report
}

// unverifiedReplicas lists the replicas of a node that have unverifiedEntries. It is sent only with flagHasReading.
type unverifiedReplicas struct {
	slots        []slot
	rejectBefore int64 // The promise that the node recovered with those entries.
}

func (u *unverifiedReplicas) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(u.slots))
	for _, slot := range u.slots {
		buffer = codec.AppendUvarint(buffer, slot)
	}
	if len(u.slots) > 0 {
		buffer = codec.AppendVarint(buffer, u.rejectBefore)
	}
	return buffer
}

func (u *unverifiedReplicas) read(reader *codec.Reader) {
	for range reader.Count(1) {
		u.slots = append(u.slots, slot(reader.Bounded(maxSlot)))
	}
	if len(u.slots) > 0 {
		u.rejectBefore = reader.Varint()
	}
}

// message is a decoded message. Its runs alias the encoded one.
type message struct {
	header
	unverified unverifiedReplicas
	positions  []interval
	statuses   []statusReport
	runs       []pushedRun
}

type pushedRun struct {
	Run
	isRelayed bool // The sender is not the origin.
}

func (m *message) decode(body []byte) error {
	reader := codec.NewReader(body)
	m.header.read(reader)
	m.positions, m.statuses, m.runs, m.unverified.slots = m.positions[:0], m.statuses[:0], m.runs[:0], m.unverified.slots[:0]
	if m.sequence == 0 {
		return reader.Finish()
	}
	hasReading := m.flags&flagHasReading != 0
	if hasReading {
		m.unverified.read(reader)
	}
	m.positions = readIntervals(m.positions, reader)
	for range reader.Count(5) {
		m.statuses = append(m.statuses, readStatusReport(reader, hasReading))
	}
	next := item{isInMessage: true}
	for next.read(reader) {
		isRun := next.kind == itemRun || next.kind == itemRelayedRun
		if !isRun || next.run.count == 0 || !next.run.isWellFormed() {
			reader.Failf("item of kind %d is not a run of %d entries", next.kind, next.run.count)
		}
		m.runs = append(m.runs, pushedRun{next.run, next.kind == itemRelayedRun})
	}
	return reader.Err()
}
