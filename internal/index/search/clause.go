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
	merged, scratch []uint32 // Buffers of setTrimmedBuckets.
}

func (c *clause) reset(isNegated bool) {
	*c = clause{lists: c.lists[:0], isNegated: isNegated, storage: c.storage[:0], merged: c.merged[:0], scratch: c.scratch}
}

// setTrimmedBuckets makes one list of the ranks of buckets whose keys may be from minimum to maximum.
func (c *clause) setTrimmedBuckets(buckets []segment.Bucket, minimum, maximum uint64) {
	for index := range buckets {
		c.scratch = buckets[index].AppendRanks(c.scratch[:0], max(minimum, 1), maximum)
		// Merging from the back needs no third buffer.
		left, right := len(c.merged), len(c.scratch)
		for c.merged = append(c.merged, c.scratch...); right > 0; {
			if left > 0 && c.merged[left-1] > c.scratch[right-1] {
				left--
				c.merged[left+right] = c.merged[left]
			} else {
				right--
				c.merged[left+right] = c.scratch[right]
			}
		}
	}
	if len(c.merged) > 0 {
		c.lists = append(c.lists, segment.List{Ranks: c.merged, Head: c.merged[0], Count: uint32(len(c.merged))})
	}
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
// It gallops from the index guess, so it touches few cache lines if that is close.
func findRank(list []uint32, guess int, rank uint32) int {
	low, high := guess, guess
	for step := 4; low > 0 && list[low] > rank; step *= 2 {
		low, high = max(low-step, 0), low
	}
	for step := 4; high < len(list) && list[high] < rank; step *= 2 {
		low, high = high, min(high+step, len(list))
	}
	index, _ := slices.BinarySearch(list[low:high], rank)
	return low + index
}

// filterByList is filterByBitmap for a sparse list. Most terms are spread evenly over the rankCount
// ranks, so a few steps of interpolation find the neighbourhood of a rank. Each step handles all
// ranks, so that their cache misses overlap. positions is scratch space of the length of ranks.
func filterByList(output, ranks, list []uint32, rankCount uint32, positions []uint32) []uint32 {
	const windowLength = 8
	density, last := int64(len(list))<<32/int64(rankCount), int64(len(list)-1)
	for index, rank := range ranks {
		positions[index] = uint32(int64(rank) * density >> 32)
	}
	for remaining := len(list); remaining > windowLength; remaining >>= 6 {
		for index, rank := range ranks {
			position := int64(positions[index])
			positions[index] = uint32(min(max(position+(int64(rank)-int64(list[position]))*density>>32, 0), last))
		}
	}
	output = output[:len(ranks)]
	count := 0
	for index, rank := range ranks {
		output[count] = rank
		if window := list[max(int(positions[index])-3, 0):]; len(window) >= windowLength && rank-window[0] <= window[windowLength-1]-window[0] {
			count += toInt(min(window[0]^rank, window[1]^rank, window[2]^rank, window[3]^rank, window[4]^rank, window[5]^rank, window[6]^rank, window[7]^rank) == 0)
		} else if position := findRank(list, int(positions[index]), rank); position < len(list) && list[position] == rank {
			count++
		}
	}
	return output[:count]
}
