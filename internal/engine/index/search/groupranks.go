package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
)

// groupRanks is the union of the posting lists of a group's sources in one segment.
//
// A followed creator with a tenth of all items has its two hits at once, and far above the group's threshold, which
// the rare creators set. So each list of the capped field has a minimum of its own: the score of that value's last hit.
type groupRanks struct {
	lists     []valueList
	rankCount int // Of all lists together.
	cost      windowCost
}

type valueList struct {
	segment.List
	valueKey uint64 // 0 unless the list belongs to the capped field.
}

func (g *groupRanks) reset() { *g = groupRanks{lists: g.lists[:0]} }

func (g *groupRanks) addList(added valueList, wordCount int) {
	g.lists, g.rankCount = append(g.lists, added), g.rankCount+int(added.Count)
	g.cost.addList(&added.List, wordCount)
}

// keepMembers clears the bits of the window's words that are in no list, or whose sums are below the minimum for their value.
// findMinSum returns that minimum, and false if no sum reaches it. union and spare are scratch space.
func (g *groupRanks) keepMembers(window *sumWindow, findMinSum func(valueKey uint64) (uint8, bool), union, spare []uint64) {
	clear(union)
	for index := range g.lists {
		list := &g.lists[index]
		if int(list.Head/64) >= window.start+len(union) {
			continue
		}
		switch minSum, isReachable := findMinSum(list.valueKey); {
		case !isReachable:
		case list.Bitmap != nil:
			simd.Intersect(spare, window.words, list.Bitmap[window.start:])
			simd.KeepAtLeast(spare, window.sums, minSum)
			simd.Unite(union, spare)
		default:
			skipPostings(&list.List, window.getFirstRank())
			consumePostings(&list.List, setBitsWithSum(union, window.sums, list.Postings, window.getFirstRank(), minSum))
		}
	}
	simd.Intersect(window.words, window.words, union)
}

// setBitsWithSum is setBits for the postings whose sums reach minSum.
//
//go:noinline
func setBitsWithSum(words []uint64, sums []uint8, postings []uint32, firstRank uint32, minSum uint8) int {
	for count, posting := range postings {
		offset := int(posting&segment.RankMask - firstRank)
		if uint(offset) >= uint(len(sums)) {
			return count
		}
		words[offset/64] |= uint64(toInt(sums[offset] >= minSum)) << (offset & 63)
	}
	return len(postings)
}
