package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
)

// ErrAmbiguousReuse refuses a call, before it sends anything, that can be either the repetition of a failed write or a new event.
// A Batch is never ambiguous. The error also has the code api.CodeInvalidRequest.
var ErrAmbiguousReuse = errors.New("ambiguous reuse of an op")

func newAmbiguousReuseError(index int, entityID, explanation string) error {
	return fmt.Errorf("%w: %w", ErrAmbiguousReuse, api.Errorf(api.CodeInvalidRequest, "ops[%d] on id %.80q %s", index, entityID, explanation))
}

// repetition links a pendingOp to the failed call that it repeats.
type repetition struct {
	mark      *failureMark // That of the caller's op at the start of the call, or nil.
	isChanged bool         // The op's content differs from the mark's, so it is a new event.
	event     *storedEvent // Nil for a new event.
}

// prepareOps encodes ops, and claims the stored events that they repeat. No other goroutine may have access to ops.
func prepareOps(ops []api.Op) ([]pendingOp, error) {
	pending, hasMarks := make([]pendingOp, len(ops)), false
	for index, op := range ops {
		mark := getFailureMark(op)
		if mark != nil && !mark.isCallerID {
			op.OpID = ""
		}
		var err error
		if pending[index], err = newPendingOp(&op); err != nil {
			return nil, fmt.Errorf("ops[%d]: %w", index, err)
		}
		if mark != nil {
			pending[index].mark, pending[index].isChanged, hasMarks = mark, mark.contentHash != hashContent(op), true
		}
	}
	if !hasMarks {
		return pending, nil
	}
	return pending, claimEvents(pending)
}

// eventMatch assigns stored events to the marked ops of one call, by the rules of failedCall. It requires failedCallMutex.
type eventMatch struct {
	unmatchedOps map[*eventQueue][]*pendingOp // The copies of each op, in the order of the call.
	isMatched    map[*storedEvent]bool
	isComplete   map[*failedCall]bool // A cache of failedCall.isComplete.
}

// claimEvents claims no event if it returns an error.
func claimEvents(pending []pendingOp) error {
	failedCallMutex.Lock()
	defer failedCallMutex.Unlock()
	match := eventMatch{unmatchedOps: map[*eventQueue][]*pendingOp{}, isMatched: map[*storedEvent]bool{}, isComplete: map[*failedCall]bool{}}
	var queues []*eventQueue
	for index := range pending {
		op := &pending[index]
		if op.mark == nil {
			continue
		}
		if queue := op.mark.queue; queue != nil {
			if match.unmatchedOps[queue] == nil {
				queues = append(queues, queue)
			}
			match.unmatchedOps[queue] = append(match.unmatchedOps[queue], op)
		} else if !op.isChanged {
			return newAmbiguousReuseError(index, op.id, "has the saved id of a failed Write, and has since been acknowledged. Leave it out, or clear its OpID for a new event")
		}
	}
	for _, call := range listFailedCalls(queues) {
		if match.hasAllOps(call) {
			for queue, events := range call.eventsByQueue {
				match.assignEvents(queue, events, (*storedEvent).isClaimable)
			}
		}
	}
	for _, queue := range queues {
		match.assignEvents(queue, queue.events, (*storedEvent).isListed)
	}
	released, err := match.listReleasedEvents(pending)
	if err != nil {
		return err
	}
	for _, event := range released {
		event.state = eventFinished
	}
	for index := range pending {
		if op := &pending[index]; op.event != nil {
			op.event.state, op.opID, op.mayBeLogged = eventClaimed, op.event.opID, op.event.mayBeLogged
		}
	}
	return nil
}

// listFailedCalls returns the calls that have events in queues. A call precedes the resends of its parts.
func listFailedCalls(queues []*eventQueue) (calls []*failedCall) {
	isListed := map[*failedCall]bool{}
	for _, queue := range queues {
		for _, event := range queue.events {
			for _, call := range event.calls {
				if !isListed[call] {
					isListed[call], calls = true, append(calls, call)
				}
			}
		}
	}
	slices.SortStableFunc(calls, func(a, b *failedCall) int { return cmp.Compare(b.eventCount, a.eventCount) })
	return calls
}

// hasAllOps is the condition of rule 1.
func (m *eventMatch) hasAllOps(call *failedCall) bool {
	hasListedOp := false
	for queue, events := range call.eventsByQueue {
		copyCount, mayBeLogged := len(m.unmatchedOps[queue]), false
		for _, event := range events {
			if !event.isClaimable() {
				return false
			}
			if m.isMatched[event] { // It is in an overlapping failed call too.
				copyCount++
			}
			mayBeLogged = mayBeLogged || event.mayBeLogged
		}
		if mayBeLogged && copyCount < len(events) {
			return false
		}
		hasListedOp = hasListedOp || copyCount > 0 && slices.ContainsFunc(events, (*storedEvent).isListed)
	}
	return hasListedOp && !m.checkComplete(call)
}

// assignEvents gives the eligible events to the next unmatched copies of queue's op. A changed copy takes none.
func (m *eventMatch) assignEvents(queue *eventQueue, events []*storedEvent, isEligible func(*storedEvent) bool) {
	copies := m.unmatchedOps[queue]
	for _, event := range events {
		for len(copies) > 0 && copies[0].isChanged {
			copies = copies[1:]
		}
		if len(copies) > 0 && !m.isMatched[event] && isEligible(event) {
			copies[0].event, m.isMatched[event], copies = event, true, copies[1:]
		}
	}
	m.unmatchedOps[queue] = copies
}

func (m *eventMatch) checkComplete(call *failedCall) bool {
	if _, isKnown := m.isComplete[call]; !isKnown {
		m.isComplete[call] = call.isComplete()
	}
	return m.isComplete[call]
}

// listReleasedEvents applies rules 3 and 4 to the marked ops that have no event.
func (m *eventMatch) listReleasedEvents(pending []pendingOp) (released []*storedEvent, err error) {
	isChecked := map[*eventQueue]bool{}
	for index := range pending {
		op := &pending[index]
		needsNoEvent := op.mark == nil || op.isChanged || op.event != nil
		if needsNoEvent || isChecked[op.mark.queue] {
			continue
		}
		isChecked[op.mark.queue] = true
		for _, event := range op.mark.queue.events {
			if event.state != eventAcknowledged || m.isMatched[event] {
				continue
			}
			isAmbiguous := func(call *failedCall) bool {
				isContinuation := index == 0 && event == call.continuation
				return call.isSplit || !m.checkComplete(call) || isContinuation
			}
			if !slices.ContainsFunc(event.calls, isAmbiguous) {
				released = append(released, event)
				continue
			}
			for _, call := range event.calls {
				call.isSplit = true
			}
			if op.hasCallerOpID { // It counts once in any call.
				continue
			}
			err = cmp.Or(err, newAmbiguousReuseError(index, op.id, "was acknowledged in a failed Write, which this call does not repeat whole. "+
				"Leave it out, or clear its OpID for a new event. A Batch can be sent any number of times"))
		}
	}
	return released, err
}

// storeOpIDs marks the ops of a failed call, so that the caller can repeat it. It returns nil if they need no marks.
// sentOps are the copies of ops from the start of the call.
func storeOpIDs(ops, sentOps []api.Op, pending []pendingOp, now time.Time) *failedCall {
	isRepetition := slices.ContainsFunc(pending, func(op pendingOp) bool { return op.event != nil })
	mayBeLogged := slices.ContainsFunc(pending, func(op pendingOp) bool { return op.mayBeLogged })
	hasAssignedID := slices.ContainsFunc(pending, func(op pendingOp) bool { return !op.hasCallerOpID })
	if !isRepetition && !(mayBeLogged && hasAssignedID) {
		return nil
	}
	marks := make([]failureMark, len(ops))
	for index, op := range sentOps {
		marks[index].contentHash = hashContent(op)
	}
	failedCallMutex.Lock()
	defer failedCallMutex.Unlock()
	for index := range pending {
		op, mark := &pending[index], &marks[index]
		if op.opID == "" {
			op.opID = newAssignedOpID(now)
		}
		if op.event == nil {
			op.event = &storedEvent{queue: &eventQueue{}}
			// Copies share a queue, and so do concurrent calls with one slice.
			if current := getFailureMark(ops[index]); current != nil && current.queue != nil && current.contentHash == mark.contentHash {
				op.event.queue = current.queue
			}
			op.event.queue.events = append(op.event.queue.events, op.event)
		}
		mark.opID, mark.isCallerID, mark.queue = op.opID, op.hasCallerOpID, op.event.queue
		ops[index].OpID, ops[index].RetryState = mark.opID, mark
	}
	return newFailedCall(pending)
}

// removeOpIDs follows a successful call, so that the next one with ops is a new event.
func removeOpIDs(ops []api.Op, pending []pendingOp) {
	if !slices.ContainsFunc(pending, func(op pendingOp) bool { return op.mark != nil || op.hasDecodedOpID() }) {
		return
	}
	failedCallMutex.Lock()
	defer failedCallMutex.Unlock()
	usedQueues := map[*eventQueue]bool{}
	for index := range pending {
		op := &pending[index]
		if op.event != nil {
			op.event.state = eventFinished
		}
		if op.mark != nil && op.mark.queue != nil {
			usedQueues[op.mark.queue] = true
		}
	}
	for queue := range usedQueues {
		queue.removeFinishedEvents()
	}
	for index := range pending {
		op, mark := &pending[index], pending[index].mark
		switch {
		case op.hasDecodedOpID():
			// Sent again, the op may be another repetition, or a new event as after any other success.
			ops[index].RetryState = &failureMark{opID: op.opID, contentHash: hashContent(ops[index])}
		case mark == nil || ops[index].RetryState != any(mark): // A concurrent call has failed since.
		case !op.isChanged && len(mark.queue.events) > 0:
		case mark.isCallerID:
			ops[index].RetryState = nil
		default:
			ops[index].OpID, ops[index].RetryState = "", nil
		}
	}
}

// hasDecodedOpID reports whether a failed Write of this process has stored the op's id, and the caller has saved and loaded it.
func (p *pendingOp) hasDecodedOpID() bool { return p.hasCallerOpID && isAssignedOpID(p.opID) }

// settleEvent is storeOpIDs and removeOpIDs for an op of a Writer, which has no access to the caller's op.
func (p *pendingOp) settleEvent() {
	if p.event == nil {
		return
	}
	failedCallMutex.Lock()
	defer failedCallMutex.Unlock()
	p.event.opID, p.event.mayBeLogged, p.event.state = p.opID, p.mayBeLogged, eventListed
	if p.isAcknowledged {
		p.event.state = eventFinished
		p.event.queue.removeFinishedEvents()
	}
}
