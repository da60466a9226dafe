package vector

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
)

func computeCosine(left, right []float32) float64 {
	var dot, leftSquares, rightSquares float64
	for index := range left {
		a, b := float64(left[index]), float64(right[index])
		dot, leftSquares, rightSquares = dot+a*b, leftSquares+a*a, rightSquares+b*b
	}
	return dot / math.Sqrt(leftSquares*rightSquares)
}

// checkRoundTrip requires that the JSON of stored is quantized to the same bytes. It returns the numbers of that JSON.
func checkRoundTrip(t *testing.T, stored Vector) (numbers []float32) {
	err := json.Unmarshal(stored.AppendJSON(nil), &numbers)
	again, quantizeErr := AppendQuantized(nil, numbers)
	if err := errors.Join(err, quantizeErr); err != nil || !bytes.Equal(again, stored) || !stored.IsValid(len(numbers)) {
		t.Fatalf("%x is written back as %x with error %v", stored, again, err)
	}
	return numbers
}

func TestQuantizationKeepsCosines(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, dimensions := range []int{1, 2, 16, 128, 1024} {
		for range 200 {
			var written, read [2][]float32
			for side := range written {
				magnitude := math.Exp2(float64(random.IntN(240) - 120))
				for range dimensions {
					written[side] = append(written[side], float32(magnitude*random.NormFloat64()))
				}
				stored, _ := AppendQuantized(nil, written[side])
				read[side] = checkRoundTrip(t, stored)
			}
			if actual, expected := computeCosine(read[0], read[1]), computeCosine(written[0], written[1]); math.Abs(actual-expected) > 0.01 {
				t.Fatalf("with %d dimensions the cosine is %v, expected about %v", dimensions, actual, expected)
			}
		}
	}
}

func TestStoredBytesAreFixed(t *testing.T) {
	stored, err := AppendQuantized([]byte{9}, []float32{0.2, -0.1, 0.7})
	if expected := []byte{9, 0x8b, 0xf5, 0xf5, 0x3b, 36, 0xee, 127}; err != nil || !bytes.Equal(stored, expected) {
		t.Errorf("the bytes are %#v with error %v, expected %#v", stored, err, expected)
	}
}

func FuzzQuantization(f *testing.F) {
	for _, number := range []float32{0, 1, math.MaxFloat32, math.SmallestNonzeroFloat32, float32(math.Inf(-1)), float32(math.NaN())} {
		f.Add(binary.LittleEndian.AppendUint32(make([]byte, 4), math.Float32bits(number)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		Vector(encoded).IsValid(len(encoded) - scaleBytes)
		numbers := make([]float32, len(encoded)/4)
		_, _ = binary.Decode(encoded, binary.LittleEndian, numbers) // encoded is long enough.
		if stored, err := AppendQuantized(nil, numbers); err == nil {
			checkRoundTrip(t, stored)
		}
	})
}
