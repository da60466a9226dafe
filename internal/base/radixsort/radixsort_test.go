package radixsort

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortEqualsStableComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var sorter Sorter
	for range 300 {
		mask, pairs := random.Uint64()>>random.IntN(65)<<random.IntN(8), make([]Pair, random.IntN(1<<random.IntN(13)))
		for index := range pairs {
			pairs[index] = Pair{random.Uint64() >> random.IntN(8) & mask, uint32(index)}
		}
		expected := slices.SortedStableFunc(slices.Values(pairs), func(a, b Pair) int { return cmp.Compare(a.Key, b.Key) })
		sorter.Sort(pairs)
		if !slices.Equal(pairs, expected) {
			t.Fatalf("%d pairs with key mask %x are not in stable order", len(pairs), mask)
		}
	}
}
