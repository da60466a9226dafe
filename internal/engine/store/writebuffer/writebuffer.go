// Package writebuffer implements the memory that holds a shard's changes between checkpoints:
// a hash table from byte-string keys to lists of operands, in large pointer-free chunks.
//
// A record and its first operand are adjacent, so updating an entity costs about two cache misses.
// Memory is never moved or reused, so a slice that a Buffer returns stays valid.
package writebuffer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"iter"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/base/radixsort"
)

// An address is a chunk index above offsetBits bits of offset. Address 0 is never allocated.
const (
	offsetBits       = 15
	maximumChunkSize = 1 << offsetBits // A larger allocation gets a chunk of its own.
	minimumChunkSize = 512
	maximumChunks    = 1 << (32 - offsetBits)

	// A record is: newest operand (4 bytes), flags (1), key length (2), key.
	recordHeaderSize = 7
	replacedFlag     = 1
	changedFlag      = 2
	// OperandHeaderSize covers what precedes the data of an operand: the next older operand (4 bytes) and the data length (4).
	OperandHeaderSize = 8
	slotSize          = 8
	// typicalRecordSize covers a record and its oldest operand.
	typicalRecordSize = 48
	// lookaheadBytes are prefetched after each allocation. The processor cannot follow the buffers of all shards.
	lookaheadBytes = 192
)

// Record refers to the entry of one key. The zero Record means none.
type Record uint32

// Operand refers to one item of a record's list. The zero Operand means none.
type Operand uint32

// Buffer maps keys of at most 65,535 bytes to lists of operands. The zero value is empty.
// It is safe for concurrent reads only.
type Buffer struct {
	slots       []uint64 // 32 bits of hash above a Record; linear probing; the length is a power of 2.
	recordCount int
	chunks      [][]byte
	openChunk   int // The index of the chunk that small allocations come from.
	openOffset  int
	chunkBytes  int
}

// SizeBytes returns the memory in use.
func (b *Buffer) SizeBytes() int { return b.chunkBytes + slotSize*len(b.slots) }

func (b *Buffer) resolveAddress(address uint32) []byte {
	return b.chunks[address>>offsetBits][address&(maximumChunkSize-1):]
}

func (b *Buffer) addChunk(size int) int { return b.adoptChunk(make([]byte, size)) }

func (b *Buffer) adoptChunk(chunk []byte) int {
	if len(b.chunks) == maximumChunks {
		panic(fmt.Sprintf("write buffer of %d bytes has reached %d chunks", b.chunkBytes, maximumChunks))
	}
	b.chunks = append(b.chunks, chunk)
	b.chunkBytes += cap(chunk)
	return len(b.chunks) - 1
}

// allocateBytes returns the address of size zeroed bytes.
func (b *Buffer) allocateBytes(size int) uint32 {
	if b.chunks == nil {
		b.addChunk(0)
	}
	if size > maximumChunkSize/4 {
		return uint32(b.addChunk(size) << offsetBits)
	}
	if b.openOffset+size > len(b.chunks[b.openChunk]) {
		b.openChunk, b.openOffset = b.addChunk(min(max(minimumChunkSize, b.chunkBytes, size), maximumChunkSize)), 0
	}
	prefetch.Range(&b.chunks[b.openChunk][b.openOffset], uintptr(size+lookaheadBytes))
	b.openOffset += size
	return uint32(b.openChunk<<offsetBits | (b.openOffset - size))
}

// findSlot returns the slot of key, or the empty slot where it belongs.
func (b *Buffer) findSlot(key []byte, hash uint32) *uint64 {
	for index := hash; ; index++ {
		slot := &b.slots[int(index)&(len(b.slots)-1)]
		if *slot == 0 || uint32(*slot>>32) == hash && bytes.Equal(b.Key(Record(*slot)), key) {
			return slot
		}
	}
}

func (b *Buffer) growSlots() {
	previous := b.slots
	b.slots = make([]uint64, max(16, 2*len(previous)))
	mask := uint64(len(b.slots) - 1)
	for _, slot := range previous {
		if slot != 0 {
			index := slot >> 32
			for b.slots[index&mask] != 0 {
				index++
			}
			b.slots[index&mask] = slot
		}
	}
}

var hashSeed = maphash.MakeSeed()

// HashKey returns the hash by which a Buffer finds key.
func HashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

// PrefetchSlot starts loading the slot of the key with the given hash.
func (b *Buffer) PrefetchSlot(hash uint32) {
	if b.recordCount > 0 {
		prefetch.Line(&b.slots[int(hash)&(len(b.slots)-1)])
	}
}

// PrefetchRecord reads that slot, and starts loading the key's record and its oldest operand.
func (b *Buffer) PrefetchRecord(hash uint32) {
	for index := hash; b.recordCount > 0; index++ {
		slot := b.slots[int(index)&(len(b.slots)-1)]
		if slot == 0 {
			return
		} else if uint32(slot>>32) == hash {
			prefetch.Range(&b.resolveAddress(uint32(slot))[0], typicalRecordSize)
			return
		}
	}
}

// Find returns the record of key, or 0.
func (b *Buffer) Find(key []byte) Record {
	if b.recordCount == 0 {
		return 0
	}
	return Record(*b.findSlot(key, HashKey(key)))
}

// Insert returns the record of key, which it creates with no operands if there is none.
func (b *Buffer) Insert(key []byte) Record { return b.InsertHashed(key, HashKey(key)) }

// InsertHashed is Insert for a key whose HashKey is known.
func (b *Buffer) InsertHashed(key []byte, hash uint32) Record {
	if 4*b.recordCount >= 3*len(b.slots) {
		b.growSlots()
	}
	slot := b.findSlot(key, hash)
	if *slot == 0 {
		address := b.allocateBytes(recordHeaderSize + len(key))
		data := b.resolveAddress(address)
		binary.LittleEndian.PutUint16(data[5:], uint16(len(key)))
		copy(data[recordHeaderSize:], key)
		*slot = uint64(hash)<<32 | uint64(address)
		b.recordCount++
	}
	return Record(*slot)
}

// Key returns the key of record.
func (b *Buffer) Key(record Record) []byte {
	data := b.resolveAddress(uint32(record))
	return data[recordHeaderSize:][:binary.LittleEndian.Uint16(data[5:])]
}

// Replace drops the operands of record and marks it as replacing all older state of its key.
func (b *Buffer) Replace(record Record) {
	data := b.resolveAddress(uint32(record))
	binary.LittleEndian.PutUint32(data, 0)
	data[4] = replacedFlag | changedFlag
}

// IsReplaced reports whether Replace has been called for record, which may be 0.
func (b *Buffer) IsReplaced(record Record) bool {
	return record != 0 && b.resolveAddress(uint32(record))[4]&replacedFlag != 0
}

// TakeChangeMark reports whether Replace or AddOperand has been called for record since the previous call.
func (b *Buffer) TakeChangeMark(record Record) bool {
	flags := &b.resolveAddress(uint32(record))[4]
	isChanged := *flags&changedFlag != 0
	*flags &^= changedFlag
	return isChanged
}

// AddOperand makes a new operand the newest of record, and returns its size zeroed bytes.
func (b *Buffer) AddOperand(record Record, size int) []byte {
	return b.linkOperand(record, b.allocateBytes(OperandHeaderSize+size), size)
}

// AdoptOperand is AddOperand for the data that follows the first OperandHeaderSize bytes of memory, which the buffer keeps.
func (b *Buffer) AdoptOperand(record Record, memory []byte) {
	b.linkOperand(record, uint32(b.adoptChunk(memory)<<offsetBits), len(memory)-OperandHeaderSize)
}

func (b *Buffer) linkOperand(record Record, address uint32, size int) []byte {
	data := b.resolveAddress(address)
	binary.LittleEndian.PutUint32(data, uint32(b.Newest(record)))
	binary.LittleEndian.PutUint32(data[4:], uint32(size))
	header := b.resolveAddress(uint32(record))
	binary.LittleEndian.PutUint32(header, address)
	header[4] |= changedFlag
	return data[OperandHeaderSize:][:size:size]
}

// Newest returns the newest operand of record, which may be 0.
func (b *Buffer) Newest(record Record) Operand {
	if record == 0 {
		return 0
	}
	return Operand(binary.LittleEndian.Uint32(b.resolveAddress(uint32(record))))
}

// Operands iterates over the data of the operands of record, which may be 0, from the newest to the
// one added after end, or to the oldest if end is 0. The caller may modify the data.
func (b *Buffer) Operands(record Record, end Operand) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for operand := b.Newest(record); operand != 0 && operand != end; {
			data := b.resolveAddress(uint32(operand))
			if !yield(data[OperandHeaderSize:][:binary.LittleEndian.Uint32(data[4:])]) {
				return
			}
			operand = Operand(binary.LittleEndian.Uint32(data))
		}
	}
}

// Records iterates over the records in an unspecified order.
func (b *Buffer) Records() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, slot := range b.slots {
			if slot != 0 && !yield(Record(slot)) {
				return
			}
		}
	}
}

// SortedRecords iterates over the records in the order of their keys.
func (b *Buffer) SortedRecords() iter.Seq[Record] {
	pairs := make([]radixsort.Pair, 0, b.recordCount)
	for record := range b.Records() {
		pairs = append(pairs, radixsort.Pair{Index: uint32(record)})
	}
	b.sortRecords(new(radixsort.Sorter), pairs, 0)
	return func(yield func(Record) bool) {
		for position := range pairs {
			if !yield(b.visitRecord(pairs, position)) {
				return
			}
		}
	}
}

// visitRecord returns the record at position, and starts loading a later one.
func (b *Buffer) visitRecord(pairs []radixsort.Pair, position int) Record {
	const prefetchDistance = 8
	if position+prefetchDistance < len(pairs) {
		prefetch.Range(&b.resolveAddress(pairs[position+prefetchDistance].Index)[0], uintptr(min(b.chunkBytes/b.recordCount, lookaheadBytes)))
	}
	return Record(pairs[position].Index)
}

// sortRecords orders records whose keys are equal up to offset. A sort key is the next seven bytes and their count.
func (b *Buffer) sortRecords(sorter *radixsort.Sorter, pairs []radixsort.Pair, offset int) {
	const stepSize = 7
	for position := range pairs {
		var digits [8]byte
		digits[stepSize] = byte(copy(digits[:stepSize], b.Key(b.visitRecord(pairs, position))[offset:]))
		pairs[position].Key = binary.BigEndian.Uint64(digits[:])
	}
	sorter.Sort(pairs)
	for len(pairs) > 0 {
		var group []radixsort.Pair
		group, pairs = radixsort.CutGroup(pairs)
		if len(group) > 1 {
			b.sortRecords(sorter, group, offset+stepSize)
		}
	}
}
