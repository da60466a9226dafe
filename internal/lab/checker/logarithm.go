package checker

import (
	"math"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

const logarithmTableBits = 7

// logarithmTable holds, for the middle of each interval of mantissas, its reciprocal and its logarithm.
var logarithmTable = func() (table [1 << logarithmTableBits]struct{ reciprocal, logarithm float64 }) {
	for index := range table {
		middle := 1 + (float64(index)+0.5)/float64(len(table))
		table[index].reciprocal, table[index].logarithm = 1/middle, math.Log2(middle)
	}
	return table
}()

// estimateLog2 is within 1e-12 of math.Log2 for a finite value of at least 1, and takes a quarter of the time.
func estimateLog2(value float64) float64 {
	const mantissaBits, exponentBias = 52, 1023
	encoded := math.Float64bits(value)
	entry := &logarithmTable[encoded>>(mantissaBits-logarithmTableBits)%(1<<logarithmTableBits)]
	x := math.Float64frombits(encoded%(1<<mantissaBits)|exponentBias<<mantissaBits)*entry.reciprocal - 1
	return float64(int(encoded>>mantissaBits)-exponentBias) + entry.logarithm + math.Log2E*x*(1-x*(1.0/2-x*(1.0/3-x*(1.0/4))))
}

// estimateBaseScore is Query.ComputeBaseScore for a comparison within scoreTolerance.
func estimateBaseScore(query *workload.Query, counters workload.Counters, createdAtMs int64) float64 {
	if query.Profile != nil {
		return query.ComputeBaseScore(counters, createdAtMs)
	}
	return estimateLog2(1+float64(counters.Engagement())) + workload.ComputeTimeScore(createdAtMs)
}
