package query

import "math"

// A bonus is a term of a score that only the entity's row can tell, the weighted cosine of a Similarity or quality of a TextMatch. It is added
// last: score = (base + boost) + bonus. Indexes and top tiers bound only base + boost, and compare that with SubtractBonus
// of the score to beat, so none of their bounds knows about bonuses.

// ComputeMaxBonus returns the largest magnitude of the bonus of plan.
func (s *Scope) ComputeMaxBonus(plan *Plan) (maxBonus float64) {
	if len(s.ResolveTarget(&plan.Similarity)) > 0 {
		maxBonus += plan.Similarity.Weight
	}
	return maxBonus + plan.TextMatch.Weight
}

// SubtractBonus returns a value of base + boost below which no bonus up to maxBonus gives score. It allows for rounding errors.
func SubtractBonus(score, maxBonus float64) float64 {
	if maxBonus == 0 || math.IsInf(score, 0) {
		return score
	}
	return score - maxBonus - (math.Abs(score)+math.Abs(maxBonus))*0x1p-48
}
