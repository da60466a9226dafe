package crdt

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// In op format 2 a clearing op has no record, and a counter set has no basis.
func TestKnownIssueCounterSetRacesWithClearingInOpFormat2(t *testing.T) {
	const expectedTotal = 235
	expiry := Expiry{Collection: &schema.Collection{}, Horizon: time.UnixMilli(1e12)}
	var entity Entity
	entity.ResetToOp(&operation.Op{Changes: []operation.Change{{Kind: operation.KindIncrement, Integer: 241}}}, Stamp{})
	var clearing operation.Op
	assertion.RequireNoError(t, clearing.Decode(expiry.BeginClearing(nil, &entity).ListOps()[0]))
	set, counters := operation.Op{Changes: []operation.Change{{Kind: operation.KindSetCounter, Integer: expectedTotal}}}, entity.CollectCounters(expiry.Horizon)
	counters.ResolveSet(&set.Changes[0], false)
	for _, op := range []*operation.Op{&set, &clearing} {
		assertion.RequireNoError(t, entity.Apply(op, StampOf(op, hlc.FromTime(expiry.Horizon.Add(time.Hour)), 1), nil))
	}
	var violation error
	if total := entity.Total(0); total != expectedTotal {
		violation = fmt.Errorf("the counter reads %d after a set to %d", total, expectedTotal)
	}
	assertion.ExpectFailure(t, violation)
}
