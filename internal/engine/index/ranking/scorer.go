package ranking

import (
	"math"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Scorer computes base scores from rows.
type Scorer struct {
	Profile *schema.RankProfile
	fields  []entity.Field
	weights []weight
}

type weight struct {
	factor float64
	field  *entity.Field
}

// NewScorer returns the scorer of profile. fields must contain every field that it names.
func NewScorer(profile *schema.RankProfile, fields []entity.Field) Scorer {
	scorer := Scorer{Profile: profile, fields: fields}
	for _, defined := range profile.Weights {
		scorer.weights = append(scorer.weights, weight{defined.Factor, &fields[defined.Field]})
	}
	return scorer
}

// Sum returns the weighted sum of a row, clamped to the range in which it affects the score.
func (s *Scorer) Sum(words []uint64) (sum float64) {
	for _, weight := range s.weights {
		// The conversion forbids a fused multiply-add, so that all architectures agree.
		sum += float64(weight.factor * weight.field.Float64(words))
	}
	if sum > 0 {
		return sum
	}
	return 0
}

// Score returns the base score that a row has with the weighted sum.
func (s *Scorer) Score(sum float64, row *entity.Row) float64 {
	if s.Profile.HalfLife <= 0 {
		return s.Profile.Score(sum, 0)
	}
	return s.Profile.Score(sum, s.fields[s.Profile.TimeField].ScoreTime(row))
}

// findLargestIncrement returns the largest effect on the weighted sum of changing one counter by 1.
// If it is 0, scores change only when entities are replaced.
func (s *Scorer) findLargestIncrement() (increment float64) {
	for _, weight := range s.Profile.Weights {
		if s.fields[weight.Field].Type == schema.TypeCounter {
			increment = max(increment, math.Abs(weight.Factor))
		}
	}
	return increment
}
