package offheap

import "testing"

func TestTableKeepsItsRowsWhilePagesArePopulated(t *testing.T) {
	const rowCount = 3<<chunkBits + 100
	for _, initialCount := range []int{0, rowCount / 2} {
		table := NewTable(3)
		table.Grow(initialCount)
		for index := range uint32(rowCount) {
			table.Grow(int(index) + 1)
			*table.Word(index, 2) += uint64(index)
		}
		for index := range uint32(rowCount) {
			if word := *table.Word(index, 2); word != uint64(index) {
				t.Fatalf("initialCount %d: row %d holds %d, expected its index", initialCount, index, word)
			}
		}
		table.Free()
	}
}
