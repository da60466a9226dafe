package index

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// model answers queries by brute force. Its texts are lower-case Latin and Cyrillic words and runs of Han characters.
type model struct {
	fields     []schema.Field
	shardCount int
	entities   map[string][]schema.Value
}

func (m *model) getValue(values []schema.Value, field schema.FieldID) schema.Value {
	if int(field) < len(values) && !values[field].IsAbsent() {
		return values[field]
	}
	if m.fields[field].Type == schema.TypeCounter {
		return schema.CounterValue(0)
	}
	return nil
}

var testSecret = shard.Secret{3, 4}

func (m *model) computeKey(value []byte) uint64 {
	return (&shard.Hasher{Secret: testSecret, ShardCount: m.shardCount}).ComputeKey(value)
}

func (m *model) listKeys(value schema.Value) (keys []uint64) {
	switch {
	case value.IsAbsent():
	case value.Type() == schema.TypeKeyword || value.Type() == schema.TypeKeywords:
		for keyword := range value.Keywords() {
			keys = append(keys, m.computeKey(keyword))
		}
	case value.Type() == schema.TypeNumber:
		keys = append(keys, query.NumberKey(value.Float64()))
	default:
		keys = append(keys, query.IntegerKey(value.Int64()))
	}
	return keys
}

func (m *model) matchesCondition(condition *query.Condition, scope *query.Scope, values []schema.Value) bool {
	if condition.Operator == query.OperatorAll {
		return true
	}
	if condition.Operator == query.OperatorAny {
		isUnmet := func(part query.Condition) bool { return !m.matchesCondition(&part, scope, values) }
		return slices.ContainsFunc(condition.Alternatives, func(parts []query.Condition) bool { return !slices.ContainsFunc(parts, isUnmet) })
	}
	if value := m.getValue(values, condition.Field); condition.Operator == query.OperatorExists || condition.Operator == query.OperatorNotExists {
		exists := !value.IsAbsent() && string(value.AppendJSON(nil)) != "[]"
		return exists == (condition.Operator == query.OperatorExists)
	}
	keys := m.listKeys(m.getValue(values, condition.Field))
	if condition.Operator == query.OperatorRange {
		return len(keys) > 0 && condition.Minimum <= keys[0] && keys[0] <= condition.Maximum
	}
	return slices.ContainsFunc(keys, scope.ResolveKeys(condition).Contains) == (condition.Operator == query.OperatorIn)
}

func containsWord(values []schema.Value, word string) bool {
	if isSpaced := word[0] < 0xe0; isSpaced {
		word = " " + word + " "
	}
	return slices.ContainsFunc(values, func(value schema.Value) bool {
		return !value.IsAbsent() && value.Type() == schema.TypeText && strings.Contains(" "+string(value.Bytes())+" ", word)
	})
}

func (m *model) isCandidate(plan *query.Plan, scope *query.Scope, id string, values []schema.Value) bool {
	idKey := m.computeKey([]byte(id))
	return scope.Shards.Contains(shard.ForEntity([]byte(id), m.shardCount)) &&
		!plan.ExcludedIDs.Contains(idKey) &&
		!slices.ContainsFunc(plan.ExcludedLists, func(list int) bool { return scope.ViewerList(list).Contains(idKey) }) &&
		(!plan.HasIDs || slices.ContainsFunc(plan.IDs, func(listed []byte) bool { return string(listed) == id })) &&
		!slices.ContainsFunc(plan.Filters, func(filter query.Condition) bool { return !m.matchesCondition(&filter, scope, values) }) &&
		(plan.TextMatch.IsSet() || !slices.ContainsFunc(strings.Fields(string(plan.Text)), func(word string) bool { return !containsWord(values, word) }))
}

// findSource returns the source that an entity belongs to, and its boost. That is -Inf if no source matches.
func (m *model) findSource(plan *query.Plan, scope *query.Scope, values []schema.Value) (source *query.Source, boost float64) {
	if len(plan.Sources) == 0 {
		return new(query.Source), 0
	}
	var matched []*query.Source
	for index := range plan.Sources {
		source := &plan.Sources[index]
		lacksWord := func(word string) bool { return !containsWord([]schema.Value{m.getValue(values, source.Field)}, word) }
		if source.Operator == query.OperatorText && !slices.ContainsFunc(strings.Fields(string(source.Text)), lacksWord) ||
			source.Operator != query.OperatorText && m.matchesCondition(&source.Condition, scope, values) {
			matched = append(matched, source)
		}
	}
	if len(matched) == 0 {
		return nil, math.Inf(-1)
	}
	slices.SortStableFunc(matched, func(a, b *query.Source) int { return cmp.Compare(b.Boost, a.Boost) })
	for index, added := range matched {
		if gain := m.computeGain(added, scope, values); index == 0 || plan.SumsBoosts {
			boost += gain
		} else {
			boost = max(boost, gain)
		}
	}
	return matched[0], boost
}

func (m *model) computeGain(source *query.Source, scope *query.Scope, values []schema.Value) float64 {
	if !source.IsWeighted {
		return source.Boost
	}
	return query.SumWeights(scope.ResolveWeights(&source.Condition), m.listKeys(m.getValue(values, source.Field))).ComputeGain(source.Boost)
}

// match is a hit without its JSON, which render returns.
type match struct {
	query.Hit
	tag    query.HitTag
	render func() string
}

// listMatches returns all matches in order.
func (m *model) listMatches(plan *query.Plan, scope *query.Scope) (matches []match) {
	for id, values := range m.entities {
		if !m.isCandidate(plan, scope, id, values) {
			continue
		}
		source, boost := m.findSource(plan, scope, values)
		bonus, hasVector := m.computeBonus(plan, scope, values)
		textBonus, matchesText := matchText(plan, values)
		hit := query.Hit{ID: []byte(id), Score: m.computeBaseScore(&plan.Profile, values) + boost + (bonus + textBonus)}
		if !matchesText {
			continue
		}
		if source == nil || !hasVector || (scope.HasMinScore && hit.Score < scope.MinScore) ||
			(source.Group < len(scope.GroupMinScores) && hit.Score < scope.GroupMinScores[source.Group]) ||
			(plan.PageAfter != nil && hit.Compare(&query.Hit{Score: plan.PageAfter.Score, ID: plan.PageAfter.ID}) <= 0) {
			continue
		}
		tag := query.HitTag{Group: uint16(source.Group)}
		if value := m.getValue(values, plan.Caps.ValueField); plan.Caps.ValueHits > 0 && !value.IsAbsent() {
			tag.ValueKey = m.computeKey(value.Bytes())
		}
		matches = append(matches, match{hit, tag, func() string { return m.renderHit(plan, hit, source) }})
	}
	slices.SortFunc(matches, func(a, b match) int { return a.Compare(&b.Hit) })
	return matches
}

func (m *model) renderHit(plan *query.Plan, hit query.Hit, source *query.Source) string {
	var members [][]byte
	for _, field := range plan.Fields {
		if value := m.getValue(m.entities[string(hit.ID)], field); !value.IsAbsent() {
			members = append(members, m.fields[field].AppendValueJSON(fmt.Appendf(nil, "%q:", m.fields[field].Name), value, plan.DecayTime))
		}
	}
	var name []byte
	if len(source.Name) > 0 {
		name = schema.AppendJSONString([]byte(`,"source":`), source.Name)
	}
	return fmt.Sprintf(`{"id":%s,"shard":%d,"score":%s,"fields":{%s}%s}`, schema.AppendJSONString(nil, hit.ID),
		shard.ForEntity(hit.ID, m.shardCount), schema.AppendJSONNumber(nil, hit.Score), bytes.Join(members, []byte(",")), name)
}

// search returns the JSON of each hit of a plan without caps.
func (m *model) search(plan *query.Plan, scope *query.Scope) (rendered []string) {
	matches := m.listMatches(plan, scope)
	for _, hit := range matches[:min(len(matches), scope.Limit)] {
		rendered = append(rendered, hit.render())
	}
	return rendered
}
