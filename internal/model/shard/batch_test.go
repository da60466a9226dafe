package shard

import (
	"math/rand/v2"
	"testing"
)

func TestComputeKeysEqualsComputeKey(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 500 {
		hasher := Hasher{Secret{random.Uint64(), random.Uint64()}, 1 + random.IntN(MaxCount)}
		spans, maxLength, end := make([]Span, random.IntN(300)), uint32(1)<<random.IntN(10), uint32(0)
		for index := range spans {
			spans[index] = Span{end + random.Uint32N(3), random.Uint32N(maxLength + 1)}
			end = spans[index].Start + spans[index].Length
		}
		data, keys := make([]byte, end), make([]uint64, len(spans))
		_, _ = source.Read(data)
		hasher.ComputeKeys(keys, data, spans)
		for index, span := range spans {
			if value := data[span.Start:][:span.Length]; keys[index] != hasher.ComputeKey(value) {
				t.Fatalf("hasher %v: key of %x = %x, expected %x", hasher, value, keys[index], hasher.ComputeKey(value))
			}
		}
	}
}
