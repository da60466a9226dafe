package replication

import (
	"encoding/binary"
	"math"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// The kinds of item in a log record. docs/formats/log.md gives their layouts.
const (
	itemRun = iota + 1
	itemReplica
	itemNode
	itemEntry      // A short form of itemRun, which item.read expands.
	itemRelayedRun // An itemRun of a message whose sender is not the origin. It is invalid in the log.
)

// The flags of an itemReplica.
const (
	replicaCreated = 1 << iota // Earlier items of the slot belong to an earlier membership.
	replicaInitialized
	// replicaHorizon marks an item that has a log replica's remoteHorizon in place of the join epoch.
	// Versions before 0.3.0 ignore the flag, and the slot's ordinary item, which follows, overwrites what they have read.
	replicaHorizon
)

const (
	timestampSize   = 8
	runHeaderSize   = 24
	entryHeaderSize = 6
	slotBits        = 16
	packedFlag      = 1 << 31 // In the count of a run.
	maxSequence     = 1<<(64-slotBits) - 1
)

// Run holds the encoded entries in (after, after+count] of one stream.
// In the log, a Run without entries raises the stream's position to after.
type Run struct {
	slot   slot
	origin stream.Origin
	after  uint64
	count  uint64
	data   []byte
	// If isPacked is set, data is a whole pack, which may hold more entries on either side.
	isPacked bool
	// hasNoCounterSet is set by Fetch.InspectRuns. It is not encoded.
	hasNoCounterSet bool
}

// Shard returns the shard of the entries.
func (r *Run) Shard() shard.ID { return r.slot.shard() }

// Len returns the number of entries.
func (r *Run) Len() int { return int(r.count) }

// Size returns the size of the encoded entries in bytes.
func (r *Run) Size() int { return len(r.data) }

func (r *Run) lastSequence() uint64 { return r.after + r.count }

// Pop removes the first entry of a Run that is neither empty nor packed. The payload aliases the Run's buffer.
func (r *Run) Pop() stream.Entry {
	size, sizeLength := binary.Uvarint(r.data[timestampSize:])
	start := timestampSize + sizeLength
	end := start + int(size)
	entry := stream.Entry{
		Shard: r.slot.shard(), Origin: r.origin, Sequence: r.after + 1,
		Timestamp: hlc.Timestamp(binary.LittleEndian.Uint64(r.data)), Payload: r.data[start:end:end],
	}
	r.after, r.count, r.data = r.after+1, r.count-1, r.data[end:]
	return entry
}

// trim reduces the run to the entries in (after, through], of which it must hold the first.
func (r *Run) trim(after, through uint64) {
	if r.isPacked {
		r.after, r.count = after, min(through, r.lastSequence())-after
		return
	}
	for r.after < after {
		r.Pop()
	}
	if r.lastSequence() > through {
		rest := *r
		for rest.after < through {
			rest.Pop()
		}
		r.count, r.data = through-after, r.data[:len(r.data)-len(rest.data)]
	}
}

// isWellFormed reports whether data holds exactly count entries, or an intact pack of them.
func (r *Run) isWellFormed() bool {
	if r.isPacked {
		selected, isValid := r.parsePack()
		return isValid && selected.Validate() == nil
	}
	data := r.data
	for range r.count {
		if len(data) <= timestampSize {
			return false
		}
		size, sizeLength := binary.Uvarint(data[timestampSize:])
		if sizeLength <= 0 || size > uint64(len(data)-timestampSize-sizeLength) {
			return false
		}
		data = data[timestampSize+sizeLength+int(size):]
	}
	return len(data) == 0
}

func appendEntry(buffer []byte, timestamp hlc.Timestamp, payload []byte) []byte {
	return codec.AppendRaw(codec.AppendUvarint(codec.AppendUint64(buffer, timestamp), len(payload)), payload)
}

// appendTo writes a header of fixed width. A merge scans one header for each live entry,
// and varints would make that several times slower.
func (r *Run) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint64(codec.AppendUint64(buffer, r.after<<slotBits|uint64(r.slot)), r.origin)
	count := r.count
	if r.isPacked {
		count |= packedFlag
	}
	return codec.AppendRaw(codec.AppendUint64(buffer, uint64(len(r.data))<<32|count), r.data)
}

// read decodes a run without checking its entries.
func (r *Run) read(reader *codec.Reader) {
	header := reader.Raw(runHeaderSize)
	if len(header) < runHeaderSize {
		return
	}
	position := binary.LittleEndian.Uint64(header)
	r.slot, r.after, r.origin = slot(position), position>>slotBits, stream.Origin(binary.LittleEndian.Uint64(header[8:]))
	r.count, r.data = uint64(binary.LittleEndian.Uint32(header[16:])), reader.Raw(int(binary.LittleEndian.Uint32(header[20:])))
	r.count, r.isPacked = r.count&^packedFlag, r.count&packedFlag != 0
	r.checkSlot(reader)
}

func (r *Run) checkSlot(reader *codec.Reader) {
	if r.slot > maxSlot {
		reader.Failf("slot %d exceeds the maximum %d", r.slot, maxSlot)
	}
}

func readSequence(reader *codec.Reader) uint64 { return uint64(reader.Bounded(maxSequence)) }

// reserveRuns grows buffer once for runs. Growing by appends would copy megabytes several times.
func reserveRuns(buffer []byte, runs []Run) []byte { return codec.Grow(buffer, measureRuns(runs)) }

// measureRuns bounds the size of runs as items of a record.
func measureRuns(runs []Run) (size int) {
	for index := range runs {
		size += 1 + runHeaderSize + len(runs[index].data)
	}
	return size
}

// AppendRuns encodes runs for DecodeRuns.
func AppendRuns(buffer []byte, runs []Run) []byte {
	buffer = reserveRuns(buffer, runs)
	for index := range runs {
		buffer = runs[index].appendTo(buffer)
	}
	return buffer
}

// DecodeRuns appends the runs in data, which they alias, to runs. It checks every entry's framing.
func DecodeRuns(runs []Run, data []byte) ([]Run, error) {
	reader := codec.NewReader(data)
	for reader.Len() > 0 {
		var run Run
		run.read(reader)
		if run.count == 0 || !run.isWellFormed() {
			reader.Failf("run of shard %d does not hold its %d entries", run.Shard(), run.count)
		}
		runs = append(runs, run)
	}
	return runs, reader.Err()
}

// appendItem appends the run as an item. lastOrigin is the origin of the previous run in buffer, or 0.
// Live runs hold one entry each and come in groups of one origin, so most take the short form.
func (r *Run) appendItem(buffer []byte, lastOrigin *stream.Origin) []byte {
	needsFullHeader := r.count != 1 || r.origin != *lastOrigin || r.after > math.MaxUint32
	if needsFullHeader || r.isPacked {
		*lastOrigin = r.origin
		return r.appendTo(append(buffer, itemRun))
	}
	buffer = binary.LittleEndian.AppendUint16(append(buffer, itemEntry), uint16(r.slot))
	return codec.AppendRaw(binary.LittleEndian.AppendUint32(buffer, uint32(r.after)), r.data)
}

// readEntry replaces the previous run with an itemEntry.
func (r *Run) readEntry(reader *codec.Reader) {
	unread := *reader
	reader.Raw(entryHeaderSize + timestampSize)
	reader.Bytes()
	if reader.Err() != nil {
		return
	}
	encoded := unread.Raw(unread.Len() - reader.Len())
	r.slot, r.after = slot(binary.LittleEndian.Uint16(encoded)), uint64(binary.LittleEndian.Uint32(encoded[2:]))
	r.count, r.data, r.isPacked = 1, encoded[entryHeaderSize:], false
	r.checkSlot(reader)
}

// item is one decoded item of a log record or a push. Its kind selects the valid fields.
// One item reads a whole record, because an itemEntry depends on the previous run.
type item struct {
	isInMessage bool // Set by the caller of read.

	kind byte
	run  Run

	slot      slot
	joinEpoch uint64
	flags     byte

	clock        hlc.Timestamp
	rejectBefore int64
}

func appendReplicaItem(buffer []byte, replica *replica, flags byte) []byte {
	if replica.isInitialized {
		flags |= replicaInitialized
	}
	appendItem := func(value uint64, flags byte) {
		buffer = append(codec.AppendUvarint(codec.AppendUvarint(append(buffer, itemReplica), replica.slot), value), flags)
	}
	if !replica.isFull() && replica.remoteHorizon > 0 {
		appendItem(uint64(replica.remoteHorizon), replicaHorizon)
	}
	appendItem(replica.joinEpoch, flags)
	return buffer
}

func appendNodeItem(buffer []byte, clock hlc.Timestamp, rejectBefore int64) []byte {
	return codec.AppendVarint(codec.AppendUint64(append(buffer, itemNode), clock), rejectBefore)
}

// read decodes the next item, and returns false at the end of the record or after an error.
func (i *item) read(reader *codec.Reader) bool {
	if reader.Len() == 0 {
		return false
	}
	switch i.kind = reader.Byte(); i.kind {
	case itemRelayedRun:
		if !i.isInMessage {
			reader.Failf("log item kind %d is valid only in a message", i.kind)
		}
		fallthrough
	case itemRun:
		i.run.read(reader)
	case itemEntry:
		i.kind = itemRun
		i.run.readEntry(reader)
	case itemReplica:
		i.slot, i.joinEpoch, i.flags = slot(reader.Bounded(maxSlot)), reader.Uvarint(), reader.Byte()
	case itemNode:
		i.clock, i.rejectBefore = hlc.Timestamp(reader.Uint64()), reader.Varint()
	default:
		reader.Failf("unknown log item kind %d", i.kind)
	}
	return reader.Err() == nil
}
