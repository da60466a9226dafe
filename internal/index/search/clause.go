package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/index/segment"
)

// clause is a set of ranks of one segment that contains every match:
// a union of posting lists, or the complement of one.
type clause struct {
	lists     []segment.List
	isNegated bool
	count     int // An estimate of the number of ranks.
	// ranks is the whole set if that is one sparse list.
	ranks []uint32
	// bitmap is a prefix of the set. It is either the one dense list, or storage, which
	// extendBitmap fills by consuming lists.
	bitmap, storage []uint64
}

func (c *clause) reset(isNegated bool) {
	*c = clause{lists: c.lists[:0], isNegated: isNegated, storage: c.storage[:0]}
}

// finish is called once lists is complete. It returns a lower bound of the first rank.
func (c *clause) finish(rankCount int) (head uint32) {
	head = uint32(rankCount)
	for index := range c.lists {
		c.count += int(c.lists[index].Count)
		head = min(head, c.lists[index].Head)
	}
	if c.count = min(c.count, rankCount); c.isNegated {
		c.count = max(rankCount-c.count, 1)
		return 0
	}
	if len(c.lists) == 1 {
		c.ranks, c.bitmap = c.lists[0].Ranks, c.lists[0].Bitmap
	}
	return head
}

// getBitmap returns at least the first wordCount words of the set, of totalWordCount.
func (c *clause) getBitmap(wordCount, totalWordCount int) []uint64 {
	if wordCount > len(c.bitmap) {
		c.extendBitmap(min(max(wordCount, len(c.bitmap)*3/2, 16), totalWordCount))
	}
	return c.bitmap
}

func (c *clause) extendBitmap(end int) {
	start := len(c.storage)
	bitmap := slices.Grow(c.storage, end-start)[:end]
	added := bitmap[start:]
	clear(added)
	for index := range c.lists {
		switch list := &c.lists[index]; {
		case int(list.Head/64) >= end:
		case list.Bitmap != nil:
			for offset, word := range list.Bitmap[start:end] {
				added[offset] |= word
			}
		default:
			ranks := list.Ranks
			for ; len(ranks) > 0 && int(ranks[0]/64) < len(bitmap); ranks = ranks[1:] {
				bitmap[ranks[0]/64] |= 1 << (ranks[0] % 64)
			}
			list.Ranks = ranks
		}
	}
	if c.isNegated {
		for offset := range added {
			added[offset] = ^added[offset]
		}
	}
	c.bitmap, c.storage = bitmap, bitmap
}

// filterByBitmap stores in output, which may be ranks itself, the ranks that are in bitmap.
func filterByBitmap(output, ranks []uint32, bitmap []uint64) []uint32 {
	output = output[:len(ranks)]
	count := 0
	for _, rank := range ranks {
		output[count] = rank
		count += int(bitmap[rank/64] >> (rank % 64) & 1)
	}
	return output[:count]
}

// findRank returns the index of the first element of list that is not less than rank.
func findRank(list []uint32, rank uint32) int {
	index, _ := slices.BinarySearch(list, rank)
	return index
}

// filterByList is filterByBitmap for a sparse list. It runs the binary searches of all ranks in
// lockstep and without branches, so that their cache misses overlap.
func filterByList(output, ranks, list []uint32, scratch *[maxChunkLength]uint32) []uint32 {
	list = list[findRank(list, ranks[0]):]
	if list = list[:findRank(list, ranks[len(ranks)-1]+1)]; len(list) == 0 {
		return output[:0]
	}
	positions := scratch[:len(ranks)]
	clear(positions)
	for length := uint32(len(list)); length > 1; length -= length / 2 {
		half := length / 2
		for index, rank := range ranks {
			position := positions[index]
			positions[index] = position + half&^uint32(int32(rank-list[position+half])>>31)
		}
	}
	output = output[:len(ranks)]
	count := 0
	for index, rank := range ranks {
		output[count] = rank
		count += int((list[positions[index]] ^ rank - 1) >> 31)
	}
	return output[:count]
}
