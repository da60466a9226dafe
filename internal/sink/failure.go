// Package sink holds what the consumers of queues share: which failures are a message's own, how a rejected message
// describes its cause, and the ordered, idempotent write of a list of messages.
package sink

import (
	"errors"
	"fmt"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

// Disposition is what a consumer does with a message that was not acknowledged.
type Disposition int

// The dispositions.
const (
	Retry       Disposition = iota // The cause is not in the message: an outage, or a router that is too old.
	AwaitSchema                    // A schema change can make the message valid.
	Reject                         // No later attempt is expected to succeed.
)

// ClassifyFailure returns Retry for every cause that it does not know, so that no outage rejects a message.
func ClassifyFailure(cause error) Disposition {
	switch client.GetCode(cause) {
	case api.CodeUnknownCollection, api.CodeUnknownField:
		return AwaitSchema
	case api.CodeInvalidJSON, api.CodeMissingKey, api.CodeInvalidValue, api.CodeLimitExceeded, api.CodeBodyTooLarge,
		api.CodeOpIDInvalid, api.CodeOpIDExpired, api.CodeOpIDInFuture:
		return Reject
	default:
		return Retry
	}
}

// MayBeApplied reports whether an attempt of the failed write can still take effect.
func MayBeApplied(cause error) bool {
	failure, wasSent := errors.AsType[*client.OpError](cause)
	return wasSent && failure.Outcome != api.OutcomeRefused
}

// The headers of a rejected message.
const (
	HeaderError   = "Feeddb-Error"   // The error's code, a colon and its message.
	HeaderOutcome = "Feeddb-Outcome" // An api.Outcome. If it is unknown, publishing the message again may count it twice.
)

// Rejection describes a message that is moved to the queue of rejected messages.
type Rejection struct {
	Cause   *api.Error
	Outcome api.Outcome
}

// NewRejection takes a cause whose disposition is not Retry. mayBeApplied covers all deliveries of the message.
func NewRejection(cause error, mayBeApplied bool) *Rejection {
	rejection := &Rejection{Outcome: api.OutcomeRefused}
	if rejection.Cause, _ = errors.AsType[*api.Error](cause); mayBeApplied {
		rejection.Outcome = api.OutcomeUnknown
	}
	return rejection
}

// FormatError returns the value of HeaderError.
func (r *Rejection) FormatError() string { return fmt.Sprintf("%.500s", r.Cause.Error()) }
