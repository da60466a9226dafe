package jsonformat

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestNumbersEqualTheGeneralEncoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		integer := random.Int64()>>random.IntN(64) - 1
		if actual := string(AppendInt([]byte("x"), integer)); actual != "x"+strconv.FormatInt(integer, 10) {
			t.Fatalf("AppendInt(%d) = %s", integer, actual)
		}
		power := math.Ldexp(1, random.IntN(30)-1)
		for _, number := range []float64{
			power * (1 + random.Float64()), power + math.Ldexp(float64(random.IntN(1000)), -random.IntN(40)),
			float64(integer) / math.Pow10(random.IntN(14)), math.Nextafter(power, 0), math.Nextafter(power, math.Inf(1)),
		} {
			if actual, expected := AppendNumber(nil, number), schema.AppendJSONNumber(nil, number); string(actual) != string(expected) {
				t.Fatalf("AppendNumber(%x) = %s, expected %s", number, actual, expected)
			}
		}
	}
}

func TestStringsEqualTheGeneralEncoder(t *testing.T) {
	for character := range 256 {
		for position := range 20 {
			text := []byte("abcdefghijklmnopqrst")
			text[position] = byte(character)
			for length := range len(text) + 1 {
				if actual, expected := AppendString([]byte("x"), text[:length:20]), schema.AppendJSONString([]byte("x"), text[:length]); string(actual) != string(expected) {
					t.Fatalf("AppendString(%q) = %s, expected %s", text[:length], actual, expected)
				}
			}
		}
	}
}
