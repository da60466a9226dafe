// Package jsonformat appends the JSON scalars of hits. Its output equals that of package schema, to
// which it leaves unusual values. The common ones take no branch that depends on their length.
package jsonformat

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/feeddb/feeddb/internal/model/schema"
)

const eachByte = 0x0101010101010101

// splitDigits returns the 8 decimal digits of value, below 1e8, with the first in the lowest byte.
// Each step halves all groups of digits at once, and divides by multiplying with a reciprocal.
func splitDigits(value uint64) uint64 {
	high := value * 109951163 >> 40 // value / 10,000
	groups := high | (value-10_000*high)<<32
	hundreds := groups * 10486 >> 20 & 0x0000007f_0000007f
	groups = hundreds | (groups-100*hundreds)<<16
	tens := groups * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (groups-10*tens)<<8
}

// NumberBuffer has room for any float64 or int64. The functions that fill it return the length of the text, and may overwrite the rest.
type NumberBuffer [32]byte

// putLastDigits stores at offset, below 24, the last count, from 0 to 8, of the digits that splitDigits returned. It returns their end.
func (b *NumberBuffer) putLastDigits(offset int, digits uint64, count int) int {
	binary.LittleEndian.PutUint64(b[min(uint(offset), 24):], digits>>(uint(8*(8-count))%64)+'0'*eachByte)
	return offset + count
}

// PutInt stores an integer.
func (b *NumberBuffer) PutInt(value int64) (length int) {
	if small := uint32(value); uint64(value) < 1e4 { // The last two steps of splitDigits.
		groups := small/100 | small%100<<16
		tens := groups * 103 >> 10 & 0x000f_000f
		digits := tens | (groups-10*tens)<<8
		zeroBits := bits.TrailingZeros32(digits|1<<24) & 24
		binary.LittleEndian.PutUint32(b[:], digits>>zeroBits+'0'*0x01010101)
		return 4 - zeroBits>>3
	}
	if uint64(value) >= 1e8 {
		return len(strconv.AppendInt(b[:0], value, 10))
	}
	digits := splitDigits(uint64(value))
	zeroBits := uint(bits.TrailingZeros64(digits|1<<56)) & 56
	binary.LittleEndian.PutUint64(b[:], digits>>zeroBits+'0'*eachByte)
	return int(8 - zeroBits/8)
}

// AppendInt appends an integer.
func AppendInt(buffer []byte, value int64) []byte {
	buffer, spare := reserveNumber(buffer)
	return buffer[:len(buffer)+spare.PutInt(value)]
}

// AppendNumber appends what PutNumber stores.
func AppendNumber(buffer []byte, number float64) []byte {
	buffer, spare := reserveNumber(buffer)
	return buffer[:len(buffer)+spare.PutNumber(number)]
}

func reserveNumber(buffer []byte) ([]byte, *NumberBuffer) {
	buffer = slices.Grow(buffer, len(NumberBuffer{}))
	return buffer, (*NumberBuffer)(buffer[len(buffer):cap(buffer)])
}

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16}

// PutNumber stores a finite number in the shortest form that parses to the same value.
func (b *NumberBuffer) PutNumber(number float64) (length int) {
	if !(1 <= number && number < 1<<26) {
		return copy(b[:], schema.AppendJSONNumber(b[:0], number))
	}
	length = b.PutInt(int64(number))
	// fraction and halfSpacing, half the distance to the next float64, are in units of 2^-64.
	exponent := math.Float64bits(number)>>52 - 1023
	fraction, halfSpacing := math.Float64bits(number)<<(12+exponent), uint64(1)<<(11+exponent)
	if fraction == 0 {
		return length
	}
	// Decimals with digitCount digits are further apart than float64 values, so at most one of them
	// parses to number. If none does, the nearest with one more digit does.
	digitCount := int(52-exponent) * 1233 >> 12 // 1233/4096 approximates log10(2).
	decimal, remainder := bits.Mul64(fraction, powersOfTen[digitCount])
	if min(remainder, -remainder) >= halfSpacing*powersOfTen[digitCount] {
		digitCount++
		decimal, remainder = bits.Mul64(fraction, powersOfTen[digitCount])
	}
	_, carry := bits.Add64(remainder, 1<<63-1, decimal%2) // Rounds half to even.
	decimal += carry
	b[length] = '.'
	length = b.putLastDigits(length+1, splitDigits(decimal/1e8), digitCount-8)
	length = b.putLastDigits(length, splitDigits(decimal%1e8), 8)
	for b[length-1] == '0' {
		length--
	}
	return length
}

// AppendString appends text as a JSON string. It is fastest if text has spare capacity, which it
// reads but does not use.
func AppendString(buffer, text []byte) []byte {
	paddedLength := (len(text) + 7) &^ 7
	if paddedLength > cap(text) {
		return schema.AppendJSONString(buffer, text)
	}
	quoted, padded, allBits := append(buffer, '"'), text[:paddedLength], uint64(0)
	for offset := 0; offset < paddedLength; offset += 8 {
		word := binary.LittleEndian.Uint64(padded[offset:])
		// The lowest flag marks the first byte that needs an escape.
		flags := ((word - ' '*eachByte) | (word ^ '"'*eachByte - eachByte) | (word ^ '\\'*eachByte - eachByte)) &^ word & (0x80 * eachByte)
		if bits.TrailingZeros64(flags)/8 < min(8, len(text)-offset) {
			return schema.AppendJSONString(buffer, text)
		}
		quoted, allBits = binary.LittleEndian.AppendUint64(quoted, word), allBits|word
	}
	if allBits&(0x80*eachByte) != 0 && !utf8.Valid(text) {
		return schema.AppendJSONString(buffer, text)
	}
	return append(quoted[:len(buffer)+1+len(text)], '"')
}

// AppendSourceName adds name to the JSON object of a hit, unless it is empty.
func AppendSourceName(hitJSON, name []byte) []byte {
	if len(name) == 0 {
		return hitJSON
	}
	return append(AppendString(append(hitJSON[:len(hitJSON)-1], `,"source":`...), name), '}')
}
