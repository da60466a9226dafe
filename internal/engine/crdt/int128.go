package crdt

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Int128 is a two's complement integer whose arithmetic is modulo 2^128.
// A sum of fewer than 2^64 increments of 64 bits cannot overflow it.
type Int128 struct{ High, Low uint64 }

// Widen converts value.
func Widen(value int64) Int128 { return Int128{High: uint64(value >> 63), Low: uint64(value)} }

// Add returns i + other.
func (i Int128) Add(other Int128) Int128 {
	low, carry := bits.Add64(i.Low, other.Low, 0)
	return Int128{High: i.High + other.High + carry, Low: low}
}

// Subtract returns i - other.
func (i Int128) Subtract(other Int128) Int128 {
	low, borrow := bits.Sub64(i.Low, other.Low, 0)
	return Int128{High: i.High - other.High - borrow, Low: low}
}

func (i Int128) multiply(other Int128) Int128 {
	high, low := bits.Mul64(i.Low, other.Low)
	return Int128{High: high + i.High*other.Low + i.Low*other.High, Low: low}
}

func (i Int128) fitsInt64() bool { return i == Widen(int64(i.Low)) }

// Clamp returns the int64 nearest to i.
func (i Int128) Clamp() int64 {
	switch {
	case i.fitsInt64():
		return int64(i.Low)
	case int64(i.High) < 0:
		return math.MinInt64
	default:
		return math.MaxInt64
	}
}

// Bytes returns i in little-endian order.
func (i Int128) Bytes() (encoded [16]byte) {
	binary.LittleEndian.PutUint64(encoded[:], i.Low)
	binary.LittleEndian.PutUint64(encoded[8:], i.High)
	return encoded
}

// DecodeInt128 decodes the first 16 bytes of data, as Bytes encodes them.
func DecodeInt128(data []byte) Int128 {
	return Int128{Low: binary.LittleEndian.Uint64(data), High: binary.LittleEndian.Uint64(data[8:])}
}
