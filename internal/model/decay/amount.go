// Package decay is the arithmetic of decayed counters. It uses forward decay: a value v at Unix time t is kept as
// v * 2^(t / half-life), which does not change with time. Results are the same on every architecture.
package decay

import (
	"math"
	"math/bits"
)

// Amount is a forward-decayed value. Amounts are ordered and negated like their values, and 0 is zero.
//
// It is a floating-point number whose exponent takes only the bits that it needs. From its highest bit, the magnitude has
// the width of the biased exponent (6 bits), that exponent without its leading 1, and the fraction without its leading 1.
// In 2030 that leaves 39 bits of fraction at a half-life of 1 hour, and 17 bits at 1 ms.
type Amount int64

const (
	payloadBits  = 57
	exponentBias = 4096
	// The range of exponents includes every float64 at every time of a UUIDv7, for a half-life of at least 1 ms.
	minExponent = -2048
	maxWidth    = 48
	maxAmount   = Amount((maxWidth+1)<<payloadBits - 1)

	float64FractionBits = 52
)

// newAmount returns the Amount nearest to value * 2^exponent. value is finite.
func newAmount(value float64, exponent int64) Amount {
	fraction, shift := math.Frexp(math.Abs(value))
	exponent += int64(shift) - 1
	if value == 0 || exponent < minExponent {
		return 0
	}
	biased, amount := uint64(exponent+exponentBias), maxAmount
	if width := bits.Len64(biased) - 1; width <= maxWidth {
		fractionBits := payloadBits - width
		rounded := (math.Float64bits(fraction)%(1<<float64FractionBits)>>(float64FractionBits-fractionBits-1) + 1) / 2
		// A carry of the rounding propagates into the exponent, and from there into the width.
		amount = min(maxAmount, Amount(uint64(width)<<payloadBits+(biased-1<<width)<<fractionBits+rounded))
	}
	if value < 0 {
		return -amount
	}
	return amount
}

// Split returns the value as significand * 2^exponent. The magnitude of significand is from 1 to below 2, or 0 for zero.
// It accepts every integer: one outside the range of amounts is zero or the largest.
func (a Amount) Split() (significand float64, exponent int64) {
	magnitude := min(uint64(max(a, -a)), uint64(maxAmount))
	width, payload := magnitude>>payloadBits, magnitude%(1<<payloadBits)
	fractionBits := payloadBits - width
	exponent = int64(1<<width|payload>>fractionBits) - exponentBias
	if exponent < minExponent {
		return 0, minExponent
	}
	const signBit, one = 1 << 63, 1023 << float64FractionBits
	return math.Float64frombits(uint64(a)&signBit | one | payload<<(64-fractionBits)>>(64-float64FractionBits)), exponent
}

// Add returns the rounded sum of two amounts. It is not associative; Sum is.
func (a Amount) Add(other Amount) Amount {
	var sum WeightedSum
	sum.Add(1, a)
	sum.Add(1, other)
	return newAmount(sum.significand, sum.exponent)
}

// Divide returns the ratio of the values of two amounts, which is the same at every time. divisor is not 0.
func (a Amount) Divide(divisor Amount) float64 {
	significand, exponent := a.Split()
	divisorSignificand, divisorExponent := divisor.Split()
	return scale(significand/divisorSignificand, exponent-divisorExponent)
}

// scale returns value * 2^exponent.
func scale(value float64, exponent int64) float64 {
	return math.Ldexp(value, int(min(max(exponent, math.MinInt16), math.MaxInt16)))
}

// WeightedSum is a sum of multiples of amounts, with the precision of a float64. The zero value is 0.
type WeightedSum struct {
	significand float64
	exponent    int64
}

// Add adds weight * amount.
func (s *WeightedSum) Add(weight float64, amount Amount) {
	significand, exponent := amount.Split()
	switch term := float64(weight * significand); { // The conversion forbids a fused multiply-add.
	case term == 0:
	case s.significand == 0:
		s.significand, s.exponent = term, exponent
	case exponent > s.exponent:
		s.significand, s.exponent = scale(s.significand, s.exponent-exponent)+term, exponent
	default:
		s.significand += scale(term, exponent-s.exponent)
	}
}

// ComputeScore returns the binary logarithm of the sum, or 0 if the sum is not positive. The result is finite.
func (s *WeightedSum) ComputeScore() float64 {
	if s.significand > 0 {
		fraction, shift := math.Frexp(min(s.significand, math.MaxFloat64)) // Equal sums then have equal scores.
		return math.Log2(fraction) + float64(s.exponent+int64(shift))
	}
	return 0
}
