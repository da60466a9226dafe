// Package crdt holds the merge rules of entities and sets, their encodings and their digests.
// It performs no I/O and reads no clock. docs/data-model.md gives the rules as tables, and
// docs/formats/store.md the byte layouts.
package crdt

import (
	"cmp"
	"encoding/binary"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// Stamp orders the writes to one register or set element. The zero Stamp precedes every write.
type Stamp struct {
	Timestamp hlc.Timestamp
	Origin    stream.Origin
}

// StampOf returns the stamp of a log entry.
func StampOf(entry *stream.Entry) Stamp { return Stamp{entry.Timestamp, entry.Origin} }

// ForChange returns the stamp of one change of an op that has stamp s.
func (s Stamp) ForChange(change *operation.Change) Stamp {
	return Stamp{cmp.Or(change.Timestamp, s.Timestamp), s.Origin}
}

// Compare orders stamps by Timestamp, then by Origin.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Timestamp, other.Timestamp), cmp.Compare(s.Origin, other.Origin))
}

// After reports whether a write with stamp s wins over one with stamp other.
func (s Stamp) After(other Stamp) bool { return s.Compare(other) > 0 }

// An encoded stamp omits the halves that equal those of the previous stamp of its record,
// since most fields and many elements are written by the same op. Two flags say which are present.
const (
	hasTimestampFlag = 1 << iota
	hasOriginFlag
	stampFlagCount = iota
)

// stampSizes holds the length of an encoded stamp by its flags.
var stampSizes = [...]int{0, 8, 8, 16}

func (s Stamp) computeFlags(previous Stamp) (flags uint64) {
	if s.Timestamp != previous.Timestamp {
		flags |= hasTimestampFlag
	}
	if s.Origin != previous.Origin {
		flags |= hasOriginFlag
	}
	return flags
}

// appendWithHeader appends header and the stamp's flags as one varint, then the stamp.
func (s Stamp) appendWithHeader(buffer []byte, header uint64, previous Stamp) []byte {
	flags := s.computeFlags(previous)
	buffer = codec.AppendUvarint(buffer, header<<stampFlagCount|flags)
	if flags&hasTimestampFlag != 0 {
		buffer = codec.AppendUint64(buffer, s.Timestamp)
	}
	if flags&hasOriginFlag != 0 {
		buffer = codec.AppendUint64(buffer, s.Origin)
	}
	return buffer
}

// decodeWithHeader replaces the previous stamp with the next one. It returns that one's header and
// the number of bytes read, which is 0 if data is malformed.
func (s *Stamp) decodeWithHeader(data []byte) (header uint64, size int) {
	flags, size := binary.Uvarint(data)
	if size <= 0 || len(data) < size+stampSizes[flags%uint64(len(stampSizes))] {
		return 0, 0
	}
	if flags&hasTimestampFlag != 0 {
		s.Timestamp, size = hlc.Timestamp(binary.LittleEndian.Uint64(data[size:])), size+8
	}
	if flags&hasOriginFlag != 0 {
		s.Origin, size = stream.Origin(binary.LittleEndian.Uint64(data[size:])), size+8
	}
	return flags >> stampFlagCount, size
}

// readWithHeader is decodeWithHeader for the unread part of data, which reader is reading.
func (s *Stamp) readWithHeader(reader *codec.Reader, data []byte) uint64 {
	header, size := s.decodeWithHeader(data[len(data)-reader.Len():])
	if reader.Raw(size); size == 0 {
		reader.Failf("truncated stamp")
	}
	return header
}
