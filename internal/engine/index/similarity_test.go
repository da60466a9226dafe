package index

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/vector"
)

func newVectorValue(numbers []float32) schema.Value {
	value, err := vector.AppendQuantized([]byte{byte(schema.TypeVector)}, numbers)
	if err != nil {
		panic(err)
	}
	return value
}

// drawVector returns one of a few directions as often as a random one, so that cosines tie and reach 1.
func (g *generator) drawVector(dimensions int) schema.Value {
	numbers, random := make([]float32, dimensions), g.Rand
	if g.IntN(2) == 0 {
		random = rand.New(rand.NewPCG(g.Uint64N(20), 0))
	}
	for index := range numbers {
		numbers[index] = float32(random.NormFloat64())
	}
	return newVectorValue(numbers)
}

// computeBonus also reports whether the entity has the vector that the plan requires.
func (m *model) computeBonus(plan *query.Plan, scope *query.Scope, values []schema.Value) (bonus float64, isMatch bool) {
	similarity := &plan.Similarity
	if !similarity.IsSet() {
		return 0, true
	}
	value, target := m.getValue(values, similarity.Field), scope.ResolveTarget(similarity)
	if value.IsAbsent() || target == nil {
		return 0, !value.IsAbsent() || similarity.IsOptional
	}
	stored, dot := vector.Vector(value.Bytes()), int32(0)
	for index, component := range stored.Components() {
		dot += int32(int8(component)) * int32(int8(target.Components()[index]))
	}
	return float64(similarity.Weight * vector.ToCosine(dot, stored.Scale(), target.Scale())), true
}

func (g *generator) drawSimilarity(scope *query.Scope) query.Similarity {
	field := g.drawField(schema.TypeVector)
	similarity := query.Similarity{Field: field, Dimensions: g.fields[field].Dimensions, Weight: pick(g.Rand, 1e-9, 1, 4, 10, 1000), IsExact: true}
	similarity.Target = g.drawVector(similarity.Dimensions).Bytes()
	if g.IntN(3) == 0 {
		list := pick(g.Rand, nil, query.PadList(similarity.Target), query.PadList(similarity.Target))
		similarity.Target, similarity.FromViewer, similarity.ViewerList = nil, true, len(scope.ViewerLists)
		scope.ViewerLists = append(scope.ViewerLists, list)
	}
	return similarity
}

func TestExactSimilarityEqualsBruteForce(t *testing.T) {
	for seed := range uint64(*seedCount) / 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, definition := rand.New(rand.NewPCG(seed, 2)), newTestSchema()
			definition.Fields["embedding"] = api.Field{Type: "vector", Dimensions: []int{3, 128, 45, 1024}[seed%4]}
			if seed%5 == 4 {
				definition.RankProfiles = nil
			}
			g, hitCount := newLoadedGenerator(t, definition, random, seed), 0
			for range 30 {
				drawn, scope := pick(random, g.drawQuery, g.drawComposedQuery)()
				drawn.Similarity = g.drawSimilarity(scope)
				hitCount += g.checkComposedPages(drawn, scope)
			}
			if hitCount < 200 {
				t.Errorf("the queries had %d hits, expected at least 200", hitCount)
			}
		})
	}
}
