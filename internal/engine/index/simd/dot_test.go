package simd

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// forEachDotKernel runs test with each set of instructions that the processor has.
func forEachDotKernel(t *testing.T, test func(t *testing.T, random *rand.Rand)) {
	hadAVX2, hadVNNI := hasAVX2, hasVNNI
	defer func() { hasAVX2, hasVNNI = hadAVX2, hadVNNI }()
	for level, name := range []string{"portable", "AVX2", "VNNI"} {
		hasAVX2, hasVNNI = hadAVX2 && level >= 1, hadVNNI && level >= 2
		t.Run(name, func(t *testing.T) { test(t, rand.New(rand.NewPCG(1, 2))) })
	}
}

// drawComponents often returns the extremes, whose sums would saturate a careless kernel.
func drawComponents(random *rand.Rand, count int) (components []byte) {
	for range count {
		components = append(components, byte([]int{127, -127, 0, random.IntN(255) - 127}[random.IntN(4)]))
	}
	return components
}

func sumProducts(left, right []byte) (sum int32) {
	for index := range left {
		sum += int32(int8(left[index])) * int32(int8(right[index]))
	}
	return sum
}

var testedDimensions = []int{1, 3, 4, 15, 16, 17, 31, 32, 45, 128, 130, 1024}

func TestDotsEqualTheSumsOfProducts(t *testing.T) {
	forEachDotKernel(t, func(t *testing.T, random *rand.Rand) {
		for _, dimensions := range testedDimensions {
			const count = 3*BlockLength - 5
			var query DotQuery
			target, blocks, copied := drawComponents(random, dimensions), NewDotBlocks(dimensions, 0), NewDotBlocks(dimensions, count)
			query.Reset(target)
			expected, actual := make([]int32, 3*BlockLength), make([]int32, 2*BlockLength)
			for index := range count {
				next := drawComponents(random, dimensions)
				blocks.Append(next)
				copied.AppendFrom(&blocks, index)
				if expected[index] = sumProducts(target, next); ComputeDot(target, next) != expected[index] {
					t.Fatalf("ComputeDot(%v, %v) = %d, expected %d", target, next, ComputeDot(target, next), expected[index])
				}
			}
			if copied.ComputeDots(actual, &query, 1); !slices.Equal(actual, expected[BlockLength:]) {
				t.Fatalf("with %d dimensions the dots are %v, expected %v", dimensions, actual, expected[BlockLength:])
			}
		}
	})
}

func TestSelectedCodesReachTheMinimum(t *testing.T) {
	forEachDotKernel(t, func(t *testing.T, random *rand.Rand) {
		for _, dimensions := range testedDimensions {
			const blockCount, offset = 3, 7.5
			var query DotQuery
			target, blocks := drawComponents(random, dimensions), make([]byte, blockCount*MeasureCodeBlock(dimensions))
			query.Reset(target)
			var expected []float32
			for index := range blockCount * BlockLength {
				codes, scale := make([]uint8, len(query.components)), random.Float32()
				for dimension := range dimensions {
					codes[dimension] = uint8(random.IntN(MaxCode + 1))
				}
				StoreCodes(blocks[index/BlockLength*MeasureCodeBlock(dimensions):], index%BlockLength, codes, scale, uint32(index))
				expected = append(expected, (float32(sumProducts(target, codes))+offset)*scale)
			}
			estimates, masks, minimum := make([]float32, len(expected)), make([]uint16, blockCount), expected[20]
			query.SelectCodes(estimates, masks, blocks, offset, minimum)
			if label := LoadLabel(blocks, 2*MeasureCodeBlock(dimensions), 4); label != BlockLength+4 {
				t.Fatalf("with %d dimensions a label is %d, expected %d", dimensions, label, BlockLength+4)
			}
			for index, estimate := range expected {
				if isSelected := masks[index/BlockLength]>>(index%BlockLength)&1 != 0; estimates[index] != estimate || isSelected != (estimate >= minimum) {
					t.Fatalf("with %d dimensions entry %d has the estimate %v and the bit %t, expected %v and the minimum %v", dimensions, index, estimates[index], isSelected, estimate, minimum)
				}
			}
		}
	})
}
