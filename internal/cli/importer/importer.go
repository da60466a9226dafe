// Package importer streams CSV, TSV and JSON Lines files into a collection, and proposes schemas for them.
// Its errors name the flags of feeddb import that resolve them.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

// sequentialLineCount is the number of lines that are converted before any worker is used,
// so that the invalid values of a small file are reported in order.
const sequentialLineCount = 10_000

// Options describes a file and its destination.
type Options struct {
	Collection string
	IDColumn   string            // The default is "id".
	Renames    map[string]string // The field of each column that is named differently.
	Delimiter  rune              // 0 detects a comma, tab, semicolon or vertical bar.
	Encoding   string            // Of a file without a byte order mark. The default is UTF-8.
	Format
	Writer client.WriterOptions

	// Import requires both callbacks. Each may run concurrently with the other, but not with itself.
	OnSkippedColumn func(column string)
	OnRefusedRow    func(RefusedRow)
}

// RefusedRow describes a row of which nothing was written.
type RefusedRow struct {
	Line  int
	ID    string // Empty if the row has none.
	Cause error
}

// Result counts the rows of an import.
type Result struct {
	ImportedRows int `json:"imported_rows"`
	RefusedRows  int `json:"refused_rows"`
	// CounterOnlyRows are imported rows with no register or set element. They make no entity visible.
	CounterOnlyRows int `json:"counter_only_rows"`
}

// open completes the options from their defaults and from the start of the file.
func (o *Options) open(input io.Reader) (*source, error) {
	o.IDColumn = cmp.Or(o.IDColumn, "id")
	if err := o.validate(); err != nil {
		return nil, err
	}
	file, err := openSource(input, o)
	if err == nil {
		o.mayUseDecimalComma = file.delimiter == ';'
	}
	return file, err
}

// Import writes each row of input as one op. Counters become initial values, so a repeated import
// changes nothing. An invalid row is refused alone; any other failure ends the import with an error.
func Import(ctx context.Context, cluster *client.Client, input io.Reader, options Options) (Result, error) {
	file, err := options.open(input)
	if err != nil {
		return Result{}, err
	}
	definition, err := cluster.GetSchema(ctx, options.Collection)
	if err != nil {
		return Result{}, err
	}
	mapper, err := newColumnMapper(definition.Fields, file.header, &options)
	if err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	job := &importJob{writer: cluster.NewWriter(ctx, options.Writer), cancel: cancel, onRefusedRow: options.OnRefusedRow}
	err = errors.Join(job.writeRows(ctx, file, mapper), job.writer.Close())
	return job.result, cmp.Or(err, context.Cause(ctx))
}

type importJob struct {
	writer *client.Writer
	cancel context.CancelCauseFunc

	mutex        sync.Mutex // Guards result and serializes onRefusedRow.
	result       Result
	onRefusedRow func(RefusedRow)
}

var errNoValues = errors.New("the row has no value for any field")

func (j *importJob) writeRows(ctx context.Context, file *source, mapper *columnMapper) error {
	workers := startRowWorkers(func(input row) { j.writeRow(input, mapper) })
	defer workers.waitForRows()
	for ctx.Err() == nil {
		input, err := file.readRow()
		if err == io.EOF {
			break
		}
		if err = cmp.Or(err, mapper.bindColumns(input.cells)); err != nil {
			return err
		}
		if input.line <= sequentialLineCount {
			j.writeRow(input, mapper)
		} else {
			workers.addRow(input)
		}
	}
	return nil
}

func (j *importJob) writeRow(input row, mapper *columnMapper) {
	op, err := mapper.convertRow(input)
	line, id, isCounterOnly := input.line, op.ID, len(op.Set)+len(op.Add) == 0
	if err == nil && isCounterOnly && len(op.Initial) == 0 {
		err = errNoValues
	}
	if err == nil {
		err = j.writer.AddFunc(op, func(err error) { j.recordWrite(line, id, isCounterOnly, err) })
	}
	if err != nil {
		j.recordRefusal(RefusedRow{line, id, err})
	}
}

func (j *importJob) recordWrite(line int, id string, isCounterOnly bool, err error) {
	if cause, ok := errors.AsType[*api.Error](err); ok && cause.Code.HTTPStatus() == http.StatusBadRequest {
		j.recordRefusal(RefusedRow{line, id, cause})
		return
	}
	if err != nil {
		j.cancel(fmt.Errorf("line %d: %w", line, err))
		return
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.result.ImportedRows++
	if isCounterOnly {
		j.result.CounterOnlyRows++
	}
}

func (j *importJob) recordRefusal(refused RefusedRow) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.result.RefusedRows++
	j.onRefusedRow(refused)
}
