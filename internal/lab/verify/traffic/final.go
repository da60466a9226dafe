package traffic

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const finalReadConcurrency = 4

// RecordConvergence pauses the writes until the digests of all replicas agree. No fault may be in force.
func (c *Clients) RecordConvergence(ctx context.Context) {
	c.writeGate.Lock()
	defer c.writeGate.Unlock()
	start, convergence := c.recorder.Now(), &history.Convergence{}
	err := PollUntilSuccess(ctx, c.RecoveryTimeout, func() error {
		var list api.ShardList
		if err := c.connection.Call(ctx, http.MethodGet, "/v1/shards?digest=true", &list); err != nil {
			return err
		}
		if len(list.Shards) != c.connection.ShardCount {
			return fmt.Errorf("%d shards are listed; expected %d", len(list.Shards), c.connection.ShardCount)
		}
		for _, shard := range list.Shards {
			if !shard.HasConverged() {
				return fmt.Errorf("shards %v, of which the first has the replicas %+v", list.FindDivergent(), shard.Replicas)
			}
		}
		return nil
	})
	if err != nil {
		convergence.Disagreement = err.Error()
	}
	c.recorder.Record(history.Event{Start: start, End: c.recorder.Now(), Convergence: convergence})
}

// WaitUntilHealthy waits until every router reaches every node and sees every shard current.
func (c *Clients) WaitUntilHealthy(ctx context.Context) error {
	return PollUntilSuccess(ctx, c.RecoveryTimeout, func() error {
		for _, target := range c.connection.routers {
			var status api.Status
			if err := c.connection.callRouter(ctx, target, http.MethodGet, "/v1/status", &status); err != nil {
				return err
			}
			if !status.Healthy {
				return fmt.Errorf("%s does not report a healthy cluster after %s: %+v", target.id, c.RecoveryTimeout, status.Regions)
			}
		}
		return nil
	})
}

// RecordFinalState reads every entity, group and schema through every router. The clients must have stopped.
func (c *Clients) RecordFinalState(ctx context.Context) error {
	lastWrite := c.recorder.Now()
	c.RecordConvergence(ctx)
	concurrency.Sleep(ctx, lastWrite+history.StalenessBound-c.recorder.Now()) // A current shard now has every acknowledged write.

	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(finalReadConcurrency)
	readEverywhere := func(read func(router) bool) {
		for _, target := range c.connection.routers {
			reads.Go(func() error {
				return PollUntilSuccess(ctx, c.RecoveryTimeout, func() error {
					if ctx.Err() == nil && read(target) {
						return nil
					}
					return errors.New("the final reads through " + target.id + " fail or stay degraded")
				})
			})
		}
	}
	for number := range c.entities.allocateNumber() {
		readEverywhere(func(target router) bool { return c.getEntity(ctx, target, number, longDeadlineMS, true) })
		if number%groupSize == 0 {
			readEverywhere(func(target router) bool { return c.sendQuery(ctx, target, newGroupQuery(number, longDeadlineMS), true) })
		}
	}
	for number := range c.weights.addViewers(0) {
		readEverywhere(func(target router) bool {
			return c.getWeights(ctx, target, number) && c.readWeightedPage(ctx, target, number, 3)
		})
	}
	for number := int64(0); number <= c.schemaChangeCount.Load(); number += changesPerCollection {
		readEverywhere(func(target router) bool {
			_, isKnown := c.getSchema(ctx, target, c.getSchemaCollection(number), true)
			return isKnown
		})
	}
	return reads.Wait()
}
