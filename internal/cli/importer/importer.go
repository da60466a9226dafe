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
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

// sequentialLineCount is the number of lines that are converted before any worker is used,
// so that the invalid values of a small file are reported in order.
const sequentialLineCount = 10_000

// maxPendingLookups is the number of batches that are read ahead while their lookups are in progress.
const maxPendingLookups = 4

// Options describes a file and its destination.
type Options struct {
	Collection  string
	IDColumn    string            // The default is "id".
	Renames     map[string]string // The field of each column that is named differently.
	Delimiter   rune              // 0 detects a comma, tab, semicolon or vertical bar.
	Encoding    string            // Of a file without a byte order mark. The default is UTF-8.
	Quotes      string            // QuotesEscaped, QuotesLiteral, or "" to decide by the content.
	Counters    string            // CountersInitial, CountersTotal, or "" to stop where they differ.
	Backslashes string            // BackslashesEscaped, BackslashesLiteral, or "" to refuse the TSV rows that can be either.
	Format
	Writer client.WriterOptions

	// Import requires both callbacks. Each may run concurrently with the other, but not with itself.
	OnSkippedColumn func(column string)
	OnRefusedRow    func(RefusedRow)
	// OnWarning, if set, receives the problems that ProposeSchema finds in the file.
	OnWarning func(message string)
}

// RefusedRow describes a row that is not imported. Nothing of it was written, unless its entity is deleted.
type RefusedRow struct {
	Line  int
	ID    string // Empty if the row has none.
	Cause error
}

// Result counts the rows of an import.
type Result struct {
	ImportedRows int `json:"imported_rows"`
	RefusedRows  int `json:"refused_rows"`
	// IgnoredRows have the id of a purged entity, and DeletedRows that of a deleted one. They are neither imported nor refused.
	IgnoredRows int `json:"ignored_rows"`
	DeletedRows int `json:"deleted_rows"`
	// CounterOnlyRows are imported rows with no register or set element. They make no entity visible.
	CounterOnlyRows int `json:"counter_only_rows"`
	// ExpiredRows are imported rows whose entity has no time within the collection's retention.
	ExpiredRows int `json:"expired_rows,omitzero"`
}

// open completes the options from their defaults and from the start of the file.
func (o *Options) open(input io.Reader) (*source, error) {
	o.IDColumn = cmp.Or(o.IDColumn, "id")
	if err := o.validate(); err != nil {
		return nil, err
	}
	if !slices.Contains([]string{"", QuotesEscaped, QuotesLiteral}, o.Quotes) {
		return nil, fmt.Errorf("--quotes is %q; expected escaped or literal", o.Quotes)
	}
	if !slices.Contains([]string{"", CountersInitial, CountersTotal}, o.Counters) {
		return nil, fmt.Errorf("--counters is %q; expected initial or total", o.Counters)
	}
	if !slices.Contains([]string{"", BackslashesEscaped, BackslashesLiteral}, o.Backslashes) {
		return nil, fmt.Errorf("--backslashes is %q; expected escaped or literal", o.Backslashes)
	}
	if o.Backslashes == BackslashesEscaped {
		o.Quotes = cmp.Or(o.Quotes, QuotesLiteral)
	}
	file, err := openSource(input, o)
	if err == nil {
		o.mayUseDecimalComma = file.delimiter == ';'
	}
	return file, err
}

// Import writes each row of input as one op, unless it is too large for that. A repeated import changes nothing.
// An invalid row is refused alone; any other failure ends the import with an error.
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
	if reader, isDelimited := file.rowReader.(*delimitedReader); isDelimited {
		reader.fieldNames = normalizeNames(mapper.listFields())
	}
	retention, err := loadRetentionRule(ctx, cluster, options.Collection, definition.Retention)
	if err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	job := &importJob{options: &options, cluster: cluster, mapper: mapper, retention: retention, writer: cluster.NewWriter(ctx, options.Writer), cancel: cancel, startedAt: time.Now()}
	if definition.DefaultRankProfile == "" {
		for job.rankProfile = range definition.RankProfiles {
			break
		}
	}
	err = errors.Join(job.writeRows(ctx, file), job.writer.Close())
	job.countUndatedRows(ctx)
	return job.result, cmp.Or(context.Cause(ctx), err)
}

type importJob struct {
	options     *Options
	cluster     *client.Client
	mapper      *columnMapper
	retention   retentionRule
	writer      *client.Writer
	cancel      context.CancelCauseFunc
	startedAt   time.Time
	rankProfile string // Any one, for queries of a collection that has no default.

	mutex      sync.Mutex // Guards result and undatedIDs, and serializes options.OnRefusedRow.
	result     Result
	undatedIDs []string // Of the imported rows that await countUndatedRows.
}

var (
	errNoValues     = errors.New("the row has no value for any field")
	errPurgedEntity = errors.New("the entity is purged, so the row has no effect; give it another id")
	// ErrDeletedEntity is the Cause of a row that was written to a deleted entity.
	ErrDeletedEntity = errors.New("the entity is deleted, so the row stays hidden until 'feeddb write COLLECTION ID --restore'")
)

func (j *importJob) writeRows(ctx context.Context, file *source) error {
	rows, readError := file.readBatch()
	if err := checkSampleIDs(rows, j.options, file.header); err != nil {
		return err
	}
	if err := j.mapper.bindRows(rows); err != nil {
		return err
	}
	j.mapper.observeNotations(rows)
	workers := startRowWorkers(func(input row) { j.writeRow(ctx, input) })
	defer workers.waitForRows()
	var pending []rowBatch
	for ; ctx.Err() == nil; rows, readError = file.readBatch() {
		if err := j.mapper.bindRows(rows); err != nil {
			return err
		}
		batch := rowBatch{rows: rows}
		if j.options.Counters != CountersInitial {
			batch.increments = j.startLookup(ctx, rows)
		}
		pending = append(pending, batch)
		mustAwaitOldest := func() bool { return readError != nil || len(pending) > maxPendingLookups }
		for len(pending) > 0 && (mustAwaitOldest() || pending[0].isReady()) {
			err := j.writeBatch(ctx, pending[0], workers)
			if _, isConflict := errors.AsType[counterConflictError](err); isConflict {
				return j.writeAfterConflict(ctx, file, pending, readError, workers, err)
			} else if err != nil {
				return err
			}
			pending = slices.Delete(pending, 0, 1)
		}
		if readError != nil {
			return ignoreEOF(readError)
		}
	}
	return nil
}

func (j *importJob) writeBatch(ctx context.Context, batch rowBatch, workers *rowWorkers) error {
	if err := j.checkCounters(batch); err != nil {
		return err
	}
	for _, input := range batch.rows {
		if input.line <= sequentialLineCount {
			j.writeRow(ctx, input)
		} else {
			workers.addRow(input)
		}
	}
	return nil
}

func (j *importJob) writeRow(ctx context.Context, input row) {
	op, err := j.mapper.convertRow(input)
	makesVisible, isMarkedVisible := len(op.Set)+len(op.Add)+len(op.InitialWeights) > 0, input.isMarkedVisible()
	if j.options.Counters == CountersTotal && (makesVisible || isMarkedVisible) {
		op = convertToTotals(op)
		makesVisible = makesVisible || len(op.Set) > 0
	} else if j.options.Counters == CountersTotal && err == nil {
		err = j.mapper.subtractIncrements(&op, input.increments)
	}
	line, id, isCounterOnly, expiry := input.line, op.ID, !makesVisible && !isMarkedVisible, j.retention.classifyOp(&op)
	done := func(state api.EntityState, err error) {
		j.recordWrite(ctx, line, id, isCounterOnly, expiry, state, err)
	}
	switch {
	case err != nil:
	case !makesVisible && isMarkedVisible:
		err = j.writer.AddGroupFunc(j.mapper.listVisibilityOps(op), done)
	case !makesVisible && !hasCounters(&op):
		err = errNoValues
	case hasTooManyElements(&op) || hasTooManyWeights(&op):
		err = j.writeLargeRow(ctx, op, done)
	default:
		err = j.writer.AddResultFunc(op, done)
		if err != nil && client.GetCode(err) == api.CodeLimitExceeded {
			err = j.writeLargeRow(ctx, op, done)
		}
	}
	if err != nil {
		j.reportRow(&j.result.RefusedRows, RefusedRow{line, id, err})
	}
}

// writeLargeRow sends the parts of op in one request, or else each once the previous one is acknowledged.
// If it fails, it has written nothing and does not call done.
func (j *importJob) writeLargeRow(ctx context.Context, op api.Op, done func(api.EntityState, error)) error {
	growth, err := computeGrowth(&op, j.mapper.fields, j.measureStoredValues(ctx, op.ID))
	if err = cmp.Or(checkLimits(&op, j.mapper.fields), err); err != nil {
		return err
	}
	increments := splitWeights(&op, j.mapper.fields, time.Now())
	parts := append(splitOp(op, growth), increments...)
	if canShareRequest(parts) {
		done(j.writeInOneRequest(ctx, parts))
		return nil
	}
	var state api.EntityState
	results := make(chan error, 1)
	for index, part := range parts {
		err := j.writer.AddResultFunc(part, func(partState api.EntityState, err error) {
			state = partState
			results <- err
		})
		if err == nil {
			err = <-results
		}
		if err != nil && index > 0 {
			err = describePartialWrite(err)
		}
		if err != nil {
			done(state, err)
			return nil
		}
	}
	done(state, nil)
	return nil
}

// writeInOneRequest lets a storage node admit all parts before it applies one, so that the row cannot itself bring its entity to a limit.
func (j *importJob) writeInOneRequest(ctx context.Context, parts []api.Op) (state api.EntityState, _ error) {
	_ = j.writer.Flush() // Earlier rows of the entity come first. Their callbacks report their failures.
	batch, err := j.cluster.NewBatch(ctx, parts...)
	if err != nil {
		return state, err
	}
	result, err := j.cluster.WriteBatch(ctx, batch)
	for _, hidden := range result.Hidden {
		state = hidden.Entity
	}
	if failed, isWriteError := errors.AsType[*client.WriteError](err); isWriteError && len(failed.Failures) < len(parts) {
		err = describePartialWrite(err)
	}
	return state, err
}

// describePartialWrite does not wrap err, since the result is no refusal.
func describePartialWrite(err error) error {
	return fmt.Errorf("the row is too large for one op, and is partly written: %v", err)
}

func (j *importJob) recordWrite(ctx context.Context, line int, id string, isCounterOnly bool, expiry rowExpiry, state api.EntityState, err error) {
	failure, isOpError := errors.AsType[*client.OpError](err)
	mayBeWritten := isOpError && failure.Outcome != api.OutcomeRefused
	switch cause, isAPIError := errors.AsType[*api.Error](err); {
	case isAPIError && !mayBeWritten && cause.Code.HTTPStatus() == http.StatusBadRequest:
		j.reportRow(&j.result.RefusedRows, RefusedRow{line, id, cause})
	case err != nil:
		j.cancel(fmt.Errorf("line %d: %w", line, err))
	case state == api.EntityPurged:
		j.reportRow(&j.result.IgnoredRows, RefusedRow{line, id, errPurgedEntity})
	case state == api.EntityDeleted:
		j.reportRow(&j.result.DeletedRows, RefusedRow{line, id, ErrDeletedEntity})
	default:
		j.mutex.Lock()
		defer j.mutex.Unlock()
		j.result.ImportedRows++
		if isCounterOnly {
			j.result.CounterOnlyRows++
		}
		if expiry == rowExpired {
			j.result.ExpiredRows++
		} else if expiry == rowUndated {
			if j.undatedIDs = append(j.undatedIDs, strings.Clone(id)); len(j.undatedIDs) == api.MaxLimit {
				j.countUndatedRows(ctx)
			}
		}
	}
}

// reportRow adds a row that is not imported to rowCount, which is a member of j.result.
func (j *importJob) reportRow(rowCount *int, refused RefusedRow) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	*rowCount++
	j.options.OnRefusedRow(refused)
}
