package client

import (
	"crypto/sha256"
	"encoding/gob"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
)

// repeatMutex guards every eventQueue and failedWrite, and the OpID and RetryState in the callers' slices.
// It is global because another Client may repeat a failed write.
var repeatMutex sync.Mutex

// retryState is the api.Op.RetryState of an op of a failed write. It is ignored once the caller changes the op or its OpID.
type retryState struct {
	opID        string
	isCallerID  bool // The caller chose opID. The state only shows how the write's other ops are repeated.
	contentHash [sha256.Size]byte
	queue       *eventQueue
}

// The registration lets a program save failed ops with encoding/gob. As with JSON, only the OpID is kept.
func init() { gob.Register(&retryState{}) }

func (*retryState) GobEncode() ([]byte, error) { return nil, nil }

func (*retryState) GobDecode([]byte) error { return nil }

// eventQueue holds the events of one op that await their repetition. All copies of the op share it,
// and a call removes the events that it repeats, so that no two successful calls use one id.
type eventQueue struct{ events []storedEvent }

// storedEvent is one occurrence of an op in a failed write.
type storedEvent struct {
	opID           string
	mayBeLogged    bool
	isAcknowledged bool
	isRenewable    bool         // See findRenewableOps.
	write          *failedWrite // The first failed call with the event, or its last whole repetition.
	result         *callResult  // In the latest failed call with the event.
}

type failedWrite struct {
	isRepeated  bool // A call has claimed an acknowledged event.
	hasFixedID  bool // An op has an increment or the caller's id.
	isDiscarded bool // All its ops are new events. It requires that hasFixedID is false.
	eventCount  int
}

// repetition links a pendingOp to the failed write that it repeats.
type repetition struct {
	retryState any         // The op's RetryState at the start of the call.
	queue      *eventQueue // Nil unless the op has a valid retryState.
	event      storedEvent // Zero if the op is a new event.
}

func hashContent(op api.Op) [sha256.Size]byte {
	op.OpID = ""
	encoded, _ := json.Marshal(&op, json.Deterministic(true)) // newPendingOp reports the error.
	return sha256.Sum256(encoded)
}

// prepareOps encodes ops, and claims the stored events that they repeat. With an error, it returns the ops before the invalid one.
func prepareOps(ops []api.Op) ([]pendingOp, error) {
	pending := make([]pendingOp, len(ops))
	occurrences := map[*eventQueue][]*pendingOp{}
	for index := range ops {
		repeatMutex.Lock()
		op := ops[index]
		repeatMutex.Unlock()
		state, isStored := op.RetryState.(*retryState)
		if isStored = isStored && state.opID == op.OpID; isStored && !state.isCallerID {
			op.OpID = ""
		}
		var err error
		if pending[index], err = newPendingOp(&op); err != nil {
			return pending[:index], err
		}
		pending[index].retryState = op.RetryState
		if isStored && state.contentHash == hashContent(op) {
			pending[index].queue = state.queue
			occurrences[state.queue] = append(occurrences[state.queue], &pending[index])
		}
	}
	if len(occurrences) > 0 {
		repeatMutex.Lock()
		defer repeatMutex.Unlock()
		if err := checkFirstOp(pending); err != nil {
			return nil, err
		}
		isUnfinished := map[*failedWrite]bool{}
		for queue := range occurrences {
			for _, event := range queue.events {
				isUnfinished[event.write] = isUnfinished[event.write] || !event.isAcknowledged
			}
		}
		for queue, copies := range occurrences {
			queue.claimEvents(copies, isUnfinished)
		}
	}
	return pending, nil
}

// checkFirstOp refuses a call for which mayContinueRepetition holds. An op with the caller's id counts once either way, so the next one decides.
func checkFirstOp(pending []pendingOp) error {
	for _, op := range pending {
		if op.queue == nil || len(op.queue.events) == 0 || !op.queue.events[0].result.mayContinueRepetition() || !op.queue.events[0].write.hasFixedID {
			break
		}
		if !op.hasCallerOpID {
			return api.Errorf(api.CodeInvalidRequest, "the op on id %.80q was acknowledged in a failed write whose other ops have been resent; leave it out, or clear its OpID for a new event", op.id)
		}
	}
	return nil
}

// claimEvents moves events to the copies of an op in one call. Fewer copies than a failed write had repeat only its unacknowledged events,
// unless the latest failed call had as many.
// isUnfinished has the failed writes of which the call repeats an unacknowledged event.
func (q *eventQueue) claimEvents(copies []*pendingOp, isUnfinished map[*failedWrite]bool) {
	copyCount, eventCounts := len(copies), map[*failedWrite]int{}
	lastCallCounts := map[*failedCall]int{}
	for _, event := range q.events {
		eventCounts[event.write]++
		lastCallCounts[event.result.call]++
	}
	var remaining []storedEvent
	for _, event := range q.events {
		isRepeated := max(eventCounts[event.write], lastCallCounts[event.result.call]) <= copyCount
		if latestCall := q.events[len(q.events)-1].result.call; lastCallCounts[latestCall] == copyCount {
			isRepeated = event.result.call == latestCall
		}
		lacksListedOp := event.isAcknowledged && !isUnfinished[event.write]
		switch {
		case event.write.isDiscarded, lacksListedOp && event.result.call.isResendOnly:
		case lacksListedOp && !event.write.hasFixedID && !event.write.isRepeated:
			event.write.isDiscarded = true // The later ops need new ids too, to follow this one.
		case len(copies) == 0 || event.isAcknowledged && !isRepeated:
			remaining = append(remaining, event)
		default:
			copies[0].event, copies[0].opID, copies[0].mayBeLogged = event, event.opID, event.mayBeLogged
			copies = copies[1:]
			event.write.isRepeated = event.write.isRepeated || event.isAcknowledged
			event.result.call.isRepeated = event.result.call.isRepeated || event.isAcknowledged
		}
	}
	q.events = remaining
}

// storeEvent lets a later call repeat p.
func (p *pendingOp) storeEvent() {
	event := p.event
	event.opID, event.mayBeLogged, event.isAcknowledged = p.opID, p.mayBeLogged, p.isAcknowledged
	p.queue.events = append(p.queue.events, event)
}

func cloneOps(ops []api.Op) []api.Op {
	repeatMutex.Lock()
	defer repeatMutex.Unlock()
	return slices.Clone(ops)
}

// storeOpIDs lets the caller of a failed write repeat it, so that each op counts once and keeps its position.
func storeOpIDs(ops []api.Op, pending []pendingOp, now time.Time) {
	if !slices.ContainsFunc(pending, func(op pendingOp) bool { return op.mayBeLogged || op.event.write != nil }) {
		return
	}
	if !slices.ContainsFunc(pending, func(op pendingOp) bool { return !op.hasCallerOpID || op.event.write != nil }) {
		return
	}
	states, write := make([]retryState, len(ops)), &failedWrite{}
	copies, call, claimedCounts := cloneOps(ops), newFailedCall(pending), map[*failedWrite]int{}
	for index, op := range copies {
		states[index].contentHash = hashContent(op)
		claimedCounts[pending[index].event.write]++
	}
	isRenewable := findRenewableOps(copies, pending)
	write.hasFixedID = slices.Contains(isRenewable, false)
	repeatMutex.Lock()
	defer repeatMutex.Unlock()
	for index := range pending {
		op, state := &pending[index], &states[index]
		if op.opID == "" {
			op.opID = newAssignedOpID(now)
		}
		if earlier := op.event.write; earlier == nil || claimedCounts[earlier] == earlier.eventCount { // A part of a failed write stays in it.
			write.eventCount++
			write.hasFixedID = write.hasFixedID || earlier != nil && earlier.hasFixedID
			isRenewable[index] = isRenewable[index] && (earlier == nil || op.event.isRenewable)
			op.event = storedEvent{write: write, isRenewable: isRenewable[index]}
			call.results[index].parent = nil
		}
		if current, isStored := ops[index].RetryState.(*retryState); isStored && current != op.retryState && current.contentHash == state.contentHash {
			op.queue = current.queue // A concurrent call with the same slice has failed too.
		} else if op.queue == nil {
			op.queue = &eventQueue{}
		}
		op.event.result = &call.results[index]
		op.storeEvent()
		state.opID, state.isCallerID, state.queue = op.opID, op.hasCallerOpID, op.queue
		ops[index].OpID, ops[index].RetryState = state.opID, state
	}
}

// removeOpIDs ends the repetition of a failed write after its success, so that the next call with ops is a new event.
func removeOpIDs(ops []api.Op, pending []pendingOp) {
	repeatMutex.Lock()
	defer repeatMutex.Unlock()
	for index := range pending {
		op := &pending[index]
		op.event.result.recordSuccess()
		isStateUsedUp := ops[index].RetryState != nil && ops[index].RetryState == op.retryState && (op.queue == nil || len(op.queue.events) == 0)
		if isStateUsedUp && !op.hasCallerOpID || op.hasCallerOpID && isAssignedOpID(ops[index].OpID) {
			ops[index].OpID, ops[index].RetryState = "", nil
		} else if isStateUsedUp {
			ops[index].RetryState = nil
		}
	}
}

// settleEvent is storeOpIDs and removeOpIDs for an op of a Writer, which has no access to the caller's op.
func (p *pendingOp) settleEvent() {
	if p.event.write == nil {
		return
	}
	repeatMutex.Lock()
	defer repeatMutex.Unlock()
	if !p.isAcknowledged {
		p.storeEvent()
	} else {
		p.event.result.recordSuccess()
	}
}
