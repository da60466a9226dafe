package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

const readDeadline = 5 * time.Second

// staleTimeout is how long a changed counter waits for its shard to become current. Tests shorten it.
var staleTimeout = lookupRetryTimeout

// queryEntities returns the fields of the visible entities among ids.
func (j *importJob) queryEntities(ctx context.Context, ids, fields []string) (entities map[string]api.Hit, err error) {
	entities = map[string]api.Hit{}
	for chunk := range slices.Chunk(ids, api.MaxLimit) {
		answer, err := j.queryIDs(ctx, chunk, fields, len(chunk))
		if err != nil {
			return nil, err
		}
		for _, hit := range answer.Hits {
			entities[hit.ID] = hit
		}
	}
	return entities, nil
}

// queryIDs accepts a degraded answer.
func (j *importJob) queryIDs(ctx context.Context, ids, fields []string, limit int) (*api.QueryResponse, error) {
	answer, err := j.cluster.Query(ctx, api.QueryRequest{Collection: j.options.Collection, RankProfile: j.rankProfile, IDs: ids, Fields: fields, Limit: limit, DeadlineMS: int(readDeadline.Milliseconds())})
	if _, isDegraded := errors.AsType[*client.DegradedError](err); isDegraded {
		return answer, nil
	}
	return answer, err
}

// isRegionDown reports whether the shards of ids are stale, since before the import, while a region is unreachable.
func (j *importJob) isRegionDown(ctx context.Context, ids []string) bool {
	elapsed := time.Since(j.startedAt)
	answer, err := j.queryIDs(ctx, ids, []string{}, 1)
	return err == nil && answer.MaxLagMS > elapsed.Milliseconds() && slices.Contains(answer.Reasons, api.ReasonRegionUnreachable)
}

// findStaleChange returns an error for a row that changes a counter, whose increments lookup may lack. An absent counter is 0.
func (j *importJob) findStaleChange(rows []row, lookup api.IncrementsResponse) (err error) {
	if !lookup.IsStale || j.options.Counters == CountersTotal {
		return fmt.Errorf("a shard is stale by %d ms and may lack increments of another region", *lookup.MaxLagMS)
	}
	values := map[[2]string]int64{}
	for _, counter := range lookup.UnincrementedCounters {
		values[[2]string{counter.ID, counter.Field}] = counter.Initial
	}
	isChecked := map[[2]string]bool{} // By checkCounters.
	for _, counter := range lookup.Counters {
		isChecked[[2]string{counter.ID, counter.Field}] = true
	}
	for _, input := range rows {
		j.mapper.visitCounterCells(input, func(key [2]string, value *cell) {
			if err != nil || isChecked[key] {
				return
			}
			if number, _ := j.options.parseCell("counter", *value); value.isDecayed || number != values[key] {
				err = fmt.Errorf("line %d (id %.80q) changes the counter %q, but a shard is stale and may lack increments of another region", input.line, key[0], value.field)
			}
		})
	}
	return err
}

// measureStoredValues returns the measureValue of each register of an entity. It is empty if the entity cannot be read.
func (j *importJob) measureStoredValues(ctx context.Context, id string) map[string]int {
	fields := slices.DeleteFunc(j.mapper.listFields(), func(name string) bool {
		return j.mapper.fields[name].Type == "set" || j.mapper.fields[name].Type == "weights"
	})
	sizes := map[string]int{}
	if answer, _ := j.cluster.ReadEntity(ctx, j.options.Collection, id, client.EntityOptions{Deadline: readDeadline, Fields: fields, IncludeDeleted: true}); answer != nil {
		for name, value := range answer.Fields {
			sizes[name] = measureValue(j.mapper.fields[name].Type, value)
		}
	}
	return sizes
}
