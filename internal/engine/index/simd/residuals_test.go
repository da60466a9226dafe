package simd

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The scales and factors are powers of two, so no kernel rounds.
func TestResidualsAndTheirCodes(t *testing.T) {
	forEachDotKernel(t, func(t *testing.T, random *rand.Rand) {
		for _, length := range []int{8, 16, 48} {
			left, right, factors := drawComponents(random, length), drawComponents(random, length), slices.Repeat([]float32{1, 0.5}, length/2)
			residuals, codes := make([]float32, length), make([]uint8, length)
			squaredLength := ComputeResiduals(residuals, left, right, factors, 2, 1)
			product := RoundToCodes(codes, residuals, 1.0/64)
			for index, residual := range residuals {
				expected := float32(2*int(int8(left[index]))-int(int8(right[index]))) * factors[index]
				expectedCode := min(max(math.Floor(float64(expected)/64+2), 0), MaxCode)
				if residual != expected || float64(codes[index]) != expectedCode {
					t.Fatalf("residual %d is %v with the code %d, expected %v and %v", index, residual, codes[index], expected, expectedCode)
				}
				squaredLength, product = squaredLength-expected*expected, product-float32(expectedCode-CodeCenter)*expected
			}
			if squaredLength != 0 || product != 0 {
				t.Errorf("with length %d the squared length is off by %v and the product by %v", length, squaredLength, product)
			}
		}
	})
}

func TestLargestProductIsTheFirst(t *testing.T) {
	forEachDotKernel(t, func(t *testing.T, random *rand.Rand) {
		for trial := range 500 {
			var dots []int32
			var scales, products []float32
			for index := range 1 + trial%50 {
				dots, scales = append(dots, random.Int32N(20)-int32(trial%30)), append(scales, float32(1+random.IntN(3)))
				products = append(products, float32(dots[index])*scales[index])
			}
			if index, product := FindLargestProduct(dots, scales); product != slices.Max(products) || index != slices.Index(products, product) {
				t.Fatalf("the largest of %v is %v at %d, expected the first maximum", products, product, index)
			}
		}
	})
}
