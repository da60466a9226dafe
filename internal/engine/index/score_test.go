package index

import (
	"encoding/binary"
	"math"

	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func (m *model) computeWeightedSum(weights []schema.Weight, values []schema.Value) (sum float64) {
	for _, weight := range weights {
		switch value := m.getValue(values, weight.Field); {
		case value.IsAbsent():
		case value.Type() == schema.TypeNumber:
			sum += float64(weight.Factor * value.Float64())
		default:
			sum += float64(weight.Factor * float64(value.Int64()))
		}
	}
	return max(sum, 0)
}

func (m *model) computeBaseScore(profile *schema.RankProfile, values []schema.Value) float64 {
	score := math.Log2(1 + m.computeWeightedSum(profile.Weights, values))
	if profile.IsDecayed {
		var sum decay.WeightedSum
		for _, weight := range profile.Weights {
			sum.Add(weight.Factor, decay.Amount(m.getValue(values, weight.Field).Int64()))
		}
		score = sum.ComputeScore()
	}
	if profile.HasDivisor() {
		score -= math.Log2(profile.Prior + m.computeWeightedSum(profile.DivisorWeights, values))
	}
	if value := m.getValue(values, profile.TimeField); profile.HalfLife > 0 && !value.IsAbsent() {
		score += profile.Score(0, int64(binary.LittleEndian.Uint64(value[len(value)-8:]))) // The score time, if the value has one.
	}
	return score
}

// addDelta returns the next value of a counter.
func (m *model) addDelta(values []schema.Value, delta Delta) schema.Value {
	previous := m.getValue(values, delta.Field)
	if !m.fields[delta.Field].IsDecayed() {
		return schema.CounterValue(previous.Int64() + delta.Amount)
	}
	counter, hasState := previous.DecodeDecayedState()
	if !hasState {
		counter.Initial = decay.Amount(previous.Int64())
	}
	counter.Increments.Add(decay.Amount(delta.Amount))
	return schema.AppendDecayedValue(nil, counter)
}
