package store

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
)

func TestCounterPartsIncludeAClearedAmount(t *testing.T) {
	h := newHarness(t, 1, Options{})
	applyOp := func(op *operation.Op) { assertion.RequireNoError(t, h.store.Apply(h.logLater(0, op))) }
	newChange := func(kind operation.Kind, amount int64) *operation.Op {
		op := newOp(0, operation.Change{Kind: kind, Field: crdttest.FieldViews, Integer: amount})
		h.AssignIdentity(op)
		return op
	}
	increment, set := newChange(operation.KindIncrement, 1000), newChange(operation.KindSetCounter, 5)
	applyOp(increment)
	var expired crdt.Entity
	expired.ResetToOp(increment, crdt.Stamp{})
	horizon := h.Now.Add(-time.Minute)
	counters := expired.CollectCounters(horizon)
	counters.ResolveSet(&set.Changes[0])
	expiry := crdt.Expiry{Collection: crdttest.Catalog.Collections[0], CatalogVersion: crdttest.Catalog.Version, Horizon: horizon}
	payload := expiry.BeginClearing(set.ID, &expired).ListOps()[0]
	operation.SetClearingTimestamp(payload, hlc.FromTime(h.Now))
	var clearing operation.Op
	assertion.RequireNoError(t, clearing.Decode(payload))
	for _, op := range []*operation.Op{&clearing, set, newChange(operation.KindIncrement, 1)} {
		applyOp(op)
	}
	var total, reportedTotal int64
	err := h.store.VisitCounters(0, set.ID, func(counter *crdt.Field) {
		increments := counter.ExtractIncrements()
		total, reportedTotal = counter.Total(), counter.ComputeEffectiveInitial()+increments.Total()
	})
	if err != nil || total != 6 {
		t.Fatalf("the counter reads %d with error %v, expected 6", total, err)
	}
	if reportedTotal != total {
		t.Errorf("the parts that /v1/increments reports sum to %d, but the counter reads %d", reportedTotal, total)
	}
}

func TestLateOpDoesNotRefuseAPunctualCounterSet(t *testing.T) {
	h := newHarness(t, 1, Options{})
	assertion.RequireNoError(t, h.store.Apply(h.logLater(0, newOp(0, operation.Change{Kind: operation.KindInitial, Field: crdttest.FieldViews, Integer: 1}))))
	set := newOp(0, operation.Change{Kind: operation.KindSetCounter, Field: crdttest.FieldViews})
	set.WindowMillis = 1
	h.AssignIdentity(set)
	if lateOpTime := hlc.FromTime(h.Now.Add(-time.Minute)); h.store.NeedsResend(set.AppendTo(nil), lateOpTime, time.Now().Add(time.Hour), false) {
		t.Error("a set with a new op_id is refused because another op of its batch is late")
	}
}
