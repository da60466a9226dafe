package listcache

import (
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/crdt"
)

const (
	blockAlignment = 64
	maxArenaBytes  = blockAlignment << 31
	// One allocation moves at most moveFactor times its size plus minMovedBytes.
	moveFactor    = 16
	minMovedBytes = 64 << 10
)

// arena holds entries in one mapping outside the Go heap. Blocks fill [0, gapStart) and [gapEnd, end).
// The gap sweeps upwards and wraps around. It absorbs dead blocks and moves live ones below itself,
// so free space never fragments. In a full arena it is also the hand of CLOCK eviction.
type arena struct {
	capacity              int
	region                offheap.Region
	memory                []byte // The one chunk of region. The first allocation maps it.
	gapStart, gapEnd, end int
	liveBytes             int
	directory             directory // Of the live blocks.
}

func (a *arena) getEntry(offset int) *entry { return (*entry)(unsafe.Pointer(&a.memory[offset])) }

// findEntry returns nil or an entry that is valid until the next allocateEntry.
func (a *arena) findEntry(entity crdt.SeededHash) *entry {
	for offset := range a.directory.findOffsets(uint32(entity[1])) {
		candidate := a.getEntry(offset)
		prefetch.Range(candidate, typicalHeaderBytes)
		if candidate.entity == entity {
			return candidate
		}
	}
	return nil
}

func (a *arena) freeEntry(freed *entry) {
	freed.isLive = false
	a.liveBytes -= freed.sizeBytes
	a.directory.removeSlot(a.computeSlot(freed))
}

func (a *arena) computeSlot(e *entry) directorySlot {
	return newDirectorySlot(uint32(e.entity[1]), int(uintptr(unsafe.Pointer(e))-uintptr(unsafe.Pointer(&a.memory[0]))))
}

// hasCapacity leaves an eighth to dead blocks, which bounds the bytes moved for each byte allocated.
func (a *arena) hasCapacity(sizeBytes int) bool {
	return a.liveBytes+sizeBytes <= a.capacity-a.capacity/8
}

// allocateEntry adds an empty entry for an entity that has none. It returns nil if sizeBytes exceeds the capacity.
func (a *arena) allocateEntry(entity crdt.SeededHash, sizeBytes int) *entry {
	sizeBytes = (sizeBytes + blockAlignment - 1) &^ (blockAlignment - 1)
	if sizeBytes > a.capacity {
		return nil
	}
	if a.memory == nil {
		a.region = offheap.Region{ChunkBytes: a.capacity, MaxChunks: 1}
		a.region.Grow(sizeBytes)
		a.memory = a.region.Chunks[0]
	}
	added := a.getEntry(a.reserveBlock(sizeBytes))
	a.region.Grow(a.end)
	*added = entry{entity: entity, sizeBytes: sizeBytes, isLive: true}
	a.liveBytes += sizeBytes
	a.directory.addSlot(a.computeSlot(added))
	return added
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
			mustEvict := func() bool { return movableBytes <= 0 || !next.isUsed && !a.hasCapacity(sizeBytes) }
			if next.isLive && !canGrow && mustEvict() {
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
	a.gapEnd += len(block)
	if next.isLive {
		next.isUsed = false
		a.directory.removeSlot(a.computeSlot(next))
		movedBytes = copy(a.memory[a.gapStart:], block)
		a.directory.addSlot(a.computeSlot(a.getEntry(a.gapStart)))
	}
	a.gapStart += movedBytes
	return movedBytes
}

// releaseMemory leaves an arena of no capacity.
func (a *arena) releaseMemory() {
	a.region.Free()
	*a = arena{}
}
