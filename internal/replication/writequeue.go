package replication

import (
	"slices"
	"time"
)

// writeQueue holds the writes between Submit and Actions.Writes. A write waits in up to three places:
//
//	Submit ──► delayed, for barriers ──► Submit ──► pending, for a second log ──► delayed, for the peers' clocks ──► reply
//
// Most writes are only pending. Only the methods of writeQueue change its fields.
type writeQueue struct {
	// Invariant: each of pending has a condition left. The first is unmet unless hasConfirmation is set, so no acknowledgement is missed.
	pending         []*Write
	pendingOps      int  // Invariant: the sum of len(Ops) over pending.
	hasConfirmation bool // Some position has advanced since the last takeConfirmation.
	hedgedAt        time.Duration

	delayed    []*Write
	replyDueAt deadline // Of the first of delayed to end.
}

func (q *writeQueue) addPending(write *Write) {
	q.pending, q.pendingOps = append(q.pending, write), q.pendingOps+len(write.Ops)
}

// removePending removes the writes for which tryFinish returns true, oldest first.
func (q *writeQueue) removePending(tryFinish func(*Write) bool) {
	q.pending = slices.DeleteFunc(q.pending, func(write *Write) bool {
		isFinished := tryFinish(write)
		if isFinished {
			q.pendingOps -= len(write.Ops)
		}
		return isFinished
	})
}

func (q *writeQueue) isFull() bool { return q.pendingOps >= maxPendingOps }

func (q *writeQueue) recordConfirmation() { q.hasConfirmation = true }

// takeConfirmation reports whether recordConfirmation was called since the last call.
func (q *writeQueue) takeConfirmation() (hasConfirmation bool) {
	hasConfirmation, q.hasConfirmation = q.hasConfirmation, false
	return hasConfirmation
}

// getHedgeDeadline returns when the oldest pending write should be pushed to all full replicas.
func (q *writeQueue) getHedgeDeadline() deadline {
	if len(q.pending) == 0 {
		return 0
	}
	return deadline(max(q.pending[0].getOverdueTime(), q.hedgedAt+hedgeInterval))
}

func (q *writeQueue) recordHedge(now time.Duration) { q.hedgedAt = now }

func (q *writeQueue) addDelayed(write *Write) { q.delayed = append(q.delayed, write) }

// removeDelayed removes the writes that tryRelease releases. For each other one it returns when to try again.
func (q *writeQueue) removeDelayed(tryRelease func(*Write) (retryAt time.Duration, isReleased bool)) {
	q.replyDueAt = 0
	q.delayed = slices.DeleteFunc(q.delayed, func(write *Write) bool {
		retryAt, isReleased := tryRelease(write)
		if !isReleased {
			q.replyDueAt.advanceTo(retryAt)
		}
		return isReleased
	})
}

func (q *writeQueue) takeDelayed() (delayed []*Write) {
	delayed, q.delayed = q.delayed, nil
	return delayed
}
