// Package prefetch starts loading memory into the processor's cache without waiting for it, so that
// the cache misses of consecutive calls overlap. A prefetch is not a read: any address is allowed,
// nil included, and it races with no write.
package prefetch

import "unsafe"

// Line prefetches the cache line that holds address.
func Line[T any](address *T) { prefetchLine(uintptr(unsafe.Pointer(address))) }

// Range prefetches the cache lines of the sizeBytes bytes at address, and at least one.
func Range[T any](address *T, sizeBytes uintptr) {
	start := uintptr(unsafe.Pointer(address))
	prefetchRange(start, start+sizeBytes)
}

// Value prefetches the cache lines of *address.
func Value[T any](address *T) { Range(address, unsafe.Sizeof(*address)) }

// Slice prefetches the cache lines of items.
func Slice[T any](items []T) {
	first := unsafe.SliceData(items)
	Range(first, uintptr(len(items))*unsafe.Sizeof(*first))
}
