package decay

import "encoding/binary"

const (
	digitBits  = 18
	digitCount = 4
	// SumSize is the size of an encoded Sum.
	SumSize = 8 * (1 + digitCount)
)

// Sum is a sum of amounts in constant space that depends neither on their order nor on their grouping. The zero value is empty.
//
// Each amount is cut into digits at fixed multiples of digitBits. Digits of one position are added without a carry, and only the
// digitCount highest positions that any amount has reached are kept. So a position holds the same integer whenever lower ones are dropped.
// An amount loses less than 2^-54 of the largest, and a position overflows only after 2^45 amounts have reached it.
type Sum struct {
	topPosition int64             // Positive unless the sum is empty.
	digits      [digitCount]int64 // The unit of digits[i] is 2^((topPosition - i) * digitBits - exponentBias).
}

// Add adds an amount.
func (s *Sum) Add(amount Amount) {
	significand, exponent := amount.Split()
	if significand == 0 {
		return
	}
	term := Sum{topPosition: (exponent + exponentBias) / digitBits}
	remainder := significand * float64(int64(1)<<((exponent+exponentBias)%digitBits))
	for index := range term.digits { // Every step is exact.
		term.digits[index] = int64(remainder)
		remainder = (remainder - float64(term.digits[index])) * (1 << digitBits)
	}
	s.Merge(term)
}

// Merge adds another sum.
func (s *Sum) Merge(other Sum) {
	if other.topPosition > s.topPosition {
		*s, other = other, *s
	}
	offset := uint64(s.topPosition - other.topPosition)
	for index := offset; index < digitCount; index++ {
		s.digits[index] += other.digits[index-offset]
	}
}

// Round returns the sum as an amount.
func (s Sum) Round() Amount {
	total := 0.0
	for _, digit := range s.digits {
		total = total*(1<<digitBits) + float64(digit) // The product is exact, so fusing it changes nothing.
	}
	return newAmount(total, (s.topPosition-(digitCount-1))*digitBits-exponentBias)
}

// AppendTo appends SumSize bytes.
func (s Sum) AppendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.topPosition))
	for _, digit := range s.digits {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(digit))
	}
	return buffer
}

// DecodeSum decodes the first SumSize bytes of data.
func DecodeSum(data []byte) (sum Sum) {
	sum.topPosition = int64(binary.LittleEndian.Uint64(data))
	for index := range sum.digits {
		sum.digits[index] = int64(binary.LittleEndian.Uint64(data[8+8*index:]))
	}
	return sum
}

// CounterSize is the size of an encoded Counter.
const CounterSize = SumSize + 8

// Counter is the exact state of a decayed counter.
type Counter struct {
	Increments Sum
	Initial    Amount
}

// Total returns the counter's amount. It is exactly 0 if Initial is the negation of Increments.Round().
func (c Counter) Total() Amount { return c.Increments.Round().Add(c.Initial) }

// AppendTo appends CounterSize bytes.
func (c Counter) AppendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(c.Increments.AppendTo(buffer), uint64(c.Initial))
}

// DecodeCounter decodes the first CounterSize bytes of data.
func DecodeCounter(data []byte) Counter {
	return Counter{DecodeSum(data), Amount(binary.LittleEndian.Uint64(data[SumSize:]))}
}
