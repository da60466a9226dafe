package simulation

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

// sendRebatchedOps sends a batch on one entity, and later the same ops in other batches, as a queue's redelivery does.
// Each sequence has its own entity, so that no later write hides its order.
func (w *world) sendRebatchedOps() {
	target := w.history.addEntity()
	ops := []*op{w.createOp(target, w.history.token)}
	ops[0].clockOffset = drawFrom(w, 0, w.drawDuration(api.MaxOpIDAhead))
	for len(ops) < 2 || w.drawBool(0.3) {
		next := w.createOp(target, w.history.token)
		next.clockOffset, next.predecessors = ops[0].clockOffset, slices.Clone(ops)
		ops = append(ops, next)
	}
	w.deliverAttempt(ops, ops[0].after)
	w.schedule(w.drawDuration(12*time.Second), func() { w.resendInOrder(ops, ops[0].after) })
}

// resendInOrder sends a prefix of ops. Once that is acknowledged, it continues with the rest and the prefix's token.
func (w *world) resendInOrder(ops []*op, after hlc.Timestamp) {
	if len(ops) == 0 || w.isHealed {
		return
	}
	batch := ops[:1+w.random.IntN(len(ops))]
	w.record("rebatched attempt", "op", batch[0].index, "count", len(batch))
	w.deliverAttempt(batch, after)
	w.schedule(w.drawDuration(3*time.Second), func() {
		for _, sent := range batch {
			if sent.token == 0 {
				break
			}
			ops, after = ops[1:], max(after, sent.token)
		}
		w.resendInOrder(ops, after)
	})
}
