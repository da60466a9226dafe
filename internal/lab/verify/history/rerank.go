package history

import "math"

// RerankExpression is the expression of every rerank of a history. It favours or penalizes the distance of an entity's
// serial from the parameter "pivot" by the parameter "slope", and leaves out the entity at the pivot.
const RerankExpression = "serial == pivot ? 0 / 0 : score + slope * abs(serial - pivot)"

// ComputeRerankValue returns the value of RerankExpression.
func ComputeRerankValue(score float64, serial int64, parameters map[string]float64) float64 {
	distance := math.Abs(float64(serial) - parameters["pivot"])
	if distance == 0 {
		return math.NaN()
	}
	return score + parameters["slope"]*distance
}
