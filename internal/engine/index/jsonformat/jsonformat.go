// Package jsonformat appends the JSON scalars of hits. Its output equals that of package schema, to
// which it leaves unusual values. The common ones take no branch that depends on their length.
package jsonformat

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
	"unicode/utf8"

	"github.com/feeddb/feeddb/internal/model/schema"
)

const eachByte = 0x0101010101010101

// splitDigits returns the 8 decimal digits of value, below 1e8, with the first in the lowest byte.
// Each step halves all groups of digits at once, and divides by multiplying with a reciprocal.
func splitDigits(value uint64) uint64 {
	groups := value/10_000 | value%10_000<<32
	hundreds := groups * 10486 >> 20 & 0x0000007f_0000007f
	groups = hundreds | (groups-100*hundreds)<<16
	tens := groups * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (groups-10*tens)<<8
}

// appendLastDigits appends the last count, from 0 to 8, of the digits that splitDigits returned.
func appendLastDigits(buffer []byte, digits uint64, count int) []byte {
	return binary.LittleEndian.AppendUint64(buffer, digits>>(uint(8*(8-count))%64)+'0'*eachByte)[:len(buffer)+count]
}

// AppendInt appends an integer.
func AppendInt(buffer []byte, value int64) []byte {
	if small := uint32(value); uint64(value) < 1e4 { // The last two steps of splitDigits.
		groups := small/100 | small%100<<16
		tens := groups * 103 >> 10 & 0x000f_000f
		digits := tens | (groups-10*tens)<<8
		zeroBits := bits.TrailingZeros32(digits|1<<24) & 24
		return binary.LittleEndian.AppendUint32(buffer, digits>>zeroBits+'0'*0x01010101)[:len(buffer)+4-zeroBits>>3]
	}
	if uint64(value) >= 1e8 {
		return strconv.AppendInt(buffer, value, 10)
	}
	digits := splitDigits(uint64(value))
	return appendLastDigits(buffer, digits, 8-bits.TrailingZeros64(digits|1<<56)/8)
}

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16}

// AppendNumber appends a finite number in the shortest form that parses to the same value.
func AppendNumber(buffer []byte, number float64) []byte {
	if !(1 <= number && number < 1<<26) {
		return schema.AppendJSONNumber(buffer, number)
	}
	buffer = AppendInt(buffer, int64(number))
	// fraction and halfSpacing, half the distance to the next float64, are in units of 2^-64.
	exponent := math.Float64bits(number)>>52 - 1023
	fraction, halfSpacing := math.Float64bits(number)<<(12+exponent), uint64(1)<<(11+exponent)
	if fraction == 0 {
		return buffer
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
	buffer = appendLastDigits(append(buffer, '.'), splitDigits(decimal/1e8), digitCount-8)
	buffer = appendLastDigits(buffer, splitDigits(decimal%1e8), 8)
	for buffer[len(buffer)-1] == '0' {
		buffer = buffer[:len(buffer)-1]
	}
	return buffer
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
