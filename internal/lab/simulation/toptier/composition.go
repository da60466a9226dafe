package toptier

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// composeRequest adds summed boosts, text sources and caps to r. The JSON of a hit then shows its source and its capped value.
func (g *generator) composeRequest(r request) request {
	plan := &r.plan
	plan.Sources, plan.SumsBoosts = slices.Clone(plan.Sources), g.drawOneIn(2)
	for range pickOne(g, 0, 0, 4) {
		field := g.drawField(r.fields, schema.TypeKeywords)
		keys := appendKeys(nil, g.drawValue(r.fields[field]))
		condition := query.Condition{Operator: query.OperatorIn, Field: field, Keys: query.NewKeyList(keys[:min(len(keys), 1)]...)}
		plan.Sources = append(plan.Sources, query.Source{Condition: condition, Boost: pickOne(g, 0.5, 4, -1)})
	}
	if g.drawOneIn(5) {
		condition := query.Condition{Operator: query.OperatorText, Field: g.drawField(r.fields, schema.TypeText)}
		plan.Sources = append(plan.Sources, query.Source{Condition: condition, Text: []byte(strings.Join(g.drawWords(1+g.IntN(2), 4), " ")), Boost: 2})
	}
	caps := query.Caps{GroupHits: []int{r.limit}, ValueField: g.drawField(r.fields, schema.TypeKeyword), ValueHits: pickOne(g, 0, 1, 2)}
	for index := range plan.Sources {
		plan.Sources[index].Name = []byte(strconv.Itoa(index))
		if g.drawOneIn(2) {
			plan.Sources[index].Group, caps.GroupHits = len(caps.GroupHits), append(caps.GroupHits, g.IntN(1+r.limit*2/3))
		}
	}
	if caps.ValueHits > 0 || len(caps.GroupHits) > 1 {
		plan.Caps = caps
	}
	if !slices.Contains(plan.Fields, caps.ValueField) {
		plan.Fields = append(slices.Clip(plan.Fields), caps.ValueField)
	}
	return r
}

// findSource returns the source that an entity belongs to, and its boost. That is -Inf if no source matches.
func (r *request) findSource(state entityState) (source query.Source, boost float64) {
	if len(r.plan.Sources) == 0 {
		return source, 0
	}
	var matched []query.Source
	for _, source := range r.plan.Sources {
		matchesText := source.Operator == query.OperatorText && (entityState{state.getValue(r.fields, source.Field)}).containsText(source.Text)
		if matchesText ||
			source.Operator != query.OperatorText && r.matchesCondition(source.Condition, state) {
			matched = append(matched, source)
		}
	}
	if len(matched) == 0 {
		return source, math.Inf(-1)
	}
	slices.SortStableFunc(matched, func(a, b query.Source) int { return cmp.Compare(b.Boost, a.Boost) })
	for index, added := range matched {
		if gain := r.computeGain(added, state); index == 0 || r.plan.SumsBoosts {
			boost += gain
		} else {
			boost = max(boost, gain)
		}
	}
	return matched[0], boost
}

// capUsage is the group and the capped value of a hit of a page. value is empty if it is absent.
type capUsage struct {
	group int
	value string
}

func (r *request) readCapUsage(hitJSON []byte) (usage capUsage) {
	var hit struct {
		Source string
		Fields api.Fields
	}
	if json.Unmarshal(hitJSON, &hit) != nil {
		return usage // The hit equals no expected one.
	}
	if index, err := strconv.Atoi(hit.Source); err == nil {
		usage.group = r.plan.Sources[index].Group
	}
	usage.value = hit.Fields.String(r.fields[r.plan.Caps.ValueField].Name)
	return usage
}

// exceedsCap reports whether the page's hits before hit, which belongs to group, have reached one of its caps.
func (p *page) exceedsCap(hit *query.Hit, group int, state entityState) bool {
	caps := &p.plan.Caps
	if !caps.IsSet() {
		return false
	}
	groupCount, valueCount, value := 0, 0, state.getValue(p.fields, caps.ValueField)
	for index := 0; index < len(p.hits) && p.hits[index].Compare(hit) < 0; index++ {
		if p.usages[index].group == group {
			groupCount++
		}
		if !value.IsAbsent() && p.usages[index].value == string(value.Bytes()) {
			valueCount++
		}
	}
	return groupCount >= caps.GroupHits[group] || (caps.ValueHits > 0 && valueCount >= caps.ValueHits)
}
