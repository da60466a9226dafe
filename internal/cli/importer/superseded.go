package importer

import (
	"cmp"
	"context"
	"fmt"
	"strings"
)

// counterConflictError is the error for a row that would change a counter with increments.
type counterConflictError struct{ error }

// lastCounterCells holds, by id and field, the cell of the last valid row for each counter that has increments.
type lastCounterCells map[[2]string]cell

// writeAfterConflict continues an import whose first pending batch has conflict. A later row may supersede the
// conflicting value, so it reads the rest of the file, and checks only the last value of each counter.
func (j *importJob) writeAfterConflict(ctx context.Context, file *source, pending []rowBatch, readError error, workers *rowWorkers, conflict error) error {
	lastCells := lastCounterCells{}
	spool, err := createRowSpool()
	if err == nil {
		defer spool.Close()
	}
	for err == nil && (len(pending) > 0 || readError == nil) {
		var rows []row
		if len(pending) > 0 {
			rows, pending = pending[0].rows, pending[1:]
		} else {
			rows, readError = file.readBatch()
		}
		if err = cmp.Or(ctx.Err(), j.mapper.bindRows(rows)); err == nil {
			err = cmp.Or(j.recordLastCells(ctx, lastCells, rows), spool.writeBatch(rows))
		}
	}
	if err = cmp.Or(err, ignoreEOF(readError)); err != nil {
		return fmt.Errorf("%w (the search for a later row of that id failed: %v)", conflict, err)
	}
	for ctx.Err() == nil {
		rows, err := spool.readBatch()
		if err = cmp.Or(err, j.mapper.bindRows(rows)); err != nil {
			return ignoreEOF(err)
		}
		for _, input := range rows {
			j.mapper.visitCounterCells(input, func(key [2]string, value *cell) { *value = cmp.Or(lastCells[key], *value) })
		}
		if err := j.writeBatch(ctx, rowBatch{rows, j.startLookup(ctx, rows)}, workers); err != nil {
			return err
		}
	}
	return nil
}

func (j *importJob) recordLastCells(ctx context.Context, lastCells lastCounterCells, rows []row) error {
	lookup := j.startLookup(ctx, rows)
	if lookup == nil {
		return nil
	}
	result, isIncremented := <-lookup, map[[2]string]bool{}
	for _, counter := range result.counters {
		isIncremented[[2]string{counter.ID, counter.Field}] = true
	}
	for _, input := range rows {
		j.mapper.visitCounterCells(input, func(key [2]string, value *cell) {
			// An entry must follow later rows even if the increments have since returned to 0.
			if _, exists := lastCells[key]; exists || isIncremented[key] {
				key[0], value.text, value.column = strings.Clone(key[0]), strings.Clone(value.text), strings.Clone(value.column) // They are parts of a line.
				lastCells[key] = *value
			}
		})
	}
	return result.err
}

// visitCounterCells passes each cell that assigns a counter, with its id and field, unless the row is invalid.
func (m *columnMapper) visitCounterCells(input row, visit func(key [2]string, value *cell)) {
	op, err := m.convertRow(input)
	for index := range input.cells {
		value := &input.cells[index]
		if err != nil || value.fieldType != "counter" || value.isID {
			continue
		}
		_, isInteger := op.Initial[value.field]
		if _, isDecayed := op.InitialDecayed[value.field]; isInteger || isDecayed {
			visit([2]string{op.ID, value.field}, value)
		}
	}
}
