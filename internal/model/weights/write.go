// Package weights defines the writes of a weights field, and the list that a query takes from its map.
// engine/crdt merges the writes.
package weights

import (
	"encoding/binary"
	"math"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/decay"
)

// Kind is the first byte of a Write. No UTF-8 string starts with one, so a Write differs from every element of a set.
type Kind byte

// The kinds. The numbers are part of the disk format.
const (
	KindIncrement Kind = 0xf8 + iota
	KindSet
	KindInitial
	// KindSummary stands for all increments before a horizon. It has a decay.Sum for each key, and no op has it.
	KindSummary
)

// Undated is the time of a set or an initial value that decays from its stamp.
const Undated = -1

const (
	identityOffset = 1
	timeOffset     = identityOffset + 16
)

// Write is one encoded change of a weights field. All copies of an op have the same bytes, and no other op with an
// op_id has those. docs/formats/decay.md gives the layout.
type Write []byte

// IsWrite reports whether an element of a set record is a Write.
func IsWrite(element []byte) bool {
	return len(element) > 0 && Kind(element[0])&^3 == KindIncrement
}

// AppendHeader starts a Write without an identity. An increment ignores unixMillis, because it has the time of its op_id.
func AppendHeader(buffer []byte, kind Kind, unixMillis int64) Write {
	buffer = append(append(buffer, byte(kind)), make([]byte, timeOffset-identityOffset)...)
	if kind == KindIncrement {
		return buffer
	}
	return codec.AppendUint64(buffer, uint64(unixMillis))
}

// AppendNumber adds a key to a Write that is no summary.
func (w Write) AppendNumber(key []byte, number float64) Write {
	return codec.AppendFloat64(codec.AppendBytes(w, key), number)
}

// AppendSum adds a key to a summary.
func (w Write) AppendSum(key []byte, sum decay.Sum) Write {
	return sum.AppendTo(codec.AppendBytes(codec.Grow(w, binary.MaxVarintLen16+len(key)+decay.SumSize), key))
}

// SetIdentity stores the two halves of the identity of the write's op.
func (w Write) SetIdentity(high, low uint64) {
	binary.LittleEndian.PutUint64(w[identityOffset:], high)
	binary.LittleEndian.PutUint64(w[identityOffset+8:], low)
}

// Kind returns the kind of a write for which IsWrite holds.
func (w Write) Kind() Kind { return Kind(w[0]) }

// IsAdditive reports whether the write is an increment or a summary.
func (w Write) IsAdditive() bool { return w.Kind() == KindIncrement || w.Kind() == KindSummary }

func (w Write) getHeaderSize() int {
	if w.Kind() == KindIncrement {
		return timeOffset
	}
	return timeOffset + 8
}

// HasHeader reports whether the accessors are safe to call.
func (w Write) HasHeader() bool { return IsWrite(w) && len(w) >= w.getHeaderSize() }

// HasKeys reports whether anything follows the header.
func (w Write) HasKeys() bool { return len(w) > w.getHeaderSize() }

// GetOpIDTime returns the Unix millisecond of the write's op_id, or 0 if it has none.
func (w Write) GetOpIDTime() int64 {
	return int64(binary.LittleEndian.Uint64(w[identityOffset:]) >> 16)
}

// GetTime returns the Unix millisecond from which the write's numbers decay, given that of its stamp.
// For a summary, it is that of its latest increment.
func (w Write) GetTime(stampedAt int64) int64 {
	if w.Kind() == KindIncrement {
		return w.GetOpIDTime()
	}
	if unixMillis := int64(binary.LittleEndian.Uint64(w[timeOffset:])); unixMillis != Undated {
		return unixMillis
	}
	return stampedAt
}

// CountKeys returns the number of keys, or about that if the write is malformed.
func (w Write) CountKeys() (keyCount int) {
	valueSize := 8
	if w.Kind() == KindSummary {
		valueSize = decay.SumSize
	}
	for reader := codec.NewReader(w[w.getHeaderSize():]); reader.Len() > 0; keyCount++ {
		reader.Bytes()
		reader.Raw(valueSize)
	}
	return keyCount
}

// VisitNumbers calls visit for each key of a write that is no summary.
func (w Write) VisitNumbers(visit func(key []byte, number float64)) error {
	reader := codec.NewReader(w[w.getHeaderSize():])
	for reader.Len() > 0 {
		key, number := reader.Bytes(), reader.Float64()
		if math.IsNaN(number) || math.IsInf(number, 0) {
			reader.Failf("the weight of key %.80q is %v", key, number)
		}
		if reader.Err() == nil {
			visit(key, number)
		}
	}
	return reader.Err()
}

// VisitSums calls visit for each key of a summary.
func (w Write) VisitSums(visit func(key []byte, sum decay.Sum)) error {
	reader := codec.NewReader(w[w.getHeaderSize():])
	for reader.Len() > 0 {
		if key, sum := reader.Bytes(), reader.Raw(decay.SumSize); reader.Err() == nil {
			visit(key, decay.DecodeSum(sum))
		}
	}
	return reader.Err()
}

// IsValidInOp reports whether an op may carry the write.
func (w Write) IsValidInOp() bool {
	return w.HasHeader() && w.Kind() != KindSummary && w.VisitNumbers(func([]byte, float64) {}) == nil
}
