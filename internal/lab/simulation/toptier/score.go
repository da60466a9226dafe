package toptier

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// drawProfile returns a weighted sum, a rate, or a profile of the decayed counter.
func (g *generator) drawProfile(weights map[string]float64) api.RankProfile {
	divisor := &api.Divisor{Weights: map[string]float64{"hides": 1}, Prior: pickOne(g, 1.0, 100)}
	return api.RankProfile{Weights: pickOne(g, weights, weights, map[string]float64{"heat": 2}), DivideBy: pickOne(g, nil, divisor)}
}

// addToCounter returns the value of a counter with total after an increment by amount.
func (g *generator) addToCounter(field schema.Field, total int64, amount int) schema.Value {
	if !field.IsDecayed() {
		return schema.CounterValue(total + int64(amount))
	}
	factor := decay.NewFactor(newestTime.Add(-pickOne(g, 0, 0, time.Minute, 200*time.Hour)).UnixMilli(), field.HalfLife)
	return schema.CounterValue(int64(decay.Amount(total).Add(factor.ToAmount(float64(amount)))))
}

func (r *request) computeWeightedSum(weights []schema.Weight, state entityState) (sum float64) {
	for _, weight := range weights {
		sum += float64(weight.Factor * float64(state.getValue(r.fields, weight.Field).Int64()))
	}
	return max(sum, 0)
}

// computeBaseScore relies on no generated profile having both a divisor and a time field.
func (r *request) computeBaseScore(state entityState) float64 {
	profile, unixMicros := &r.plan.Profile, int64(0)
	if value := state.getValue(r.fields, profile.TimeField); profile.HalfLife > 0 && !value.IsAbsent() {
		unixMicros = int64(binary.LittleEndian.Uint64(value[len(value)-8:])) // A score time follows the timestamp.
	}
	score := profile.Score(r.computeWeightedSum(profile.Weights, state), unixMicros)
	if profile.IsDecayed {
		var sum decay.WeightedSum
		for _, weight := range profile.Weights {
			sum.Add(weight.Factor, decay.Amount(state.getValue(r.fields, weight.Field).Int64()))
		}
		score = sum.ComputeScore()
	}
	if profile.HasDivisor() {
		score -= math.Log2(profile.Prior + r.computeWeightedSum(profile.DivisorWeights, state))
	}
	return score
}
