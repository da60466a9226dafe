package ranking

import "math"

// sumLimit encodes a sum up to which the bound of an entry certainly holds. It is rounded down.
//
// A weighted sum is an unsigned floating-point number. A logarithmic sum can be 10^12 and needs a constant resolution, so
// it is a number of ticks modulo sumLimitCount. Decoding that takes a reference, which is any sum that is within the
// bound: the result is the lowest match from maxTicksBelow under the reference. A reference far below the bound
// thus gives a lower limit, which costs an entry, and never a higher one.
type sumLimit = uint32

const (
	sumLimitBits        = 20
	sumLimitCount       = 1 << sumLimitBits
	droppedMantissaBits = 31 - sumLimitBits

	ticksPerUnit = 4096
	// maxTicksBelow exceeds half of sumLimitCount by more than any margin. So of any two limits, the one
	// that isHigherSumLimit finds lower holds for both bounds, however far apart those are.
	maxTicksBelow = sumLimitCount * 5 / 8
)

func (s *Scorer) encodeSumLimit(sum float64) sumLimit {
	switch {
	case s.isLogarithmic:
		return sumLimit(int64(math.Floor(sum*ticksPerUnit))) % sumLimitCount
	case sum >= math.SmallestNonzeroFloat32:
		return (math.Float32bits(float32(min(sum, math.MaxFloat32))) - 1) >> droppedMantissaBits
	default:
		return 0
	}
}

func decodeWeightedLimit(limit sumLimit) float64 {
	return float64(math.Float32frombits(limit << droppedMantissaBits))
}

func (s *Scorer) isWithinSumLimit(limit sumLimit, sum, reference float64) bool {
	if !s.isLogarithmic {
		return sum <= decodeWeightedLimit(limit)
	}
	lowestTicks := int64(math.Floor(reference*ticksPerUnit)) - maxTicksBelow
	return int64(math.Ceil(sum*ticksPerUnit)) <= lowestTicks+int64((limit-sumLimit(lowestTicks))%sumLimitCount)
}

// exceedsSumLimit reports whether a row that was within its bound at previousWords has risen past limit.
func (s *Scorer) exceedsSumLimit(limit sumLimit, sum float64, previousWords []uint64) bool {
	if !s.isLogarithmic && sum <= decodeWeightedLimit(limit) {
		return false
	}
	previous := s.Sum(previousWords)
	return sum > previous && !s.isWithinSumLimit(limit, sum, previous)
}

// isHigherSumLimit compares two limits that differ.
func (s *Scorer) isHigherSumLimit(limit, other sumLimit) bool {
	if s.isLogarithmic {
		return (limit-other)%sumLimitCount < sumLimitCount/2
	}
	return limit > other
}
