package simulation

import (
	"bytes"
	"slices"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// precedes reports whether the clients were promised that later wins over o. It uses only what they sent and received.
func (o *op) precedes(later *op) bool {
	hasEnded := o.token != 0 && o.endedAt <= later.createdAt && o.index < later.index
	isEarlier := o.token <= later.after || o.endedAt+2*hlc.MaxSkew < later.createdAt
	return hasEnded && isEarlier || slices.Contains(later.predecessors, o)
}

// checkWriteOrder fails if value, the register of target at vector, is that of an op which precedes another applied one.
func (p *process) checkWriteOrder(target *entity, value schema.Value, vector stream.Vector) {
	index := slices.IndexFunc(target.ops, func(candidate *op) bool { return candidate.isIn(vector) && bytes.Equal(value, candidate.registerValue) })
	if index < 0 || !p.world.isOrderPromised(target.ops[index], vector) {
		return
	}
	for _, later := range target.ops[index+1:] {
		if winner := target.ops[index]; winner.precedes(later) && later.isIn(vector) {
			p.world.failf("write order", "%s has the value of op %d for entity %s, although op %d follows it", p.ID, winner.index, target.id, later.index)
		}
	}
}

// isOrderPromised reports whether a replica at vector must order op by its token. One that has only a resent copy cannot.
// Nor can any if op was resent after the retry window, or if a freshness proof was allowed to omit it.
func (w *world) isOrderPromised(op *op, vector stream.Vector) bool {
	isCovered := func(copied loggedCopy) bool { return copied.Timestamp <= op.token && copied.isIn(vector) }
	window := w.scenario.retryWindow
	if !w.hasReconfigured { // A replica that starts copies a peer's rejectBefore, which can raise its floors.
		window += max(op.clockOffset, 0)
	}
	isLate := func(copied loggedCopy) bool {
		return copied.Timestamp.Time().Sub(wallClockStart) > op.createdAt+window
	}
	hasOrderedCopies := slices.ContainsFunc(op.copies, isCovered) && (len(op.copies) == 1 || !slices.ContainsFunc(op.copies, isLate))
	isPromised := !w.forfeited[op] && !slices.Contains(w.history.unprovable, op)
	return hasOrderedCopies &&
		isPromised || op.expiresAt != 0
}

// computeStamp returns the timestamp at which the copies of op in vector take effect, or 0 if there are none.
func (o *op) computeStamp(vector stream.Vector) hlc.Timestamp {
	var earliest, floor hlc.Timestamp
	for _, copied := range o.copies {
		if !copied.isIn(vector) || o.kind == opIncrement {
			continue
		}
		if o.kind == opWithoutID {
			floor = max(floor, copied.Timestamp)
		}
		floor = max(floor, copied.floor)
		if earliest == 0 || copied.Timestamp < earliest {
			earliest = copied.Timestamp
		}
	}
	return max(earliest, floor)
}
