package query

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/feeddb/feeddb/internal/base/codec"
)

func TestKeyListFindsExactlyItsKeys(t *testing.T) {
	const spacing = 1 << 57 // Half of the keys have the top bit set.
	for length := range uint64(60) {
		var keys []uint64
		for index := range length {
			keys = append(keys, (2*index+1)*spacing)
		}
		list := NewKeyList(keys...)
		for probe := range 2*length + 2 {
			expected := probe%2 == 1 && probe < 2*length
			if index, found := list.Search(probe * spacing); found != expected || index != int(probe/2) || list.Contains(probe*spacing) != expected {
				t.Fatalf("length %d, probe %d: Search = (%d, %t) or Contains is wrong, expected (%d, %t)", length, probe, index, found, probe/2, expected)
			}
		}
	}
}

func TestSortHashesEqualsNewKeyList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, keyCount := range []int{0, 1, 2, 3, 100, 511, 512, 513, 5000} {
		var unsorted []byte
		keys := make([]uint64, keyCount)
		for index := range keys {
			keys[index] = random.Uint64N(4000) * 0x9e3779b97f4a7c15 // Some keys repeat.
			unsorted = codec.AppendUint64(unsorted, keys[index])
		}
		if !bytes.Equal(SortHashes(unsorted), NewKeyList(keys...)) {
			t.Errorf("SortHashes of %d keys differs from NewKeyList", keyCount)
		}
	}
}
