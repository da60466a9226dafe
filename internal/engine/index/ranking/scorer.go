package ranking

import (
	"math"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Scorer computes base scores from rows. A score is an increasing function of the row's sum, and
// depends on the counters only through that.
type Scorer struct {
	Profile                 *schema.RankProfile
	fields                  []entity.Field
	weights, divisorWeights weightList
	// isLogarithmic is set for a rate and for decayed counters, whose sum is the base score without the time term.
	isLogarithmic bool
}

type weight struct {
	factor float64
	field  *entity.Field
}

type weightList []weight

func resolveWeights(defined []schema.Weight, fields []entity.Field) (weights weightList) {
	for _, next := range defined {
		weights = append(weights, weight{next.Factor, &fields[next.Field]})
	}
	return weights
}

// computeSum returns the weighted sum of a row, or 0 if that is not positive.
func (w weightList) computeSum(words []uint64) (sum float64) {
	for _, weight := range w {
		// The conversion forbids a fused multiply-add, so that all architectures agree.
		sum += float64(weight.factor * weight.field.Float64(words))
	}
	if sum > 0 {
		return sum
	}
	return 0
}

func (w weightList) computeDecayedScore(words []uint64) float64 {
	var sum decay.WeightedSum
	for _, weight := range w {
		sum.Add(weight.factor, decay.Amount(words[weight.field.Position]))
	}
	return sum.ComputeScore()
}

// findLargestIncrement returns the largest effect on the weighted sum of changing one counter by 1.
func (w weightList) findLargestIncrement() (increment float64) {
	for _, weight := range w {
		if weight.field.Type == schema.TypeCounter {
			increment = max(increment, math.Abs(weight.factor))
		}
	}
	return increment
}

// NewScorer returns the scorer of profile. fields must contain every field that it names.
func NewScorer(profile *schema.RankProfile, fields []entity.Field) Scorer {
	return Scorer{
		Profile: profile, fields: fields, isLogarithmic: profile.IsDecayed || profile.HasDivisor(),
		weights: resolveWeights(profile.Weights, fields), divisorWeights: resolveWeights(profile.DivisorWeights, fields),
	}
}

// Sum returns the sum of a row. Unless that is logarithmic, it is the weighted sum, clamped to the range in which it affects the score.
func (s *Scorer) Sum(words []uint64) (sum float64) {
	switch {
	case !s.isLogarithmic:
		return s.weights.computeSum(words)
	case s.Profile.IsDecayed:
		sum = s.weights.computeDecayedScore(words)
	default:
		sum = computeFiniteLog2(1 + s.weights.computeSum(words))
	}
	if s.Profile.HasDivisor() {
		sum -= computeFiniteLog2(s.Profile.Prior + s.divisorWeights.computeSum(words))
	}
	return sum
}

func computeFiniteLog2(positive float64) float64 { return math.Log2(min(positive, math.MaxFloat64)) }

// Score returns the base score that a row has with sum.
func (s *Scorer) Score(sum float64, row *entity.Row) float64 {
	if s.isLogarithmic {
		return sum + s.ComputeTimeTerm(row)
	}
	return s.Profile.Score(sum, 0) + s.ComputeTimeTerm(row)
}

// ReplaceWithSumTerms replaces each result of Sum with the value that Score adds to the time term.
// It may overwrite the spare capacity of sums.
func (s *Scorer) ReplaceWithSumTerms(sums []float64) {
	if s.isLogarithmic {
		return
	}
	for index, sum := range sums {
		sums[index] = 1 + sum
		if sum > math.MaxFloat64 {
			sums[index] = math.MaxFloat64
		}
	}
	simd.ReplaceWithLog2(sums)
}

// ComputeTimeTerm returns the part of a row's base score that does not depend on its sum.
func (s *Scorer) ComputeTimeTerm(row *entity.Row) float64 {
	if s.Profile.HalfLife <= 0 {
		return 0
	}
	return s.Profile.ComputeTimeTerm(s.fields[s.Profile.TimeField].ScoreTime(row))
}
