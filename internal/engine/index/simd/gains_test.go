package simd

import (
	"math/rand/v2"
	"testing"
)

// All numbers are small integers, so no kernel rounds, and many gains equal their minimum.
func TestSelectedGainsReachTheThreshold(t *testing.T) {
	forEachDotKernel(t, func(t *testing.T, random *rand.Rand) {
		const stepCount = 200
		var columns GainColumns[uint64, int64]
		filter, passes := GainFilter{Threshold: 9, DotFactor: 2, SumFactor: -3, MaxSum: 2, PassingFlags: 4}, make([]uint8, stepCount)
		for range stepCount {
			columns.Bounds = append(columns.Bounds, float64(random.IntN(10)))
		}
		for range stepCount * GainStepLength {
			columns.Dots, columns.Scales = append(columns.Dots, random.Int32N(9)-4), append(columns.Scales, float32(random.IntN(5)))
			columns.Slacks, columns.Flags = append(columns.Slacks, float32(random.IntN(3))), append(columns.Flags, random.Uint64N(5)|random.Uint64()<<32)
			columns.Sums = append(columns.Sums, (random.Int64N(9)-4)<<32|int64(random.Uint32()))
		}
		SelectGains(passes, &filter, &columns)
		for index, dot := range columns.Dots {
			score := columns.Bounds[index/GainStepLength] + float64(2*float32(dot)*columns.Scales[index]-columns.Slacks[index]) - 3*float64(min(max(columns.Sums[index]>>32, -2), 2))
			expected := score >= filter.Threshold || columns.Scales[index] == 0 || columns.Flags[index]&4 != 0
			if actual := passes[index/GainStepLength]>>(index%GainStepLength)&1 != 0; actual != expected {
				t.Fatalf("entry %d with the score %v has the bit %t, expected %t", index, score, actual, expected)
			}
		}
	})
}
