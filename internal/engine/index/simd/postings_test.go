package simd

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAppendRanks(t *testing.T) {
	forEachImplementation(t, func(random *rand.Rand, length int) {
		postings, signatures := drawValues[uint32](random, length), drawValues[uint32](random, length)
		filter := PostingFilter{PostingBits: random.Uint32N(3) << 30, SignatureBits: random.Uint32N(4) << random.IntN(31), RankMask: 1<<23 - 1}
		expected := []uint32{7}
		for index, posting := range postings {
			if posting&filter.PostingBits == filter.PostingBits && signatures[index]&filter.SignatureBits == filter.SignatureBits {
				expected = append(expected, posting&filter.RankMask)
			}
		}
		if ranks := filter.AppendRanks([]uint32{7}, postings, signatures); !slices.Equal(ranks, expected) {
			t.Errorf("AppendRanks gave %v, expected %v", ranks, expected)
		}
	})
}

func TestKeepHashedRanks(t *testing.T) {
	forEachImplementation(t, func(random *rand.Rand, length int) {
		ranks, filter := drawValues[uint32](random, length+1), drawValues[uint64](random, 1<<random.IntN(5))
		following := ranks[length]
		expected := slices.DeleteFunc(slices.Clone(ranks[:length]), func(rank uint32) bool { return filter[int(rank/64)%len(filter)]>>(rank%64)&1 == 0 })
		if kept := KeepHashedRanks(ranks[:length], filter); !slices.Equal(kept, expected) || ranks[length] != following {
			t.Errorf("KeepHashedRanks gave %v and the following element %d, expected %v and %d", kept, ranks[length], expected, following)
		}
	})
}
