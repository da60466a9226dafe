package audit

import (
	"slices"
	"time"
)

// cellValue is the value that a read which ended at instant shows for a cell.
type cellValue struct {
	cell, value string
	instant     time.Duration
}

// selectWriters returns those of ops that write the cell, with any value.
func (v cellValue) selectWriters(ops []*op) []*op {
	return filterOps(ops, func(candidate *op) bool {
		_, isWriter := candidate.cells[v.cell]
		return isWriter
	})
}

func (v cellValue) isWrittenBy(candidate *op) bool {
	value, isWriter := candidate.cells[v.cell]
	return isWriter && value == v.value
}

// canResult reports whether the last writer wins with this value, given that all of certain and any subset of
// possible are applied, and that stamps respect isOrdered.
func (v cellValue) canResult(possible, certain []*op, isOrdered func(first, second attempt) bool) bool {
	certain = v.selectWriters(certain)
	if v.value == "" && len(certain) == 0 {
		return true
	}
	return slices.ContainsFunc(possible, func(winner *op) bool {
		return v.isWrittenBy(winner) && !slices.ContainsFunc(certain, func(other *op) bool { return winner.precedes(other, v.instant, isOrdered) })
	})
}

func isNeverOrdered(_, _ attempt) bool { return false }
