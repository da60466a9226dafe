package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// maxSortedAddends bounds the time of sorting the lists. More lists are taken to occur in any combination.
	maxSortedAddends = 4096
	signatureCount   = 1 << 32 / segment.MaxLength
)

// addendSet holds the posting lists of one segment whose weights a sumScan adds.
//
// Most of a scan proves that nothing is left: far down the ranking an entity needs nearly the highest sum. Two facts shorten that part.
//
//   - An entity has only a few values in a field. A list is dropped once its weight and the best others cannot reach the minimum sum.
//   - Frequent keys occur together early, and raise the minimum until the bitmaps alone cannot reach it. From then on every match is
//     in a sparse list, and the signature of its posting bounds the weights of its bitmaps. Those are then probed and not read.
type addendSet struct {
	sparse, dense []addendList // By descending weight. While the set is being planned, sparse holds all lists.
	// maxValues is the number of lists of each field that one entity can be in.
	maxValues [schema.MaxFields]int32
	minSum    uint8 // No list remains that only entities with a lower sum are in.

	filterBits uint32 // Part of the posting of every match.
	// These follow from dense if hasSignatureSums is set. signatureSums holds for the bits of a posting that are
	// in signatureMask the highest sum of its bitmaps. That is negative if the filters reject the posting.
	hasSignatureSums bool
	maxDenseSum      int
	signatureMask    uint32
	signatureSums    [signatureCount]int16
}

// addendList is the posting list of one key, with the sum of the boosts that it gives.
type addendList struct {
	segment.List
	key    uint64
	boost  float64 // Positive.
	maxSum int     // Of an entity in the list.
	field  schema.FieldID
	weight uint8
}

func (a *addendSet) reset(filterBits uint32) {
	a.sparse, a.dense, a.minSum, a.filterBits, a.hasSignatureSums = a.sparse[:0], a.dense[:0], 0, filterBits, false
}

func (a *addendSet) isEmpty() bool { return len(a.sparse)+len(a.dense) == 0 }

// addList adds a list of a field in which an entity has at most maxValues keys.
func (a *addendSet) addList(added addendList, maxValues int) {
	a.sparse, a.maxValues[added.field] = append(a.sparse, added), int32(maxValues)
}

// finish follows the last addList. computeWeight must not decrease with the boost.
func (a *addendSet) finish(computeWeight func(boost float64) uint8) {
	lists := a.sparse
	if len(lists) <= maxSortedAddends {
		lists = mergeEqualKeys(lists)
		slices.SortFunc(lists, func(left, right addendList) int { return cmp.Compare(right.boost, left.boost) })
	}
	for index := range lists {
		lists[index].weight = computeWeight(lists[index].boost)
		if len(lists) > maxSortedAddends {
			a.maxValues[lists[index].field] = math.MaxInt32
		}
	}
	a.assignMaxSums(lists)
	a.sparse = lists[:0]
	for _, list := range lists {
		if list.Bitmap != nil {
			a.dense = append(a.dense, list)
		} else {
			a.sparse = append(a.sparse, list)
		}
	}
}

// mergeEqualKeys joins the lists of sources that share a key, so that each value of an entity is in one list.
func mergeEqualKeys(lists []addendList) []addendList {
	compareKeys := func(left, right addendList) int {
		return cmp.Or(cmp.Compare(left.field, right.field), cmp.Compare(left.key, right.key))
	}
	slices.SortFunc(lists, compareKeys)
	merged := lists[:0]
	for _, list := range lists {
		if last := len(merged) - 1; last >= 0 && compareKeys(merged[last], list) == 0 {
			merged[last].boost += list.boost
		} else {
			merged = append(merged, list)
		}
	}
	return merged
}

// assignMaxSums sets the maxSum of lists, which are by descending weight. One that is not among the best of its field replaces the last of those.
func (a *addendSet) assignMaxSums(lists []addendList) {
	var counts [schema.MaxFields]int32
	var lastWeights [schema.MaxFields]uint8
	bestSum := 0
	for index := range lists {
		list := &lists[index]
		if counts[list.field]++; counts[list.field] <= a.maxValues[list.field] {
			bestSum, lastWeights[list.field] = bestSum+int(list.weight), list.weight
		}
		list.maxSum = int(list.weight) - int(lastWeights[list.field])
	}
	for index := range lists {
		lists[index].maxSum += bestSum
	}
}

// raiseMinSum drops the lists whose entities cannot reach minSum. Their sums are too low from then on.
func (a *addendSet) raiseMinSum(minSum uint8) {
	if minSum > a.minSum {
		isUseless, denseCount := func(list addendList) bool { return list.maxSum < int(minSum) }, len(a.dense)
		a.minSum, a.sparse, a.dense = minSum, slices.DeleteFunc(a.sparse, isUseless), slices.DeleteFunc(a.dense, isUseless)
		a.hasSignatureSums = a.hasSignatureSums && len(a.dense) == denseCount
	}
}

// sumBestBitmaps returns the highest sum of the bitmaps that a posting's bits admit. counts holds the values that the entity has besides.
func (a *addendSet) sumBestBitmaps(bits uint32, counts *[schema.MaxFields]int32) (sum int) {
	for index := range a.dense {
		if list := &a.dense[index]; list.PostingBits&^bits == 0 && counts[list.field] < a.maxValues[list.field] {
			counts[list.field]++
			sum += int(list.weight)
		}
	}
	return sum
}

// needsSparseList reports whether every entity that reaches the minimum sum is in a sparse list.
func (a *addendSet) needsSparseList() bool {
	if !a.hasSignatureSums {
		a.maxDenseSum = a.sumBestBitmaps(math.MaxUint32, new([schema.MaxFields]int32))
	}
	return a.maxDenseSum < int(a.minSum)
}

func (a *addendSet) computeSignatureSums() {
	mask := a.filterBits
	for index := range a.dense {
		mask |= a.dense[index].PostingBits
	}
	a.hasSignatureSums, a.signatureMask = true, mask
	sharesField := len(a.sparse) > 0 && !slices.ContainsFunc(a.sparse, func(list addendList) bool { return list.field != a.sparse[0].field })
	var counts [schema.MaxFields]int32
	for bits, isLast := mask, false; !isLast; bits, isLast = (bits-1)&mask, bits == 0 { // Each subset of mask.
		sum := -math.MaxUint8 - 1
		if a.filterBits&^bits == 0 {
			for index := range a.dense {
				counts[a.dense[index].field] = 0
			}
			if sharesField { // The posting itself is one of the entity's values.
				counts[a.sparse[0].field] = 1
			}
			sum = min(a.sumBestBitmaps(bits, &counts), math.MaxUint8)
		}
		a.signatureSums[bits/segment.MaxLength] = int16(sum)
	}
}

// addSparseLists adds the weights of the sparse lists to a window, and returns the estimated cost. If selects
// is set, it also sets the bits of the window's words for the ranks that the bitmaps may take to the minimum sum.
func (a *addendSet) addSparseLists(window *sumWindow, selects bool) (nanoseconds int) {
	if selects && !a.hasSignatureSums {
		a.computeSignatureSums()
	}
	for index := range a.sparse {
		list, count := &a.sparse[index], 0
		if int(list.Head/64) >= window.start+len(window.words) {
			continue
		}
		skipPostings(&list.List, window.getFirstRank())
		if selects {
			count = a.addAndSelect(window, list.Postings, list.weight)
		} else {
			count = addToSums(window.sums, list.Postings, window.getFirstRank(), list.weight)
		}
		consumePostings(&list.List, count)
		prefetch.Slice(list.Postings[:min(len(list.Postings), count+16, 128)])
		nanoseconds += probeNanoseconds + count*postingNanoseconds
	}
	return nanoseconds + len(a.sparse)
}

// addToSums adds weight for the first postings, as far as sums reaches from firstRank, and returns their number.
//
//go:noinline
func addToSums(sums []uint8, postings []uint32, firstRank uint32, weight uint8) int {
	for count, posting := range postings {
		offset := int(posting&segment.RankMask - firstRank)
		if uint(offset) >= uint(len(sums)) {
			return count
		}
		sums[offset] = simd.AddSaturating(sums[offset], weight)
	}
	return len(postings)
}

// addAndSelect is addToSums for addSparseLists with selects.
//
//go:noinline
func (a *addendSet) addAndSelect(window *sumWindow, postings []uint32, weight uint8) int {
	sums, firstRank, mask, minSum := window.sums, window.getFirstRank(), a.signatureMask, int(a.minSum)
	for count, posting := range postings {
		offset := int(posting&segment.RankMask - firstRank)
		if uint(offset) >= uint(len(sums)) {
			return count
		}
		sum := simd.AddSaturating(sums[offset], weight)
		sums[offset] = sum
		if int(sum)+int(a.signatureSums[posting&mask/segment.MaxLength]) >= minSum {
			window.words[offset/64] |= 1 << (offset & 63)
		}
	}
	return len(postings)
}

// addBitmaps adds the weights of the bitmaps to all ranks of a window, and returns the estimated cost.
func (a *addendSet) addBitmaps(window *sumWindow) (nanoseconds int) {
	for index := range a.dense {
		simd.AddWeight(window.sums, a.dense[index].Bitmap[window.start:][:len(window.words)], a.dense[index].weight)
	}
	return len(a.dense) * len(window.words) * bitmapNanosecondsPerWord
}

func (a *addendSet) prefetchBitmaps(ranks []uint32) {
	for index := range a.dense {
		for _, rank := range ranks {
			prefetch.Line(&a.dense[index].Bitmap[rank/64])
		}
	}
}

// probeBitmaps is addBitmaps for one rank.
func (a *addendSet) probeBitmaps(sum uint8, rank uint32) uint8 {
	for index := range a.dense {
		list := &a.dense[index]
		sum = simd.AddSaturating(sum, list.weight*uint8(list.Bitmap[rank/64]>>(rank%64)&1))
	}
	return sum
}
