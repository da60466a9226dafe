package simulation

import (
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// halfLife is that of decayedField. An op_id from the future displaces some or all digits of the earlier increments.
const halfLife = 7 * time.Second

func (o *op) getIdentityTime() (unixMillis int64) {
	return wallClockStart.Add(o.createdAt + o.clockOffset).UnixMilli()
}

func (o *op) computeDecayedAmount() decay.Amount {
	if o.decayedAmount == 0 {
		o.decayedAmount = decay.NewFactor(o.getIdentityTime(), halfLife).ToAmount(float64(o.amount - 1<<38))
	}
	return o.decayedAmount
}

// checkDecayedCounter expects the bits that the ops in vector give in the order of their creation, which no replica applies them in.
func (p *process) checkDecayedCounter(target *entity, actual crdt.Field, vector stream.Vector) {
	var expected decay.Counter
	for _, op := range target.ops {
		if op.isIn(vector) && op.kind != opWithoutID {
			expected.Increments.Add(op.computeDecayedAmount())
		}
	}
	if actual.DecayedCounter() != expected {
		p.world.failf("decayed counter", "%s has %v for entity %s, expected %v", p.ID, actual.DecayedCounter(), target.id, expected)
	}
}
