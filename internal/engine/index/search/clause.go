package search

import (
	"slices"
	"sort"

	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
)

// clause is a set of ranks of one segment that contains every match:
// a union of posting lists, the complement of one, or a quorum of other clauses.
type clause struct {
	lists      []segment.List
	listMemory [1]segment.List // Holds lists while that is short.
	isNegated  bool
	isOptional bool   // It only saves the rows of ranks that a search would reject.
	isOfWords  bool   // It is a word or a quorum of a wordPlan.
	timer      *timer // Of the search.
	count      int    // An estimate of the number of ranks.
	// postings is the whole set if that is one sparse list.
	postings []uint32
	// bitmap is a prefix of the set. It is either the one dense list, or storage, which
	// extendBitmap fills by consuming lists.
	bitmap, storage []uint64
	firstWord       int      // No cursor reads an earlier word of bitmap, so storage leaves them undefined.
	union, scratch  []uint32 // Buffers of setTrimmedBuckets.
	quorum
}

func (c *clause) reset(isNegated bool, timer *timer) {
	*c = clause{quorum: quorum{members: c.members[:0]}, timer: timer, lists: c.lists[:0], isNegated: isNegated, storage: c.storage[:0], union: c.union[:0], scratch: c.scratch}
	if c.lists == nil {
		c.lists = c.listMemory[:0]
	}
}

// setTrimmedBuckets makes one list of the ranks of buckets whose keys may be from minimum to maximum.
func (c *clause) setTrimmedBuckets(buckets []segment.Bucket, minimum, maximum uint64) {
	for index := range buckets {
		c.scratch = buckets[index].AppendPostings(c.scratch[:0], max(minimum, 1), maximum)
		// Filling union from the back needs no third buffer.
		left, right := len(c.union), len(c.scratch)
		for c.union = append(c.union, c.scratch...); right > 0; {
			if left > 0 && c.union[left-1] > c.scratch[right-1] {
				left--
				c.union[left+right] = c.union[left]
			} else {
				right--
				c.union[left+right] = c.scratch[right]
			}
		}
	}
	if len(c.union) > 0 {
		c.lists = append(c.lists, segment.List{Postings: c.union, Head: c.union[0] & segment.RankMask, Count: uint32(len(c.union))})
	}
}

// finish is called once lists is complete. It returns a lower bound of the first rank.
func (c *clause) finish(rankCount int) (head uint32) {
	if len(c.members) > 0 {
		return c.finishQuorum(rankCount)
	}
	head, c.count = uint32(rankCount), 0
	for index := range c.lists {
		c.count += int(c.lists[index].Count)
		head = min(head, c.lists[index].Head)
	}
	c.count = min(c.count, rankCount)
	if c.isNegated {
		c.count = max(rankCount-c.count, 1)
		return 0
	}
	if len(c.lists) == 1 {
		c.postings, c.bitmap = c.lists[0].Postings, c.lists[0].Bitmap
	}
	return head
}

// getTextBits returns the bits that the text signatures of driver have for every rank in the set.
func (c *clause) getTextBits(driver *segment.List) uint32 {
	if c.isNegated || len(c.lists) != 1 {
		return 0
	}
	return findSignedBits(&c.lists[0], driver)
}

// findSignedBits returns the bits that the text signatures of driver have for every rank in list.
func findSignedBits(list, driver *segment.List) uint32 {
	// A signature lacks the bits of its own list, which has the same TextBits.
	if driver.TextBits != 0 && list.Count >= driver.Count && list.TextBits != driver.TextBits {
		return list.TextBits
	}
	return 0
}

// getBitmap returns at least the first wordCount words of the set, of totalWordCount.
func (c *clause) getBitmap(wordCount, totalWordCount int) []uint64 {
	if wordCount > len(c.bitmap) {
		c.extendBitmap(min(max(wordCount, c.firstWord+(len(c.bitmap)-c.firstWord)*3/2, c.firstWord+16), totalWordCount))
	}
	return c.bitmap
}

func (c *clause) extendBitmap(end int) {
	start := max(len(c.storage), c.firstWord)
	bitmap := slices.Grow(c.storage, end-len(c.storage))[:end]
	// The words are undefined once the search has expired.
	for ; start < end && !c.timer.hasExpired; start += maxChunkLength {
		c.timer.chargeTime(c.fillWords(bitmap[start:min(start+maxChunkLength, end)], start))
	}
	c.bitmap, c.storage = bitmap, bitmap
}

// fillWords sets words to a part of the set's bitmap, from the index start on. It consumes the lists up to the end of that part,
// and returns the estimated cost.
func (c *clause) fillWords(words []uint64, start int) (nanoseconds int) {
	if len(c.members) > 0 {
		return c.fillQuorum(words, start)
	}
	clear(words)
	nanoseconds = len(words)/elementsPerNanosecond + len(c.lists)*postingNanoseconds
	for index := range c.lists {
		switch list := &c.lists[index]; {
		case int(list.Head/64) >= start+len(words):
		case list.Bitmap != nil:
			simd.Unite(words, list.Bitmap[start:])
			nanoseconds += len(words) / elementsPerNanosecond
		default:
			skipPostings(list, uint32(64*start))
			count := setBits(words, list.Postings, uint32(start))
			consumePostings(list, count)
			nanoseconds += count * postingNanoseconds
		}
	}
	if c.isNegated {
		for offset := range words {
			words[offset] = ^words[offset]
		}
	}
	return nanoseconds
}

// setBits sets the bits of the first postings, as far as words reaches from the index start, and returns their number.
//
//go:noinline
func setBits(words []uint64, postings []uint32, start uint32) int {
	for count, posting := range postings {
		offset := int(posting&segment.RankMask/64 - start)
		if uint(offset) >= uint(len(words)) {
			return count
		}
		words[offset] |= 1 << (posting % 64)
	}
	return len(postings)
}

// consumePostings removes the first count postings of a list. Its Head stays the first rank, and is beyond all ranks at the end.
func consumePostings(list *segment.List, count int) {
	list.Postings, list.Head = list.Postings[count:], segment.MaxLength
	if len(list.Postings) > 0 {
		list.Head = list.Postings[0] & segment.RankMask
	}
}

// skipPostings consumes the postings before rank.
func skipPostings(list *segment.List, rank uint32) {
	if list.Head < rank {
		consumePostings(list, findRank(list.Postings, 0, rank))
	}
}

// filterByBitmap removes the ranks that are not in bitmap. It loads all words before it uses any, so
// that their cache misses overlap. words is scratch space of the length of ranks.
func filterByBitmap(ranks []uint32, bitmap, words []uint64) []uint32 {
	for index, rank := range ranks {
		words[index] = bitmap[rank/64]
	}
	count := 0
	for index, rank := range ranks {
		ranks[count] = rank
		count += int(words[index] >> (rank % 64) & 1)
	}
	return ranks[:count]
}

// findRank returns the index of the first posting of list whose rank is not less than rank.
// It gallops from the index guess, so it touches few cache lines if that is close.
func findRank(list []uint32, guess int, rank uint32) int {
	low, high := guess, guess
	for step := 4; low > 0 && list[low]&segment.RankMask > rank; step *= 2 {
		low, high = max(low-step, 0), low
	}
	for step := 4; high < len(list) && list[high]&segment.RankMask < rank; step *= 2 {
		low, high = high, min(high+step, len(list))
	}
	return low + sort.Search(high-low, func(offset int) bool { return list[low+offset]&segment.RankMask >= rank })
}

// filterByList is filterByBitmap for a sparse list. Most terms are spread evenly over the rankCount
// ranks, so a few steps of interpolation find the neighbourhood of a rank. Each step handles all
// ranks, so that their cache misses overlap. positions is scratch space of the length of ranks.
func filterByList(ranks, list []uint32, rankCount uint32, positions []uint32) []uint32 {
	const windowLength = 8
	density, last := int64(len(list))<<32/int64(rankCount), int64(len(list)-1)
	for index, rank := range ranks {
		positions[index] = uint32(int64(rank) * density >> 32)
	}
	for remaining := len(list); remaining > windowLength; remaining >>= 6 {
		for index, rank := range ranks {
			position := int64(positions[index])
			positions[index] = uint32(min(max(position+(int64(rank)-int64(list[position]&segment.RankMask))*density>>32, 0), last))
		}
	}
	count := 0
	for index, rank := range ranks {
		ranks[count] = rank
		window := list[max(int(positions[index])-3, 0):]
		if len(window) >= windowLength && (rank-window[0])&segment.RankMask <= (window[windowLength-1]-window[0])&segment.RankMask {
			differ := func(offset int) uint32 { return window[offset]&segment.RankMask ^ rank }
			count += toInt(min(differ(0), differ(1), differ(2), differ(3), differ(4), differ(5), differ(6), differ(7)) == 0)
		} else if position := findRank(list, int(positions[index]), rank); position < len(list) && list[position]&segment.RankMask == rank {
			count++
		}
	}
	return ranks[:count]
}
