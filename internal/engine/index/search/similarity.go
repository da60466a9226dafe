package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/vector"
)

// similarity is a query.Similarity whose field and target are resolved.
type similarity struct {
	field  *entity.Field
	weight float64
	target vector.Vector // Nil if the plan has no similarity, or if every cosine is 0.
}

var presenceKeys = query.NewKeyList(entity.PresenceKey)

func (m *similarity) reset(plan *query.Plan, scope *query.Scope, layout *entity.Layout) {
	m.target = nil
	if planned := &plan.Similarity; planned.IsSet() {
		m.field, m.weight, m.target = &layout.Fields[planned.Field], planned.Weight, scope.ResolveTarget(planned)
	}
}

func (m *similarity) hasTarget() bool { return m.target != nil }

// requireVector adds the filter that only the entities with a vector pass.
func (s *searcher) requireVector() {
	field := s.similarity.field
	s.recordFilters = append(s.recordFilters, s.resolveCondition(&query.Condition{Operator: query.OperatorIn, Field: field.ID, Keys: presenceKeys}, 0))
	s.requiredTerms = append(s.requiredTerms, entity.TermKey(field.ID, entity.PresenceKey))
}

// computeSimilarityBonus sets the cosine of row, and returns its part of the bonus.
func (s *searcher) computeSimilarityBonus(row *scoredRow) float64 {
	m := &s.similarity
	row.cosine = 0
	if body, _ := s.store.Record(row.Record).Body(m.field); len(body) == len(m.target) {
		stored := vector.Vector(body)
		row.cosine = vector.ToCosine(simd.ComputeDot(m.target.Components(), stored.Components()), m.target.Scale(), stored.Scale())
	}
	return float64(m.weight * row.cosine) // The conversion forbids a fused multiply-add.
}
