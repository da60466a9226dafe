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
}

func (p *WriteParser) readDecayedChange(kind operation.Kind, field schema.FieldID, halfLife time.Duration, value jsontree.Value) {
	var number float64
	var at jsontree.Value
	switch {
	case kind == operation.KindIncrement:
		kind, number = operation.KindDecayedIncrement, float64(p.readInteger(value, math.MinInt64, math.MaxInt64))
	case !value.IsPresent(): // A null is the default, 0.
	case value.Kind() != jsontext.KindBeginObject:
		number = p.readNumber(value)
	default:
		var member jsontree.Value
		if p.bindObject(value, required("value", &member), optional("at", &at)) {
			number = p.readNumber(member)
		}
	}
	if kind == operation.KindSet {
		kind = operation.KindSetCounter
	}
	change := operation.Change{Kind: kind, Field: field, Integer: int64(math.Float64bits(number))}
	if at.IsPresent() {
		change.Integer = int64(decay.NewFactor(p.readDecayStart(at), halfLife).ToAmount(number))
	} else {
		p.unscaled = append(p.unscaled, unscaledChange{kind, field})
	}
	p.op.Changes = append(p.op.Changes, change)
}

func (p *WriteParser) readDecayStart(value jsontree.Value) (unixMillis int64) {
	start := p.readTimestamp(value)
	if start.Unix() < 0 || start.Sub(p.rules.Now) > api.MaxOpIDAhead {
		p.rejectf(api.CodeInvalidValue, value, "expected a time from 1970 to %s ahead", api.MaxOpIDAhead)
	}
	return start.UnixMilli()
}

// readDecayedInitialValues reads "initial_decayed", after the op's other changes.
func (p *WriteParser) readDecayedInitialValues(object jsontree.Value, collection *schema.Collection) {
	var hasInitialValue [schema.MaxFields]bool
	for index := range p.op.Changes {
		if change := &p.op.Changes[index]; change.Kind == operation.KindInitial {
			hasInitialValue[change.Field] = true
		}
	}
	for name, value := range object.Members {
		switch field, _ := p.findField(name, value, collection); {
		case p.err != nil:
			return
		case !collection.Fields[field].IsDecayed():
			p.failf(api.CodeInvalidValue, value, "names a field that is not a counter with a half_life")
		case hasInitialValue[field]:
			p.failf(api.CodeInvalidValue, value, `names a counter that is also in "initial"`)
		default:
			p.readDecayedChange(operation.KindInitial, field, collection.Fields[field].HalfLife, value)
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
		change.Integer = int64(factor.ToAmount(math.Float64frombits(uint64(change.Integer))))
	}
}

// hasEarlyIncrement reports whether the op_id is ahead by more than clocks may differ, and would inflate a decayed increment by over 1.1%.
func (p *WriteParser) hasEarlyIncrement(collection *schema.Collection) bool {
	const halfLifeDivisor = 64
	lead := time.UnixMilli(p.op.Identity.UnixMilli()).Sub(p.rules.Now)
	return lead > hlc.MaxSkew && slices.ContainsFunc(p.unscaled, func(change unscaledChange) bool {
		return change.kind.IsIncrement() && lead > collection.Fields[change.field].HalfLife/halfLifeDivisor
	})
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
