package routing

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// writeHedgeDelay is how long beyond the round trip to its partner an origin may take. It exceeds the usual commits and pauses.
	writeHedgeDelay = 60 * time.Millisecond
	// writeStallDelay exceeds TCP's first retransmission timeout. Under packet loss most overdue calls end by then, and the
	// others take up to seconds, so those come first in the budget.
	writeStallDelay = 220 * time.Millisecond
)

// hedgedWrite is an overdue call of an eventual batch, and the calls that ask other replicas for all of its ops.
//
// A batch touches nearly every node, so without hedges it waits for the slowest. A hedge is safe where a client's resend is:
// every op has an op_id, so its copies count once and take effect at the earliest one's time. An op that is late or sets a
// counter is not hedged, because its origin compares it with the other replicas' writes.
//
// The ops' outcomes come from one side alone, which has stamped them in order: the first that acknowledges all of them, or
// else the one with fewer failures. An op is refused only if both sides have refused it.
type hedgedWrite struct {
	original int // The index of the overdue call.
	sides    [2]hedgeSide
}

// hedgeSide holds the replies of the overdue call, or of its hedges. Their indexes are those of the batch.
type hedgeSide struct {
	pendingCount int
	failures     []storageapi.WriteFailure
	hidden       []api.HiddenOp
}

// IsHedge reports whether the call repeats one that is still pending.
func (c *WriteCall) IsHedge() bool { return c.hedge != nil && c.Index != c.hedge.original }

func (w *Write) mayHedge(call *WriteCall, now time.Time) bool {
	if !w.batch.IsEventual || w.batch.SetsCounter || call.hedge != nil {
		return false
	}
	lacksIdentity := func(opIndex int) bool { return !w.ops[opIndex].HasIdentity }
	return w.batch.GetSentAfter(now.Sub(w.receivedAt)) == 0 && !slices.ContainsFunc(call.OpIndexes, lacksIdentity)
}

// hedgeIfOverdue hedges the pending call at index.
func (w *Write) hedgeIfOverdue(index int, now time.Time) {
	call, t := &w.calls[index], w.tracker
	delay := now.Sub(call.SendAt) - call.roundTrip - writeHedgeDelay
	if delay < 0 || !w.mayHedge(call, now) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var origins []*Peer // Indexed like call.OpIndexes.
	for _, opIndex := range call.OpIndexes {
		origin := w.chooseOrigin(w.findShard(opIndex), index, now)
		if origin == nil || delay < origin.region.roundTrip {
			return
		}
		origins = append(origins, origin)
	}
	if !t.allowWriteHedge(call, now) {
		return
	}
	hedge, opIndexes, firstIndex := &hedgedWrite{original: index}, call.OpIndexes, len(w.calls)
	call.hedge = hedge
	for position, opIndex := range opIndexes {
		w.addToCall(opIndex, origins[position], index, firstIndex).hedge = hedge
	}
	hedge.sides[0].pendingCount, hedge.sides[1].pendingCount = 1, len(w.calls)-firstIndex
	t.writeHedging.tokens -= float64(hedge.sides[1].pendingCount - 1)
}

// allowWriteHedge draws on a budget that only write calls fill, so reads and writes each stay within their share.
func (t *Tracker) allowWriteHedge(overdue *WriteCall, now time.Time) bool {
	switch {
	case t.policy.NoHedging || t.policy.UnlimitedHedging:
		return t.policy.UnlimitedHedging
	case overdue.Peer.isSilent(now, minSilence):
		return t.writeHedging.takeToken(priorityEssential)
	case t.queueDelay.isCongested():
		return false
	case now.Sub(overdue.SendAt) > overdue.roundTrip+writeStallDelay:
		return t.writeHedging.takeToken(priorityStalled)
	default:
		return t.writeHedging.takeToken(priorityOverdue)
	}
}

// handleHedgedReply records the reply to a call that has ended, and that is hedged or a hedge.
func (w *Write) handleHedgedReply(call *WriteCall, reply *storageapi.WriteReply) {
	hedge := call.hedge
	side, other := &hedge.sides[1], &hedge.sides[0]
	if !call.IsHedge() {
		side, other = other, side
	}
	side.pendingCount--
	side.hidden = appendHiddenOps(side.hidden, call.OpIndexes, reply)
	for _, failure := range reply.Failures {
		failure.Index = call.OpIndexes[failure.Index]
		side.failures = append(side.failures, failure)
	}
	switch {
	case side.pendingCount > 0:
	case len(side.failures) == 0:
		w.adoptOutcomes(hedge, side, other)
	case other.pendingCount > 0:
	case len(side.failures) < len(other.failures):
		w.adoptOutcomes(hedge, side, other)
	default:
		w.adoptOutcomes(hedge, other, side)
	}
}

func (w *Write) adoptOutcomes(hedge *hedgedWrite, chosen, other *hedgeSide) {
	for index := range w.calls {
		if call := &w.calls[index]; call.hedge == hedge && call.isPending {
			w.endCall(call)
		}
	}
	w.result.Hidden = append(w.result.Hidden, chosen.hidden...)
	for _, failure := range chosen.failures {
		isRefusal := func(candidate storageapi.WriteFailure) bool {
			return candidate.Index == failure.Index && !candidate.Unknown
		}
		if failure.Unknown || !slices.ContainsFunc(other.failures, isRefusal) {
			w.mayBeLogged[failure.Index] = true
		}
		w.recordFailure(failure.Index, failure.Code)
	}
}
