package simd

// floatLanes is the number of float32 that one AVX2 instruction handles.
const floatLanes = 8

// ComputeResiduals stores (left * leftScale - right * rightScale) * factor for two lists of int8, and returns the sum of the squares.
// The length of residuals is a positive multiple of 8, and no other list is shorter.
func ComputeResiduals(residuals []float32, left, right []byte, factors []float32, leftScale, rightScale float32) (squaredLength float32) {
	left, right, factors = left[:len(residuals)], right[:len(residuals)], factors[:len(residuals)]
	if hasAVX2 {
		return computeResidualsAVX2(&residuals[0], &left[0], &right[0], &factors[0], len(residuals), leftScale, rightScale)
	}
	for index := range residuals {
		residual := (float32(int8(left[index]))*leftScale - float32(int8(right[index]))*rightScale) * factors[index]
		residuals[index], squaredLength = residual, squaredLength+residual*residual
	}
	return squaredLength
}

// RoundToCodes stores the nearest code of each residual * factor + CodeCenter, and returns the product of the residuals and
// their codes minus CodeCenter. The length of residuals is a positive multiple of 8.
func RoundToCodes(codes []uint8, residuals []float32, factor float32) (product float32) {
	if codes = codes[:len(residuals)]; hasAVX2 {
		return roundToCodesAVX2(&codes[0], &residuals[0], len(residuals), factor)
	}
	for index, residual := range residuals {
		code := min(max(int32(residual*factor+CodeCenter+0.5), 0), MaxCode)
		codes[index], product = uint8(code), product+(float32(code)-CodeCenter)*residual
	}
	return product
}

// FindLargestProduct returns the first index with the largest dot * scale, and that product. scales is not empty, and dots is not shorter.
func FindLargestProduct(dots []int32, scales []float32) (index int, product float32) {
	dots, start := dots[:len(scales)], 0
	product = float32(dots[0]) * scales[0]
	if hasAVX2 && len(scales) >= floatLanes {
		start = len(scales) &^ (floatLanes - 1)
		index, product = findLargestProductAVX2(&dots[0], &scales[0], start)
	}
	for next := start; next < len(scales); next++ {
		if candidate := float32(dots[next]) * scales[next]; candidate > product {
			index, product = next, candidate
		}
	}
	return index, product
}
