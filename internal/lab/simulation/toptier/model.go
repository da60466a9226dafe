package toptier

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const shardCount = 12

var hasher = shard.Hasher{Secret: shard.Secret{5, 6}, ShardCount: shardCount}

type entityKey struct {
	collection schema.CollectionID
	id         string
}

func (k entityKey) getShard() shard.ID { return shard.ForEntity([]byte(k.id), shardCount) }

// entityState holds an entity's values by field. It is immutable, and nil for an absent entity.
type entityState []schema.Value

func (e entityState) getValue(fields []schema.Field, id schema.FieldID) schema.Value {
	switch {
	case int(id) < len(e) && !e[id].IsAbsent():
		return e[id]
	case fields[id].Type == schema.TypeCounter:
		return schema.CounterValue(0)
	default:
		return nil
	}
}

// containsText relies on the generator's words, of which none contains another, apart from runs of Han characters.
func (e entityState) containsText(text []byte) bool {
	for word := range bytes.FieldsSeq(text) {
		containsWord := func(value schema.Value) bool {
			return !value.IsAbsent() && value.Type() == schema.TypeText && bytes.Contains(value.Bytes(), word)
		}
		if !slices.ContainsFunc(e, containsWord) {
			return false
		}
	}
	return true
}

func appendKeys(keys []uint64, value schema.Value) []uint64 {
	if value.IsAbsent() {
		return keys
	}
	switch value.Type() {
	case schema.TypeNumber:
		return append(keys, query.NumberKey(value.Float64()))
	case schema.TypeKeyword, schema.TypeKeywords:
		for keyword := range value.Keywords() {
			keys = append(keys, hasher.ComputeKey(keyword))
		}
		return keys
	default:
		return append(keys, query.IntegerKey(value.Int64()))
	}
}

// request is a query with the lists of its viewer. Its methods evaluate it on single entities, without an index.
type request struct {
	plan      query.Plan
	fields    []schema.Field
	limit     int
	hasViewer bool
	lists     []query.KeyList
}

func (r *request) getList(index int) query.KeyList {
	return (&query.Scope{ViewerLists: r.lists}).ViewerList(index)
}

func (r *request) matchesCondition(condition query.Condition, state entityState) bool {
	if condition.Operator == query.OperatorAll {
		return true
	}
	if condition.Operator == query.OperatorAny {
		isUnmet := func(part query.Condition) bool { return !r.matchesCondition(part, state) }
		return slices.ContainsFunc(condition.Alternatives, func(parts []query.Condition) bool { return !slices.ContainsFunc(parts, isUnmet) })
	}
	if condition.Operator == query.OperatorExists || condition.Operator == query.OperatorNotExists {
		return len(appendKeys(nil, state.getValue(r.fields, condition.Field))) > 0 == (condition.Operator == query.OperatorExists)
	}
	if condition.FromViewer {
		condition.Keys = r.getList(condition.ViewerList)
	}
	if condition.IsWeighted {
		condition.Keys = condition.Keys[:len(condition.Keys)/2]
	}
	matchesKey := condition.Keys.Contains
	if condition.Operator == query.OperatorRange {
		matchesKey = func(key uint64) bool { return condition.Minimum <= key && key <= condition.Maximum }
	}
	hasMatch := slices.ContainsFunc(appendKeys(nil, state.getValue(r.fields, condition.Field)), matchesKey)
	return hasMatch != (condition.Operator == query.OperatorNotIn)
}

func (r *request) isExcluded(id string, state entityState) bool {
	idKey := hasher.ComputeKey([]byte(id))
	isListed := r.plan.ExcludedIDs.Contains(idKey) ||
		slices.ContainsFunc(r.plan.ExcludedLists, func(index int) bool { return r.getList(index).Contains(idKey) })
	return isListed ||
		slices.ContainsFunc(r.plan.Filters, func(filter query.Condition) bool { return !r.matchesCondition(filter, state) })
}

// page is the answer to a request.
type page struct {
	request
	hits     []query.Hit
	jsonByID map[string]string
	usages   []capUsage // Of hits, if the plan has caps.
}

func newPage(answered request, hits []query.Hit) *page {
	p := &page{answered, hits, make(map[string]string, len(hits)), nil}
	for _, hit := range hits {
		p.jsonByID[string(hit.ID)] = string(hit.JSON)
		if p.plan.Caps.IsSet() {
			p.usages = append(p.usages, p.readCapUsage(hit.JSON))
		}
	}
	return p
}

// renderExpected returns the JSON that the page must have for an entity in state, or "" if it must not have the entity.
func (p *page) renderExpected(key entityKey, state entityState) string {
	if state == nil {
		return ""
	}
	source, boost := p.findSource(state)
	textBonus, matchesText := p.matchText(state)
	vectorBonus, hasVector := p.matchVector(state)
	if !matchesText || !hasVector {
		return ""
	}
	hit, after := query.Hit{ID: []byte(key.id), Score: p.computeBaseScore(state) + boost + (vectorBonus + textBonus)}, p.plan.PageAfter
	followsPage := len(p.hits) >= p.limit && p.hits[p.limit-1].Compare(&hit) < 0
	precedesPage := after != nil && hit.Compare(&query.Hit{Score: after.Score, ID: after.ID}) <= 0
	isOutsidePage := math.IsInf(boost, -1) || followsPage ||
		precedesPage
	if isOutsidePage || p.isExcluded(key.id, state) || p.exceedsCap(&hit, source.Group, state) {
		return ""
	}
	var members [][]byte
	for _, field := range p.plan.Fields {
		if value := state.getValue(p.fields, field); !value.IsAbsent() {
			members = append(members, p.fields[field].AppendValueJSON([]byte(`"`+p.fields[field].Name+`":`), value, p.plan.DecayTime))
		}
	}
	name := ""
	if len(source.Name) > 0 {
		name = fmt.Sprintf(`,"source":%q`, source.Name)
	}
	return fmt.Sprintf(`{"id":%q,"shard":%d,"score":%s,"fields":{%s}%s}`, key.id, key.getShard(), schema.AppendJSONNumber(nil, hit.Score), bytes.Join(members, []byte(",")), name)
}

func (p *page) agreesWith(key entityKey, state entityState) bool {
	return p.renderExpected(key, state) == p.jsonByID[key.id]
}

func (p *page) describeDifference(key entityKey, state entityState) string {
	return fmt.Sprintf("entity %s is `%.200s`, expected `%.200s`; %d hits for limit %d and plan %+v",
		key.id, p.jsonByID[key.id], p.renderExpected(key, state), len(p.hits), p.limit, p.plan)
}
