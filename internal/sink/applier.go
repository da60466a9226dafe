package sink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"golang.org/x/sync/errgroup"
)

const (
	// A router holds an eventual batch for up to 100 ms, so the throughput is proportional to the ops in flight.
	// A lane's mean size is half of the client's limit for a request, so that one with a busy entity still needs only one.
	maxLaneCount = 32
	meanLaneSize = 2500
	// MaxMessageCount is the number of messages that Apply can have in flight together.
	MaxMessageCount = maxLaneCount * meanLaneSize

	retryDelay = 250 * time.Millisecond
)

// Applier writes messages once each, and those on one entity in their order.
//
// Three properties of the cluster make a second delivery harmless, whichever process gets it and whenever it arrives:
// an op id that is derived from the message counts once; a resent op keeps the position of its earliest attempt;
// and a write follows the writes that its token covers. So Apply never gives up on a message and never skips one: it resends
// a lane's unacknowledged messages, in order, until each is acknowledged or is rejected for a cause of its own.
// A consumer acknowledges to its queue only after Apply, and passes the client's token to its successor.
type Applier struct {
	Database *client.Client
	Log      *FailureLog

	schemaWait schemaWait
}

var laneSeed = maphash.MakeSeed()

// Apply returns nil once every message is acknowledged or has a Rejection. It waits through outages, and fails only
// if ctx ends or the credentials are refused. Calls must not overlap.
func (a *Applier) Apply(ctx context.Context, messages []Message) error {
	for index := range messages {
		if err := messages[index].prepareOp(); err != nil {
			messages[index].reject(err)
		}
	}
	startedAt := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range assignLanes(messages) {
		group.Go(func() error { return a.applyLane(ctx, lane, startedAt) })
	}
	return group.Wait()
}

// assignLanes returns lists that can be written concurrently. An entity's messages share one, in order, unless all of them commute.
// A lane has one request in flight, which would limit the increments of one popular entity to about 45,000 a second.
func assignLanes(messages []Message) [][]*Message {
	isOrdered := map[string]bool{}
	for index := range messages {
		if message := &messages[index]; message.Rejection == nil && !message.commutes {
			isOrdered[message.entityID] = true
		}
	}
	lanes := make([][]*Message, min(len(messages)/meanLaneSize+1, maxLaneCount))
	for index := range messages {
		message, laneIndex := &messages[index], index%len(lanes)
		if isOrdered[message.entityID] {
			laneIndex = int(maphash.String(laneSeed, message.entityID) % uint64(len(lanes)))
		}
		if message.Rejection == nil {
			lanes[laneIndex] = append(lanes[laneIndex], message)
		}
	}
	return lanes
}

func (a *Applier) applyLane(ctx context.Context, lane []*Message, startedAt time.Time) error {
	for len(lane) > 0 {
		failures := a.writeMessages(ctx, lane)
		if isRequestRefusal(failures) {
			if err := a.applyLane(ctx, lane[:len(lane)/2], startedAt); err != nil {
				return err
			}
			return a.applyLane(ctx, lane[len(lane)/2:], startedAt)
		}
		var unfinished []*Message
		var delay time.Duration
		for _, failure := range failures {
			message := lane[failure.Index]
			switch disposition := ClassifyFailure(failure.Cause); {
			case isCredentialFailure(failure.Cause):
				return failure.Cause
			case disposition == Reject, disposition == AwaitSchema && !a.schemaWait.shouldWait(ctx, a.Database, max(time.Since(message.Time), time.Since(startedAt))):
				message.reject(failure.Cause)
				continue
			case !errors.Is(failure.Cause, client.ErrBatchAborted) && delay == 0 && ctx.Err() == nil:
				a.Log.LogFailure("waiting for feeddb", failure.Cause)
				delay = retryDelay
			}
			unfinished = append(unfinished, message)
		}
		if lane = unfinished; len(lane) > 0 && (!concurrency.Sleep(ctx, delay) || ctx.Err() != nil) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// writeMessages returns the failures by their index in messages.
func (a *Applier) writeMessages(ctx context.Context, messages []*Message) (failures []client.WriteFailure) {
	batch, err := buildBatch(messages)
	if err == nil {
		_, err = a.Database.WriteBatch(ctx, batch)
	} else if failures = findUnloadableMessages(messages); failures != nil {
		return failures
	}
	if writeError, isWriteError := errors.AsType[*client.WriteError](err); isWriteError {
		for _, failure := range writeError.Failures {
			if MayBeApplied(failure.OpError) {
				messages[failure.Index].mayBeApplied = true
			}
		}
		return writeError.Failures
	}
	for index := 0; err != nil && index < len(messages); index++ {
		failures = append(failures, client.WriteFailure{Index: index, OpError: &client.OpError{Outcome: api.OutcomeRefused, Cause: err}})
	}
	return failures
}

// findUnloadableMessages returns a failure for every message if the client refuses some of them by themselves, and otherwise nil.
// Bisecting the lane would find them too, but would send each run of valid messages in a request of its own.
func findUnloadableMessages(messages []*Message) (failures []client.WriteFailure) {
	hasRefusal := false
	for index := range messages {
		_, err := buildBatch(messages[index : index+1])
		hasRefusal = hasRefusal || err != nil
		failures = append(failures, client.WriteFailure{Index: index, OpError: &client.OpError{Outcome: api.OutcomeRefused, Cause: cmp.Or(err, client.ErrBatchAborted)}})
	}
	if !hasRefusal {
		return nil
	}
	return failures
}

// isRequestRefusal reports whether several ops share one error value that would reject them. Such an error, as from a proxy's
// limit on a body, does not say which op caused it, so the lane is bisected.
func isRequestRefusal(failures []client.WriteFailure) bool {
	index := slices.IndexFunc(failures, func(failure client.WriteFailure) bool { return ClassifyFailure(failure.Cause) != Retry })
	return index >= 0 && index+1 < len(failures) && failures[index].Cause == failures[index+1].Cause
}

// isCredentialFailure reports whether only a restart with other flags can resolve cause.
func isCredentialFailure(cause error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](cause)
	code := client.GetCode(cause)
	return isUntrusted || code == api.CodeUnauthorized || code == api.CodeForbidden
}
