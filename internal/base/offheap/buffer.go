package offheap

import "unsafe"

// Buffer is a slice of a pointer-free type. A small one is on the Go heap. The zero value is empty.
type Buffer[T any] struct {
	Items   []T
	mapping []byte
}

// NewBuffer returns a buffer of length zero values.
func NewBuffer[T any](length int) Buffer[T] { return newBuffer[T](length, false) }

// NewHugeBuffer is NewBuffer for memory that searches read at random. A large one has huge pages whatever ReportSearches says.
func NewHugeBuffer[T any](length int) Buffer[T] {
	var item T
	return newBuffer[T](length, length*int(unsafe.Sizeof(item)) >= 2*hugePageBytes)
}

func newBuffer[T any](length int, requiresHugePages bool) Buffer[T] {
	var item T
	size := length * int(unsafe.Sizeof(item))
	if size < minMappedBytes {
		return Buffer[T]{Items: make([]T, length)}
	}
	mapping := mapPopulated(size, requiresHugePages)
	return Buffer[T]{Items: unsafe.Slice((*T)(unsafe.Pointer(&mapping[0])), length), mapping: mapping}
}

// Reserve ensures that count more items can be appended to Items within its capacity.
func (b *Buffer[T]) Reserve(count int) {
	if len(b.Items)+count <= cap(b.Items) {
		return
	}
	grown := NewBuffer[T](max(len(b.Items)+count, 2*cap(b.Items)))
	grown.Items = grown.Items[:len(b.Items)]
	copy(grown.Items, b.Items)
	b.Free()
	*b = grown
}

// Free empties the buffer. No slice of Items may be used afterwards.
func (b *Buffer[T]) Free() {
	if b.mapping != nil {
		Unmap(b.mapping)
	}
	*b = Buffer[T]{}
}
