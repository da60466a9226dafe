package client

import (
	"context"
	"time"

	"github.com/feeddb/feeddb/api"
)

type attemptResult struct {
	incoming response
	err      error
}

func isAnswer(err error) bool { return err == nil || GetCode(err) == api.CodeEntityNotFound }

// sendWithHedge makes the first attempt of a read. If its answer is overdue, it also sends the read to another router of
// the nearest region, which it returns as hedgeTarget. The slower attempt is not cancelled, which would close its connection.
func (c *Client) sendWithHedge(ctx context.Context, target *router, outgoing request) (result attemptResult, hedgeTarget *router) {
	alternatives := c.routers.listHedgeTargets(target)
	if len(alternatives) == 0 {
		result.incoming, result.err = c.send(ctx, target, outgoing)
		return result, nil
	}
	results := make(chan attemptResult, 2)
	runAttempt := func(target *router) {
		incoming, err := c.send(ctx, target, outgoing)
		results <- attemptResult{incoming, err}
	}
	go runAttempt(target)
	select {
	case result = <-results:
		return result, nil
	case <-time.After(c.routers.balancer.PlanHedge(alternatives, outgoing.readDeadline, time.Now())):
	}
	index, isAllowed := c.routers.balancer.SelectHedge(alternatives, time.Now())
	if !isAllowed {
		return <-results, nil
	}
	hedgeTarget = c.routers.routers[index]
	go runAttempt(hedgeTarget)
	if result = <-results; !isAnswer(result.err) {
		if second := <-results; !isRouterFailure(second.err) {
			result = second
		}
	}
	return result, hedgeTarget
}

// recordRead tells the balancer how long an attempt took. One that its caller cancelled took at least that long.
func (c *Client) recordRead(ctx context.Context, target *router, outgoing request, start time.Time, err error) {
	now := time.Now()
	latency := now.Sub(start)
	isFailed := isRouterFailure(err) && ctx.Err() == nil
	isRefused := GetCode(err) == api.CodeOverloaded || GetCode(err) == api.CodeShardMissing
	if isFailed || isRefused {
		latency = outgoing.readDeadline
	}
	c.routers.balancer.RecordRead(target.index, latency, outgoing.readDeadline, now)
}
