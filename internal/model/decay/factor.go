package decay

import (
	"math"
	"math/bits"
	"time"
)

// maxUnixMillis is the latest time of a UUIDv7.
const maxUnixMillis = 1<<48 - 1

// Factor is 2^(t / half-life) for one Unix time t. It converts between amounts and their values at t.
type Factor struct {
	significand float64
	exponent    int64
}

// NewFactor returns the factor at unixMillis. halfLife is at least 1 ms.
func NewFactor(unixMillis int64, halfLife time.Duration) Factor {
	high, low := bits.Mul64(uint64(min(max(unixMillis, 0), maxUnixMillis)), uint64(time.Millisecond))
	quotient, remainder := bits.Div64(high, low, uint64(halfLife))
	return Factor{computeExp2(float64(remainder) / float64(halfLife)), int64(quotient)}
}

// computeExp2 returns 2^x for x from 0 to 1. Two routers must encode copies of an increment identically,
// and math.Exp2 differs between architectures. No step here can become a fused multiply-add.
func computeExp2(x float64) float64 {
	const taylorTermCount = 14
	power, result := x*math.Ln2, 1.0
	for term := float64(taylorTermCount); term > 0; term-- {
		result = 1 + float64(result*(power/term))
	}
	return result
}

// ToAmount returns the amount that has a finite value at the factor's time.
func (f Factor) ToAmount(value float64) Amount {
	fraction, shift := math.Frexp(value)
	return newAmount(fraction*f.significand, f.exponent+int64(shift))
}

// ToValue returns the value of amount at the factor's time, clamped to the finite numbers. It is monotonic in amount.
func (f Factor) ToValue(amount Amount) float64 {
	significand, exponent := amount.Split()
	value := scale(significand/f.significand, exponent-f.exponent)
	if value == 0 {
		return 0 // Not -0.
	}
	return min(max(value, -math.MaxFloat64), math.MaxFloat64)
}

// FindFirstAbove returns the lowest amount whose value exceeds limit, or an integer above all amounts.
func (f Factor) FindFirstAbove(limit float64) Amount {
	low, high := -maxAmount, maxAmount+1
	for low < high {
		if middle := low + Amount(uint64(high-low)/2); f.ToValue(middle) > limit {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// ToTimedValue returns a value and its time, from which ToAmount restores the amount. That time is
// unixMillis, unless the value is then too small or too large for a float64.
func (a Amount) ToTimedValue(unixMillis int64, halfLife time.Duration) (value float64, valueUnixMillis int64) {
	const maxHalvings, maxDoublings = 1000, 1023
	if significand, exponent := a.Split(); significand != 0 {
		halfLifeMillis := float64(halfLife) / float64(time.Millisecond)
		earliest, latest := float64(exponent-maxDoublings)*halfLifeMillis, float64(exponent+maxHalvings)*halfLifeMillis
		unixMillis = int64(max(0, math.Ceil(earliest), min(float64(unixMillis), latest)))
	}
	return NewFactor(unixMillis, halfLife).ToValue(a), unixMillis
}
