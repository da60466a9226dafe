package offheap

import (
	"fmt"
	"unsafe"
)

const (
	chunkBits = 18 // One word of every row of a chunk fills one 2 MiB huge page.
	// MaxRows is the capacity of a Table.
	MaxRows = 1 << 30
)

// Table is a growing array of rows of 64-bit words. Rows never move, and start as zeros.
// Grow and Free need external synchronization; Row may run concurrently with Grow.
type Table struct {
	width, stride int
	memory        Region
	chunks        [MaxRows >> chunkBits]unsafe.Pointer
}

// NewTable returns an empty table whose rows have width words.
func NewTable(width int) *Table {
	const cacheLineWords = 8
	stride := width
	if (width+1)%cacheLineWords == 0 { // One word of padding aligns the rows with cache lines.
		stride++
	}
	return &Table{width: width, stride: stride, memory: Region{ChunkBytes: 8 * stride << chunkBits, MaxChunks: MaxRows >> chunkBits}}
}

// Grow makes the rows below rowCount accessible.
func (t *Table) Grow(rowCount int) {
	if rowCount > MaxRows {
		panic(fmt.Sprintf("rowCount %d exceeds the table capacity of %d", rowCount, MaxRows))
	}
	index := len(t.memory.Chunks)
	for t.memory.Grow(8 * t.stride * rowCount); index < len(t.memory.Chunks); index++ {
		t.chunks[index] = unsafe.Pointer(&t.memory.Chunks[index][0])
	}
}

// Word returns the address of one word of the row at index.
func (t *Table) Word(index uint32, column int) *uint64 {
	offset := int(index&(1<<chunkBits-1))*t.stride + column
	return (*uint64)(unsafe.Add(t.chunks[index%MaxRows>>chunkBits], 8*offset))
}

// Row returns the words of the row at index.
func (t *Table) Row(index uint32) []uint64 { return unsafe.Slice(t.Word(index, 0), t.width) }

// Width returns the number of words in a row.
func (t *Table) Width() int { return t.width }

// Free releases all rows.
func (t *Table) Free() {
	clear(t.chunks[:len(t.memory.Chunks)])
	t.memory.Free()
}
