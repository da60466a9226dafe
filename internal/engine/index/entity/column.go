package entity

import (
	"slices"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
)

// Column holds one word for every present and future slot. Its words start as zeros.
type Column struct {
	table    *offheap.Table
	position int
}

// Word returns the address of the word of slot.
func (c Column) Word(slot Slot) *uint64 { return c.table.Word(slot, c.position) }

func (c Column) isInline() bool { return c.position == inlineColumn }

// PrefetchBesideRow prefetches the word of slot, unless Layout.PrefetchRow covers it.
func (c Column) PrefetchBesideRow(slot Slot) {
	if !c.isInline() {
		prefetch.Line(c.Word(slot))
	}
}

// AddColumn returns a new column. The first one is part of the rows, which saves a cache miss for each slot.
func (s *Store) AddColumn() Column {
	if !s.hasInlineColumn.Swap(true) {
		return Column{s.Layout().rows, inlineColumn}
	}
	return Column{table: s.addTable(1)}
}

// ReuseInlineColumn makes the next column the first one again, provided that no slot was ever used.
// No writer may use the existing columns any more.
func (s *Store) ReuseInlineColumn() {
	if s.SlotCount() == 0 {
		s.hasInlineColumn.Store(false)
	}
}

// RemoveColumn frees a column once the current readers have exited.
func (s *Store) RemoveColumn(column Column) {
	if column.isInline() {
		return
	}
	s.tablesMutex.Lock()
	defer s.tablesMutex.Unlock()
	s.tables = slices.DeleteFunc(s.tables, func(table slotTable) bool { return table.Table == column.table })
	s.Epochs.Defer(column.table.Free)
}

// slotTable has rowsPerGroup rows for every slotsPerGroup slots.
type slotTable struct {
	*offheap.Table
	slotsPerGroup, rowsPerGroup int
}

func (t slotTable) coverSlots(slotCount Slot) {
	t.Grow((int(slotCount) + t.slotsPerGroup - 1) / t.slotsPerGroup * t.rowsPerGroup)
}

// addTable returns a table that has a row for every present and future slot.
func (s *Store) addTable(width int) *offheap.Table { return s.addGroupedTable(width, 1, 1) }

// addGroupedTable returns a table that has rowsPerGroup rows for every slotsPerGroup present and future slots.
func (s *Store) addGroupedTable(width, slotsPerGroup, rowsPerGroup int) *offheap.Table {
	s.tablesMutex.Lock()
	defer s.tablesMutex.Unlock()
	table := slotTable{offheap.NewTable(width), slotsPerGroup, rowsPerGroup}
	table.coverSlots(s.SlotCount())
	s.tables = append(s.tables, table)
	return table.Table
}
