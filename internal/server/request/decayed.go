package request

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/go-json-experiment/json/jsontext"
)

// unscaledChange names a change of a decayed counter whose Integer still holds the bits of a float64. It becomes a
// decay.Amount only once the op has its identity, which must not depend on when a copy of the op arrives.
type unscaledChange struct {
	kind  operation.Kind
	field schema.FieldID
	// isDated marks an increment with "at". Its Integer is already an amount.
	isDated  bool
	atMillis int64
}

func (p *WriteParser) readDecayedChange(kind operation.Kind, field schema.FieldID, halfLife time.Duration, value jsontree.Value) {
	var at jsontree.Value
	if value.IsPresent() && value.Kind() == jsontext.KindBeginObject {
		var member jsontree.Value
		if !p.bindObject(value, required("value", &member), optional("at", &at)) {
			return
		}
		value = member
	}
	var number float64
	switch {
	case kind != operation.KindIncrement && value.IsPresent(): // A null is the default, 0.
		number = p.readNumber(value)
	case kind == operation.KindIncrement && at.IsPresent():
		if number = p.readNumber(value); math.Abs(number) > math.MaxInt64 {
			p.rejectf(api.CodeInvalidValue, value, "expected a number within the range of a 64-bit integer")
		}
	case kind == operation.KindIncrement:
		number = float64(p.readInteger(value, math.MinInt64, math.MaxInt64))
	}
	change := operation.Change{Kind: getDecayedKind(kind), Field: field, Integer: int64(math.Float64bits(number))}
	unscaled := unscaledChange{kind: change.Kind, field: field, isDated: at.IsPresent()}
	if unscaled.isDated {
		unscaled.atMillis = p.readDecayStart(at)
		change.Integer = int64(decay.NewFactor(unscaled.atMillis, halfLife).ToAmount(number))
	}
	if !unscaled.isDated || kind == operation.KindIncrement {
		p.unscaled = append(p.unscaled, unscaled)
	}
	p.op.Changes = append(p.op.Changes, change)
}

// getDecayedKind returns the kind of change that a key of an op makes to a decayed counter.
func getDecayedKind(key operation.Kind) operation.Kind {
	switch key {
	case operation.KindIncrement:
		return operation.KindDecayedIncrement
	case operation.KindSet:
		return operation.KindSetCounter
	}
	return key
}

func (p *WriteParser) readDecayStart(value jsontree.Value) (unixMillis int64) {
	start := p.readTimestamp(value)
	if start.Unix() < 0 || start.Sub(p.rules.Now) > api.MaxOpIDAhead {
		p.rejectf(api.CodeInvalidValue, value, "expected a time from 1970 to %s ahead", api.MaxOpIDAhead)
	}
	return start.UnixMilli()
}

// readTypedDecayedChanges reads "initial_decayed" or "increment_decayed", after the op's other changes.
func (p *WriteParser) readTypedDecayedChanges(kind operation.Kind, object jsontree.Value, collection *schema.Collection) {
	var hasChange [schema.MaxFields]bool
	for index := range p.op.Changes {
		if change := &p.op.Changes[index]; change.Kind == getDecayedKind(kind) {
			hasChange[change.Field] = true
		}
	}
	for name, value := range object.Members {
		switch field, _ := p.findField(name, value, collection); {
		case p.err != nil:
			return
		case !collection.Fields[field].IsDecayed():
			p.failf(api.CodeInvalidValue, value, "names a field that is not a counter with a half_life")
		case hasChange[field] && kind == operation.KindInitial:
			p.failf(api.CodeInvalidValue, value, `names a counter that is also in "initial"`)
		case hasChange[field]:
			p.failf(api.CodeInvalidValue, value, `names a counter that is also in "increment"`)
		default:
			p.readDecayedChange(kind, field, collection.Fields[field].HalfLife, value)
		}
	}
}

// scaleDecayedChanges dates increments at the time of the op_id, and other values at the cluster's time.
func (p *WriteParser) scaleDecayedChanges(collection *schema.Collection) {
	for _, unscaled := range p.unscaled {
		index, _ := slices.BinarySearchFunc(p.op.Changes, unscaled, func(change operation.Change, target unscaledChange) int {
			return cmp.Or(cmp.Compare(change.Field, target.field), cmp.Compare(change.Kind, target.kind))
		})
		change, unixMillis := &p.op.Changes[index], p.rules.Now.UnixMilli()
		if change.Kind.IsIncrement() {
			unixMillis = p.op.Identity.UnixMilli()
		}
		factor := decay.NewFactor(unixMillis, collection.Fields[change.Field].HalfLife)
		if unscaled.isDated {
			p.anchorDatedIncrement(index, factor)
		} else {
			change.Integer = int64(factor.ToAmount(math.Float64frombits(uint64(change.Integer))))
		}
	}
}

// anchorDatedIncrement makes an old increment set a sum's precision as an increment of 1 at the time of its op_id does.
// Each replica drops a cancelled sum at a time of its own, which is safe only if no later op has a lower precision
// (see decay.Sum.MayTruncate). So the op also adds and subtracts that 1, which is exact.
func (p *WriteParser) anchorDatedIncrement(index int, opIDFactor decay.Factor) {
	if change := p.op.Changes[index]; opIDFactor.ComputeAnchor().MayTruncate(decay.Amount(change.Integer)) {
		added, subtracted := change, change
		added.Integer, subtracted.Integer = int64(opIDFactor.ToAmount(1)), int64(opIDFactor.ToAmount(-1))
		p.op.Changes = slices.Insert(p.op.Changes, index+1, added, subtracted)
	}
}

// hasEarlyIncrement reports whether a decayed increment is dated ahead by more than clocks may differ, which would inflate it by over 1.1%.
func (p *WriteParser) hasEarlyIncrement(collection *schema.Collection) bool {
	return slices.ContainsFunc(p.unscaled, func(change unscaledChange) bool {
		return change.kind.IsIncrement() && p.isEarly(max(p.op.Identity.UnixMilli(), change.atMillis), collection.Fields[change.field].HalfLife)
	})
}

func (p *WriteParser) isEarly(unixMillis int64, halfLife time.Duration) bool {
	const halfLifeDivisor = 64
	return time.UnixMilli(unixMillis).Sub(p.rules.Now) > max(hlc.MaxSkew, halfLife/halfLifeDivisor)
}

// setDecayTime fixes the time as of which the query filters and shows decayed counters.
func (p *QueryParser) setDecayTime() {
	for index := range p.collection.Fields {
		if p.collection.Fields[index].IsDecayed() {
			p.query.Plan.DecayTime = p.Clock.GetClusterTime().UnixMilli()
			return
		}
	}
}

// readDecayedRange returns a condition on the amounts whose values, exactly as hits show them, are within limits.
func (p *QueryParser) readDecayedRange(field schema.FieldID, limits bounds) query.Condition {
	factor := decay.NewFactor(p.query.Plan.DecayTime, p.collection.Fields[field].HalfLife)
	minimum, maximum := decay.Amount(math.MinInt64), decay.Amount(math.MaxInt64)
	if limits.gt.IsPresent() {
		minimum = factor.FindFirstAbove(p.readNumber(limits.gt))
	}
	if limits.gte.IsPresent() {
		minimum = max(minimum, factor.FindFirstAbove(math.Nextafter(p.readNumber(limits.gte), math.Inf(-1))))
	}
	if limits.lte.IsPresent() {
		maximum = factor.FindFirstAbove(p.readNumber(limits.lte)) - 1
	}
	if limits.lt.IsPresent() {
		maximum = min(maximum, factor.FindFirstAbove(math.Nextafter(p.readNumber(limits.lt), math.Inf(-1)))-1)
	}
	if minimum > maximum {
		return query.Condition{Operator: query.OperatorIn, Field: field}
	}
	return query.Condition{Operator: query.OperatorRange, Field: field, Minimum: query.IntegerKey(int64(minimum)), Maximum: query.IntegerKey(int64(maximum))}
}
