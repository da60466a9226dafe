// Package offheap provides pointer-free memory that the garbage collector neither scans nor counts
// toward its heap target, and the epochs that tell when such memory can be released.
package offheap

import (
	"fmt"
	"os"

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
	if err := releaseMapping(mapping); err != nil {
		panic(fmt.Sprintf("unmap %d bytes of memory: %v", len(mapping), err))
	}
}
