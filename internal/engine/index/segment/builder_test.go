package segment

import (
	"math"
	"math/bits"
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
			builder.Add(keys, nil, nil)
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

// The signature of a posting must have the bits of each of the rank's terms that a search can require beside it.
func TestSignaturesHaveTheBitsOfLongerLists(t *testing.T) {
	const rankCount = 20_000
	random, builder, termsByRank := rand.New(rand.NewPCG(1, 2)), NewBuilder(rankCount, 0), make([][]uint64, rankCount)
	for rank := range termsByRank {
		keys := make([]uint64, 2+random.IntN(10)+60*(rank%500/499))
		for index := range keys {
			keys[index] = uint64(math.Exp(7*random.Float64())) * 0x9e3779b97f4a7c15
		}
		keys[0], keys[1] = ^keys[0], ^keys[1]
		termsByRank[rank] = keys
		builder.Add(keys[2:], keys[:2], nil)
	}
	segment := builder.Finish()
	defer segment.Free()
	signedCount, setBitCount := 0, 0
	for rank, keys := range termsByRank {
		for _, key := range keys {
			list := segment.List(segment.FindTerm(key))
			position, found := slices.BinarySearchFunc(list.Postings, rank, func(posting uint32, rank int) int { return int(posting&RankMask) - rank })
			if !found {
				continue
			}
			posting, signature := list.Postings[position], uint32(math.MaxUint32)
			if signatures := list.TextSignatures(); signatures != nil {
				signature = signatures[position]
				signedCount, setBitCount = signedCount+1, setBitCount+bits.OnesCount32(signature)
			}
			for _, otherKey := range keys {
				other := segment.List(segment.FindTerm(otherKey))
				if other.PostingBits&^posting != 0 || (otherKey != key && other.Count >= list.Count && other.TextBits&^signature != 0) {
					t.Fatalf("rank %d has the posting %x and the signature %x, expected the bits %x and %x", rank, posting, signature, other.PostingBits, other.TextBits)
				}
			}
		}
	}
	if signedCount < rankCount || setBitCount > 12*signedCount {
		t.Errorf("%d signatures have %d bits set, expected at least %d signatures with at most 12 bits each", signedCount, setBitCount, rankCount)
	}
}
