package crdt

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestDecayedSetAndClearingCommute(t *testing.T) {
	horizon := time.UnixMilli(1e12)
	factor, loggedAt := decay.NewFactor(horizon.UnixMilli(), time.Hour), hlc.FromTime(horizon.Add(time.Hour))
	increment := operation.Op{Changes: []operation.Change{{Kind: operation.KindDecayedIncrement, Integer: int64(factor.ToAmount(1000))}}}
	var expired Entity
	expired.ResetToOp(&increment, Stamp{})
	expiry := Expiry{Collection: &schema.Collection{}, Horizon: horizon}
	payload := expiry.BeginClearing(nil, &expired).ListOps()[0]
	operation.SetClearingTimestamp(payload, loggedAt)
	var clearing operation.Op
	assertion.RequireNoError(t, clearing.Decode(payload))
	set, counters := operation.Op{Changes: []operation.Change{{Kind: operation.KindSetCounter}}}, expired.CollectCounters(horizon)
	counters.ResolveSet(&set.Changes[0])
	for index, ops := range [][]*operation.Op{{&increment, &set, &clearing}, {&increment, &clearing, &set}, {&clearing, &set, &increment}} {
		var entity Entity
		for _, op := range ops {
			assertion.RequireNoError(t, entity.Apply(op, StampOf(op, loggedAt, 1), nil))
			assertion.RequireNoError(t, entity.Decode(entity.AppendTo(nil)))
		}
		if value := factor.ToValue(decay.Amount(entity.Total(0))); value != 0 {
			t.Errorf("order %d: the counter reads %v after a set to 0", index, value)
		}
	}
}
