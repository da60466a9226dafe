package weights

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestListHasTheLargestNonzeroWeightsWithTiesByKey(t *testing.T) {
	random, hasher := rand.New(rand.NewPCG(1, 0)), &shard.Hasher{ShardCount: 4}
	for _, keyCount := range []int{0, 1, 99, 115, 200, 230, 5000} {
		var entries []Entry[float64]
		for _, number := range random.Perm(keyCount) {
			entries = append(entries, Entry[float64]{fmt.Append(nil, number), float64(random.IntN(9) - 4)})
		}
		sorted := slices.DeleteFunc(slices.Clone(entries), func(entry Entry[float64]) bool { return entry.Value == 0 })
		slices.SortFunc(sorted, func(a, b Entry[float64]) int {
			return cmp.Or(cmp.Compare(math.Abs(b.Value), math.Abs(a.Value)), cmp.Compare(string(a.Key), string(b.Key)))
		})
		expected := map[uint64]float64{}
		for _, entry := range sorted[:min(len(sorted), api.MaxSourceWeights)] {
			expected[hasher.ComputeKey(entry.Key)] = entry.Value / math.Abs(sorted[0].Value)
		}
		list := List(AppendNumberList(nil, hasher, entries))
		if list.Len() != len(expected) {
			t.Fatalf("%d keys give a list of %d, expected %d", keyCount, list.Len(), len(expected))
		}
		for index := range list.Len() {
			if key, gain := binary.LittleEndian.Uint64(list[8*index:]), list.GetWeight(index).ComputeGain(1); gain != expected[key] {
				t.Errorf("%d keys: key %x has the gain %v, expected %v", keyCount, key, gain, expected[key])
			}
		}
	}
}
