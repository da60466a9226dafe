package segment

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func listRanks(list List, rankCount int) (ranks []uint32) {
	for _, posting := range list.Postings {
		ranks = append(ranks, posting&RankMask)
	}
	for rank := 0; list.Bitmap != nil && rank < rankCount; rank++ {
		if list.Bitmap[rank/64]>>(rank%64)&1 != 0 {
			ranks = append(ranks, uint32(rank))
		}
	}
	return ranks
}

// The largest case has several chunks of occurrences, and buffers outside the heap.
func TestBuilderListsTheRanksOfEachTerm(t *testing.T) {
	for _, rankCount := range []int{0, 1, 100, 70_000} {
		random, builder, expected := rand.New(rand.NewPCG(1, 2)), NewBuilder(rankCount, 0), map[uint64][]uint32{}
		for rank := range uint32(rankCount) {
			keys := make([]uint64, random.IntN(20))
			for index := range keys { // Log-uniform terms include dense, repeated and unique ones.
				keys[index] = uint64(math.Exp(12*random.Float64())) * 0x9e3779b97f4a7c15
				expected[keys[index]] = append(expected[keys[index]], rank)
			}
			builder.Add(keys, nil)
		}
		segment := builder.Finish()
		for key, ranks := range expected {
			list, ranks := segment.List(segment.FindTerm(key)), slices.Compact(ranks)
			if actual := listRanks(list, rankCount); !slices.Equal(actual, ranks) || list.Head != ranks[0] || int(list.Count) != len(ranks) {
				t.Fatalf("rankCount %d: term %x has head %d, count %d and ranks %v, expected ranks %v", rankCount, key, list.Head, list.Count, actual, ranks)
			}
		}
		if segment.FindTerm(1) != nil {
			t.Errorf("rankCount %d: found a term that was not added", rankCount)
		}
		segment.Free()
	}
}
