package request

import (
	"math"
	"slices"
	"strconv"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const oneConditionMessage = `a source with "field" requires exactly one of "in", "in_viewer", "text", "weighted_by" and "weighted_by_viewer"`

func (p *QueryParser) readSources(list jsontree.Value) {
	if p.hasElements(list, api.MaxConditions) {
		for _, source := range list.Elements {
			sources := append(p.query.Plan.Sources, query.Source{})
			p.readSource(&sources[len(sources)-1], source)
			p.query.Plan.Sources = sources
		}
	}
}

func (p *QueryParser) readSource(source *query.Source, value jsontree.Value) {
	var field, in, inViewer, text, boost, name, maxHits jsontree.Value
	var weighted weightedKeys
	if !p.bindObject(value, optional("field", &field), optional("in", &in), optional("in_viewer", &inViewer), optional("text", &text),
		optional("boost", &boost), optional("name", &name), optional("max_hits", &maxHits),
		optional("weighted_by", &weighted.by), optional("weighted_by_viewer", &weighted.byViewer)) {
		return
	}
	if name.IsPresent() {
		source.Name = p.readString(name, api.MaxSourceNameBytes)
	}
	if maxHits.IsPresent() && p.query.Plan.Projection.IsSet {
		source.RerankGroup = p.readRerankGroup(maxHits)
	} else if maxHits.IsPresent() {
		source.Group = p.readSourceGroup(maxHits)
	}
	if boost.IsPresent() {
		source.Boost = p.readNumber(boost)
		if math.Abs(source.Boost) > api.MaxBoost {
			p.rejectf(api.CodeInvalidValue, boost, "expected a number from %g to %g", -api.MaxBoost, api.MaxBoost)
		}
	}
	switch hasCondition := in.IsPresent() || inViewer.IsPresent() || text.IsPresent(); {
	case weighted.isPresent():
		p.readWeightedSource(source, value, field, weighted, hasCondition)
	case !field.IsPresent() && hasCondition:
		p.failf(api.CodeMissingKey, value, `lacks the key "field", which "in", "in_viewer" and "text" require`)
	case !field.IsPresent():
		source.Operator = query.OperatorAll
	case text.IsPresent() && !in.IsPresent() && !inViewer.IsPresent():
		p.readTextSource(source, field, text)
	case text.IsPresent() || in.IsPresent() == inViewer.IsPresent():
		p.rejectf(api.CodeInvalidValue, value, "%s", oneConditionMessage)
	case in.IsPresent():
		source.Condition = p.readListCondition(query.OperatorIn, field, in)
	default:
		source.Condition = p.readViewerCondition(query.OperatorIn, field, inViewer)
	}
}

func (p *QueryParser) readListCondition(operator query.Operator, name, list jsontree.Value) query.Condition {
	field, fieldType := p.readField(name, p.collection)
	if fieldType.HasSetRecord() || slices.Contains([]schema.Type{schema.TypeText, schema.TypeJSON, schema.TypeVector}, fieldType) {
		p.rejectf(api.CodeInvalidValue, name, "a list of values cannot test a %s field", fieldType)
	}
	if p.collection.Fields[field].IsDecayed() {
		p.rejectf(api.CodeInvalidValue, name, "a decayed counter changes continuously, so only gt, gte, lt and lte can test it")
	}
	return query.Condition{Operator: operator, Field: field, Keys: p.readKeyList(list, fieldType)}
}

func (p *QueryParser) readViewerCondition(operator query.Operator, name, setName jsontree.Value) query.Condition {
	field, fieldType := p.readField(name, p.collection)
	if fieldType != schema.TypeKeyword && fieldType != schema.TypeKeywords {
		p.rejectf(api.CodeInvalidValue, name, "a viewer's set applies to a keyword or keywords field, not a %s field", fieldType)
	}
	return query.Condition{Operator: operator, Field: field, FromViewer: true, ViewerList: p.readViewerList(setName)}
}

func (p *QueryParser) readKeyList(list jsontree.Value, fieldType schema.Type) query.KeyList {
	if !p.hasListValues(list) {
		return nil
	}
	p.keys = p.keys[:0]
	for _, element := range list.Elements {
		p.keys = append(p.keys, p.readKey(element, fieldType))
	}
	start := len(p.keyLists)
	p.keyLists = query.AppendKeys(p.keyLists, p.keys)
	return p.keyLists[start:]
}

func (p *QueryParser) readKey(value jsontree.Value, fieldType schema.Type) uint64 {
	switch fieldType {
	case schema.TypeCounter:
		return query.IntegerKey(p.readInteger(value, math.MinInt64, math.MaxInt64))
	case schema.TypeNumber:
		return query.NumberKey(p.readNumber(value))
	case schema.TypeTimestamp:
		return query.IntegerKey(p.readTimestamp(value).UnixMicro())
	case schema.TypeBoolean:
		return query.IntegerKey(schema.BooleanValue(p.readBoolean(value)).Int64())
	default:
		return p.hasher.ComputeKey(p.readKeyword(value))
	}
}

// readRangeCondition returns the intersection of the bounds. An empty one is an In with no keys.
func (p *QueryParser) readRangeCondition(name jsontree.Value, limits bounds) query.Condition {
	field, fieldType := p.readField(name, p.collection)
	if fieldType != schema.TypeCounter && fieldType != schema.TypeNumber && fieldType != schema.TypeTimestamp {
		p.rejectf(api.CodeInvalidValue, name, "gt, gte, lt and lte apply to a counter, number or timestamp field, not a %s field", fieldType)
	}
	if p.collection.Fields[field].IsDecayed() {
		return p.readDecayedRange(field, limits)
	}
	minimum, maximum, isEmpty := uint64(0), uint64(math.MaxUint64), false
	for _, bound := range []struct {
		value             jsontree.Value
		isLower, isStrict bool
	}{{limits.gt, true, true}, {limits.gte, true, false}, {limits.lt, false, true}, {limits.lte, false, false}} {
		if !bound.value.IsPresent() {
			continue
		}
		key, remainder := p.readBound(bound.value, fieldType)
		excludesKey := bound.isStrict
		if remainder != 0 {
			excludesKey = (remainder > 0) == bound.isLower
		}
		switch {
		case bound.isLower && excludesKey:
			minimum, isEmpty = max(minimum, key+1), isEmpty || key == math.MaxUint64
		case bound.isLower:
			minimum = max(minimum, key)
		case excludesKey:
			maximum, isEmpty = min(maximum, key-1), isEmpty || key == 0
		default:
			maximum = min(maximum, key)
		}
	}
	if isEmpty || minimum > maximum {
		return query.Condition{Operator: query.OperatorIn, Field: field}
	}
	return query.Condition{Operator: query.OperatorRange, Field: field, Minimum: minimum, Maximum: maximum}
}

// readBound returns the key of a value of the field's type that is adjacent or equal to the bound.
// The sign of remainder is that of the bound minus that value: a counter may be compared with 2.5 or 1e30.
func (p *QueryParser) readBound(value jsontree.Value, fieldType schema.Type) (key uint64, remainder float64) {
	if fieldType != schema.TypeCounter {
		return p.readKey(value, fieldType), 0
	}
	if integer, err := strconv.ParseInt(string(value.Raw()), 10, 64); err == nil {
		return query.IntegerKey(integer), 0
	}
	switch number := p.readNumber(value); {
	case number >= math.MaxInt64:
		return math.MaxUint64, 1
	case number <= math.MinInt64:
		return 0, -1
	default:
		return query.IntegerKey(int64(number)), number - math.Trunc(number)
	}
}
