package client

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"github.com/feeddb/feeddb/api"
)

type attemptResult struct {
	incoming response
	err      error
}

// isAnswer reports whether the attempt has a read's result, which no other router would improve.
func (r attemptResult) isAnswer() bool {
	return (r.err == nil && !r.isBlank()) || GetCode(r.err) == api.CodeEntityNotFound
}

// isBlank reports whether the attempt has an answer with missing shards and no hits.
// A router that is cut off from the storage nodes gives those faster than any other router answers.
func (r attemptResult) isBlank() bool {
	body := r.incoming.body
	coverageIndex := bytes.LastIndex(body, []byte(`"degraded":`)) // A complete answer is not decoded twice.
	if r.err != nil || coverageIndex < 0 || bytes.HasPrefix(body[coverageIndex:], []byte(`"degraded":false`)) {
		return false
	}
	var answer struct {
		api.Coverage
		Hits []struct{} `json:"hits"`
	}
	return json.Unmarshal(body, &answer) == nil && len(answer.Hits) == 0 && len(answer.MissingShards) > 0
}

// replaces reports whether the attempt is a better result than an earlier one that is no answer.
func (r attemptResult) replaces(earlier attemptResult) bool {
	return r.err == nil || (earlier.err != nil && !isRouterFailure(r.err))
}

// sendWithHedge makes the first attempt of a read. If its answer is overdue or blank, it also sends the read to another router of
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
		if !result.isBlank() {
			return result, nil
		}
		results <- result
	case <-time.After(c.routers.balancer.PlanHedge(alternatives, outgoing.readDeadline, time.Now())):
	}
	index, isAllowed := c.routers.balancer.SelectHedge(alternatives, time.Now())
	if !isAllowed {
		return <-results, nil
	}
	hedgeTarget = c.routers.routers[index]
	go runAttempt(hedgeTarget)
	if result = <-results; !result.isAnswer() {
		if second := <-results; second.replaces(result) {
			result = second
		}
	}
	return result, hedgeTarget
}

// recordRead tells the balancer how long an attempt took. One that its caller cancelled took at least that long.
func (c *Client) recordRead(ctx context.Context, target *router, outgoing request, start time.Time, result attemptResult) {
	now, err := time.Now(), result.err
	latency := now.Sub(start)
	isFailed := isRouterFailure(err) && ctx.Err() == nil
	isRefused := GetCode(err) == api.CodeOverloaded || GetCode(err) == api.CodeShardMissing
	if isFailed || isRefused || result.isBlank() {
		latency = outgoing.readDeadline
	}
	c.routers.balancer.RecordRead(target.index, latency, outgoing.readDeadline, now)
}
