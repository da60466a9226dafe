package decay

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
)

const (
	year      = 365 * 24 * time.Hour
	startTime = 1_800_000_000_000 // In Unix milliseconds.
	// maxRelativeError is a tenth of what the API promises.
	maxRelativeError = 1e-4
)

var halfLives = []time.Duration{time.Millisecond, 1500 * time.Microsecond, time.Second, time.Hour, year, 290 * year}

type increment struct {
	unixMillis int64
	amount     float64
}

// drawIncrements returns increments of all magnitudes, from one half-life to 200 years apart.
func drawIncrements(random *rand.Rand, halfLife time.Duration) (increments []increment, latest int64) {
	span := min([]int64{1, 30, 200, 1 << 19}[random.IntN(4)]*halfLife.Milliseconds(), (200 * year).Milliseconds())
	start, maxBits := startTime+random.Int64N((100*year).Milliseconds()), 1+random.IntN(63)
	for range 1 + random.IntN(300) {
		next := increment{start + random.Int64N(span+1), float64(int64(random.Uint64()) >> (63 - random.IntN(maxBits+1)))}
		increments, latest = append(increments, next), max(latest, next.unixMillis)
	}
	return increments, latest
}

func TestSumIsAccurateAndIndependentOfOrderAndGrouping(t *testing.T) {
	for seed := range uint64(3000) {
		random, halfLife := rand.New(rand.NewPCG(seed, 0)), halfLives[seed%uint64(len(halfLives))]
		increments, latest := drawIncrements(random, halfLife)
		var inOrder Sum
		var expected, absoluteSum float64
		operands := make([]Sum, len(increments))
		for index, next := range increments {
			amount := NewFactor(next.unixMillis, halfLife).ToAmount(next.amount)
			inOrder.Add(amount)
			operands[index].Add(amount)
			value := next.amount * math.Exp2(float64(next.unixMillis-latest)*1e6/float64(halfLife))
			expected, absoluteSum = expected+value, absoluteSum+math.Abs(value)
		}
		random.Shuffle(len(operands), reflect.Swapper(operands))
		for ; len(operands) > 1; operands = operands[1:] {
			operands[1+random.IntN(len(operands)-1)].Merge(DecodeSum(operands[0].AppendTo(nil)))
		}
		if operands[0] != inOrder {
			t.Fatalf("seed %d: regrouped sum = %v, expected %v", seed, operands[0], inOrder)
		}
		if actual := NewFactor(latest, halfLife).ToValue(inOrder.Round()); !(math.Abs(actual-expected) <= maxRelativeError*absoluteSum+1e-290) {
			t.Fatalf("seed %d: value = %g, expected %g with an absolute sum of %g", seed, actual, expected, absoluteSum)
		}
	}
}

func TestSumHoldsYearsOfIncrementsOnOneCounter(t *testing.T) {
	const doublingCount = 44 // 100,000 a second for 5 years.
	factor := NewFactor(startTime, year)
	for bitCount := range digitBits {
		var sum Sum
		sum.Add(factor.ToAmount(math.Ldexp(1.9, bitCount)))
		for range doublingCount {
			sum.Merge(sum)
		}
		if ratio := factor.ToValue(sum.Round()) / math.Ldexp(1.9, bitCount+doublingCount); math.Abs(ratio-1) > 1e-9 {
			t.Errorf("amount 1.9 * 2^%d: value / expected = %v", bitCount, ratio)
		}
	}
}

// Stored amounts, and copies of one increment that two routers encode, depend on these bits.
func TestAmountsHaveFixedBits(t *testing.T) {
	for halfLife, expected := range map[time.Duration]Amount{time.Millisecond: 0x514630de6d110000, time.Hour: 0x25d890f3852d5ff5, year: 0x180752a7a14bd8ce} {
		if actual := NewFactor(startTime+1234567, halfLife).ToAmount(3); actual != expected {
			t.Errorf("half-life %v: amount = %#x, expected %#x", halfLife, actual, expected)
		}
	}
}

func TestValuesFarFromTheirTimeStayFiniteAndKeepTheirAmount(t *testing.T) {
	for _, halfLife := range halfLives[:4] {
		amount := NewFactor(startTime, halfLife).ToAmount(-7)
		if value := NewFactor(startTime-year.Milliseconds(), halfLife).ToValue(amount); value != -math.MaxFloat64 {
			t.Errorf("half-life %v: value a year earlier = %v, expected the lowest finite one", halfLife, value)
		}
		if value := NewFactor(startTime+year.Milliseconds(), halfLife).ToValue(amount); math.Float64bits(value) != 0 {
			t.Errorf("half-life %v: value a year later = %v, expected +0", halfLife, value)
		}
		for _, offset := range []time.Duration{-year, 0, year} {
			value, unixMillis := amount.ToTimedValue(startTime+offset.Milliseconds(), halfLife)
			if restored := NewFactor(unixMillis, halfLife).ToAmount(value); restored != amount {
				t.Errorf("half-life %v: amount from %v at %d = %#x, expected %#x", halfLife, value, unixMillis, restored, amount)
			}
		}
	}
}

func TestScoreEqualsItsDefinition(t *testing.T) {
	for _, testCase := range []struct{ secondWeight, expectedSum float64 }{{2, 3*10 + 2*10}, {-1, 3*10 - 10}, {-3, 0}, {-4, -10}} {
		var sum WeightedSum
		sum.Add(3, NewFactor(startTime+123, time.Hour).ToAmount(10))
		sum.Add(5, 0)
		sum.Add(testCase.secondWeight, NewFactor(startTime+123-2*time.Hour.Milliseconds(), time.Hour).ToAmount(40))
		expected := 0.0
		if testCase.expectedSum > 0 {
			expected = math.Log2(testCase.expectedSum) + (startTime+123)/3.6e6
		}
		if actual := sum.ComputeScore(); math.Abs(actual-expected) > 1e-9 {
			t.Errorf("second weight %v: score = %v, expected %v", testCase.secondWeight, actual, expected)
		}
	}
}

// FuzzAmounts takes arbitrary integers, as a decoder may.
func FuzzAmounts(f *testing.F) {
	amount := int64(NewFactor(startTime, time.Hour).ToAmount(5))
	f.Add(amount, amount+1, int64(startTime+77), []byte{1})
	f.Add(int64(math.MinInt64), int64(math.MaxInt64), int64(-1), []byte{7: 0x80, 8: 1})
	f.Add(-amount, int64(3), int64(math.MaxInt64), []byte{})
	f.Fuzz(func(t *testing.T, first, second, unixMillis int64, state []byte) {
		low, high, factor := Amount(min(first, second)), Amount(max(first, second)), NewFactor(unixMillis, time.Hour)
		lowValue, highValue := factor.ToValue(low), factor.ToValue(high)
		if !(lowValue <= highValue) || math.IsInf(lowValue, 0) || math.IsInf(highValue, 0) {
			t.Errorf("values = %v and %v, expected finite ones in ascending order", lowValue, highValue)
		}
		if above := factor.FindFirstAbove(lowValue); factor.ToValue(above-1) > lowValue || above <= maxAmount && factor.ToValue(above) <= lowValue {
			t.Errorf("FindFirstAbove(%v) = %#x, whose value is %v", lowValue, above, factor.ToValue(above))
		}
		counter := DecodeCounter(append(state, make([]byte, CounterSize)...))
		counter.Increments.Add(low)
		counter.Increments.Add(high)
		counter.Initial = -counter.Increments.Round()
		if total := counter.Total(); total != 0 {
			t.Errorf("total of %+v = %#x, expected 0", counter, total)
		}
	})
}
