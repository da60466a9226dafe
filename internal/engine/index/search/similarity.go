package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/vector"
)

const (
	// maxHeadDimensions bounds the memory of the heads' copies of vectors.
	maxHeadDimensions = 256
	// dotNanoseconds is the cost of one cosine of a head.
	dotNanoseconds = 3
	// cosineMargin covers the rounding errors of a bound that includes a cosine.
	cosineMargin = 0x1p-20
)

// similarity is a query.Similarity whose field and target are resolved.
type similarity struct {
	field    *entity.Field
	weight   float64
	target   vector.Vector // Nil if the plan has no similarity, or if every cosine is 0.
	prepared simd.DotQuery // Of target.
	chunk    chunkCosines
}

var presenceKeys = query.NewKeyList(entity.PresenceKey)

func (m *similarity) reset(plan *query.Plan, scope *query.Scope, layout *entity.Layout) {
	m.target = nil
	if planned := &plan.Similarity; planned.IsSet() {
		m.field, m.weight, m.target = &layout.Fields[planned.Field], planned.Weight, scope.ResolveTarget(planned)
	}
	if m.hasTarget() {
		m.prepared.Reset(m.target.Components())
	}
}

func (m *similarity) hasTarget() bool { return m.target != nil }

// lowerBound turns a bound of base score plus boost into one that topHits.threshold applies to in the same way, if the entity has cosine.
func (m *similarity) lowerBound(bound, cosine float64) float64 {
	return bound + m.weight*(cosine-1)
}

// requireVector adds the filter that only the entities with a vector pass.
func (s *filterChecker) requireVector() {
	field := s.similarity.field
	s.recordFilters = append(s.recordFilters, s.resolveCondition(&query.Condition{Operator: query.OperatorIn, Field: field.ID, Keys: presenceKeys}, 0))
	s.requiredTerms = append(s.requiredTerms, entity.TermKey(field.ID, entity.PresenceKey))
}

// passesCosine sets the cosine of row, and reports whether that may let it enter top. It costs less than the row's other checks.
func (s *rowEvaluator) passesCosine(top *topHits, row *scoredRow) bool {
	s.loadCosine(row)
	row.foundCount = s.files.scannedCount
	return s.similarity.lowerBound(row.baseScore+row.boost, row.cosine) >= top.threshold
}

// loadCosine sets the cosine of row, unless the head has.
func (s *rowEvaluator) loadCosine(row *scoredRow) {
	if row.template != nil && s.headDefinition.HasVectorField {
		return
	}
	cosine, hasVector := s.similarity.computeCosine(s.store.Record(row.Record))
	if row.cosine = cosine; hasVector {
		s.approximation.recordCosine(cosine)
	}
}

// computeCosine returns 0 for a record without a vector.
func (m *similarity) computeCosine(record entity.Record) (cosine float64, hasVector bool) {
	body, _ := record.Body(m.field)
	if len(body) != len(m.target) {
		return 0, false
	}
	stored := vector.Vector(body)
	return vector.ToCosine(simd.ComputeDot(m.target.Components(), stored.Components()), m.target.Scale(), stored.Scale()), true
}

// defineHeadVectors is the part of defineHead for a similarity.
func (s *headReader) defineHeadVectors() {
	if planned := &s.plan.Similarity; s.similarity.hasTarget() && planned.Dimensions <= maxHeadDimensions {
		s.headDefinition.VectorField, s.headDefinition.HasVectorField = planned.Field, true
	}
}

// getHeadCosine returns that of an entry which computeCosines has read, and whose vector is known.
func (s *headReader) getHeadCosine(scan *runScan, index int) float64 {
	return vector.ToCosine(scan.dots[index], s.similarity.target.Scale(), scan.run.Vectors.Scales[index])
}

// prefetchScore precedes copyHeadBoost. The vectors that a scan has read since the entry at index have evicted its values.
func (scan *runScan) prefetchScore(index int) {
	prefetch.Line(&scan.dots[index])
	prefetch.Line(&scan.run.Vectors.Scales[index])
	prefetch.Line(&scan.masks[index])
	if index < len(scan.run.ValueKeys) {
		prefetch.Line(&scan.run.ValueKeys[index])
	}
	if index < len(scan.sums) {
		prefetch.Line(&scan.sums[index])
	}
}

// chunkCosines holds what the cosines of consecutive entries of a head take from their bounds. See lowerBound.
type chunkCosines struct {
	dots             []int32
	scales, slacks   []float32
	factor, constant float64
}

var (
	zeroDots   [maxChunkLength]int32
	zeroSlacks [maxChunkLength]float32
	// noCosines takes nothing from any bound.
	noCosines = chunkCosines{dots: zeroDots[:], scales: slices.Repeat([]float32{1}, maxChunkLength), slacks: zeroSlacks[:]}
)

func (c *chunkCosines) computeOffset(index int) float64 {
	if c.scales[index] == 0 { // The vector is unknown.
		return 0
	}
	return float64(float32(c.dots[index])*c.scales[index])*c.factor + c.constant - float64(c.slacks[index])
}

// computeCosines returns those of the entries of scan from start to its depth.
// Beyond minReadCount entries a search that need not be exact also removes their slack, which hardly any entity has used up since the head was built.
func (s *headReader) computeCosines(scan *runScan, start int) *chunkCosines {
	if !s.headDefinition.HasVectorField {
		return &noCosines
	}
	m, a, run, length := &s.similarity, &s.approximation, scan.run, max(scan.depth-start, 0)
	scan.dots = run.Vectors.ExtendDots(scan.dots, &m.prepared, scan.depth)
	m.chunk = chunkCosines{scan.dots[start:], run.Vectors.Scales[start:], zeroSlacks[:], m.weight * float64(m.target.Scale()), m.weight * (cosineMargin - 1)}
	s.timer.chargeTime(length * dotNanoseconds)
	if a.isAllowed && start >= minReadCount && run == &s.head.Base {
		m.chunk.slacks, a.isApplied = run.Slacks[start:], true
	}
	for index := start; index < scan.depth && a.cosines.count < minCosineSamples; index++ {
		a.cosines.add(s.getHeadCosine(scan, index))
	}
	a.readCount += length
	return &m.chunk
}

// moments summarizes a sample.
type moments struct {
	count           int
	sum, squaredSum float64
}

func (m *moments) add(value float64) {
	m.count, m.sum, m.squaredSum = m.count+1, m.sum+value, m.squaredSum+value*value
}

func (m *moments) getMean() float64 { return m.sum / float64(m.count) }

func (m *moments) getDeviation() float64 {
	return math.Sqrt(max(m.squaredSum/float64(m.count)-m.getMean()*m.getMean(), 0))
}
