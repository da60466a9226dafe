package client

import (
	"crypto/sha256"
	"encoding/gob"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
)

// failedCallMutex guards every failedCall, storedEvent and eventQueue, and the OpID and RetryState in the callers' slices.
// It is global because another Client may repeat a failed call.
var failedCallMutex sync.Mutex

// failedCall is a Write that failed after some op may have taken effect.
//
// Write has no Batch to own the op ids, so it stores them in the caller's ops, each with a failureMark.
// A later call with marked ops is read by four rules, which claimEvents applies in this order:
//
//  1. A call that has all ops of a failed call repeats it. It may lack or correct refused ops, but not all of the listed ones.
//  2. An op that the error listed is resent with its id. One successful call uses that id up.
//  3. Once all listed ops are acknowledged, the failed call is complete, and its other ops are new events, as after a success.
//  4. Any other use of an acknowledged op can be a repetition or a new event, and fails with ErrAmbiguousReuse.
type failedCall struct {
	eventsByQueue map[*eventQueue][]*storedEvent // In the order of the call.
	eventCount    int
	// awaitedEvents are the listed ops without the invalid ones, unless all are invalid. It is never empty.
	awaitedEvents []*storedEvent
	// continuation is the first acknowledged op if all awaited ones precede it. A caller that repeats the
	// whole call in parts sends it straight after rule 3 has begun to hold, so a call must not start with it.
	continuation *storedEvent
	// isSplit is set once rule 4 has applied to one of the ops. The caller may be repeating all in parts, so rule 3 no longer applies.
	isSplit bool
}

type eventState int

const (
	eventListed       eventState = iota // The latest failed call did not acknowledge it.
	eventAcknowledged                   // The latest failed call did.
	eventClaimed                        // A call in progress sends it.
	eventFinished                       // A successful call has sent it, or rule 3 has released it.
)

// storedEvent is one occurrence of an op in a failed call.
type storedEvent struct {
	opID        string
	state       eventState
	mayBeLogged bool
	queue       *eventQueue
	calls       []*failedCall // More than one if the resend of a part has failed too.
}

// eventQueue holds the unfinished events of one op. All copies of the op share it, so no two calls claim one event.
type eventQueue struct{ events []*storedEvent }

// failureMark is the api.Op.RetryState of an op of a failed call. It is void once the caller changes the OpID.
type failureMark struct {
	opID        string
	isCallerID  bool // The caller chose opID, so the op counts once in any call.
	contentHash [sha256.Size]byte
	queue       *eventQueue // Nil if the op was decoded, and a successful call has since used its id.
}

// The registration lets a program save failed ops with encoding/gob. As with JSON, only the OpID is kept.
func init() { gob.Register(&failureMark{}) }

func (*failureMark) GobEncode() ([]byte, error) { return nil, nil }

func (*failureMark) GobDecode([]byte) error { return nil }

// getFailureMark returns nil unless op has a valid mark.
func getFailureMark(op api.Op) *failureMark {
	if mark, isMarked := op.RetryState.(*failureMark); isMarked && op.OpID != "" && mark.opID == op.OpID {
		return mark
	}
	return nil
}

func hashContent(op api.Op) [sha256.Size]byte {
	op.OpID = ""
	encoded, _ := json.Marshal(&op, json.Deterministic(true)) // newPendingOp reports the error.
	return sha256.Sum256(encoded)
}

func cloneOps(ops []api.Op) []api.Op {
	failedCallMutex.Lock()
	defer failedCallMutex.Unlock()
	return slices.Clone(ops)
}

// newFailedCall takes the ops of a call, each with its event, and records their outcomes.
func newFailedCall(pending []pendingOp) *failedCall {
	call := &failedCall{eventsByQueue: map[*eventQueue][]*storedEvent{}, eventCount: len(pending)}
	hasValidListedOp := slices.ContainsFunc(pending, func(op pendingOp) bool { return !op.isAcknowledged && !op.isPermanent })
	sharedCounts := map[*failedCall]int{}
	for index := range pending {
		for _, earlier := range pending[index].event.calls {
			sharedCounts[earlier]++
		}
	}
	isReplaced := func(earlier *failedCall) bool { return sharedCounts[earlier] == earlier.eventCount }
	var firstAcknowledged *storedEvent
	for index := range pending {
		op, event := &pending[index], pending[index].event
		event.opID, event.mayBeLogged, event.state = op.opID, op.mayBeLogged, eventListed
		event.calls = append(slices.DeleteFunc(event.calls, isReplaced), call)
		call.eventsByQueue[event.queue] = append(call.eventsByQueue[event.queue], event)
		if op.isAcknowledged {
			event.state = eventAcknowledged
			if firstAcknowledged == nil {
				firstAcknowledged, call.continuation = event, event
			}
			continue
		}
		if !op.isPermanent || !hasValidListedOp {
			call.awaitedEvents, call.continuation = append(call.awaitedEvents, event), nil
		}
	}
	return call
}

// isComplete reports whether every awaited op has since been sent by a call that succeeded, or that is complete itself.
func (c *failedCall) isComplete() bool {
	var lastChecked *failedCall
	for _, event := range c.awaitedEvents {
		if event.state == eventFinished {
			continue
		}
		latest := event.calls[len(event.calls)-1] // It is later than c if it has acknowledged the op.
		if event.state != eventAcknowledged || latest != lastChecked && !latest.isComplete() {
			return false
		}
		lastChecked = latest
	}
	return true
}

func (e *storedEvent) isListed() bool { return e.state == eventListed }

func (e *storedEvent) isClaimable() bool {
	return e.state == eventListed || e.state == eventAcknowledged
}

func (q *eventQueue) removeFinishedEvents() {
	q.events = slices.DeleteFunc(q.events, func(event *storedEvent) bool { return event.state == eventFinished })
}
