package jsontree

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
)

const (
	// declined is the offset that the functions of this file return for a text that they leave to jsontext.
	declined = -1
	// maxScannedMembers bounds the comparisons with which scanObject looks for a duplicate key.
	maxScannedMembers = 32
	eachByte          = 0x0101010101010101
)

// scanText is a faster tokenizeText for usual texts. It declines every invalid one, and those
// with escape sequences or large objects. It never explains why, so jsontext words all errors.
func (d *Document) scanText(maxDepth int) (isScanned bool) {
	if d.hasEscapes || !utf8.Valid(d.text) {
		return false
	}
	d.nodes = d.nodes[:0]
	end := d.scanValue(skipSpace(d.text, 0), maxDepth)
	return end != declined && skipSpace(d.text, end) == len(d.text)
}

// peekByte returns 0, which no token contains, at the end of text.
func peekByte(text []byte, offset int) byte {
	if uint(offset) < uint(len(text)) {
		return text[offset]
	}
	return 0
}

func skipSpace(text []byte, offset int) int {
	const spaces = 1<<' ' | 1<<'\t' | 1<<'\r' | 1<<'\n'
	for uint(offset) < uint(len(text)) && text[offset] <= ' ' && uint64(spaces)>>text[offset]&1 != 0 {
		offset++
	}
	return offset
}

// scanValue adds the nodes of the value at start, which may have depth levels of containers, and returns its end.
func (d *Document) scanValue(start, depth int) (end int) {
	index := len(d.nodes)
	d.nodes = append(d.nodes, node{start: uint32(start)})
	switch first := peekByte(d.text, start); {
	case first == '"':
		end = scanString(d.text, start)
	case first == '{' && depth > 0:
		end = d.scanObject(skipSpace(d.text, start+1), depth-1)
	case first == '[' && depth > 0:
		end = d.scanArray(skipSpace(d.text, start+1), depth-1)
	case first >= 'a':
		end = scanLiteral(d.text, start)
	default:
		end = scanNumber(d.text, start)
	}
	d.nodes[index].end, d.nodes[index].next = uint32(end), uint32(len(d.nodes))
	return end
}

func (d *Document) scanArray(offset, depth int) (end int) {
	text := d.text
	if peekByte(text, offset) == ']' {
		return offset + 1
	}
	for ; ; offset = skipSpace(text, offset+1) {
		offset = skipSpace(text, d.scanValue(offset, depth))
		if separator := peekByte(text, offset); separator == ']' {
			return offset + 1
		} else if separator != ',' {
			return declined
		}
	}
}

func (d *Document) scanObject(offset, depth int) (end int) {
	text, firstKey, keyHashes := d.text, uint32(len(d.nodes)), uint64(0)
	if peekByte(text, offset) == '}' {
		return offset + 1
	}
	for count := 0; count < maxScannedMembers && peekByte(text, offset) == '"'; count++ {
		keyEnd := scanString(text, offset)
		colon := skipSpace(text, keyEnd)
		if peekByte(text, colon) != ':' {
			return declined
		}
		keyHash := uint64(1) << ((uint(keyEnd-offset)*5 + uint(text[offset+1])*3 + uint(text[keyEnd-2])) % 64)
		if keyHashes&keyHash != 0 && d.hasKey(firstKey, text[offset:keyEnd]) {
			return declined
		}
		keyHashes |= keyHash
		d.addNode(offset, keyEnd)
		offset = skipSpace(text, d.scanValue(skipSpace(text, colon+1), depth))
		if separator := peekByte(text, offset); separator == '}' {
			return offset + 1
		} else if separator != ',' {
			return declined
		}
		offset = skipSpace(text, offset+1)
	}
	return declined
}

// hasKey reports whether a member from the node at firstKey on has the quoted key.
func (d *Document) hasKey(firstKey uint32, key []byte) bool {
	for index := firstKey; int(index) < len(d.nodes); index = d.nodes[index+1].next {
		if string(Value{d, index}.Raw()) == string(key) {
			return true
		}
	}
	return false
}

// scanString requires a text without backslashes.
func scanString(text []byte, start int) (end int) {
	offset := start + 1
	for ; offset+8 <= len(text); offset += 8 {
		word := binary.LittleEndian.Uint64(text[offset:])
		// The lowest flag marks the first quote or control character.
		if flags := ((word - ' '*eachByte) | (word ^ '"'*eachByte - eachByte)) &^ word & (0x80 * eachByte); flags != 0 {
			offset += bits.TrailingZeros64(flags) / 8
			break
		}
	}
	for ; peekByte(text, offset) >= ' '; offset++ {
		if text[offset] == '"' {
			return offset + 1
		}
	}
	return declined
}

func scanLiteral(text []byte, start int) (end int) {
	for _, literal := range [...]string{"true", "false", "null"} {
		if end = start + len(literal); end <= len(text) && string(text[start:end]) == literal {
			return end
		}
	}
	return declined
}

func scanNumber(text []byte, offset int) (end int) {
	if peekByte(text, offset) == '-' {
		offset++
	}
	if peekByte(text, offset) == '0' {
		offset++
	} else {
		offset = scanDigits(text, offset)
	}
	if peekByte(text, offset) == '.' {
		offset = scanDigits(text, offset+1)
	}
	if peekByte(text, offset)|0x20 != 'e' {
		return offset
	}
	if sign := peekByte(text, offset+1); sign == '+' || sign == '-' {
		offset++
	}
	return scanDigits(text, offset+1)
}

// scanDigits declines unless there is at least one.
func scanDigits(text []byte, start int) (end int) {
	for end = start; peekByte(text, end)-'0' <= 9; {
		end++
	}
	if end == start {
		return declined
	}
	return end
}
