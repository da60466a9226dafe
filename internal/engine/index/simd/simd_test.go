package simd

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// forEachImplementation calls check with lengths around those of the vectors, with each instruction set that the processor has.
func forEachImplementation(t *testing.T, check func(random *rand.Rand, length int)) {
	supported := [...]bool{hasAVX2, hasAVX512}
	defer func() { hasAVX2, hasAVX512 = supported[0], supported[1] }()
	for _, used := range [][2]bool{supported, {hasAVX2, false}, {false, false}} {
		hasAVX2, hasAVX512 = used[0], used[1]
		random := rand.New(rand.NewPCG(1, 2))
		for trial := range 2000 {
			check(random, trial%70)
			if t.Failed() {
				t.Fatalf("trial %d with hasAVX2 = %t and hasAVX512 = %t failed", trial, hasAVX2, hasAVX512)
			}
		}
	}
}

func drawValues[T uint8 | uint32 | uint64](random *rand.Rand, length int) []T {
	values, zeroCount := make([]T, length), random.IntN(length+1)
	for index := range values {
		if index >= zeroCount || zeroCount%2 == 1 {
			values[index] = T(random.Uint64())
		}
	}
	return values
}

func TestSelectRanks(t *testing.T) {
	forEachImplementation(t, func(random *rand.Rand, length int) {
		postings, signatures, targetCount := drawValues[uint32](random, length), drawValues[uint32](random, length), 1+random.IntN(40)
		filter := PostingFilter{PostingBits: random.Uint32N(3) << 30, SignatureBits: random.Uint32N(4) << random.IntN(31), RankMask: 1<<23 - 1}
		var expected []uint32
		expectedReadCount := 0
		for ; expectedReadCount < length && (expectedReadCount%8 != 0 || len(expected) < targetCount); expectedReadCount++ {
			posting, signature := postings[expectedReadCount], signatures[expectedReadCount]
			if posting&filter.PostingBits == filter.PostingBits && signature&filter.SignatureBits == filter.SignatureBits {
				expected = append(expected, posting&filter.RankMask)
			}
		}
		ranks := make([]uint32, targetCount+7)
		if count, readCount := filter.SelectRanks(ranks, postings, signatures, targetCount); !slices.Equal(ranks[:count], expected) || readCount != expectedReadCount {
			t.Errorf("SelectRanks read %d postings and selected %v, expected %d and %v", readCount, ranks[:count], expectedReadCount, expected)
		}
	})
}

func TestIntersect(t *testing.T) {
	forEachImplementation(t, func(random *rand.Rand, length int) {
		left, right := drawValues[uint64](random, length+1), drawValues[uint64](random, length)
		expected := slices.Clone(left)
		for index, word := range right {
			expected[index] &= word
		}
		if Intersect(left[:length], left, right); !slices.Equal(left, expected) {
			t.Errorf("Intersect gave %x, expected %x", left, expected)
		}
	})
}

func TestUnite(t *testing.T) {
	forEachImplementation(t, func(random *rand.Rand, length int) {
		words, added := drawValues[uint64](random, length+1), drawValues[uint64](random, length+1)
		expected := slices.Clone(words)
		for index, word := range added[:length] {
			expected[index] |= word
		}
		if Unite(words[:length], added); !slices.Equal(words, expected) {
			t.Errorf("Unite gave %x, expected %x", words, expected)
		}
	})
}

func TestListBitsAndCountBits(t *testing.T) {
	forEachImplementation(t, func(random *rand.Rand, length int) {
		words, targetCount := drawValues[uint64](random, 3*length), random.IntN(100*length+1)
		var all []uint32
		expectedCount, expectedReadCount := 0, 0
		for index := range words {
			words[index] *= uint64(random.IntN(2))
			for bit := range 64 {
				if words[index]>>bit&1 != 0 {
					all = append(all, uint32(7+64*index+bit))
				}
			}
			if expectedCount <= targetCount {
				expectedCount, expectedReadCount = len(all), index+1
			}
		}
		positions := make([]uint32, targetCount+64)
		if count, readCount := ListBits(positions, words, 7, targetCount); !slices.Equal(positions[:count], all[:expectedCount]) || readCount != expectedReadCount {
			t.Errorf("ListBits read %d words and gave %v, expected %d and %v", readCount, positions[:count], expectedReadCount, all[:expectedCount])
		}
		if count := CountBits(words); count != len(all) {
			t.Errorf("CountBits(%x) = %d, expected %d", words, count, len(all))
		}
	})
}

func TestAddWeight(t *testing.T) {
	forEachImplementation(t, func(random *rand.Rand, length int) {
		words, sums, weight := drawValues[uint64](random, length), drawValues[uint8](random, 64*length+1), random.IntN(256)
		expected := slices.Clone(sums)
		for index := range 64 * length {
			expected[index] = uint8(min(int(sums[index])+weight*int(words[index/64]>>(index%64)&1), 255))
		}
		if AddWeight(sums, words, uint8(weight)); !slices.Equal(sums, expected) {
			t.Errorf("AddWeight of %d gave %v, expected %v", weight, sums, expected)
		}
	})
}

func TestKeepAtLeast(t *testing.T) {
	forEachImplementation(t, func(random *rand.Rand, length int) {
		words, sums, minimum := drawValues[uint64](random, length+1), drawValues[uint8](random, 64*length), uint8(random.IntN(256))
		expected := slices.Clone(words)
		for index, sum := range sums {
			if sum < minimum {
				expected[index/64] &^= 1 << (index % 64)
			}
		}
		if KeepAtLeast(words[:length], sums, minimum); !slices.Equal(words, expected) {
			t.Errorf("KeepAtLeast of %d gave %x, expected %x", minimum, words, expected)
		}
	})
}
