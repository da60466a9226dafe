package simd

import "math"

const logarithmsPerVector = 4

// hasExactLog2 is false if math.Log2 rounds differently from log2AVX2, which another version of Go
// or a fused multiply-add could cause. Scores must not depend on which of the two computed them.
var hasExactLog2 = hasAVX2 && checkVectorLog2()

func checkVectorLog2() bool {
	var values [1024]float64
	for index := range values {
		values[index] = 1 + float64(index)/8
	}
	logarithms := values
	log2AVX2(&logarithms[0], len(logarithms))
	for index, value := range &values {
		if logarithms[index] != math.Log2(value) {
			return false
		}
	}
	return true
}

// ReplaceWithLog2 replaces each of values, which are finite and at least 1, with exactly its math.Log2.
// It is fastest if values has capacity for 3 more, which it overwrites.
func ReplaceWithLog2(values []float64) {
	count := (len(values) + logarithmsPerVector - 1) &^ (logarithmsPerVector - 1)
	isSupported := hasAVX2 && hasExactLog2
	if isSupported && 0 < count && count <= cap(values) {
		log2AVX2(&values[0], count)
		return
	}
	for index, value := range values {
		values[index] = math.Log2(value)
	}
}
