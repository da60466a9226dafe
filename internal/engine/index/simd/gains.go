package simd

import "unsafe"

// GainStepLength is the number of consecutive entries of a GainFilter that share a bound, and a byte of its result.
const GainStepLength = 8

// GainFilter finds the entries of a list whose score may reach a threshold. The score of an entry is the bound of its step plus the gain
//
//	DotFactor * dot * scale - slack + SumFactor * (the upper half of sum, clamped to ±MaxSum)
//
// in float32, so the caller leaves a margin. An entry also passes if its scale is 0, or if its flags have one of PassingFlags.
type GainFilter struct {
	Threshold                    float64
	DotFactor, SumFactor, MaxSum float32
	PassingFlags                 uint32
}

// GainColumns holds one element for each entry, and in Bounds for each step. The assembly relies on the order of the fields.
type GainColumns[Flags ~uint64, Sum ~int64] struct {
	Bounds         []float64
	Dots           []int32
	Scales, Slacks []float32
	Flags          []Flags
	Sums           []Sum
}

// SelectGains sets a bit in passes for each entry that passes filter. Each column has at least len(passes) whole steps.
func SelectGains[Flags ~uint64, Sum ~int64](passes []uint8, filter *GainFilter, c *GainColumns[Flags, Sum]) {
	if len(passes) == 0 {
		return
	}
	if last := len(passes)*GainStepLength - 1; hasAVX2 {
		_, _, _, _, _, _ = c.Bounds[len(passes)-1], c.Dots[last], c.Scales[last], c.Slacks[last], c.Flags[last], c.Sums[last]
		selectGainsAVX2(&passes[0], len(passes), filter, unsafe.Pointer(c))
		return
	}
	for step := range passes {
		minGain, bits := float32(filter.Threshold-c.Bounds[step]), uint8(0)
		for lane := range GainStepLength {
			index := step*GainStepLength + lane
			sum := min(max(float32(int32(c.Sums[index]>>32)), -filter.MaxSum), filter.MaxSum)
			gain := float32(float32(float32(c.Dots[index])*c.Scales[index])*filter.DotFactor) - c.Slacks[index] + float32(sum*filter.SumFactor)
			if !(gain < minGain) || c.Scales[index] == 0 || uint32(c.Flags[index])&filter.PassingFlags != 0 {
				bits |= 1 << lane
			}
		}
		passes[step] = bits
	}
}
