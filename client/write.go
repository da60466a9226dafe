package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
)

const (
	initialBackoff = 20 * time.Millisecond
	maxBackoff     = time.Second
	// attemptLifetime exceeds the 400 ms for which an attempt can take effect after its connection has closed.
	attemptLifetime = 500 * time.Millisecond
)

// ErrBatchAborted is the cause for a valid op that was not applied because another op failed.
var ErrBatchAborted = errors.New("another op of the batch failed")

// OpError describes an op that was not acknowledged.
type OpError struct {
	Collection, ID string
	// Outcome covers all attempts: it is refused only if none of them can take effect.
	Outcome api.Outcome
	// Cause is an *api.Error, a network or context error, or ErrBatchAborted.
	Cause error
}

func (e *OpError) Error() string {
	return fmt.Sprintf("write %s %.80q: outcome %s: %v", e.Collection, e.ID, e.Outcome, e.Cause)
}

func (e *OpError) Unwrap() error { return e.Cause }

func (p *pendingOp) getError() *OpError {
	return &OpError{Collection: p.entity.collection, ID: p.entity.id, Outcome: p.getOutcome(), Cause: cmp.Or(p.failure, ErrBatchAborted)}
}

// WriteError lists the ops of a Write that were not acknowledged. All others were.
type WriteError struct {
	Failures []WriteFailure // In ascending order of Index; never empty.
}

// WriteFailure is the error of the op at Index in the arguments of Write.
type WriteFailure struct {
	Index int
	*OpError
}

func (e *WriteError) Error() string {
	return fmt.Sprintf("%v (unacknowledged ops: %d)", e.Unwrap(), len(e.Failures))
}

// Unwrap returns the first failure that is not the consequence of another.
func (e *WriteError) Unwrap() error {
	for _, failure := range e.Failures {
		if failure.Cause != ErrBatchAborted {
			return failure.OpError
		}
	}
	return ErrBatchAborted
}

// Write applies ops after every write that this client has completed, and resends them until they
// are acknowledged or Options.RetryTimeout has passed. Ops on one entity take effect in order.
//
// It stores a new OpID in each element of ops that has an Increment and no OpID, so passing the same
// slice again counts once. Ops are sent in batches of at most 5,000 ops and about 8 MiB. An invalid op
// aborts its batch and the following ones. Unless an op cannot be encoded, the error is a *WriteError.
func (c *Client) Write(ctx context.Context, ops ...api.Op) error {
	_, err := c.WriteWithResult(ctx, ops...)
	return err
}

// WriteResult describes the acknowledged ops of a write that reads do not show.
type WriteResult struct {
	Ignored int            // The number of ops that have no effect because their entity is purged.
	Hidden  []api.HiddenOp // Those ops and the field changes of deleted entities, by their index in the arguments.
}

// WriteWithResult is Write, and also reports the ops on purged and deleted entities. The result is valid with a *WriteError too.
func (c *Client) WriteWithResult(ctx context.Context, ops ...api.Op) (WriteResult, error) {
	var result WriteResult
	pending := make([]pendingOp, len(ops))
	for index := range ops {
		var err error
		if pending[index], err = newPendingOp(&ops[index]); err != nil {
			return result, fmt.Errorf("ops[%d]: %w", index, err)
		}
	}
	for remaining := pending; len(remaining) > 0; {
		opCount, byteCount := 0, 0
		for opCount < min(len(remaining), maxBatchOps) && byteCount+len(remaining[opCount].encoded) <= maxBatchBytes {
			byteCount += len(remaining[opCount].encoded)
			opCount++
		}
		if !c.deliverBatch(ctx, remaining[:opCount], abortOnInvalidOp) {
			break
		}
		remaining = remaining[opCount:]
	}
	var failures []WriteFailure
	for index := range pending {
		if !pending[index].isAcknowledged() {
			failures = append(failures, WriteFailure{index, pending[index].getError()})
		} else if state := pending[index].entityState; state != "" {
			result.Hidden = append(result.Hidden, api.HiddenOp{Index: index, Entity: state})
		}
	}
	result.Ignored = api.CountIgnored(result.Hidden)
	if failures != nil {
		return result, &WriteError{failures}
	}
	return result, nil
}

type invalidOpPolicy bool

const (
	abortOnInvalidOp invalidOpPolicy = false
	skipInvalidOps   invalidOpPolicy = true
)

// deliverBatch sends batch until no op needs another attempt, and reports whether it got that far.
func (c *Client) deliverBatch(ctx context.Context, batch []pendingOp, policy invalidOpPolicy) bool {
	deadline := time.Now().Add(c.options.RetryTimeout)
	entries := planAttempt(batch)
	for backoff := initialBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxBackoff) {
		retryAfter := c.attemptWrite(ctx, entries)
		for _, entry := range entries {
			if entry.op.isPermanent && policy == abortOnInvalidOp {
				return false
			}
		}
		if entries = planAttempt(batch); len(entries) == 0 {
			return true
		}
		timeLeft := time.Until(deadline)
		if timeLeft <= 0 {
			return false
		}
		select {
		case <-time.After(min(retryAfter+rand.N(backoff), timeLeft)):
		case <-ctx.Done():
		}
	}
	for _, entry := range entries {
		entry.recordFailure(errors.Join(ctx.Err(), entry.op.failure), api.OutcomeRefused, true)
	}
	return false
}

// attemptWrite sends one request, records the result of each entry, and returns the least delay before a resend.
func (c *Client) attemptWrite(ctx context.Context, entries []attemptEntry) time.Duration {
	target := c.routers.selectRouter(nil)
	outgoing := request{method: http.MethodPost, path: "/v1/write", body: encodeAttempt(c.AfterToken(), entries), timeout: c.options.RequestTimeout}
	incoming, err := c.send(ctx, target, outgoing)
	if GetCode(err) == api.CodeInvalidToken {
		c.discardToken()
	}
	var answer api.WriteResponse
	isDecoded := json.Unmarshal(incoming.body, &answer) == nil
	if err == nil && (!isDecoded || answer.Acknowledged != len(entries)) {
		err = fmt.Errorf("%s responded %.200q to a write of %d ops", target.baseURL, incoming.body, len(entries))
	}
	if err != nil && (!isDecoded || len(answer.Failures) == 0) {
		outcome, isRetryable := classifyRequestFailure(err)
		for _, entry := range entries {
			entry.recordFailure(err, outcome, isRetryable)
			if entry.op.isOrdered && outcome == api.OutcomeUnknown {
				incoming.retryAfter = max(incoming.retryAfter, attemptLifetime)
			}
		}
		return incoming.retryAfter
	}
	c.ObserveToken(answer.Token)
	for _, hidden := range answer.Hidden {
		if hidden.Index >= 0 && hidden.Index < len(entries) {
			entries[hidden.Index].op.entityState = hidden.Entity
		}
	}
	failures := make(map[int]api.WriteFailure, len(answer.Failures))
	for _, failure := range answer.Failures {
		failures[failure.Index] = failure
	}
	// A batch with an invalid op names only that op, and applies none.
	othersAreAcknowledged := answer.Acknowledged+len(failures) == len(entries)
	for index, entry := range entries {
		if failure, hasFailed := failures[index]; hasFailed {
			cause := &api.Error{Code: failure.Code, Message: cmp.Or(failure.Message, fmt.Sprint(err))}
			entry.recordFailure(cause, failure.Outcome, failure.Retryable)
		} else if othersAreAcknowledged {
			entry.recordAcknowledgement()
		}
	}
	return 0 // The router has already seen which replicas failed, so an early resend takes another path.
}

// classifyRequestFailure interprets an error that names no individual ops.
func classifyRequestFailure(err error) (outcome api.Outcome, isRetryable bool) {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return api.OutcomeRefused, false
	}
	switch code := GetCode(err); {
	case isDialFailure(err), code == api.CodeNotReady:
		return api.OutcomeRefused, true
	case code.HTTPStatus() < http.StatusInternalServerError:
		return api.OutcomeRefused, code.IsRetryable()
	default:
		return api.OutcomeUnknown, true
	}
}

// AfterToken returns the token that the client sends as "after": that of its latest write.
func (c *Client) AfterToken() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.afterToken
}

// ObserveToken orders this client's future writes after the write that another client's AfterToken covers.
func (c *Client) ObserveToken(token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.afterToken = max(c.afterToken, token)
}

// discardToken keeps an invalid argument of ObserveToken from failing every later write.
func (c *Client) discardToken() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.afterToken = ""
}
