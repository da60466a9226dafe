package client

import "slices"

// failedCall tracks whether the caller repeats all ops of a failed call, or only the unacknowledged ones.
// If a part of that repetition fails, the caller has the same choice again. repeatMutex guards it.
type failedCall struct {
	isRepeated bool // A later call has claimed an acknowledged event.
	// isResendOnly is set once the caller is taken to repeat only the unacknowledged events, and to treat the others as complete.
	isResendOnly bool
	isAmbiguous  bool // See mayContinueRepetition.
	results      []callResult
}

// callResult is the result of one op in a failedCall.
type callResult struct {
	call           *failedCall
	parent         *callResult // The op's result in the failed call of which call repeated a part, or nil.
	isAcknowledged bool
	// impliesResendOnly is set if the op is unacknowledged, and follows an acknowledged one or is the last unacknowledged one.
	// A caller that repeats any other first may be repeating all ops, in several calls.
	impliesResendOnly bool
	// followsListedPrefix is set for the first acknowledged op if all unacknowledged ones precede it.
	followsListedPrefix bool
}

func newFailedCall(pending []pendingOp) *failedCall {
	call, claimedCounts, lastUnacknowledgedIndex := &failedCall{}, map[*failedCall]int{}, 0
	for index, op := range pending {
		if op.event.result != nil {
			claimedCounts[op.event.result.call]++
		}
		if !op.isAcknowledged {
			lastUnacknowledgedIndex = index
		}
	}
	firstAcknowledgedIndex := slices.IndexFunc(pending, func(op pendingOp) bool { return op.isAcknowledged })
	for index, op := range pending {
		parent := op.event.result
		if parent != nil && claimedCounts[parent.call] == len(parent.call.results) {
			parent = parent.parent // A whole repetition replaces the call that it repeats.
		}
		call.results = append(call.results, callResult{
			call: call, parent: parent, isAcknowledged: op.isAcknowledged,
			impliesResendOnly:   !op.isAcknowledged && (firstAcknowledgedIndex >= 0 && index > firstAcknowledgedIndex || index == lastUnacknowledgedIndex),
			followsListedPrefix: index == lastUnacknowledgedIndex+1 && index == firstAcknowledgedIndex,
		})
	}
	return call
}

// recordSuccess marks the op as complete. r may be nil.
func (r *callResult) recordSuccess() {
	for ; r != nil; r = r.parent {
		if !r.impliesResendOnly || r.call.isRepeated || r.call.isResendOnly {
			continue
		}
		r.call.isResendOnly = true
		for _, other := range r.call.results {
			if other.isAcknowledged {
				other.parent.recordSuccess()
			}
		}
	}
}

// mayContinueRepetition reports whether a call that starts with this op can be either a new event, or the next part of
// a failed call that is repeated in order. The two give different counts. The call's other acknowledged ops then are ambiguous too.
func (r *callResult) mayContinueRepetition() bool {
	r.call.isAmbiguous = r.call.isAmbiguous || r.call.isResendOnly && r.followsListedPrefix
	return r.call.isAmbiguous && r.isAcknowledged
}
