package codec

import "github.com/feeddb/feeddb/internal/base/concurrency"

// The runtime cannot preempt a copy. One of several megabytes into untouched memory takes tens of milliseconds,
// for which a garbage collection waits, and with it every goroutine that allocates. These functions copy in steps, and yield between them.
const copyStepSize = 64 << 10

// Grow is slices.Grow for a buffer that may be large.
func Grow(buffer []byte, size int) []byte {
	if size <= cap(buffer)-len(buffer) {
		return buffer
	}
	required := len(buffer) + size
	return AppendRaw(AllocateUncleared[byte](max(required, min(2*cap(buffer), required+copyStepSize), cap(buffer)+cap(buffer)/4)), buffer)
}

// AppendRaw is append for data that may be large.
func AppendRaw(buffer, data []byte) []byte {
	if len(data) > copyStepSize {
		return appendInSteps(buffer, data)
	}
	return append(buffer, data...)
}

func appendInSteps(buffer, data []byte) []byte {
	var yielder concurrency.Yielder
	for buffer = Grow(buffer, len(data)); len(data) > 0; {
		buffer, data = appendStep(buffer, data)
		yielder.Advance(copyStepSize)
	}
	return buffer
}

//go:noinline
func appendStep(buffer, data []byte) (_, rest []byte) {
	size := min(len(data), copyStepSize)
	return append(buffer, data[:size]...), data[size:]
}
