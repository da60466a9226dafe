package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// The values of Options.Counters.
const (
	CountersInitial = "initial" // A cell is the value that the counter's increments are added to.
	CountersTotal   = "total"   // A cell includes the increments so far.
)

const (
	lookupRetryTimeout  = 30 * time.Second
	lookupRetryInterval = 250 * time.Millisecond
	countersAdvice      = "pass --counters initial|total: initial adds the increments to the file's numbers, and total takes the numbers to include them"
)

type incrementsResult struct {
	counters []api.IncrementedCounter
	err      error
}

// startLookup asks which counters of rows have increments. It returns nil if no row needs that.
func (j *importJob) startLookup(ctx context.Context, rows []row) chan incrementsResult {
	ids := make([]string, 0, len(rows))
	for index := range rows {
		hasCounter := slices.ContainsFunc(rows[index].cells, func(value cell) bool { return value.fieldType == "counter" && value.kind != cellEmpty })
		needsLookup := j.options.Counters == "" || !slices.ContainsFunc(rows[index].cells, isRegisterCell)
		if id := rows[index].getID(); hasCounter && needsLookup && isValidID(id) {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	result := make(chan incrementsResult, 1)
	go func() {
		for start := time.Now(); ; concurrency.Sleep(ctx, lookupRetryInterval) {
			isRegionDown := j.options.Counters == "" && j.isRegionDown(ctx, ids)
			var answer api.IncrementsResponse
			elapsed := time.Since(j.startedAt)
			err := j.cluster.Call(ctx, http.MethodPost, "/v1/increments", &api.IncrementsRequest{Collection: j.options.Collection, IDs: ids}, &answer)
			canRetry := client.GetCode(err).IsRetryable() && time.Since(start) < lookupRetryTimeout
			hasTimedOut := time.Since(start) >= staleTimeout
			if err == nil && answer.MaxLagMS == nil {
				err = errors.New("the cluster has nodes before 0.3.0, and cannot show whether a counter has increments; finish its upgrade first")
			}
			// In a split, a total includes only the increments of its side, as the assignment of a counter does.
			acceptsStale := func() bool {
				mayMissIncrements := j.options.Counters == CountersTotal && answer.IsStale
				return mayMissIncrements && (hasTimedOut || j.isRegionDown(ctx, ids))
			}
			if err == nil && *answer.MaxLagMS > elapsed.Milliseconds() && !acceptsStale() {
				err, canRetry = j.findStaleChange(rows, answer), !hasTimedOut
				if err != nil && isRegionDown {
					err, canRetry = fmt.Errorf("%w, which is unreachable", err), false
				}
			}
			if err == nil || ctx.Err() != nil || !canRetry {
				result <- incrementsResult{answer.Counters, err}
				return
			}
		}
	}()
	return result
}

// checkCounters returns an error if a row of batch would change a counter that has increments. Such a
// value can be an initial value or a total, and the wrong reading would count the increments twice or cancel them.
func (j *importJob) checkCounters(batch rowBatch) error {
	if batch.increments == nil {
		return nil
	}
	result := <-batch.increments
	if result.err != nil && j.options.Counters == CountersTotal {
		return fmt.Errorf("find the increments of the rows that have only counters: %w", result.err)
	} else if result.err != nil {
		return fmt.Errorf("find the counters that have increments: %w; to import without that check, %s", result.err, countersAdvice)
	}
	countersByID := map[string][]api.IncrementedCounter{}
	for _, counter := range result.counters {
		countersByID[counter.ID] = append(countersByID[counter.ID], counter)
	}
	for index, input := range batch.rows {
		counters := countersByID[input.getID()]
		batch.rows[index].increments = counters
		if counters == nil || j.options.Counters == CountersTotal {
			continue
		}
		op, err := j.mapper.convertRow(input)
		for _, counter := range counters {
			if conflict := j.mapper.checkDecayedCounter(&op, counter); err == nil && conflict != nil {
				return counterConflictError{fmt.Errorf("line %d (id %.80q) %w; %s", input.line, op.ID, conflict, countersAdvice)}
			}
			if value, isInRow := op.Initial[counter.Field]; err == nil && isInRow && value != counter.Initial {
				return counterConflictError{fmt.Errorf("line %d (id %.80q) has %d for the counter %q, which has the initial value %d and increments of %d; %s",
					input.line, op.ID, value, counter.Field, counter.Initial, counter.Increments, countersAdvice)}
			}
		}
	}
	return nil
}

func isRegisterCell(value cell) bool {
	return value.field != "" && value.fieldType != "counter" && value.fieldType != "set"
}

// subtractIncrements turns the totals in op's initial values into initial values. Unlike convertToTotals, it makes no entity visible.
func (m *columnMapper) subtractIncrements(op *api.Op, counters []api.IncrementedCounter) error {
	for _, counter := range counters {
		if total, isInRow := op.Initial[counter.Field]; isInRow {
			op.Initial[counter.Field] -= counter.Increments
			if (op.Initial[counter.Field] < total) != (counter.Increments > 0) || counter.Increments == math.MaxInt64 || counter.Increments == math.MinInt64 {
				return fmt.Errorf("the counter %q has increments of %d, which subtracted from %d do not fit 64 bits", counter.Field, counter.Increments, total)
			}
		}
		if total, isInRow := op.InitialDecayed[counter.Field]; isInRow {
			value, err := m.decayValue(total, counter)
			if err != nil {
				return err
			}
			op.InitialDecayed[counter.Field] = api.DecayedValue{Value: value - counter.Decayed.Increments, At: counter.Decayed.At}
		}
	}
	return nil
}

func hasCounters(op *api.Op) bool { return len(op.Initial)+len(op.InitialDecayed) > 0 }

// convertToTotals returns op with its initial values moved to Set, whose map it reuses.
func convertToTotals(op api.Op) api.Op {
	for field, total := range op.Initial {
		putEntry(&op.Set, field, any(total))
	}
	for field, total := range op.InitialDecayed {
		putEntry(&op.Set, field, any(total))
	}
	op.Initial, op.InitialDecayed = nil, nil
	return op
}
