package transport

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// Pooled buffers have a capacity that is a power of two in this range.
const (
	minPooledShift = 8
	minLargeShift  = 22
	maxPooledShift = 24
)

// The pools hold pointers to first bytes, because storing a slice in a sync.Pool allocates.
var (
	bufferPools      [minLargeShift]sync.Pool
	largeBufferPools [maxPooledShift + 1]concurrency.LargePool[byte]
)

// allocateBuffer returns size bytes with arbitrary content.
func allocateBuffer(size int) []byte {
	shift := bits.Len(uint(max(size, 1<<minPooledShift) - 1))
	if shift > maxPooledShift {
		return codec.AllocateUncleared[byte](size)[:size]
	}
	var first *byte
	if shift < minLargeShift {
		first, _ = bufferPools[shift].Get().(*byte)
	} else {
		first = largeBufferPools[shift].TryGet()
	}
	if first != nil {
		return unsafe.Slice(first, 1<<shift)[:size]
	}
	return codec.AllocateUncleared[byte](1 << shift)[:size]
}

// CopyReply returns a copy of data that may be passed to Release.
func CopyReply(data []byte) []byte { return append(allocateBuffer(len(data))[:0], data...) }

// Release recycles a reply. Calling it is optional. Nothing may refer to the buffer afterwards.
func Release(buffer []byte) {
	shift := bits.TrailingZeros(uint(cap(buffer)))
	switch {
	case shift < minPooledShift || shift > maxPooledShift || cap(buffer) != 1<<shift:
	case shift >= minLargeShift:
		largeBufferPools[shift].Put(unsafe.SliceData(buffer))
	default:
		bufferPools[shift].Put(unsafe.SliceData(buffer))
	}
}
