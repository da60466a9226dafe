// Package simd holds the inner loops of a search, each with AVX2 instructions and in portable Go.
//
// Most of the loops read memory that is seldom cached, so AVX2 already reaches the bandwidth of a core. Those
// that expand bits to bytes also have AVX-512 versions, whose mask registers do that. Each exported function passes whole vectors to the assembly if the processor
// supports it, and the remainder to the portable function, which defines the result.
package simd

import (
	"math"
	"math/bits"
)

// PostingFilter selects the postings that have all of PostingBits, and whose signatures have all of SignatureBits.
type PostingFilter struct {
	PostingBits, SignatureBits uint32
	RankMask                   uint32 // Extracts the rank of a posting.
}

// postingsPerVector is also the number of ranks by which SelectRanks may exceed its targetCount.
const postingsPerVector = 8

// SelectRanks stores the ranks of the postings that pass the filter. signatures is parallel to postings.
// It stops at a multiple of 8 postings once it has targetCount ranks, so ranks needs room for 7 more.
// It returns the numbers of ranks and of postings read.
func (f PostingFilter) SelectRanks(ranks, postings, signatures []uint32, targetCount int) (rankCount, readCount int) {
	ranks, signatures = ranks[:targetCount+postingsPerVector-1], signatures[:len(postings)]
	if hasAVX2 && len(postings) >= postingsPerVector {
		rankCount, readCount = selectRanksAVX2(&ranks[0], &postings[0], &signatures[0], len(postings)&^(postingsPerVector-1), targetCount, &f)
	}
	addedCount, remainderCount := f.selectRanksPortably(ranks[rankCount:], postings[readCount:], signatures[readCount:], targetCount-rankCount)
	return rankCount + addedCount, readCount + remainderCount
}

func (f PostingFilter) selectRanksPortably(ranks, postings, signatures []uint32, targetCount int) (rankCount, readCount int) {
	for readCount < len(postings) && rankCount < targetCount {
		for end := min(readCount+postingsPerVector, len(postings)); readCount < end; readCount++ {
			posting := postings[readCount]
			ranks[rankCount] = posting & f.RankMask
			missingBits := f.PostingBits&^posting | f.SignatureBits&^signatures[readCount]
			rankCount += int((uint64(missingBits) - 1) >> 63)
		}
	}
	return rankCount, readCount
}

const wordsPerVector = 4

// Intersect sets each word of output to the AND of those of left and right, either of which may be output.
func Intersect(output, left, right []uint64) {
	left, right = left[:len(output)], right[:len(output)]
	start := 0
	if hasAVX2 && len(output) >= wordsPerVector {
		start = len(output) &^ (wordsPerVector - 1)
		intersectAVX2(&output[0], &left[0], &right[0], start)
	}
	for index := start; index < len(output); index++ {
		output[index] = left[index] & right[index]
	}
}

// Unite adds the bits of the first words of added to words.
func Unite(words, added []uint64) {
	added = added[:len(words)]
	start := 0
	if hasAVX2 && len(words) >= wordsPerVector {
		start = len(words) &^ (wordsPerVector - 1)
		uniteAVX2(&words[0], &added[0], start)
	}
	for index := start; index < len(words); index++ {
		words[index] |= added[index]
	}
}

// ListBits stores the positions of the set bits of words, plus first. It stops after the word in which it exceeds
// targetCount, so positions needs room for 64 more. It returns the numbers of positions and of words read.
func ListBits(positions []uint32, words []uint64, first uint32, targetCount int) (count, readCount int) {
	for start := 0; start < len(words); start += 64 {
		for nonzero := findNonzeroWords(words[start:]); nonzero != 0; nonzero &= nonzero - 1 {
			index := start + bits.TrailingZeros64(nonzero)
			for word := words[index]; word != 0; word &= word - 1 {
				positions[count] = first + uint32(64*index+bits.TrailingZeros64(word))
				count++
			}
			if count > targetCount {
				return count, index + 1
			}
		}
	}
	return count, len(words)
}

// CountBits returns the number of set bits of words. It is fastest if most words are 0.
func CountBits(words []uint64) (count int) {
	for start := 0; start < len(words); start += 64 {
		for nonzero := findNonzeroWords(words[start:]); nonzero != 0; nonzero &= nonzero - 1 {
			count += bits.OnesCount64(words[start+bits.TrailingZeros64(nonzero)])
		}
	}
	return count
}

// findNonzeroWords returns a bit for each of the first 64 words that is not 0.
func findNonzeroWords(words []uint64) (nonzero uint64) {
	if hasAVX2 && len(words) >= 64 {
		return findNonzeroWordsAVX2((*[64]uint64)(words))
	}
	for index, word := range words[:min(len(words), 64)] {
		nonzero |= (word | -word) >> 63 << (index % 64)
	}
	return nonzero
}

// AddSaturating returns the sum of two bytes, or 255 if that is higher.
func AddSaturating(sum, weight uint8) uint8 { return uint8(min(uint(sum)+uint(weight), math.MaxUint8)) }

// AddWeight adds weight, as AddSaturating does, to the sums whose bits are set in words. sums has 64 elements for each word.
func AddWeight(sums []uint8, words []uint64, weight uint8) {
	sums = sums[:64*len(words)]
	switch {
	case len(words) == 0:
	case hasAVX512:
		addWeightAVX512(&sums[0], &words[0], len(words), weight)
	case hasAVX2:
		addWeightAVX2(&sums[0], &words[0], len(words), weight)
	default:
		addWeightPortably(sums, words, weight)
	}
}

func addWeightPortably(sums []uint8, words []uint64, weight uint8) {
	for index, word := range words {
		for ; word != 0; word &= word - 1 {
			sum := &sums[64*index+bits.TrailingZeros64(word)]
			*sum = AddSaturating(*sum, weight)
		}
	}
}

// KeepAtLeast clears the bits of words whose sums are below minimum. sums has 64 elements for each word.
func KeepAtLeast(words []uint64, sums []uint8, minimum uint8) {
	sums = sums[:64*len(words)]
	switch {
	case len(words) == 0:
	case hasAVX512:
		keepAtLeastAVX512(&words[0], &sums[0], len(words), minimum)
	case hasAVX2:
		keepAtLeastAVX2(&words[0], &sums[0], len(words), minimum)
	default:
		keepAtLeastPortably(words, sums, minimum)
	}
}

func keepAtLeastPortably(words []uint64, sums []uint8, minimum uint8) {
	for index, word := range words {
		for unread := word; unread != 0; unread &= unread - 1 {
			bit := bits.TrailingZeros64(unread)
			word &^= (uint64(sums[64*index+bit]) - uint64(minimum)) >> 63 << bit
		}
		words[index] = word
	}
}
