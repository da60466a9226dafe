// Package codec holds the primitives of every binary disk and wire format:
// little-endian fixed-width integers, varints and length-prefixed byte strings.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// AppendUvarint appends a non-negative integer as an unsigned varint.
func AppendUvarint[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendVarint appends a signed varint.
func AppendVarint[T ~int | ~int64](buffer []byte, value T) []byte {
	return binary.AppendVarint(buffer, int64(value))
}

// AppendUint64 appends 8 bytes.
func AppendUint64[T ~uint64](buffer []byte, value T) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

// AppendFloat64 appends the 8 bytes of an IEEE 754 value.
func AppendFloat64(buffer []byte, value float64) []byte {
	return AppendUint64(buffer, math.Float64bits(value))
}

// AppendBool appends one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends the length of value as a varint, then value.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(AppendUvarint(buffer, len(value)), value...)
}

// Reader decodes a buffer. After the first error every method returns a zero value,
// so a decoder checks Finish or Err once. Returned slices alias the buffer.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Failf records a decoding error, unless one is already recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	r.data = nil
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Finish returns the first error, or an error if bytes are unread.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Failf("%d trailing bytes", len(r.data))
	}
	return r.err
}

// Raw reads exactly length bytes. It returns nil after an error.
func (r *Reader) Raw(length int) []byte {
	if length < 0 || length > len(r.data) {
		r.Failf("length %d exceeds the remaining %d bytes", length, len(r.data))
		return nil
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if raw := r.Raw(1); raw != nil {
		return raw[0]
	}
	return 0
}

// Bool reads one byte.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint64 reads 8 bytes.
func (r *Reader) Uint64() uint64 {
	if raw := r.Raw(8); raw != nil {
		return binary.LittleEndian.Uint64(raw)
	}
	return 0
}

// Float64 reads 8 bytes.
func (r *Reader) Float64() float64 { return math.Float64frombits(r.Uint64()) }

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Failf("truncated or overlong varint")
		return 0
	}
	r.data = r.data[length:]
	return value
}

// Varint reads a signed varint.
func (r *Reader) Varint() int64 {
	zigzag := r.Uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Bounded reads an unsigned varint that must not exceed maximum.
func (r *Reader) Bounded(maximum int) int {
	if len(r.data) > 0 && r.data[0] < 0x80 && int(r.data[0]) <= maximum {
		value := r.data[0]
		r.data = r.data[1:]
		return int(value)
	}
	value := r.Uvarint()
	if maximum < 0 || value > uint64(maximum) {
		r.Failf("value %d exceeds the maximum %d", value, maximum)
		return 0
	}
	return int(value)
}

// Count reads the length of a sequence whose elements take at least elementSize bytes each,
// so a corrupt length cannot cause a large allocation.
func (r *Reader) Count(elementSize int) int { return r.Bounded(len(r.data) / elementSize) }

// Bytes reads a length-prefixed byte string.
func (r *Reader) Bytes() []byte {
	if data := r.data; len(data) > 0 && int(data[0]) < min(0x80, len(data)) {
		end := 1 + int(data[0])
		r.data = data[end:]
		return data[1:end:end]
	}
	return r.Raw(r.Count(1))
}

// Text reads a length-prefixed byte string into a new string.
func (r *Reader) Text() string { return string(r.Bytes()) }
