//go:build invariants

package offheap

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The build tag "invariants" makes every use of freed memory fault. It is for tests, because each
// buffer costs system calls and a whole page. journal/race-and-invariants.md has what it covers.

const minMappedBytes = 1

// releaseMapping frees the pages and keeps the addresses, so that no later mapping makes them accessible.
func releaseMapping(mapping []byte) error {
	mapping[0] = 0 // Faults if the mapping has been released before.
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&mapping[0]), uintptr(len(mapping)), unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_FIXED)
	return err
}
