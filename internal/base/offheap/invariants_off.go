//go:build !invariants

package offheap

import "golang.org/x/sys/unix"

// minMappedBytes is the size from which a Buffer is worth its system calls.
const minMappedBytes = 1 << 20

func releaseMapping(mapping []byte) error { return unix.Munmap(mapping) }
