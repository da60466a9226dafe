package request

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

// checkNumber compares the reader with package strconv, if text is a JSON number.
func checkNumber(t *testing.T, text string) {
	var r reader
	expected, err := strconv.ParseFloat(text, 64)
	if err != nil || !r.parseBody([]byte(text)) {
		return
	}
	if actual := r.readNumber(r.root); math.Float64bits(actual) != math.Float64bits(expected) {
		t.Errorf("readNumber(%s) = %v, expected %v", text, actual, expected)
	}
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		if actual := r.readInteger(r.root, -1000, math.MaxInt64); (r.err == nil) != (integer >= -1000) || (r.err == nil && actual != integer) {
			t.Errorf("readInteger(%s) from -1000 = %d with error %v", text, actual, r.err)
		}
	}
}

func TestNumbersEqualThoseOfStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawDigits := func() int64 { return random.Int64N(int64(math.Pow10(random.IntN(12)))) }
	for range 20_000 {
		sign := []string{"", "-"}[random.IntN(2)]
		checkNumber(t, fmt.Sprintf("%s%d", sign, drawDigits()*drawDigits()%1e17))
		checkNumber(t, fmt.Sprintf("%s%d.%0*d", sign, drawDigits(), random.IntN(14), drawDigits()))
	}
}

func FuzzNumber(f *testing.F) {
	for _, text := range []string{"-0", "-0.0", "0.1", "1e3", "999999999999999", "0.0000000000003"} {
		f.Add(text)
	}
	f.Fuzz(checkNumber)
}
