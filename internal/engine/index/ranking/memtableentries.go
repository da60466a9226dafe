package ranking

import "github.com/feeddb/feeddb/internal/engine/index/entity"

// CountEntriesBefore returns the number of the memtable's entries whose sequence is below end.
func (m *Memtable) CountEntriesBefore(end Sequence) int {
	return min(int(m.length.Load()), int(end-m.firstSequence()))
}

// FindSlot returns the slot and the sequence of the entry at index.
func (m *Memtable) FindSlot(index int) (entity.Slot, Sequence) {
	return m.entries[index].Slot(), m.firstSequence() + Sequence(index)
}
