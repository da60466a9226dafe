package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// A counter set is logged as an initial value: the requested total minus the increments that its origin has applied.
// checkResolvedSet verifies that subtraction at the origin, and computeInitialValue which of the results each replica must use.

// startCounterSetWorkload sets the counters that the ordinary workload increments, with the same resends and delayed attempts.
func (w *world) startCounterSetWorkload() {
	w.repeat(drawFrom(w, 100*time.Millisecond, time.Second), func() {
		set := w.createOp(drawFrom(w, w.history.entities...), drawFrom(w, 0, w.history.token))
		set.kind = opCounterSet
		w.record("counter set", "op", set.index)
		w.sendOps(set)
	})
}

func (e *entity) sumIncrements(vector stream.Vector) (sum int64) {
	for _, op := range e.ops {
		if op.kind != opCounterSet && op.isIn(vector) {
			sum += op.amount
		}
	}
	return sum
}

// computeInitialValue returns that of the earliest copy of the latest set in vector, or 0 if there is none.
// Two copies have equal timestamps if their token is ahead of both origins.
func (e *entity) computeInitialValue(vector stream.Vector) int64 {
	sets := slices.DeleteFunc(slices.Clone(e.ops), func(candidate *op) bool { return candidate.kind != opCounterSet })
	winner := findWinner(sets, vector)
	if winner == nil {
		return 0
	}
	copies := slices.DeleteFunc(slices.Clone(winner.copies), func(copied loggedCopy) bool { return !copied.isIn(vector) })
	return slices.MinFunc(copies, func(a, b loggedCopy) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.floor, b.floor), cmp.Compare(a.initialValue, b.initialValue))
	}).initialValue
}

// decodeInitialValue returns the initial value in the payload of an opCounterSet that its origin has resolved.
func (w *world) decodeInitialValue(payload []byte) int64 {
	var decoded operation.Op
	if err := decoded.Decode(payload); err != nil {
		w.failf("protocol", "%v", err)
	}
	return decoded.Changes[0].Integer
}

// checkResolvedSet follows the admission, which has turned set into payload.
func (p *process) checkResolvedSet(set *op, payload []byte) {
	expected := set.amount - set.entity.sumIncrements(p.store.Applied(set.entity.shard))
	if actual := p.world.decodeInitialValue(payload); actual != expected {
		p.world.failf("counter", "%s resolves op %d to the initial value %d, expected %d", p.ID, set.index, actual, expected)
	}
}
