package importer

import (
	"context"
	"io"
)

// maxReadAheadBytes bounds the memory of the rows that are read after a counter conflict.
const maxReadAheadBytes = 256 << 20

// counterConflictError is the error for a row that would change a counter with increments.
type counterConflictError struct{ error }

// writeAfterConflict continues an import whose first pending batch has conflict. A later row may supersede the
// conflicting value, so it reads the rest of the file, and checks only the last value of each counter.
func (j *importJob) writeAfterConflict(ctx context.Context, file *source, pending []rowBatch, readError error, workers *rowWorkers, conflict error) error {
	for byteCount := 0; readError == nil && byteCount < maxReadAheadBytes; {
		var batch rowBatch
		batch.rows, readError = file.readBatch()
		if err := j.mapper.bindRows(batch.rows); err != nil {
			return conflict
		}
		for index := range batch.rows {
			byteCount += batch.rows[index].estimateBytes()
		}
		pending = append(pending, batch)
	}
	if readError != io.EOF || !j.mapper.replaceSupersededCounters(pending) {
		return conflict
	}
	for _, batch := range pending {
		batch.increments = j.startLookup(ctx, batch.rows)
		if err := j.writeBatch(batch, workers); err != nil {
			return err
		}
	}
	return nil
}

// replaceSupersededCounters gives each counter of a valid row the value of the last such row with its id, and reports whether any differed.
func (m *columnMapper) replaceSupersededCounters(batches []rowBatch) (hasChanged bool) {
	cellsByCounter := map[[2]string][]*cell{}
	for _, batch := range batches {
		for _, input := range batch.rows {
			op, err := m.convertRow(input)
			for index := range input.cells {
				value := &input.cells[index]
				_, isInteger := op.Initial[value.field]
				if _, isDecayed := op.InitialDecayed[value.field]; err == nil && (isInteger || isDecayed) && !value.isID {
					key := [2]string{op.ID, value.field}
					cellsByCounter[key] = append(cellsByCounter[key], value)
				}
			}
		}
	}
	for _, cells := range cellsByCounter {
		last := cells[len(cells)-1]
		for _, value := range cells {
			hasChanged, *value = hasChanged || value.text != last.text, *last
		}
	}
	return hasChanged
}
