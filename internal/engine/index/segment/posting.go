package segment

import (
	"cmp"
	"slices"
)

// Signatures are small Bloom filters of an entity's other terms, stored with each of its postings. A search reads
// the shortest of its lists, and they reject most of those postings without the cache misses of probing the other lists.
//
// A posting is a rank below the signature of the entity's dense keywords, such as its language. A long list of
// a word is followed by a text signature for each posting. That covers only the entity's words whose lists are no
// shorter, since a search with any other word reads that list instead. So the longest lists have the emptiest signatures.
const (
	rankBits = 23
	// MaxLength is the highest number of ranks in a segment.
	MaxLength = 1 << rankBits
	// RankMask extracts the rank of a posting.
	RankMask = MaxLength - 1

	// minSignedPostings is the length of the shortest list with text signatures.
	minSignedPostings = 32
	// maxSignedWords is the number of words that fill a text signature. If the entities of a segment have more
	// on average, it has no text signatures, and the signatures of its postings also cover the dense words.
	maxSignedWords = 32
)

// computeSparseTextBits returns the bits of a word that is no bitmap. It gets three, because a probe
// of its list costs several times that of a bitmap.
func computeSparseTextBits(key uint64) uint32 {
	return 1<<(key>>59) | 1<<(key>>54%32) | 1<<(key>>49%32)
}

// denseTerm is a term whose list is a bitmap.
type denseTerm struct {
	count      int
	isWord     bool // It belongs in text signatures.
	isUnsigned bool // It belongs in no signature.
	// At most one bit is set in both together.
	postingBits, textBits uint32
}

// assignDenseBits balances the bits of the signatures, so that each is set for as few of rankCount ranks as possible.
func assignDenseBits(terms []denseTerm, rankCount int) {
	var selective []*denseTerm
	for index := range terms {
		if terms[index].count < rankCount*3/4 && !terms[index].isUnsigned {
			selective = append(selective, &terms[index])
		}
	}
	slices.SortFunc(selective, func(a, b *denseTerm) int { return cmp.Compare(b.count, a.count) })
	postingLoads, textLoads := make([]int, 32-rankBits), make([]int, 32)
	takeBit := func(loads []int, count int) uint32 {
		bit := slices.Index(loads, slices.Min(loads))
		loads[bit] += count
		return 1 << bit
	}
	for _, term := range selective {
		if term.isWord {
			term.textBits = takeBit(textLoads, term.count)
		} else {
			term.postingBits = takeBit(postingLoads, term.count) << rankBits
		}
	}
}
