// Package offheap provides pointer-free memory that the garbage collector neither scans nor counts
// toward its heap target, and the epochs that tell when such memory can be released.
package offheap

import (
	"fmt"
	"os"
	"slices"
	"unsafe"

	"github.com/feeddb/feeddb/internal/concurrency"
	"golang.org/x/sys/unix"
)

// Map returns size zeroed bytes of anonymous memory. Like the Go allocator, it panics if there are none.
func Map(size int) []byte {
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("map %d bytes of memory: %v", size, err))
	}
	return mapping
}

// MapFile returns size zeroed bytes that are backed by an unlinked file in directory,
// so that the kernel can evict them.
func MapFile(directory string, size int) ([]byte, error) {
	file, err := os.CreateTemp(directory, "index-*")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	// Without allocated blocks, a store into the mapping would raise SIGBUS on a full disk.
	if err := allocateBlocks(file, int64(size)); err != nil {
		return nil, fmt.Errorf("allocate %d bytes in %s: %w", size, directory, err)
	}
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Unmap releases the result of Map or MapFile.
func Unmap(mapping []byte) {
	if err := unix.Munmap(mapping); err != nil {
		panic(fmt.Sprintf("unmap %d bytes of memory: %v", len(mapping), err))
	}
}

const (
	// minMappedBytes is the size from which a Buffer is worth its system calls.
	minMappedBytes      = 1 << 20
	populationStepBytes = 64 << 10
)

// Buffer is a slice of a pointer-free type. A small one is on the Go heap. The zero value is empty.
type Buffer[T any] struct {
	Items   []T
	mapping []byte
}

// NewBuffer returns a buffer of length zero values.
func NewBuffer[T any](length int) Buffer[T] {
	var item T
	size := length * int(unsafe.Sizeof(item))
	if size < minMappedBytes {
		return Buffer[T]{Items: make([]T, length)}
	}
	mapping := Map(size)
	// A page that is read before it is written faults twice, and the second fault interrupts every core of the process.
	var pacer concurrency.Pacer
	for pages := range slices.Chunk(mapping, populationStepBytes) {
		populatePages(pages)
		pacer.Advance(len(pages))
	}
	return Buffer[T]{Items: unsafe.Slice((*T)(unsafe.Pointer(&mapping[0])), length), mapping: mapping}
}

// Reserve ensures that count more items can be appended to Items within its capacity.
func (b *Buffer[T]) Reserve(count int) {
	if len(b.Items)+count <= cap(b.Items) {
		return
	}
	grown := NewBuffer[T](max(len(b.Items)+count, 2*cap(b.Items)))
	grown.Items = grown.Items[:len(b.Items)]
	Copy(grown.Items, b.Items)
	b.Free()
	*b = grown
}

// Copy copies source in small steps. One long copy cannot be preempted, so a garbage collection
// that starts meanwhile would stop all other goroutines until it ends.
func Copy[T any](destination, source []T) {
	for step := range slices.Chunk(source, 4096) {
		destination = destination[copyStep(destination, step):]
	}
}

// copyStep has a prologue, at which the goroutine can be preempted.
//
//go:noinline
func copyStep[T any](destination, source []T) int { return copy(destination, source) }

// Free empties the buffer. No slice of Items may be used afterwards.
func (b *Buffer[T]) Free() {
	if b.mapping != nil {
		Unmap(b.mapping)
	}
	*b = Buffer[T]{}
}
