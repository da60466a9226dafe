package simd

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestReplaceWithLog2EqualsMathLog2(t *testing.T) {
	forEachImplementation(t, func(random *rand.Rand, length int) {
		values := make([]float64, length, length+random.IntN(8))
		for index := range values {
			exponent := random.IntN(1 + 1023>>random.IntN(10))
			boundary := math.Float64bits(math.Ldexp([]float64{1, math.Sqrt2}[random.IntN(2)], exponent))
			values[index] = []float64{
				math.Ldexp(1+random.Float64(), exponent), float64(1 + random.Uint64N(1<<random.IntN(40))),
				max(1, math.Float64frombits(boundary+random.Uint64N(3)-1)), math.MaxFloat64,
			}[random.IntN(4)]
		}
		inputs := slices.Clone(values)
		ReplaceWithLog2(values)
		for index, input := range inputs {
			if expected := math.Log2(input); math.Float64bits(values[index]) != math.Float64bits(expected) {
				t.Errorf("logarithm of %v = %v, expected %v", input, values[index], expected)
			}
		}
	})
	t.Logf("hasExactLog2 = %t", hasExactLog2)
}
