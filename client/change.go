package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
)

// isChange reports whether the request changes a schema or the membership.
func (r request) isChange() bool {
	changesNodes := r.method == http.MethodPost && strings.HasPrefix(r.path, "/v1/nodes/")
	return r.method == http.MethodPut || r.method == http.MethodDelete || changesNodes
}

// pendingChange holds what the attempts of one change share.
type pendingChange struct {
	client *Client
	// id is empty if the cluster issues none. It is renewed for each attempt until unknownOutcome is set.
	id             string
	unknownOutcome error // The failure of the first attempt that may have applied.
}

// sendChange fails with api.CodeOutcomeUnknown, whatever the last response, if any attempt may have applied.
func (c *Client) sendChange(ctx context.Context, outgoing request) (response, error) {
	c.order.waitForExpiry(ctx, 0) // An abandoned write must not reach the successor of its collection.
	change, deadline := pendingChange{client: c}, time.Now().Add(c.options.RetryTimeout)
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		incoming, err := c.sendWithFailover(ctx, outgoing, change.sendAttempt)
		switch {
		case err == nil:
			return incoming, nil
		case change.shouldRepeat(GetCode(err)) && ctx.Err() == nil && time.Now().Before(deadline):
			sleepUnlessDone(ctx, rand.N(backoff))
		case change.unknownOutcome != nil:
			return response{}, change.unknownOutcome
		default:
			return incoming, err
		}
	}
}

// shouldRepeat takes the code of a failed attempt. After api.CodeTimeout, only a new id can succeed.
func (p *pendingChange) shouldRepeat(code api.Code) bool {
	if p.unknownOutcome == nil {
		return p.id != "" && code == api.CodeTimeout
	}
	return p.id != "" && code != api.CodeTimeout && code.IsRetryable()
}

func (p *pendingChange) sendAttempt(ctx context.Context, target *router, outgoing request) (response, error) {
	if p.unknownOutcome == nil {
		readiness, err := p.client.send(ctx, target, request{method: http.MethodGet, path: "/readyz", timeout: outgoing.timeout})
		if readiness.status == 0 || readiness.status >= http.StatusInternalServerError && GetCode(err) == "" {
			return response{}, err
		}
		p.id = readiness.header.Get(api.HeaderChangeID)
	} else if p.id == "" {
		return response{}, p.unknownOutcome // A resend could apply a second time.
	}
	outgoing.changeID = p.id
	incoming, err := p.client.send(ctx, target, outgoing)
	if err != nil && p.unknownOutcome == nil {
		p.recordFailure(err)
	}
	return incoming, err
}

func (p *pendingChange) recordFailure(err error) {
	switch outcome, _ := p.client.classifyRequestFailure(err); GetCode(err) {
	case api.CodeOutcomeUnknown:
		p.unknownOutcome = err
	case "", api.CodeInternal:
		if outcome == api.OutcomeUnknown {
			p.unknownOutcome = fmt.Errorf("%w: %w", api.Errorf(api.CodeOutcomeUnknown, "the change may take effect"), err)
		}
	}
}
