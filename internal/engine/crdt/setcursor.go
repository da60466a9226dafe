package crdt

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// maxShortElementSize bounds an element with a header of 1 byte: a stamp, its window and a value of 15 bytes.
const maxShortElementSize = 1 + 16 + binary.MaxVarintLen64 + 15

// SetCursor iterates over a Set.
type SetCursor struct {
	Element // The current element. It aliases the Set.
	unread  []byte
	err     error
}

// NewCursor returns a cursor positioned before the first element.
func (s Set) NewCursor() SetCursor { return SetCursor{unread: s} }

// Next advances to the next element. It returns false at the end and after an error.
func (c *SetCursor) Next() bool {
	if len(c.unread) == 0 {
		return false
	}
	header, start, end := c.Stamp.decodeElement(c.unread)
	if end == 0 {
		return c.stopWithError("is truncated")
	}
	value := c.unread[start:end:end]
	fingerprint := fingerprintKey(value)
	mayBeOutOfOrder := fingerprint <= c.Fingerprint && c.Value != nil
	if mayBeOutOfOrder && (fingerprint < c.Fingerprint || !canFollow(value, c.Value)) {
		return c.stopWithError("is out of order")
	}
	c.Fingerprint, c.Value, c.Removed, c.unread = fingerprint, value, header&1 != 0, c.unread[end:]
	return true
}

// canFollow reports whether value may come after previous, which has the same fingerprint.
func canFollow(value, previous []byte) bool {
	order := bytes.Compare(extractKey(value), extractKey(previous))
	return order > 0 || order == 0 && isHidden(value)
}

// CountUnreadBytes returns the size of the part of the Set that follows Value.
func (c *SetCursor) CountUnreadBytes() int { return len(c.unread) }

// Err returns the decoding error that ended the iteration, if any.
func (c *SetCursor) Err() error { return c.err }

func (c *SetCursor) stopWithError(problem string) bool {
	c.unread, c.err = nil, fmt.Errorf("%w: the set element %d bytes before the end %s", codec.ErrMalformed, len(c.unread), problem)
	return false
}

func newTruncatedError(unread Set) error {
	return fmt.Errorf("%w: the set element %d bytes before the end is truncated", codec.ErrMalformed, len(unread))
}

// decodeElement replaces the previous stamp with that of the element at the start of data, whose
// value is data[start:end]. end is 0 if data is malformed.
func (s *Stamp) decodeElement(data []byte) (header uint64, start, end int) {
	if len(data) >= maxShortElementSize && data[0] < 0x80 { // The flags vary from element to element, so this path selects without branching.
		flags := int(data[0])
		originStart := 1 + flags&hasTimestampFlag*8
		timestamp, origin := hlc.Timestamp(binary.LittleEndian.Uint64(data[1:])), stream.Origin(binary.LittleEndian.Uint64(data[originStart:]))
		s.Timestamp ^= (s.Timestamp ^ timestamp) & -hlc.Timestamp(flags&hasTimestampFlag)
		s.Origin ^= (s.Origin ^ origin) & -stream.Origin(flags&hasOriginFlag/hasOriginFlag)
		start = originStart + flags&hasOriginFlag*(8/hasOriginFlag)
		s.Floor &^= -hlc.Timestamp(flags & hasTimestampFlag)
		if s.Timestamp&provisionalBit != 0 {
			start = s.decodeWindow(data, start)
			if start == 0 {
				return 0, 0, 0
			}
		}
		return uint64(flags >> stampFlagCount), start, start + flags>>(stampFlagCount+1)
	}
	header, start = s.decodeWithHeader(data)
	if start == 0 || header>>1 > uint64(len(data)-start) {
		return 0, 0, 0
	}
	return header, start, start + int(header>>1)
}

// measureSameStamp returns the size and the number of the adds at the start of data, up to maxCount, that have the
// previous element's stamp. Lists are mostly imported or written in batches, so this covers most elements.
func measureSameStamp(data []byte, maxCount int) (size, count int) {
	const flagMask = 1<<(stampFlagCount+1) - 1
	for ; count < maxCount && size+1 < len(data) && data[size]&flagMask == 0; count++ {
		end := size + 1 + int(data[size]>>(stampFlagCount+1))
		if data[size] >= 0x80 {
			if data[size+1]-1 >= 0x7f {
				break
			}
			end += 1 + int(data[size+1]-1)<<(7-stampFlagCount-1)
		}
		if end > len(data) {
			break
		}
		size = end
	}
	return size, count
}
