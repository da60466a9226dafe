// Package crdt holds the merge rules of entities and sets, their encodings and their digests.
// It performs no I/O and reads no clock. docs/data-model.md gives the rules as tables, and
// docs/formats/store.md the byte layouts.
package crdt

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// Stamp orders the writes to one register or set element. The zero Stamp precedes every write.
//
// Several origins may log an op with an op_id, each under its own timestamp. The op takes effect at the
// lowest of those, or at the highest Floor if that is higher. So the stamp of one copy is provisional.
type Stamp struct {
	Timestamp hlc.Timestamp
	// Origin breaks ties. A provisional stamp has the hash of its op's identity instead, which all copies share.
	Origin stream.Origin
	// Floor is 0 for a final stamp. Invariant otherwise: Floor == Timestamp.SubtractMillis(n) for some n.
	Floor hlc.Timestamp
}

// StampOf returns the stamp of the copy of op that origin has logged at timestamp.
func StampOf(op *operation.Op, timestamp hlc.Timestamp, origin stream.Origin) Stamp {
	if op.WindowMillis == 0 {
		return Stamp{Timestamp: cmp.Or(op.ClearedThrough, timestamp), Origin: origin}
	}
	return Stamp{timestamp, stream.Origin(op.Identity.Low), timestamp.SubtractMillis(op.WindowMillis)}
}

// ForChange returns the stamp of one change of an op that has stamp s.
func (s Stamp) ForChange(change *operation.Change) Stamp {
	s.Timestamp = cmp.Or(change.Timestamp, s.Timestamp)
	return s
}

// ForWrites returns the stamp under which a copy of op writes. A duplicate writes only at its floor.
func (s Stamp) ForWrites(op *operation.Op) Stamp {
	if op.IsDuplicate {
		return s.LowerBound()
	}
	return s
}

// forReplacement returns the stamp under which a duplicate of op replaces a later, provisional copy.
// A final duplicate has written under s, so its replacement is below s and never wins.
func (s Stamp) forReplacement(op *operation.Op) Stamp {
	if s.isProvisional() {
		return s
	}
	earlier := s.Timestamp.SubtractMillis(1)
	return Stamp{earlier, stream.Origin(op.Identity.Low), earlier}
}

func (s Stamp) isProvisional() bool { return s.Floor != 0 }

func (s Stamp) isCopyOf(other Stamp) bool {
	return s.isProvisional() && other.isProvisional() && s.Origin == other.Origin
}

// LowerBound returns the final stamp to which s can fall.
func (s Stamp) LowerBound() Stamp {
	return Stamp{Timestamp: cmp.Or(s.Floor, s.Timestamp), Origin: s.Origin}
}

// Compare orders stamps by Timestamp, then by Origin, then by Floor.
func (s Stamp) Compare(other Stamp) int {
	if s.Timestamp != other.Timestamp {
		return cmp.Compare(s.Timestamp, other.Timestamp)
	}
	return cmp.Or(cmp.Compare(s.Origin, other.Origin), cmp.Compare(s.Floor, other.Floor))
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

// provisionalBit is set in an encoded timestamp if the stamp ends with its distance from Floor, in milliseconds.
const provisionalBit = 1 << 63

// stampSizes holds the length of an encoded stamp by its flags.
var stampSizes = [...]int{0, 8, 8, 16}

func (s Stamp) computeFlags(previous Stamp) (flags uint64) {
	if s.Timestamp != previous.Timestamp || s.Floor != previous.Floor {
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
	hasWindow := flags&hasTimestampFlag != 0 && s.isProvisional()
	if flags&hasTimestampFlag != 0 {
		buffer = codec.AppendUint64(buffer, uint64(s.Timestamp)|selectFlag(hasWindow, provisionalBit))
	}
	if flags&hasOriginFlag != 0 {
		buffer = codec.AppendUint64(buffer, s.Origin)
	}
	if hasWindow {
		buffer = codec.AppendUvarint(buffer, s.measureWindow())
	}
	return buffer
}

// measureWindow returns the least argument of SubtractMillis that gives Floor.
func (s Stamp) measureWindow() int64 {
	if s.Floor == s.Timestamp {
		return 0
	}
	return (s.Timestamp - s.Floor - 1).UnixMilli() + 1
}

// decodeWindow finishes a stamp whose Timestamp has provisionalBit, from the window at data[start:].
// It returns the end of the window, or 0 if data is malformed.
func (s *Stamp) decodeWindow(data []byte, start int) (end int) {
	windowMillis, size := binary.Uvarint(data[start:])
	s.Timestamp &^= provisionalBit
	if size <= 0 || windowMillis > math.MaxUint32 || s.Timestamp == 0 {
		return 0
	}
	s.Floor = s.Timestamp.SubtractMillis(uint32(windowMillis))
	return start + size
}

// decodeWithHeader replaces the previous stamp with the next one. It returns that one's header and
// the number of bytes read, which is 0 if data is malformed.
func (s *Stamp) decodeWithHeader(data []byte) (header uint64, size int) {
	flags, size := binary.Uvarint(data)
	if size <= 0 || len(data) < size+stampSizes[flags%uint64(len(stampSizes))] {
		return 0, 0
	}
	if flags&hasTimestampFlag != 0 {
		s.Timestamp, s.Floor, size = hlc.Timestamp(binary.LittleEndian.Uint64(data[size:])), 0, size+8
	}
	if flags&hasOriginFlag != 0 {
		s.Origin, size = stream.Origin(binary.LittleEndian.Uint64(data[size:])), size+8
	}
	if s.Timestamp&provisionalBit != 0 {
		size = s.decodeWindow(data, size)
	}
	return flags >> stampFlagCount, size
}

// readWithHeader is decodeWithHeader for the unread part of data, which reader is reading.
func (s *Stamp) readWithHeader(reader *codec.Reader, data []byte) uint64 {
	header, size := s.decodeWithHeader(data[len(data)-reader.Len():])
	reader.Raw(size)
	if size == 0 {
		reader.Failf("truncated stamp")
	}
	return header
}
