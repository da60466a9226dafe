package jsontree

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
)

// maxScannedMembers bounds the quadratic search for duplicate keys.
const maxScannedMembers = 32

// The scanner indexes usual texts faster than jsontext. Each function takes the offset of a
// value and returns the offset after it, or 0 to leave the whole text to jsontext: for every error,
// and for escape sequences and large objects. FuzzScannerAgreesWithTokenizer compares the two.

func (d *Document) scanText(maxDepth int) bool {
	end := d.scanValue(skipSpace(d.text, 0), maxDepth)
	return end > 0 && skipSpace(d.text, end) == len(d.text) && utf8.Valid(d.text)
}

func (d *Document) scanValue(start, remainingDepth int) (end int) {
	switch getByte(d.text, start) {
	case '{', '[':
		return d.scanContainer(start, remainingDepth)
	case '"':
		end = scanString(d.text, start)
	case 't':
		end = scanLiteral(d.text, start, "true")
	case 'f':
		end = scanLiteral(d.text, start, "false")
	case 'n':
		end = scanLiteral(d.text, start, "null")
	default:
		end = scanNumber(d.text, start)
	}
	d.addNode(start, end)
	return end
}

func (d *Document) scanContainer(start, remainingDepth int) int {
	if remainingDepth == 0 {
		return 0
	}
	text, index := d.text, len(d.nodes)
	d.addNode(start, 0)
	closer := text[start] + 2 // In ASCII, for both kinds of bracket.
	offset := skipSpace(text, start+1)
	for count := 0; getByte(text, offset) != closer; count++ {
		if count > 0 {
			if getByte(text, offset) != ',' {
				return 0
			}
			offset = skipSpace(text, offset+1)
		}
		if closer == '}' {
			offset = d.scanKey(offset, index)
			if offset == 0 || count == maxScannedMembers {
				return 0
			}
		}
		offset = d.scanValue(offset, remainingDepth-1)
		if offset == 0 {
			return 0
		}
		offset = skipSpace(text, offset)
	}
	d.nodes[index].end, d.nodes[index].next = uint32(offset+1), uint32(len(d.nodes))
	return offset + 1
}

// scanKey returns the offset of the member's value.
func (d *Document) scanKey(start, objectIndex int) int {
	text := d.text
	if getByte(text, start) != '"' {
		return 0
	}
	end := scanString(text, start)
	colon := skipSpace(text, end)
	if end == 0 || getByte(text, colon) != ':' {
		return 0
	}
	for index := objectIndex + 1; index < len(d.nodes); index = int(d.nodes[index+1].next) {
		if key := &d.nodes[index]; text[key.start+1] == text[start+1] && string(text[key.start:key.end]) == string(text[start:end]) {
			return 0
		}
	}
	d.addNode(start, end)
	return skipSpace(text, colon+1)
}

// scanString looks for a quote, a backslash or a control character, eight bytes at a time.
func scanString(text []byte, start int) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	offset := start + 1
	for ; offset+8 <= len(text); offset += 8 {
		word := binary.LittleEndian.Uint64(text[offset:])
		// The lowest set bit marks the first such byte. Higher ones may come from borrows.
		if marks := (((word ^ ones*'"') - ones) | ((word ^ ones*'\\') - ones) | (word - ones*' ')) &^ word & highBits; marks != 0 {
			offset += bits.TrailingZeros64(marks) / 8
			break
		}
	}
	for ; offset < len(text) && text[offset] >= ' ' && text[offset] != '\\'; offset++ {
		if text[offset] == '"' {
			return offset + 1
		}
	}
	return 0
}

func scanLiteral(text []byte, start int, literal string) int {
	if end := start + len(literal); end <= len(text) && string(text[start:end]) == literal {
		return end
	}
	return 0
}

func scanNumber(text []byte, offset int) int {
	if getByte(text, offset) == '-' {
		offset++
	}
	if getByte(text, offset) == '0' {
		offset++
	} else {
		offset = scanDigits(text, offset)
		if offset == 0 {
			return 0
		}
	}
	if getByte(text, offset) == '.' {
		offset = scanDigits(text, offset+1)
		if offset == 0 {
			return 0
		}
	}
	if letter := getByte(text, offset); letter != 'e' && letter != 'E' {
		return offset
	}
	if sign := getByte(text, offset+1); sign == '+' || sign == '-' {
		offset++
	}
	return scanDigits(text, offset+1)
}

func scanDigits(text []byte, start int) (end int) {
	for offset := start; getByte(text, offset)-'0' <= 9; offset++ {
		end = offset + 1
	}
	return end
}

func skipSpace(text []byte, offset int) int {
	const spaces uint64 = 1<<' ' | 1<<'\t' | 1<<'\r' | 1<<'\n'
	for offset < len(text) && text[offset] <= ' ' && spaces>>text[offset]&1 != 0 {
		offset++
	}
	return offset
}

// getByte returns 0 at the end of text.
func getByte(text []byte, offset int) byte {
	if uint(offset) < uint(len(text)) {
		return text[offset]
	}
	return 0
}
