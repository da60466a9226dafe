package simd

import "slices"

// postingsPerWideVector is the number of elements by which the AVX-512 loops may write beyond their output.
const postingsPerWideVector = 16

// AppendRanks appends the ranks of all postings that pass the filter. signatures is parallel to postings.
// With AVX-512 it has no branch on the postings, so it suits a filter that passes many.
func (f PostingFilter) AppendRanks(ranks, postings, signatures []uint32) []uint32 {
	if len(postings) == 0 {
		return ranks
	}
	ranks, signatures = slices.Grow(ranks, len(postings)+postingsPerWideVector), signatures[:len(postings)]
	added := ranks[len(ranks):cap(ranks)]
	if hasAVX512 {
		return ranks[:len(ranks)+compressRanksAVX512(&added[0], &postings[0], &signatures[0], len(postings), &f)]
	}
	count, _ := f.SelectRanks(added, postings, signatures, len(postings)+1)
	return ranks[:len(ranks)+count]
}

// KeepHashedRanks returns, in their memory, the ranks whose bits are set in filter, modulo its size. Its length is a power of two.
func KeepHashedRanks(ranks []uint32, filter []uint64) []uint32 {
	if hasAVX512 && len(ranks) > 0 {
		return ranks[:keepHashedRanksAVX512(&ranks[0], len(ranks), &filter[0], uint32(2*len(filter)-1))]
	}
	count := 0
	for _, rank := range ranks {
		ranks[count] = rank
		count += int(filter[int(rank/64)&(len(filter)-1)] >> (rank % 64) & 1)
	}
	return ranks[:count]
}
