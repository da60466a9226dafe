package crdt

import (
	"encoding/binary"
	"math"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// locationBatchSize is the number of elements that are located together. Their bytes stay in the processor's first cache.
const locationBatchSize = 128

// removedFlag is the bit of an element's first byte that marks a remove.
const removedFlag = 1 << stampFlagCount

// elementLocation holds the offsets of the parts of an encoded element.
type elementLocation struct {
	stampStart, valueStart, end uint32
	flags                       uint32 // The element's first byte.
}

func (l *elementLocation) getValue(data []byte) []byte { return data[l.valueStart:l.end] }

// locateElements fills the start of locations from the first elements of data, without decoding their stamps.
// It stops before a malformed element.
func locateElements(data []byte, locations *[locationBatchSize]elementLocation) []elementLocation {
	data = data[:min(len(data), math.MaxInt32)]
	count, offset := 0, 0
	for {
		count, offset = locateTypicalElements(data, locations, count, offset)
		if count == len(locations) {
			return locations[:]
		}
		_, start, end := new(Stamp).decodeElement(data[offset:])
		if end == 0 {
			return locations[:count]
		}
		_, headerSize := binary.Uvarint(data[offset:])
		locations[count] = elementLocation{uint32(offset + headerSize), uint32(offset + start), uint32(offset + end), uint32(data[offset])}
		count, offset = count+1, offset+end
	}
}

// elementSizes holds, by the first byte of an element, the size of its stamp without a window plus the part of the value's length in that byte.
var elementSizes = func() (sizes [256]uint8) {
	for first := range sizes {
		sizes[first] = uint8(stampSizes[first%len(stampSizes)] + first&0x7f>>(stampFlagCount+1))
	}
	return sizes
}()

// locateTypicalElements continues locateElements while headers have at most 2 bytes and windows at most 3.
// Each offset depends on the previous one, so the sizes that rarely vary are added under branches, which the processor predicts.
func locateTypicalElements(data []byte, locations *[locationBatchSize]elementLocation, count, offset int) (newCount, newOffset int) {
	const maxPrefixSize = 2 + 16 + 3
	for ; uint(count) < locationBatchSize && offset+maxPrefixSize <= len(data); count++ {
		first, stampStart := int(data[offset]), offset+1
		end := stampStart + int(elementSizes[first])
		if first >= 0x80 {
			if data[stampStart] >= 0x80 {
				break
			}
			end += 1 + int(data[stampStart])<<(7-stampFlagCount-1)
			stampStart++
		}
		valueStart := stampStart + stampSizes[first%len(stampSizes)]
		if int(data[stampStart+7])>>7&first&hasTimestampFlag != 0 { // The timestamp has provisionalBit.
			switch {
			case data[valueStart] < 0x80:
				valueStart, end = valueStart+1, end+1
			case data[valueStart+1] < 0x80:
				valueStart, end = valueStart+2, end+2
			case data[valueStart+2] < 0x80:
				valueStart, end = valueStart+3, end+3
			default:
				return count, offset
			}
		}
		if end > len(data) {
			break
		}
		location := &locations[count]
		location.stampStart, location.valueStart, location.end, location.flags = uint32(stampStart), uint32(valueStart), uint32(end), uint32(first)
		offset = end
	}
	return count, offset
}

// skipElements replaces the stamp that precedes the located elements of data with that of the last one.
func (s *Stamp) skipElements(data []byte, locations []elementLocation) {
	missingFlags := uint32(hasTimestampFlag | hasOriginFlag)
	for index := len(locations) - 1; index >= 0 && missingFlags != 0; index-- {
		flags, start := locations[index].flags, int(locations[index].stampStart)
		if flags&missingFlags&hasOriginFlag != 0 {
			s.Origin = stream.Origin(binary.LittleEndian.Uint64(data[start+stampSizes[flags&hasTimestampFlag]:]))
		}
		if flags&missingFlags&hasTimestampFlag != 0 {
			s.Timestamp, s.Floor = hlc.Timestamp(binary.LittleEndian.Uint64(data[start:])), 0
			if s.Timestamp&provisionalBit != 0 {
				s.decodeWindow(data, start+stampSizes[int(flags)%len(stampSizes)])
			}
		}
		missingFlags &^= flags
	}
}

// countBelow returns the number of the located elements of data whose fingerprint is below limit.
// It is an exponential search, since that number is mostly small.
func countBelow(data []byte, locations []elementLocation, limit uint64) int {
	low, high := 0, len(locations)
	for step := 2; low < high; step *= 4 {
		probe := min(low+step, high) - 1
		if fingerprintKey(locations[probe].getValue(data)) >= limit {
			high = probe
			break
		}
		low = probe + 1
	}
	for low < high {
		if middle := (low + high) / 2; fingerprintKey(locations[middle].getValue(data)) < limit {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}
