package request

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func (p *QueryParser) readFilters(list jsontree.Value) {
	if p.hasElements(list, api.MaxConditions) {
		p.filterCount = list.Len()
		for _, filter := range list.Elements {
			p.query.Plan.Filters = p.appendFilter(p.query.Plan.Filters, filter)
			p.query.filterEnds = append(p.query.filterEnds, len(p.query.Plan.Filters))
		}
	}
}

// bounds holds the comparison operators of one filter.
type bounds struct{ gt, gte, lt, lte jsontree.Value }

func (b *bounds) isPresent() bool {
	hasLower, hasUpper := b.gt.IsPresent() || b.gte.IsPresent(), b.lt.IsPresent() || b.lte.IsPresent()
	return hasLower || hasUpper
}

// appendFilter appends one condition for each operator of the filter, but one for all of its bounds.
func (p *QueryParser) appendFilter(filters []query.Condition, value jsontree.Value) []query.Condition {
	var field, in, notIn, inViewer, notInViewer, exists, alternatives jsontree.Value
	var limits bounds
	if !p.bindObject(value, optional("field", &field), optional("in", &in), optional("not_in", &notIn),
		optional("in_viewer", &inViewer), optional("not_in_viewer", &notInViewer),
		optional("gt", &limits.gt), optional("gte", &limits.gte), optional("lt", &limits.lt), optional("lte", &limits.lte),
		optional("exists", &exists), optional("any", &alternatives)) {
		return filters
	}
	switch {
	case alternatives.IsPresent() && hasPresentValue(field, in, notIn, inViewer, notInViewer, exists, limits.gt, limits.gte, limits.lt, limits.lte):
		p.failf(api.CodeInvalidValue, value, `has "any" beside other keys; put those in a filter of their own`)
		return filters
	case alternatives.IsPresent():
		return append(filters, p.readAnyCondition(alternatives))
	case !field.IsPresent():
		p.failf(api.CodeMissingKey, value, `lacks the key "field", or "any"`)
		return filters
	}
	start := len(filters)
	if in.IsPresent() {
		filters = append(filters, p.readListCondition(query.OperatorIn, field, in))
	}
	if notIn.IsPresent() {
		filters = append(filters, p.readListCondition(query.OperatorNotIn, field, notIn))
	}
	if inViewer.IsPresent() {
		filters = append(filters, p.readViewerCondition(query.OperatorIn, field, inViewer))
	}
	if notInViewer.IsPresent() {
		filters = append(filters, p.readViewerCondition(query.OperatorNotIn, field, notInViewer))
		p.query.ViewerRequired = true
	}
	if limits.isPresent() {
		filters = append(filters, p.readRangeCondition(field, limits))
	}
	if exists.IsPresent() {
		filters = append(filters, p.readExistsCondition(field, exists))
	}
	if len(filters) == start {
		p.rejectf(api.CodeMissingKey, value, "a filter requires one of in, not_in, in_viewer, not_in_viewer, gt, gte, lt, lte, exists")
	}
	return filters
}

func hasPresentValue(values ...jsontree.Value) bool {
	return slices.ContainsFunc(values, jsontree.Value.IsPresent)
}

func (p *QueryParser) readExistsCondition(name, exists jsontree.Value) query.Condition {
	p.requireOpFormat4(exists, p.catalog)
	field, fieldType := p.readField(name, p.collection)
	switch {
	case fieldType == schema.TypeCounter:
		p.rejectf(api.CodeInvalidValue, name, `a counter always has a value, which starts at 0; test it with "gt" or "in" instead of "exists"`)
	case fieldType.HasSetRecord():
		p.rejectf(api.CodeInvalidValue, name, `"exists" cannot test a %s field`, fieldType)
	case !p.readBoolean(exists):
		return query.Condition{Operator: query.OperatorNotExists, Field: field}
	case fieldType == schema.TypeNumber, fieldType == schema.TypeTimestamp: // An index has lists for a range.
		return query.Condition{Operator: query.OperatorRange, Field: field, Maximum: math.MaxUint64}
	}
	return query.Condition{Operator: query.OperatorExists, Field: field}
}

// readAnyCondition gives the alternatives of a nested "any" to the outer one.
func (p *QueryParser) readAnyCondition(list jsontree.Value) query.Condition {
	p.requireOpFormat4(list, p.catalog)
	condition := query.Condition{Operator: query.OperatorAny}
	if !p.hasElements(list, api.MaxConditions) {
		return condition
	}
	if p.filterCount += list.Len(); p.filterCount > api.MaxConditions {
		p.failf(api.CodeLimitExceeded, list, "brings the filters, nested ones included, to %d; the limit is %d", p.filterCount, api.MaxConditions)
		return condition
	}
	for _, element := range list.Elements {
		if conditions := p.appendFilter(nil, element); len(conditions) == 1 && conditions[0].Operator == query.OperatorAny {
			condition.Alternatives = append(condition.Alternatives, conditions[0].Alternatives...)
		} else {
			condition.Alternatives = append(condition.Alternatives, conditions)
		}
	}
	return condition
}
