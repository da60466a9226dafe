package segment

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/index/offheap"
)

// A posting is a rank below a signature of the entity's dense terms, such as its language and its
// most common words. The signature rejects most postings without the cache miss of a bitmap probe.
const (
	rankBits = 20
	// MaxLength is the highest number of ranks in a segment.
	MaxLength = 1 << rankBits
	// RankMask extracts the rank of a posting.
	RankMask = MaxLength - 1
)

// assignSignatures returns for each term's ordinal one bit of a signature, or 0 if the term is sparse.
// It balances the bits, so that each is set for as few entities as possible.
func (s *Segment) assignSignatures(counters []termCounter) offheap.Buffer[uint16] {
	var dense []termCounter
	for _, counter := range counters {
		if s.isDense(counter.count) && int(counter.count) < s.length*3/4 {
			dense = append(dense, counter)
		}
	}
	slices.SortFunc(dense, func(a, b termCounter) int { return cmp.Compare(b.count, a.count) })
	signatures := offheap.NewBuffer[uint16](len(counters))
	var loads [32 - rankBits]int
	for _, counter := range dense {
		bit := slices.Index(loads[:], slices.Min(loads[:]))
		loads[bit] += int(counter.count)
		signatures.Items[counter.ordinal] = 1 << bit
	}
	return signatures
}
