package ranking

import (
	"math"
	"math/rand/v2"
	"testing"
)

// While a build replaces an entry, its slot has the lower of two limits, and both bounds must hold.
func TestLowerLogarithmicLimitHoldsForBothBounds(t *testing.T) {
	const period = sumLimitCount / ticksPerUnit
	scorer, random := Scorer{isLogarithmic: true}, rand.New(rand.NewPCG(1, 1))
	drawDistance := func() float64 { return math.Abs(float64(random.IntN(17))*period/8 + 2*random.Float64() - 1) }
	for range 200_000 {
		first := []float64{-1000, 0, 5e5, 2e12}[random.IntN(4)] + random.Float64()
		bounds := [2]float64{first, first + drawDistance()}
		var limits [2]sumLimit
		for index, bound := range bounds {
			limits[index] = scorer.encodeSumLimit(bound - 2*computeMargin(bound))
			if !scorer.isWithinSumLimit(limits[index], bound-0.1, bound-90) {
				t.Fatalf("bound %v: a rise to 0.1 below it exceeds the limit", bound)
			}
		}
		random.Shuffle(2, func(i, j int) { limits[i], limits[j] = limits[j], limits[i] })
		lower := limits[0]
		if scorer.isHigherSumLimit(limits[0], limits[1]) {
			lower = limits[1]
		}
		for _, bound := range bounds {
			if sum, previous := bound+drawDistance(), bound-drawDistance(); scorer.isWithinSumLimit(lower, sum, previous) {
				t.Fatalf("bounds %v: a rise from %v to %v is within the limit", bounds, previous, sum)
			}
		}
	}
}
