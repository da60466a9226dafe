package toptier

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/vector"
)

const vectorDimensions = 3

// drawVector has few directions, so that cosines tie and reach 1.
func (g *generator) drawVector() schema.Value {
	numbers := []float32{pickOne(g, float32(-1), 1), float32(g.IntN(5) - 2), float32(g.IntN(3) - 1)}
	value, err := vector.AppendQuantized([]byte{byte(schema.TypeVector)}, numbers)
	panicOnError(err)
	return value
}

// startSimilarityQuery asks for an exact page, because the checks have no tolerance.
func (s *simulation) startSimilarityQuery() {
	recurring := pickOne(s.generator, s.templates...)
	varied := s.varyRequest(recurring.request, recurring.shown)
	similarity := query.Similarity{
		Field: s.drawField(varied.fields, schema.TypeVector), Dimensions: vectorDimensions, Weight: pickOne(s.generator, 0.1, 1, 4, 50), Target: s.drawVector().Bytes(), IsExact: true,
	}
	if varied.hasViewer && s.drawOneIn(2) {
		varied.lists = append(slices.Clip(varied.lists), pickOne(s.generator, nil, query.PadList(similarity.Target), query.PadList(similarity.Target)))
		similarity.Target, similarity.FromViewer, similarity.ViewerList = nil, true, len(varied.lists)-1
	}
	varied.plan.Similarity = similarity
	s.startVariation(varied, recurring)
}

// startVariation starts varied, composed one time in three, and leaves recurring unchanged.
func (s *simulation) startVariation(varied request, recurring *template) {
	if s.drawOneIn(3) {
		varied = s.composeRequest(varied)
	}
	s.startRequest(varied, &template{request: recurring.request})
}

// matchVector returns what the similarity of the request adds to the score of an entity, and whether that matches.
func (r *request) matchVector(state entityState) (bonus float64, isMatch bool) {
	planned := &r.plan.Similarity
	if !planned.IsSet() {
		return 0, true
	}
	value, target := state.getValue(r.fields, planned.Field), (&query.Scope{ViewerLists: r.lists}).ResolveTarget(planned)
	if value.IsAbsent() || target == nil {
		return 0, !value.IsAbsent()
	}
	stored, dot := vector.Vector(value.Bytes()), int32(0)
	for index, component := range stored.Components() {
		dot += int32(int8(component)) * int32(int8(target.Components()[index]))
	}
	return float64(planned.Weight * vector.ToCosine(dot, target.Scale(), stored.Scale())), true
}
