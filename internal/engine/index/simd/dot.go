package simd

// dotStepBytes is the number of components that one AVX2 instruction multiplies.
const dotStepBytes = 32

// ComputeDot returns the dot product of two lists of int8 of equal length, none of which is -128.
func ComputeDot(left, right []byte) (dot int32) {
	right, start := right[:len(left)], 0
	if hasAVX2 && len(left) >= dotStepBytes {
		start = len(left) &^ (dotStepBytes - 1)
		dot = computeDotAVX2(&left[0], &right[0], start)
	}
	for index := start; index < len(left); index++ {
		dot += int32(int8(left[index])) * int32(int8(right[index]))
	}
	return dot
}
