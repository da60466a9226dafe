package checker

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestEstimatedLogarithmIsFarWithinTheTolerance(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		value := math.Floor(math.Exp2(63 * random.Float64()))
		if actual := estimateLog2(value); math.Abs(actual-math.Log2(value)) > 1e-12 {
			t.Fatalf("estimateLog2(%v) = %v, expected %v", value, actual, math.Log2(value))
		}
	}
}
