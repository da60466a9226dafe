package jsontree

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unicode/utf8"
)

const (
	// declined is the offset that the functions of this file return for a text that they leave to jsontext.
	declined = -1
	// maxScannedMembers bounds the comparisons with which isNewKey looks for a duplicate key.
	maxScannedMembers = 32
	eachByte          = 0x0101010101010101
)

// scanText is a faster tokenizeText for usual texts. It declines every invalid one, and those with escape
// sequences or large objects. It never explains why, so jsontext words all errors.
//
// It is one loop, because a call for each value cost more than scanning it. An open container's node holds the state of
// its parent until it is closed: next is the parent's index, and end the hashes of the parent's keys so far.
func (d *Document) scanText(maxDepth int) (isScanned bool) {
	if d.hasEscapes || !utf8.Valid(d.text) {
		return false
	}
	const noParent = math.MaxUint32
	text, nodes := d.text, d.nodes[:0]
	var keyHashes uint32
	parent, closer, offset := uint32(noParent), byte(0), 0
	for {
		// offset is before an element of the container at parent, or before the top-level value.
		if closer == '}' {
			if peekByte(text, offset) != '"' {
				if offset = skipSpace(text, offset); peekByte(text, offset) != '"' {
					return false
				}
			}
			keyEnd := scanString(text, offset)
			if keyEnd == declined {
				return false
			}
			keyHash := uint32(1) << ((uint(keyEnd-offset)*9 + uint(text[offset+1])*9 + uint(text[keyEnd-2])) % 32)
			if keyHashes&keyHash != 0 && !isNewKey(text, nodes, parent, text[offset:keyEnd]) {
				return false
			}
			keyHashes |= keyHash
			nodes = append(nodes, node{uint32(offset), uint32(keyEnd), uint32(len(nodes) + 1)})
			if offset = keyEnd; peekByte(text, offset) != ':' {
				if offset = skipSpace(text, offset); peekByte(text, offset) != ':' {
					return false
				}
			}
			offset++
		}
		if peekByte(text, offset) <= ' ' {
			offset = skipSpace(text, offset)
		}
		switch first, start := peekByte(text, offset), offset; {
		case first|0x20 == '{': // Or '['.
			if maxDepth--; maxDepth < 0 {
				return false
			}
			nodes = append(nodes, node{uint32(start), keyHashes, parent})
			parent, closer, keyHashes = uint32(len(nodes)-1), first+2, 0
			if offset = skipSpace(text, offset+1); peekByte(text, offset) != closer {
				continue
			}
		case first == '"':
			offset = scanString(text, start)
			nodes = append(nodes, node{uint32(start), uint32(offset), uint32(len(nodes) + 1)})
		default:
			offset = scanLiteralOrNumber(text, start)
			nodes = append(nodes, node{uint32(start), uint32(offset), uint32(len(nodes) + 1)})
		}
		// offset is after a value, or declined. Each pass closes one container.
		for ; peekByte(text, offset) != ',' || parent == noParent; offset++ {
			if offset = skipSpace(text, offset); parent == noParent {
				d.nodes = nodes
				return offset == len(text)
			}
			if separator := peekByte(text, offset); separator == ',' {
				break
			} else if separator != closer {
				return false
			}
			closed := &nodes[parent]
			parent, keyHashes, closed.next, closed.end = closed.next, closed.end, uint32(len(nodes)), uint32(offset+1)
			if maxDepth++; parent != noParent {
				closer = text[nodes[parent].start] + 2
			}
		}
		offset++
	}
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

// isNewKey reports whether the open object at index has few members, of which none has the quoted key.
func isNewKey(text []byte, nodes []node, index uint32, key []byte) bool {
	for count, keyIndex := 0, index+1; int(keyIndex) < len(nodes); count, keyIndex = count+1, nodes[keyIndex+1].next {
		if other := nodes[keyIndex]; count == maxScannedMembers || string(text[other.start:other.end]) == string(key) {
			return false
		}
	}
	return true
}

// scanString requires a text without backslashes.
func scanString(text []byte, start int) (end int) {
	offset := start + 1
	for ; uint(offset) < uint(len(text)) && len(text[offset:]) >= 8; offset += 8 {
		word := binary.LittleEndian.Uint64(text[offset:])
		// The lowest flag marks the first quote or control character: those are the bytes below '!' once a quote is a space.
		if flags := (word ^ 2*eachByte - '!'*eachByte) &^ word & (0x80 * eachByte); flags != 0 {
			position := bits.TrailingZeros64(flags) &^ 7
			if byte(word>>(position%64)) != '"' {
				return declined
			}
			return offset + position/8 + 1
		}
	}
	for ; peekByte(text, offset) >= ' '; offset++ {
		if text[offset] == '"' {
			return offset + 1
		}
	}
	return declined
}

func scanLiteralOrNumber(text []byte, start int) (end int) {
	if peekByte(text, start) < 'a' {
		return scanNumber(text, start)
	}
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
