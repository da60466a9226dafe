package crdt

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/model/decay"
)

var sumTableSeed = maphash.MakeSeed()

// sumTable holds a sum for each key of a weights field, in the order of insertion. It stores only hashes of the keys. Unlike a map,
// it can pass from a WeightsReader to a WeightsState without hashing them again. The zero value is empty.
type sumTable struct {
	slots   []uint32 // 0, or 1 + an index in records. Invariant: the length is a power of 2, and at least twice that of records.
	records []sumRecord
}

type sumRecord struct {
	hash uint64
	sum  decay.Sum
}

func (t *sumTable) reset() { t.slots, t.records = t.slots[:0], t.records[:0] }

func (t *sumTable) measureBytes() int { return 4*cap(t.slots) + (8+decay.SumSize)*cap(t.records) }

// reserve makes room for addedCount further keys.
func (t *sumTable) reserve(addedCount int) {
	t.records = slices.Grow(t.records, addedCount)
	count := len(t.records) + addedCount
	if 2*count <= len(t.slots) {
		return
	}
	const minSlotCount = 128
	t.slots = append(t.slots[:0], make([]uint32, max(1<<bits.Len(uint(2*count-1)), minSlotCount))...)
	for index := range t.records {
		*t.findSlot(t.records[index].hash, func(int) bool { return false }) = uint32(index + 1)
	}
}

// findSlot returns the slot of the record with hash for whose index hasKey holds, or else an empty one.
func (t *sumTable) findSlot(hash uint64, hasKey func(index int) bool) *uint32 {
	for position := hash; ; position++ {
		slot := &t.slots[position&uint64(len(t.slots)-1)]
		if *slot == 0 || t.records[*slot-1].hash == hash && hasKey(int(*slot-1)) {
			return slot
		}
	}
}

// fetchSum returns the sum of key, which it appends if it is new. hasKey tells key from another with its hash.
func (t *sumTable) fetchSum(key []byte, hasKey func(index int) bool) (sum *decay.Sum, isNew bool) {
	t.reserve(1)
	hash := maphash.Bytes(sumTableSeed, key)
	slot := t.findSlot(hash, hasKey)
	if isNew = *slot == 0; isNew {
		t.records = append(t.records, sumRecord{hash: hash})
		*slot = uint32(len(t.records))
	}
	return &t.records[*slot-1].sum, isNew
}
