package request

import (
	"bytes"
	"math"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/go-json-experiment/json/jsontext"
)

// A key that cannot change the page is left out of the plan, which then runs as a plain one.

// readBoostMode follows readSources.
func (p *QueryParser) readBoostMode(value jsontree.Value) {
	plan := &p.query.Plan
	// Both modes mean the same for one source, and the search for a sum can bound a weighted one by its keys.
	isSingleWeighted := len(plan.Sources) == 1 && plan.Sources[0].IsWeighted
	plan.SumsBoosts = isSingleWeighted
	if !value.IsPresent() {
		return
	}
	switch string(p.readKeyword(value)) {
	case api.BoostModeMax:
	case api.BoostModeSum:
		plan.SumsBoosts = len(plan.Sources) > 1 || isSingleWeighted
	default:
		p.rejectf(api.CodeInvalidValue, value, "expected %q or %q", api.BoostModeMax, api.BoostModeSum)
	}
}

func (p *QueryParser) readDiversity(value jsontree.Value) {
	switch {
	case !value.IsPresent():
	case p.query.Plan.Projection.IsSet:
		p.readRules(value)
	case value.Kind() == jsontext.KindBeginArray:
		p.failf(api.CodeInvalidValue, value, `is a list of rules, which requires "rerank"; {"candidates": 200, "expression": "score"} keeps the scores`)
	case p.hasMembers(value) && findMember(value, "min_gap").IsPresent():
		p.failf(api.CodeInvalidValue, value, `has "min_gap", which requires "rerank"; {"candidates": 200, "expression": "score"} keeps the scores`)
	default:
		p.readValueCap(value)
	}
}

func (p *QueryParser) readDiversityField(name jsontree.Value) schema.FieldID {
	field, fieldType := p.readField(name, p.collection)
	if fieldType != schema.TypeKeyword {
		p.rejectf(api.CodeInvalidValue, name, "diversity applies to a keyword field, not a %s field", fieldType)
	}
	return field
}

// readValueCap reads the "diversity" of a query without a rerank.
func (p *QueryParser) readValueCap(value jsontree.Value) {
	var name, maxHits jsontree.Value
	if !p.bindObject(value, required("field", &name), required("max_hits", &maxHits)) {
		return
	}
	field := p.readDiversityField(name)
	if valueHits := int(p.readInteger(maxHits, 1, math.MaxInt32)); valueHits < p.query.Limit {
		caps := p.ensureCaps()
		caps.ValueField, caps.ValueHits = field, valueHits
	}
}

// readSourceGroup returns the group of a source with the given "max_hits".
func (p *QueryParser) readSourceGroup(value jsontree.Value) int {
	maxHits := int(p.readInteger(value, 0, math.MaxInt32))
	if maxHits >= p.query.Limit {
		return 0
	}
	caps := p.ensureCaps()
	caps.GroupHits = append(caps.GroupHits, maxHits)
	return len(caps.GroupHits) - 1
}

func (p *QueryParser) ensureCaps() *query.Caps {
	caps := &p.query.Plan.Caps
	if !caps.IsSet() {
		caps.GroupHits = append(caps.GroupHits, p.query.Limit)
	}
	return caps
}

// readTextSource sets the condition of a source with "text". A blank text matches everything, as that of a query does.
func (p *QueryParser) readTextSource(source *query.Source, name, text jsontree.Value) {
	field, fieldType := p.readField(name, p.collection)
	if fieldType != schema.TypeText {
		p.rejectf(api.CodeInvalidValue, name, `a source's "text" applies to a text field, not a %s field`, fieldType)
	}
	words := p.readString(text, api.MaxQueryTextBytes)
	p.sourceTextBytes += len(words)
	if p.sourceTextBytes > api.MaxSourceTextBytes {
		p.failf(api.CodeLimitExceeded, text, "brings the texts of the sources to %d bytes; the limit is %d", p.sourceTextBytes, api.MaxSourceTextBytes)
	}
	if len(bytes.TrimSpace(words)) > 0 {
		source.Operator, source.Field, source.Text = query.OperatorText, field, words
	}
}
