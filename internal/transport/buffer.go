package transport

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Pooled buffers have a capacity that is a power of two in this range.
const (
	minPooledShift = 8
	maxPooledShift = 24
)

// bufferPools holds pointers to first bytes, because storing a slice in a sync.Pool allocates.
var bufferPools [maxPooledShift + 1]sync.Pool

// allocateBuffer returns size bytes with arbitrary content.
func allocateBuffer(size int) []byte {
	shift := bits.Len(uint(max(size, 1<<minPooledShift) - 1))
	if shift > maxPooledShift {
		return make([]byte, size)
	}
	if first, found := bufferPools[shift].Get().(*byte); found {
		return unsafe.Slice(first, 1<<shift)[:size]
	}
	return make([]byte, size, 1<<shift)
}

// Release recycles a reply. Calling it is optional. Nothing may refer to the buffer afterwards.
func Release(buffer []byte) {
	shift := bits.TrailingZeros(uint(cap(buffer)))
	if shift >= minPooledShift && shift <= maxPooledShift && cap(buffer) == 1<<shift {
		bufferPools[shift].Put(unsafe.SliceData(buffer))
	}
}
