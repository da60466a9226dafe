package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
)

// rowBatch holds the copies of the rows whose cache misses a search overlaps, and the memory of those that have become hits.
type rowBatch struct {
	rowLayout *entity.Layout
	rowScorer *ranking.Scorer
	rowCount  int
	rows      [maxBatchLength]*scoredRow // From rowCount on, nil or reusable.
	sums      [maxBatchLength]float64    // Of rows.
	rowPool   pool[scoredRow]
}

// resetRows starts a search. It takes back the rows of earlier hits.
func (b *rowBatch) resetRows(layout *entity.Layout, scorer *ranking.Scorer) {
	b.rowLayout, b.rowScorer, b.rowCount = layout, scorer, 0
	b.rowPool.reset()
	clear(b.rows[:])
}

// takeRows empties the batch, and returns its rows that can reach threshold. The caller replaces each
// element that it keeps with nil, or with a row that it no longer uses.
func (b *rowBatch) takeRows(threshold float64) []*scoredRow {
	rows := b.scoreRows(threshold)
	b.rowCount = 0
	return rows
}

// readRow copies a row to the end of the batch, and returns nil if the slot is free.
func (b *rowBatch) readRow(slot entity.Slot) *scoredRow {
	row := b.rows[b.rowCount]
	if row == nil {
		row = b.allocateRow()
	}
	row.slot, row.template = slot, nil
	if !b.rowLayout.ReadRow(slot, &row.Row) {
		return nil
	}
	return row
}

func (b *rowBatch) allocateRow() *scoredRow {
	row := b.rowPool.allocate()
	if b.rowLayout.WordCount <= len(row.wordMemory) {
		row.Words = row.wordMemory[:b.rowLayout.WordCount]
	} else {
		b.rowLayout.ResizeRow(&row.Row)
	}
	b.rows[b.rowCount] = row
	return row
}

// keepRow adds the last result of readRow to the batch. Its boost is at most maxBoost.
func (b *rowBatch) keepRow(row *scoredRow, maxBoost float64, pending checks) {
	row.boost, row.pending, b.sums[b.rowCount] = maxBoost, pending, b.rowScorer.Sum(row.Words)
	row.inexactWordCount = 0
	b.rowCount++
}

// scoreRows sets the base scores of the batch, and returns its rows that can reach threshold.
func (b *rowBatch) scoreRows(threshold float64) []*scoredRow {
	sums, count := b.sums[:b.rowCount], 0
	b.rowScorer.ReplaceWithSumTerms(sums)
	for index, sumTerm := range sums {
		row := b.rows[index]
		row.baseScore = sumTerm + b.rowScorer.ComputeTimeTerm(&row.Row)
		if row.baseScore+row.boost >= threshold {
			if count < index {
				b.rows[count], b.rows[index] = row, b.rows[count]
			}
			count++
		}
	}
	return b.rows[:count]
}
