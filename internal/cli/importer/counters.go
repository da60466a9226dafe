package importer

import (
	"context"
	"fmt"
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

// startLookup asks which counters of rows have increments. It returns nil if no row has a value for a counter.
func (j *importJob) startLookup(ctx context.Context, rows []row) chan incrementsResult {
	ids := make([]string, 0, len(rows))
	for index := range rows {
		hasCounter := slices.ContainsFunc(rows[index].cells, func(value cell) bool { return value.fieldType == "counter" && value.kind != cellEmpty })
		if id := rows[index].getID(); hasCounter && isValidID(id) {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	result := make(chan incrementsResult, 1)
	go func() {
		for deadline := time.Now().Add(lookupRetryTimeout); ; concurrency.Sleep(ctx, lookupRetryInterval) {
			counters, err := j.cluster.GetIncrements(ctx, j.options.Collection, ids)
			if err == nil || ctx.Err() != nil || !client.GetCode(err).IsRetryable() || time.Now().After(deadline) {
				result <- incrementsResult{counters, err}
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
	if result.err != nil {
		return fmt.Errorf("find the counters that have increments: %w; to import without that check, %s", result.err, countersAdvice)
	}
	countersByID := map[string][]api.IncrementedCounter{}
	for _, counter := range result.counters {
		countersByID[counter.ID] = append(countersByID[counter.ID], counter)
	}
	for _, input := range batch.rows {
		counters := countersByID[input.getID()]
		if counters == nil {
			continue
		}
		op, err := j.mapper.convertRow(input)
		for _, counter := range counters {
			if conflict := j.mapper.checkDecayedCounter(&op, counter); err == nil && conflict != nil {
				return fmt.Errorf("line %d (id %.80q) %w; %s", input.line, op.ID, conflict, countersAdvice)
			}
			if value, isInRow := op.Initial[counter.Field]; err == nil && isInRow && value != counter.Initial {
				return fmt.Errorf("line %d (id %.80q) has %d for the counter %q, which has the initial value %d and increments of %d; %s",
					input.line, op.ID, value, counter.Field, counter.Initial, counter.Increments, countersAdvice)
			}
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
