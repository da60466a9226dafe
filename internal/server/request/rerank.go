package request

import (
	"errors"
	"math"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/expression"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/rerank"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/go-json-experiment/json/jsontext"
)

// The names that an expression reserves.
const scoreInput, similarityInput = "score", "similarity"

// GetPageLimit returns the number of hits of a full page.
func (q *Query) GetPageLimit() int {
	if q.Plan.Projection.IsSet {
		return q.Rerank.Limit
	}
	return q.Limit
}

// requireOpFormat4 refuses a key that nodes of version 0.3.0 cannot execute, while the cluster may have one.
func (p *QueryParser) requireOpFormat4(value jsontree.Value, catalog *schema.Catalog) {
	if value.IsPresent() && !catalog.HasOpFormat4() {
		p.failf(api.CodeInvalidRequest, value, "requires version 0.4.0 or later on every node; finish the upgrade first")
	}
}

// readRerank follows the other keys. It turns the query into one for the candidates.
func (p *QueryParser) readRerank(value, pageAfter jsontree.Value) {
	var candidates, source, parameters jsontree.Value
	if !value.IsPresent() || !p.bindObject(value, required("candidates", &candidates), required("expression", &source), optional("parameters", &parameters)) {
		return
	}
	if pageAfter.IsPresent() {
		p.failf(api.CodeInvalidValue, pageAfter, `cannot be combined with "rerank"; scroll with "cursor"`)
	}
	spec := &p.query.Rerank
	spec.Collection, spec.Limit, spec.GroupHits[0] = p.collection, p.query.Limit, p.query.Limit
	p.query.Limit = int(p.readInteger(candidates, int64(spec.Limit), api.MaxRerankCandidates))
	p.checkParameters(parameters)
	text := p.readString(source, api.MaxExpressionBytes)
	if p.err != nil {
		return
	}
	program, err := expression.Compile(text)
	switch {
	case errors.Is(err, expression.ErrTooComplex):
		p.rejectf(api.CodeLimitExceeded, source, "%v", err)
	case err != nil:
		p.rejectf(api.CodeInvalidValue, source, "%v", err)
	default:
		p.bindProgram(program, source, parameters)
	}
}

func (p *QueryParser) checkParameters(parameters jsontree.Value) {
	if !p.hasMembers(parameters) {
		return
	}
	count := 0
	for name, value := range parameters.Members {
		if count++; count > api.MaxRerankParameters {
			p.failf(api.CodeLimitExceeded, parameters, "has over %d members", api.MaxRerankParameters)
			return
		}
		if string(name) == scoreInput || string(name) == similarityInput {
			p.failf(api.CodeInvalidValue, value, "has a name that is reserved for an input")
		}
		p.readNumber(value)
	}
}

func (p *QueryParser) bindProgram(program *expression.Program, source, parameters jsontree.Value) {
	spec := &p.query.Rerank
	spec.Program = program
	if program.UsesTime {
		spec.NowSeconds = float64(p.Clock.GetClusterTime().UnixMicro()) / 1e6
	}
	for _, variable := range program.Variables {
		spec.Inputs = append(spec.Inputs, p.bindVariable(variable, source, parameters))
	}
}

// bindVariable prefers a parameter to a field, so that adding a field to the schema changes no query.
func (p *QueryParser) bindVariable(variable expression.Variable, source, parameters jsontree.Value) rerank.Input {
	switch parameter := findMember(parameters, variable.Name); {
	case variable.IsField:
	case variable.Name == scoreInput:
		return rerank.Input{Kind: rerank.InputScore}
	case variable.Name == similarityInput && p.query.Plan.Similarity.IsSet():
		return rerank.Input{Kind: rerank.InputSimilarity}
	case variable.Name == similarityInput:
		p.failf(api.CodeInvalidValue, source, `reads "similarity", which is reserved for a query with the key "similarity"; field("similarity") reads a field of that name`)
	case parameter.IsPresent():
		return rerank.Input{Kind: rerank.InputParameter, Parameter: p.readNumber(parameter)}
	}
	id, isFound := p.collection.FindField(variable.Name)
	switch fieldType := p.collection.Fields[id].Type; {
	case !isFound && !variable.IsField:
		p.failf(api.CodeUnknownField, source, "reads %.80q, which is neither a parameter nor a field of collection %q", variable.Name, p.collection.Name)
	case !isFound:
		p.findField([]byte(variable.Name), source, p.collection)
	case !slices.Contains([]schema.Type{schema.TypeCounter, schema.TypeNumber, schema.TypeBoolean, schema.TypeTimestamp}, fieldType):
		p.failf(api.CodeInvalidValue, source, "reads the %s field %q; expected a counter, number, boolean or timestamp", fieldType, variable.Name)
	}
	return rerank.Input{Kind: rerank.InputField, Field: id}
}

// findMember returns the value of key in an optional object, or an absent value.
func findMember(object jsontree.Value, key string) (found jsontree.Value) {
	if !object.IsPresent() {
		return found
	}
	for name, value := range object.Members {
		if string(name) == key {
			found = value
		}
	}
	return found
}

// readRerankGroup returns the RerankGroup of a source with the given "max_hits".
func (p *QueryParser) readRerankGroup(value jsontree.Value) int {
	spec := &p.query.Rerank
	spec.GroupHits = append(spec.GroupHits, int(p.readInteger(value, 0, math.MaxInt32)))
	return len(spec.GroupHits) - 1
}

// readRules reads the "diversity" of a query with a rerank: a rule, or a list of rules.
func (p *QueryParser) readRules(value jsontree.Value) {
	if value.Kind() != jsontext.KindBeginArray {
		p.readRule(value)
	} else if p.hasElements(value, api.MaxDiversityRules) {
		for _, rule := range value.Elements {
			p.readRule(rule)
		}
	}
}

func (p *QueryParser) readRule(value jsontree.Value) {
	var name, maxHits, minGap jsontree.Value
	if !p.bindObject(value, required("field", &name), optional("max_hits", &maxHits), optional("min_gap", &minGap)) {
		return
	}
	if !maxHits.IsPresent() && !minGap.IsPresent() {
		p.failf(api.CodeMissingKey, value, `requires "max_hits", "min_gap" or both`)
	}
	rule := rerank.Rule{MaxHits: api.MaxLimit}
	if maxHits.IsPresent() {
		rule.MaxHits = int(p.readInteger(maxHits, 1, math.MaxInt32))
	}
	if minGap.IsPresent() {
		rule.MinGap = int(p.readInteger(minGap, 0, api.MaxLimit))
	}
	projection := &p.query.Plan.Projection
	p.query.Rerank.Rules, projection.ValueFields = append(p.query.Rerank.Rules, rule), append(projection.ValueFields, p.readDiversityField(name))
}

// resetRerank returns the state of a query before its keys are read, in the memory of previous.
func resetRerank(previous *Query) (rerank.Request, query.Projection) {
	spec := &previous.Rerank
	return rerank.Request{Inputs: spec.Inputs[:0], Rules: spec.Rules[:0], GroupHits: append(spec.GroupHits[:0], 0)},
		query.Projection{ValueFields: previous.Plan.Projection.ValueFields[:0]}
}
