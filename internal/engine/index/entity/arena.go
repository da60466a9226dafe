package entity

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/offheap"
)

const (
	unitBytes       = 8
	addressBits     = 36 // In units, so an arena holds up to 512 GiB.
	referenceBits   = addressBits + 9
	blobsFlag       = 1 << (referenceBits - 1)
	chunkUnitBits   = 22
	chunkBytes      = unitBytes << chunkUnitBits
	maxSmallBytes   = 1024 // A larger record is kept in a file mapping.
	smallClassCount = maxSmallBytes / unitBytes
	blockBytes      = 16 << 10 // The share of the arena that a stripe takes at a time.
)

// Reference locates a record: blobsFlag, then its size class, from 1, then its address. Zero means no record.
type Reference uint64

func newReference(class int, address uint64) Reference {
	return Reference(uint64(class)<<addressBits | address)
}

func (r Reference) class() int { return int(uint8(r >> addressBits)) }

// HasBlobs reports whether the record may refer to blobs.
func (r Reference) HasBlobs() bool { return r&blobsFlag != 0 }

// IsLarge reports whether the values of the record may exceed 1 KiB.
func (r Reference) IsLarge() bool { return r>>addressBits > smallClassCount }

// WithBlobs returns the reference for a record that refers to blobs.
func (r Reference) WithBlobs() Reference { return r | blobsFlag }

// Size returns the number of bytes that are allocated to the record.
func (r Reference) Size() int { return classBytes[r.class()] }

// classBytes holds the size classes: every multiple of unitBytes up to maxSmallBytes, then four per doubling.
var classBytes = func() (sizes [256]int) {
	for class := range sizes {
		sizes[class] = class * unitBytes
		if step := class - smallClassCount; step > 0 {
			sizes[class] = maxSmallBytes / 4 * (4 + step%4) << (step / 4)
		}
	}
	return sizes
}()

func findSizeClass(size int) int {
	if size <= maxSmallBytes {
		return (size + unitBytes - 1) / unitBytes
	}
	class := smallClassCount + 4*(bits.Len(uint(size/maxSmallBytes))-1)
	for classBytes[class] < size {
		class++
	}
	return class
}

// extent is an unused range of addresses.
type extent struct{ next, end uint64 }

func (e *extent) take(size int) (address uint64, ok bool) {
	units := uint64(size / unitBytes)
	if e.end-e.next < units {
		return 0, false
	}
	e.next += units
	return e.next - units, true
}

// arena is the address space of records.
type arena struct {
	scratchDirectory string
	parent           *arena // If not nil, it has the blobs.
	chunks           [1 << (addressBits - chunkUnitBits)]unsafe.Pointer

	mutex         sync.Mutex // Guards the fields below and stores to chunks.
	chunkCount    int
	smallMemory   offheap.Region
	smallBytes    int // The used part of smallMemory.
	largeMappings [][]byte
	small, large  extent
	freeLarge     [len(classBytes)][]Reference
}

func (a *arena) resolve(reference Reference) []byte {
	chunk := a.chunks[reference&(1<<addressBits-1)>>chunkUnitBits]
	return unsafe.Slice((*byte)(unsafe.Add(chunk, reference&(1<<chunkUnitBits-1)*unitBytes)), reference.Size())
}

// addMapping assigns addresses to a mapping whose size is a multiple of chunkBytes.
func (a *arena) addMapping(mapping []byte) extent {
	if a.chunkCount+len(mapping)/chunkBytes > len(a.chunks) {
		panic(fmt.Sprintf("the records of one collection exceed %d bytes", len(a.chunks)*chunkBytes))
	}
	start := uint64(a.chunkCount) << chunkUnitBits
	for offset := 0; offset < len(mapping); offset += chunkBytes {
		a.chunks[a.chunkCount] = unsafe.Pointer(&mapping[offset])
		a.chunkCount++
	}
	return extent{start, uint64(a.chunkCount) << chunkUnitBits}
}

func (a *arena) allocateBlock() extent {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.smallMemory.Grow(a.smallBytes + blockBytes)
	if a.small.next == a.small.end {
		a.small = a.addMapping(a.smallMemory.Chunks[a.smallBytes/chunkBytes])
	}
	a.smallBytes += blockBytes
	address, _ := a.small.take(blockBytes)
	return extent{address, a.small.next}
}

func (a *arena) allocateLarge(class int) Reference {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if free := a.freeLarge[class]; len(free) > 0 {
		a.freeLarge[class] = free[:len(free)-1]
		return free[len(free)-1]
	}
	size := classBytes[class]
	address, ok := a.large.take(size)
	if !ok {
		mapping := a.mapLarge((size + chunkBytes - 1) / chunkBytes * chunkBytes)
		a.large, a.largeMappings = a.addMapping(mapping), append(a.largeMappings, mapping)
		address, _ = a.large.take(size)
	}
	return newReference(class, address)
}

// mapLarge uses anonymous memory if the disk of the scratch directory is full:
// the write is already logged, so it has to be applied.
func (a *arena) mapLarge(size int) []byte {
	if mapping, err := offheap.MapFile(a.scratchDirectory, size); err == nil {
		return mapping
	}
	return offheap.Map(size)
}

func (a *arena) releaseLarge(reference Reference) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freeLarge[reference.class()] = append(a.freeLarge[reference.class()], reference)
}

func (a *arena) free() {
	clear(a.chunks[:a.chunkCount])
	a.smallMemory.Free()
	for _, mapping := range a.largeMappings {
		offheap.Unmap(mapping)
	}
}

// allocator is one stripe's share of the arena. The stripe's mutex guards it.
type allocator struct {
	block     extent
	freeLists [smallClassCount + 1]Reference // Linked through the first word of each free record.
	freeBytes int                            // Of the records in freeLists.
	retired   []retiredRecord                // In ascending epoch order.
}

// retiredRecord is a record that no row refers to, but that readers of its epoch may still use.
type retiredRecord struct {
	reference Reference
	epoch     offheap.Epoch
}

func (a *allocator) allocate(arena *arena, size int) Reference {
	class := findSizeClass(size)
	if class > smallClassCount {
		return arena.allocateLarge(class)
	}
	// A free record of up to twice the size is better than new memory.
	for larger := class; larger <= min(2*class, smallClassCount); larger++ {
		if reference := a.freeLists[larger]; reference != 0 {
			a.freeLists[larger] = Reference(binary.LittleEndian.Uint64(arena.resolve(reference)))
			a.freeBytes -= reference.Size()
			return reference
		}
	}
	address, ok := a.block.take(classBytes[class])
	if !ok {
		a.block = arena.allocateSmallBlock()
		address, _ = a.block.take(classBytes[class])
	}
	return newReference(class, address)
}

// reclaim erases and frees the retired records that no reader can use any more.
func (a *allocator) reclaim(arena *arena, epochs *offheap.Epochs) {
	for ; len(a.retired) > 0 && epochs.HasDrained(a.retired[0].epoch); a.retired = a.retired[1:] {
		reference := a.retired[0].reference
		clear(arena.resolve(reference))
		if class := reference.class(); class > smallClassCount {
			arena.releaseLarge(reference)
		} else {
			binary.LittleEndian.PutUint64(arena.resolve(reference), uint64(a.freeLists[class]))
			a.freeLists[class] = reference
			a.freeBytes += reference.Size()
		}
	}
}
