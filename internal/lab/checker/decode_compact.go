package checker

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// maxCompactHitLength exceeds the offset of any 8-byte load before a compact hit's caption.
const maxCompactHitLength = 256

// hitWindow is the input from the start of a hit. Offsets of type uint8 need no bounds checks.
type hitWindow [maxCompactHitLength + 24]byte

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16}

// countWordDigits returns the number of leading decimal digits among 8 bytes.
func countWordDigits(word uint64) uint8 {
	word ^= 0x3030303030303030
	return uint8(bits.TrailingZeros64((word+0x7676767676767676|word)&0x8080808080808080) / 8)
}

// parseWordDigits returns the value of the first count digits among 8 bytes.
func parseWordDigits(word uint64, count uint8) uint64 {
	word = word << (64 - 8*count) & 0x0f0f0f0f0f0f0f0f
	word = word * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	word = word * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return word * (10000<<32 + 1) >> 32
}

// parseDigits returns the value of up to 16 digits at offset, and their end. The end is 0 if there is none.
func (w *hitWindow) parseDigits(offset uint8) (value uint64, end uint8) {
	word := binary.LittleEndian.Uint64(w[offset:])
	count := countWordDigits(word)
	if count == 0 {
		return 0, 0
	}
	value = parseWordDigits(word, count)
	if count < 8 {
		return value, offset + count
	}
	word = binary.LittleEndian.Uint64(w[offset+8:])
	count = countWordDigits(word)
	return value*powersOfTen[count] + parseWordDigits(word, count), offset + 8 + count
}

// parseIndex is parseDigits for the digits of an id.
func (w *hitWindow) parseIndex(offset uint8) (index uint32, end uint8) {
	value, end := w.parseDigits(offset)
	if value>>32 != 0 || end != offset+1 && w[offset] == '0' {
		return 0, 0
	}
	return uint32(value), end
}

func (w *hitWindow) hasText(offset uint8, text string) bool {
	return string(w[offset:][:len(text)]) == text
}

// parseScore returns the same value as strconv.ParseFloat for up to 19 digits with a decimal point.
func (w *hitWindow) parseScore(offset uint8) (score float64, end uint8) {
	whole, point := w.parseDigits(offset)
	if w[point] != '.' || whole == 0 {
		return 0, 0
	}
	fraction, end := w.parseDigits(point + 1)
	if end == 0 || end-offset > 20 {
		return 0, 0
	}
	divisor := powersOfTen[end-point-1]
	dividend := whole*divisor + fraction
	// The quotient has at least 63 bits, and its lowest records a remainder, so the conversion rounds correctly.
	dividendShift, divisorShift := bits.LeadingZeros64(dividend), bits.LeadingZeros64(divisor)
	dividend <<= dividendShift
	quotient, remainder := bits.Div64(dividend>>1, dividend<<63, divisor<<divisorShift)
	quotient = quotient>>1 | min(1, quotient&1|remainder)
	return float64(int64(quotient)) * math.Float64frombits(uint64(1023-62+divisorShift-dividendShift)<<52), end
}

// decodeCompactHit decodes a hit in the one spelling that feeddb emits, and returns its length. It
// returns 0 for any other input, which is left to scanner.readHit.
//
// A failed number yields offset 0, where no text but the first can match.
func decodeCompactHit(input []byte, hit *Hit) int {
	const id, shard, score, creator = `{"id":"v`, `","shard":`, `,"score":`, `,"fields":{"creator":"c`
	const views, likes, hides, caption = `","views":`, `,"likes":`, `,"hides":`, `,"caption":"`
	const source = `},"source":"`
	var w *hitWindow
	if len(input) >= len(w) {
		w = (*hitWindow)(input)
	} else {
		w = new(hitWindow)
		copy(w[:], input)
	}
	var offset uint8
	var shardNumber, viewCount, likeCount, hideCount uint64
	hit.Item, offset = w.parseIndex(uint8(len(id)))
	if !w.hasText(0, id) || !w.hasText(offset, shard) {
		return 0
	}
	shardNumber, offset = w.parseDigits(offset + uint8(len(shard)))
	if !w.hasText(offset, score) {
		return 0
	}
	hit.Score, offset = w.parseScore(offset + uint8(len(score)))
	if !w.hasText(offset, creator) {
		return 0
	}
	hit.Creator, offset = w.parseIndex(offset + uint8(len(creator)))
	if !w.hasText(offset, views) {
		return 0
	}
	viewCount, offset = w.parseDigits(offset + uint8(len(views)))
	if !w.hasText(offset, likes) {
		return 0
	}
	likeCount, offset = w.parseDigits(offset + uint8(len(likes)))
	if !w.hasText(offset, hides) {
		return 0
	}
	hideCount, offset = w.parseDigits(offset + uint8(len(hides)))
	hit.Shard, hit.Counters = int(shardNumber), workload.Counters{int64(viewCount), int64(likeCount), int64(hideCount)}
	if w.hasText(offset, "}}") {
		return int(offset) + 2
	}
	if w.hasText(offset, source) {
		name, rest, _ := bytes.Cut(input[int(offset)+len(source):], []byte(`"`))
		if !bytes.HasPrefix(rest, []byte("}")) {
			return 0
		}
		hit.Source = findSource(name)
		return len(input) - len(rest) + 1
	}
	if !w.hasText(offset, caption) {
		return 0
	}
	text, rest, _ := bytes.Cut(input[int(offset)+len(caption):], []byte(`"`))
	if !bytes.HasPrefix(rest, []byte("}}")) {
		return 0
	}
	hit.Caption = text
	return len(input) - len(rest) + 2
}
