package listcache

import (
	"unsafe"

	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/index/offheap"
)

const (
	blockAlignment = 64
	// smallPageBytes is the prefix of an arena that has no huge pages, so that a small cache occupies little memory.
	smallPageBytes = 2 << 20
	// One allocation moves at most moveFactor times its size plus minMovedBytes.
	moveFactor    = 16
	minMovedBytes = 64 << 10
)

// arena holds entries in one mapping outside the Go heap. Blocks fill [0, gapStart) and [gapEnd, end).
// The gap sweeps upwards and wraps around. It absorbs dead blocks and moves live ones below itself,
// so free space never fragments. In a full arena it is also the hand of CLOCK eviction.
type arena struct {
	capacity              int
	memory                []byte // Mapped by the first allocation.
	gapStart, gapEnd, end int
	liveBytes             int
	offsets               map[crdt.SeededHash]int // Of the live blocks.
}

func (a *arena) getEntry(offset int) *entry { return (*entry)(unsafe.Pointer(&a.memory[offset])) }

// findEntry returns nil or an entry that is valid until the next allocateEntry.
func (a *arena) findEntry(entity crdt.SeededHash) *entry {
	if offset, found := a.offsets[entity]; found {
		return a.getEntry(offset)
	}
	return nil
}

func (a *arena) freeEntry(freed *entry) {
	freed.isLive = false
	a.liveBytes -= freed.sizeBytes
	delete(a.offsets, freed.entity)
}

// hasRoom leaves an eighth to dead blocks, which bounds the bytes moved for each byte allocated.
func (a *arena) hasRoom(sizeBytes int) bool { return a.liveBytes+sizeBytes <= a.capacity-a.capacity/8 }

// allocateEntry adds an empty entry for an entity that has none. It returns nil if sizeBytes exceeds the capacity.
func (a *arena) allocateEntry(entity crdt.SeededHash, sizeBytes int) *entry {
	if sizeBytes = (sizeBytes + blockAlignment - 1) &^ (blockAlignment - 1); sizeBytes > a.capacity {
		return nil
	}
	if a.memory == nil {
		a.memory, a.offsets = offheap.Map(a.capacity, false), map[crdt.SeededHash]int{}
		offheap.AdviseHugePages(a.memory[min(smallPageBytes, a.capacity):])
	}
	offset := a.reserveBlock(sizeBytes)
	a.offsets[entity], a.liveBytes = offset, a.liveBytes+sizeBytes
	*a.getEntry(offset) = entry{entity: entity, sizeBytes: sizeBytes, isLive: true}
	return a.getEntry(offset)
}

func (a *arena) reserveBlock(sizeBytes int) (offset int) {
	for movableBytes := moveFactor*sizeBytes + minMovedBytes; a.gapEnd-a.gapStart < sizeBytes; {
		canGrow, isDense := a.end+sizeBytes <= a.capacity, a.end-a.liveBytes <= a.liveBytes/4
		switch {
		case canGrow && (isDense || movableBytes <= 0):
			a.end += sizeBytes
			return a.end - sizeBytes
		case a.gapEnd == a.end:
			a.gapStart, a.gapEnd, a.end = 0, 0, a.gapStart
		default:
			next := a.getEntry(a.gapEnd)
			if next.isLive && !canGrow && (movableBytes <= 0 || !next.isUsed && !a.hasRoom(sizeBytes)) {
				a.freeEntry(next)
			}
			movableBytes -= a.advanceGap(next)
		}
	}
	a.gapStart += sizeBytes
	return a.gapStart - sizeBytes
}

// advanceGap passes the block at gapEnd.
func (a *arena) advanceGap(next *entry) (movedBytes int) {
	block := a.memory[a.gapEnd:][:next.sizeBytes]
	if a.gapEnd += len(block); next.isLive {
		next.isUsed, a.offsets[next.entity] = false, a.gapStart
		movedBytes = copy(a.memory[a.gapStart:], block)
	}
	a.gapStart += movedBytes
	return movedBytes
}

// releaseMemory leaves an arena of no capacity.
func (a *arena) releaseMemory() {
	if a.memory != nil {
		offheap.Unmap(a.memory)
	}
	*a = arena{}
}
