package checker

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"
)

// compareDecoders fails the test if decodeCompactHit accepts input and differs from scanner.readHit.
func compareDecoders(t *testing.T, input []byte) (isCompact bool) {
	var actual, expected Hit
	length, general := decodeCompactHit(input, &actual), scanner{input: input}
	general.readHit(&expected)
	if length > 0 && (general.err != nil || length != general.offset || !reflect.DeepEqual(actual, expected)) {
		t.Fatalf("%q: hit is %+v of %d bytes, expected %+v of %d bytes with error %v", input, actual, length, expected, general.offset, general.err)
	}
	return length > 0
}

func formatRandomHit(random *rand.Rand) []byte {
	drawInteger := func(maxBitCount int) uint64 { return random.Uint64() >> (64 - random.IntN(maxBitCount+1)) }
	score := strconv.FormatFloat(math.Exp2(1+20*random.Float64()), 'f', -1, 64)
	return fmt.Appendf(nil, `{"id":"v%d","shard":%d,"score":%s,"fields":{"creator":"c%d","views":%d,"likes":%d,"hides":%d%s}}`,
		drawInteger(32), drawInteger(12), score, drawInteger(32), drawInteger(53), drawInteger(53), drawInteger(53), []string{"", `,"caption":"a b"`}[random.IntN(2)])
}

func TestCompactDecoderEqualsGeneralDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		input := formatRandomHit(random)
		if !compareDecoders(t, input) {
			t.Fatalf("%q is not decoded as a compact hit", input)
		}
		input[random.IntN(len(input))] = `09.e-"}, `[random.IntN(9)]
		compareDecoders(t, input)
	}
}

func FuzzDecodeCompactHit(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(formatRandomHit(rand.New(rand.NewPCG(seed, 0))))
	}
	f.Fuzz(func(t *testing.T, input []byte) { compareDecoders(t, input) })
}
