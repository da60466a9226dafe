package identity

import (
	"encoding/binary"

	"github.com/feeddb/feeddb/internal/model/operation"
)

const (
	// RecordSize is the number of bytes that one identity takes in a Run.
	RecordSize = 12
	// highBits is the number of bits of Identity.High that the bucket does not imply.
	highBits = 16 + bucketShift
	// occupiedFlag distinguishes every record from an empty slot.
	occupiedFlag = 1 << 31
	// bucketOverheadBytes approximates the bookkeeping of one cached bucket.
	bucketOverheadBytes = 160
)

// record is an identity without its bucket. Three words avoid padding.
type record struct{ hashLow, hashHigh, high uint32 }

func splitIdentity(identity operation.Identity) (Bucket, record) {
	high := uint32(identity.High)&(1<<highBits-1) | occupiedFlag
	return Bucket(identity.High >> highBits), record{uint32(identity.Low), uint32(identity.Low >> 32), high}
}

func (r record) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.hashLow)|uint64(r.hashHigh)<<32)
	return binary.LittleEndian.AppendUint32(buffer, r.high&^occupiedFlag)
}

func decodeRecord(data []byte) record {
	hash := binary.LittleEndian.Uint64(data)
	return record{uint32(hash), uint32(hash >> 32), binary.LittleEndian.Uint32(data[8:]) | occupiedFlag}
}

// recordSet is a pointer-free hash set with linear probing. Records are hashes already, and they
// are stored in the slots, so a lookup touches about one cache line.
type recordSet struct {
	slots []record
	count int // Invariant: count < len(slots).
}

// reset empties the set and sizes it for expectedCount records.
func (s *recordSet) reset(expectedCount int) {
	s.count = 0
	if size := 8 + expectedCount*7/4; size <= len(s.slots) && len(s.slots) <= 2*size {
		clear(s.slots)
	} else {
		s.slots = make([]record, size+size/4)
	}
}

func (s *recordSet) sizeBytes() int64 { return int64(len(s.slots))*RecordSize + bucketOverheadBytes }

func (s *recordSet) isFull() bool { return 4*s.count >= 3*len(s.slots) }

// grow doubles the capacity and returns the increase of sizeBytes.
func (s *recordSet) grow() int64 {
	previous := s.slots
	s.slots = make([]record, 2*len(previous))
	for _, key := range previous {
		if key.high != 0 {
			*s.findSlot(key) = key
		}
	}
	return int64(len(previous)) * RecordSize
}

func (r record) computeHomeIndex(slotCount int) int {
	const multiplier = 0x9e3779b1
	return int(uint64((r.hashLow^r.high)*multiplier) * uint64(slotCount) >> 32)
}

// findSlot returns the slot that holds key, or the empty slot where it belongs.
func (s *recordSet) findSlot(key record) *record {
	for index := key.computeHomeIndex(len(s.slots)); ; {
		if slot := &s.slots[index]; slot.high == 0 || *slot == key {
			return slot
		}
		index++
		if index == len(s.slots) {
			index = 0
		}
	}
}

func (s *recordSet) contains(key record) bool { return s.findSlot(key).high != 0 }

// insert adds key to a set that is not full, and reports whether it was absent.
func (s *recordSet) insert(key record) bool {
	slot := s.findSlot(key)
	if slot.high != 0 {
		return false
	}
	*slot = key
	s.count++
	return true
}
