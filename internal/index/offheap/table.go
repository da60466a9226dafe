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
	mappings      [][]byte
	chunks        [MaxRows >> chunkBits]unsafe.Pointer
}

// NewTable returns an empty table whose rows have width words.
func NewTable(width int) *Table {
	const cacheLineWords = 8
	if (width+1)%cacheLineWords == 0 { // One word of padding aligns the rows with cache lines.
		return &Table{width: width, stride: width + 1}
	}
	return &Table{width: width, stride: width}
}

// Grow makes the rows below rowCount accessible.
func (t *Table) Grow(rowCount int) {
	if rowCount > MaxRows {
		panic(fmt.Sprintf("rowCount %d exceeds the table capacity of %d", rowCount, MaxRows))
	}
	for index := len(t.mappings); index<<chunkBits < rowCount; index++ {
		// The first chunk starts with small pages, so that a small table occupies little memory.
		if index == 1 {
			AdviseHugePages(t.mappings[0])
		}
		mapping := Map(8*t.stride<<chunkBits, index > 0)
		t.mappings, t.chunks[index] = append(t.mappings, mapping), unsafe.Pointer(&mapping[0])
	}
}

// PopulateFrom calls Populate for the chunk that starts at the unused row at index, if one does.
func (t *Table) PopulateFrom(index uint32) {
	if index%(1<<chunkBits) == 0 {
		Populate(t.mappings[index>>chunkBits])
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
	for index, mapping := range t.mappings {
		t.chunks[index] = nil
		Unmap(mapping)
	}
	t.mappings = nil
}
