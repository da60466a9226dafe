package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
)

const (
	initialBackoff = 20 * time.Millisecond
	maxBackoff     = time.Second
)

// ErrBatchAborted is the cause for a valid op that was not applied because another op failed.
var ErrBatchAborted = errors.New("another op of the batch failed")

// ErrVisibilityUnsupported is the cause for an op that a router before version 0.4.0 refused because its request has a visibility.
// The op is valid, and is resent until Options.RetryTimeout. A queue consumer keeps its message and sends it again later.
var ErrVisibilityUnsupported = errors.New("the router does not support visibility; upgrade it to 0.4.0 or later, or omit visibility")

// OpError describes an op that was not acknowledged.
type OpError struct {
	Collection, ID string
	// OpID is that of the op's attempts, or empty if it had none. Sent again with it, the op takes effect once.
	OpID string
	// Outcome covers all attempts: it is refused only if none of them can take effect.
	Outcome api.Outcome
	// Cause is an *api.Error, a network or context error, ErrVisibilityUnsupported or ErrBatchAborted.
	Cause error
}

func (e *OpError) Error() string {
	return fmt.Sprintf("write %s %.80q: outcome %s: %v", e.Collection, e.ID, e.Outcome, e.Cause)
}

func (e *OpError) Unwrap() error { return e.Cause }

func (p *pendingOp) getError() *OpError {
	return &OpError{Collection: p.collection, ID: p.id, OpID: p.opID, Outcome: p.getOutcome(), Cause: cmp.Or(p.failure, ErrBatchAborted)}
}

// WriteError lists the ops of a call that were not acknowledged. All others were.
type WriteError struct {
	Failures []WriteFailure // In ascending order of Index; never empty.
	// Ops is a copy of all ops of a Write, with their stored ids. Write(ctx, e.Ops...) repeats the call, however it passed them.
	// It is nil for WriteBatch.
	Ops []api.Op
}

// WriteFailure is the error of the op at Index in the arguments of Write or NewBatch.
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
// Each call is a new event: an op without an OpID gets a new one. To send ops again after an error, or to save them, use a Batch.
// A failed Write can be repeated too: it stores its ids in ops, so that passing all of them again, or those that the error lists,
// counts once. One successful call uses an id up. A call that may or may not be a repetition fails with ErrAmbiguousReuse.
//
// Ops are sent in requests of at most 5,000 ops and about 8 MiB. An invalid op aborts its request
// and the following ones. The error is a *WriteError, unless the call is refused before it sends anything.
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
	return c.WriteWithOptions(ctx, WriteOptions{}, ops...)
}

// WriteOptions are the parameters of WriteWithOptions.
type WriteOptions struct {
	// Visibility is sent unless it is empty.
	Visibility api.Visibility
}

// WriteWithOptions is WriteWithResult with options.
func (c *Client) WriteWithOptions(ctx context.Context, options WriteOptions, ops ...api.Op) (WriteResult, error) {
	start := time.Now()
	sentOps := cloneOps(ops)
	if err := c.byValue.checkCall(sentOps, start); err != nil {
		return WriteResult{}, err
	}
	pending, err := prepareOps(sentOps)
	if err != nil {
		return WriteResult{}, err
	}
	result, failures := c.deliverOps(ctx, pending, options.Visibility)
	if failures == nil {
		removeOpIDs(ops, pending)
		return result, nil
	}
	if call := storeOpIDs(ops, sentOps, pending, c.order.estimateClusterTime()); call != nil {
		c.byValue.recordFailure(sentOps, pending, call)
	}
	return result, &WriteError{Failures: failures, Ops: cloneOps(ops)}
}

// deliverOps sends pending in consecutive requests, until one fails.
func (c *Client) deliverOps(ctx context.Context, pending []pendingOp, visibility api.Visibility) (result WriteResult, failures []WriteFailure) {
	for remaining := pending; len(remaining) > 0; {
		opCount, byteCount := 0, 0
		for opCount < min(len(remaining), maxBatchOps) && byteCount+len(remaining[opCount].encoded) <= maxBatchBytes {
			byteCount += len(remaining[opCount].encoded)
			opCount++
		}
		if !c.deliverBatch(ctx, remaining[:opCount], visibility, abortOnInvalidOp) {
			break
		}
		remaining = remaining[opCount:]
	}
	for index := range pending {
		if !pending[index].isAcknowledged {
			failures = append(failures, WriteFailure{index, pending[index].getError()})
		} else if state := pending[index].entityState; state != "" {
			result.Hidden = append(result.Hidden, api.HiddenOp{Index: index, Entity: state})
		}
	}
	result.Ignored = api.CountIgnored(result.Hidden)
	return result, failures
}

// deliveryPolicy says what some failed ops of a batch do to the others.
type deliveryPolicy int

const (
	abortOnInvalidOp deliveryPolicy = iota
	skipInvalidOps
	// deferUnavailableOps is skipInvalidOps, but sets isDeferred instead of resending ops whose shards are unavailable.
	deferUnavailableOps
)

// deliverBatch sends batch until no op needs another attempt, and reports whether it got that far.
func (c *Client) deliverBatch(ctx context.Context, batch []pendingOp, visibility api.Visibility, policy deliveryPolicy) bool {
	defer c.recordAbandonedOps(batch)
	deadline := time.Now().Add(c.options.RetryTimeout)
	ops := listUnfinishedOps(batch)
	var failedRouters []*router // Those tried since a region failure.
	var attemptedRouters []*router
	var lastDuration time.Duration
	abandonedLead := maxAbandonedLead
	if slices.ContainsFunc(ops, func(op *pendingOp) bool { return op.hasSet }) {
		abandonedLead = 0 // The set of a counter replaces only the increments that arrive before it.
	}
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		c.order.waitForExpiry(ctx, abandonedLead)
		if ctx.Err() != nil {
			break
		}
		var target *router
		if len(attemptedRouters) > 0 && time.Now().After(deadline) {
			target = c.routers.selectAlternative(attemptedRouters)
		} else if len(failedRouters) > 0 {
			target = c.routers.selectAlternative(failedRouters)
		}
		if target == nil {
			target, failedRouters = c.routers.selectRouter(nil), nil
		}
		incoming := c.attemptWrite(ctx, target, ops, visibility, &lastDuration)
		if incoming.isRegionFailure || len(failedRouters) > 0 {
			failedRouters = append(failedRouters, target)
		}
		if policy == abortOnInvalidOp && slices.ContainsFunc(ops, func(op *pendingOp) bool { return op.isPermanent }) {
			return false
		}
		ops = listUnfinishedOps(batch)
		timeLeft := time.Until(deadline)
		attemptedRouters = append(attemptedRouters, target)
		// Silent routers must not use up the time before the others have had an attempt.
		hasUntriedRouter := timeLeft <= 0 && incoming.status == 0 && c.routers.selectAlternative(attemptedRouters) != nil
		if len(ops) == 0 || timeLeft <= 0 && !hasUntriedRouter {
			return len(ops) == 0
		}
		if policy == deferUnavailableOps && incoming.isRegionFailure {
			for _, op := range ops {
				op.isDeferred = true
			}
			return false
		}
		sleepUnlessDone(ctx, min(incoming.retryAfter+rand.N(backoff), timeLeft))
	}
	for _, op := range ops {
		op.failure = errors.Join(ctx.Err(), op.failure)
	}
	return false
}

// recordAbandonedOps orders later writes after the ops of batch that may still take effect.
func (c *Client) recordAbandonedOps(batch []pendingOp) {
	for index := range batch {
		if op := &batch[index]; !op.isAcknowledged && !op.isDeferred {
			c.order.recordAbandonedAttempt(op.expiry)
		}
	}
}

// sendAndSampleClock is send for a request whose response has the cluster's time.
func (c *Client) sendAndSampleClock(ctx context.Context, target *router, outgoing request) (response, error) {
	start := time.Now()
	incoming, err := c.send(ctx, target, outgoing)
	c.order.recordResponse(incoming, time.Since(start))
	return incoming, err
}

// ensureClockSample asks target for the cluster's time if that is needed, and fails if no router has answered.
func (c *Client) ensureClockSample(ctx context.Context, target *router) (err error) {
	if c.order.needsClockSample() {
		_, err = c.sendAndSampleClock(ctx, target, request{method: http.MethodGet, path: "/readyz", timeout: c.options.RequestTimeout})
	}
	if err != nil && c.order.needsClockSample() {
		return err
	}
	return nil
}

// attemptWrite sends one request, and records the result of each op. It updates lastDuration if a router answers.
func (c *Client) attemptWrite(ctx context.Context, target *router, ops []*pendingOp, visibility api.Visibility, lastDuration *time.Duration) response {
	if err := c.ensureClockSample(ctx, target); err != nil {
		_, isRetryable := c.classifyRequestFailure(err)
		for _, op := range ops {
			op.recordFailure(err, api.OutcomeRefused, isRetryable, time.Time{})
		}
		return response{}
	}
	afterToken, expiry := c.order.planAttempt(*lastDuration)
	body := encodeAttempt(afterToken, visibility, ops, c.order.estimateClusterTime())
	outgoing := request{method: http.MethodPost, path: "/v1/write", body: body, timeout: c.options.RequestTimeout, expiry: expiry}
	start := time.Now()
	incoming, err := c.sendAndSampleClock(ctx, target, outgoing)
	if !incoming.clusterTime.IsZero() {
		*lastDuration = time.Since(start)
	}
	if GetCode(err) == api.CodeInvalidToken {
		c.order.discardToken(afterToken)
	}
	if isVisibilityRefusal(err) {
		err = fmt.Errorf("%s: %w", target.baseURL, ErrVisibilityUnsupported)
	}
	var answer api.WriteResponse
	isDecoded := json.Unmarshal(incoming.body, &answer) == nil
	if err == nil && (!isDecoded || answer.Acknowledged != len(ops)) {
		err = fmt.Errorf("%s responded %.200q to a write of %d ops", target.baseURL, incoming.body, len(ops))
	}
	if err != nil && (!isDecoded || len(answer.Failures) == 0) {
		outcome, isRetryable := c.classifyRequestFailure(err)
		for _, op := range ops {
			op.recordFailure(err, outcome, isRetryable, expiry)
		}
		return incoming
	}
	c.order.recordToken(answer.Token, afterToken)
	for _, hidden := range answer.Hidden {
		if hidden.Index >= 0 && hidden.Index < len(ops) {
			ops[hidden.Index].entityState = hidden.Entity
		}
	}
	failures := make(map[int]api.WriteFailure, len(answer.Failures))
	for _, failure := range answer.Failures {
		failures[failure.Index] = failure
	}
	// A batch with an invalid op names only that op, and applies none.
	othersAreAcknowledged := answer.Acknowledged+len(failures) == len(ops)
	for index, op := range ops {
		if failure, hasFailed := failures[index]; hasFailed {
			cause := &api.Error{Code: failure.Code, Message: cmp.Or(failure.Message, fmt.Sprint(err))}
			op.recordFailure(cause, failure.Outcome, failure.Retryable, expiry)
			switch failure.Code {
			case api.CodeInvalidToken: // The response has another code if other ops failed differently.
				c.order.discardToken(afterToken)
			case api.CodeOpIDExpired, api.CodeOpIDInFuture, api.CodeOpIDEarly:
				op.renewOpID()
			}
		} else if othersAreAcknowledged {
			op.isAcknowledged, op.mayBeLogged = true, true
		}
	}
	incoming.retryAfter = 0 // The router has already seen which replicas failed, so an early resend takes another path.
	return incoming
}

// isVisibilityRefusal recognizes the response of a router before 0.4.0, which has no code of its own. The message of an op's error starts with "ops[".
func isVisibilityRefusal(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodeUnknownField && strings.HasPrefix(refusal.Message, "visibility is an unknown key")
}

// classifyRequestFailure interprets an error that names no individual ops.
func (c *Client) classifyRequestFailure(err error) (outcome api.Outcome, isRetryable bool) {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch code := GetCode(err); {
	case isUntrusted, errors.Is(err, errNotARouter):
		return api.OutcomeRefused, c.routers.selectAlternative(nil) != nil
	case isDialFailure(err), code == api.CodeNotReady, errors.Is(err, ErrVisibilityUnsupported):
		return api.OutcomeRefused, true
	case code.HTTPStatus() < http.StatusInternalServerError:
		return api.OutcomeRefused, code.IsRetryable()
	default:
		return api.OutcomeUnknown, true
	}
}
