package toptier

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/weights"
)

func (s *simulation) startWeightedQuery() {
	recurring := pickOne(s.generator, s.templates...)
	varied := s.varyRequest(recurring.request, recurring.shown)
	varied.plan.Sources = slices.Clone(varied.plan.Sources[:pickOne(s.generator, 0, len(varied.plan.Sources))])
	for range pickOne(s.generator, 1, 1, 2) {
		varied.plan.Sources = append(varied.plan.Sources, s.drawWeightedSource(&varied))
	}
	s.startRequest(s.composeRequest(varied), recurring)
}

// drawWeightedSource has likes and dislikes whose sums often exceed the clamp.
func (g *generator) drawWeightedSource(r *request) query.Source {
	field := g.drawField(r.fields, schema.TypeKeyword, schema.TypeKeywords)
	var entries []weights.Entry[float64]
	for range pickOne(g, 0, 2, 10, 60) {
		for keyword := range g.drawValue(r.fields[field]).Keywords() {
			if !slices.ContainsFunc(entries, func(entry weights.Entry[float64]) bool { return string(entry.Key) == string(keyword) }) {
				entries = append(entries, weights.Entry[float64]{Key: keyword, Value: pickOne(g, 1, 0.5, -1, 1e-30, 2*g.Float64()-1)})
			}
		}
	}
	list := weights.AppendNumberList(nil, &hasher, entries)
	condition := query.Condition{Operator: query.OperatorIn, Field: field, IsWeighted: true, Keys: list}
	if r.hasViewer && g.drawOneIn(2) {
		condition.Keys, condition.FromViewer, condition.ViewerList = nil, true, len(r.lists)
		r.lists = append(slices.Clip(r.lists), list)
	}
	return query.Source{Condition: condition, Boost: pickOne(g, 0.0, 1, 3, 20)}
}

func (r *request) getWeights(condition query.Condition) weights.List {
	if condition.FromViewer {
		return weights.List(r.getList(condition.ViewerList))
	}
	return weights.List(condition.Keys)
}

// computeGain returns what a source that an entity matches adds to its score.
func (r *request) computeGain(source query.Source, state entityState) float64 {
	if !source.IsWeighted {
		return source.Boost
	}
	list, keys := r.getWeights(source.Condition), appendKeys(nil, state.getValue(r.fields, source.Field))
	var sum weights.Weight
	for index := range list.Len() {
		if slices.Contains(keys, query.KeyList(list).At(index)) {
			sum += list.GetWeight(index)
		}
	}
	return float64(source.Boost * min(max(float64(sum)/float64(weights.One), -1), 1))
}
