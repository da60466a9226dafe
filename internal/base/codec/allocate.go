package codec

import (
	"strings"
	"unsafe"
)

const minUnclearedBytes = 1 << 20

// AllocateUncleared is make([]T, 0, capacity), but the spare capacity has arbitrary content.
// make clears a large slice without yielding, and takes a page fault for each page that the runtime had released.
func AllocateUncleared[T byte | uint64](capacity int) []T {
	sizeBytes := capacity * int(unsafe.Sizeof(T(0)))
	if sizeBytes < minUnclearedBytes {
		return make([]T, 0, capacity)
	}
	// A strings.Builder does not clear its memory, which at this size is page-aligned. No string outlives this call.
	var builder strings.Builder
	builder.Grow(sizeBytes)
	builder.WriteByte(0) // The address of an empty string is unspecified.
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.StringData(builder.String()))), capacity)[:0]
}
