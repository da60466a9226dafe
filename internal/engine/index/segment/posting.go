package segment

import (
	"cmp"
	"slices"
)

// A posting is a rank below a signature of the entity's dense terms, such as its language and its
// most common words. The signature rejects most postings without the cache miss of a bitmap probe.
const (
	rankBits = 23
	// MaxLength is the highest number of ranks in a segment.
	MaxLength = 1 << rankBits
	// RankMask extracts the rank of a posting.
	RankMask = MaxLength - 1
)

// assignSignatures returns at most one bit of a posting for each dense term, given how many of rankCount ranks
// it has. It balances the bits, so that each is set for as few entities as possible.
func assignSignatures(counts []int, rankCount int) []uint32 {
	var order []int
	for index, count := range counts {
		if count < rankCount*3/4 {
			order = append(order, index)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(counts[b], counts[a]) })
	signatures := make([]uint32, len(counts))
	var loads [32 - rankBits]int
	for _, index := range order {
		bit := slices.Index(loads[:], slices.Min(loads[:]))
		loads[bit] += counts[index]
		signatures[index] = 1 << (rankBits + bit)
	}
	return signatures
}
