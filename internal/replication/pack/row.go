package pack

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
)

const (
	minRowSize       = 2
	identityHashSize = 10
)

// row is one entry of a pack.
type row struct {
	template  uint32
	timestamp hlc.Timestamp
	identity  operation.Identity
}

// rowEncoder holds the values from which the next row's are encoded as differences.
type rowEncoder struct {
	timestamp    hlc.Timestamp
	identityTime int64
}

func (e *rowEncoder) appendRow(buffer []byte, next row) []byte {
	header := uint64(next.template) << 1
	if !next.identity.IsZero() {
		header |= 1
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, header), uint64(next.timestamp-e.timestamp))
	e.timestamp = next.timestamp
	if next.identity.IsZero() {
		return buffer
	}
	buffer = binary.AppendVarint(buffer, next.identity.UnixMilli()-e.identityTime)
	e.identityTime = next.identity.UnixMilli()
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(buffer, uint16(next.identity.High)), next.identity.Low)
}

// rowCursor iterates over the selected rows of a pack.
type rowCursor struct {
	row
	sequence, through uint64
	identityTime      int64
	templateCount     uint64
	unread            []byte
	err               error
}

func (p *Pack) newRowCursor() rowCursor {
	cursor := rowCursor{sequence: p.encodedAfter, through: p.Through, templateCount: uint64(p.templateCount), unread: p.rows}
	for cursor.sequence < p.After && cursor.next() {
	}
	return cursor
}

// next returns false at the end and after an error. It runs for every entry of a backlog, so it avoids codec.Reader.
func (c *rowCursor) next() bool {
	if c.sequence >= c.through {
		return false
	}
	header, headerSize := decodeUvarint(c.unread)
	if headerSize <= 0 || header>>1 >= c.templateCount {
		return c.stopWithError()
	}
	elapsed, elapsedSize := decodeUvarint(c.unread[headerSize:])
	if elapsedSize <= 0 {
		return c.stopWithError()
	}
	unread := c.unread[headerSize+elapsedSize:]
	c.template, c.timestamp, c.identity = uint32(header>>1), c.timestamp+hlc.Timestamp(elapsed), operation.Identity{}
	if header&1 != 0 {
		difference, size := binary.Varint(unread)
		if size <= 0 || len(unread) < size+identityHashSize {
			return c.stopWithError()
		}
		c.identityTime += difference
		c.identity.High = uint64(c.identityTime)<<16 | uint64(binary.LittleEndian.Uint16(unread[size:]))
		c.identity.Low, unread = binary.LittleEndian.Uint64(unread[size+2:]), unread[size+identityHashSize:]
	}
	c.unread = unread
	c.sequence++
	return true
}

// decodeUvarint is binary.Uvarint without a branch on lengths of up to 4 bytes, which vary from row to row.
func decodeUvarint(data []byte) (value uint64, size int) {
	if len(data) >= 4 {
		word := binary.LittleEndian.Uint32(data)
		if ends := ^word & 0x80808080; ends != 0 {
			word &= ends ^ (ends - 1)
			return uint64(word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21)), bits.TrailingZeros32(ends)/8 + 1
		}
	}
	return binary.Uvarint(data)
}

func (c *rowCursor) stopWithError() bool {
	c.err, c.through = fmt.Errorf("%w: the row of entry %d of a pack", codec.ErrMalformed, c.sequence+1), c.sequence
	return false
}
