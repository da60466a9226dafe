package search

import (
	"math"
	"sort"

	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
)

const (
	// A window of a sumScan has from minWindowWords to maxWindowWords words of 64 ranks. Its sums stay in the first-level cache.
	minWindowWords = 4
	maxWindowWords = 256
	// A window grows only while it has fewer than maxWindowMatches matches, because evaluating them raises the threshold.
	maxWindowMatches = 64
)

// sumScan finds the ranks of a segment whose summed boosts can reach a threshold.
//
// Boosts that add up to more than the spread of the base scores let an entity far down the ranking enter a page, if
// it has the right few keys. Reading the rows to that depth takes 200 ns a rank. Instead, the scan adds the boosts
// of a window of ranks from the posting lists, in one byte a rank, and only ranks whose sums suffice are proposed.
//
// It knows weighted sets of ranks, not sources, so each key of a source may have its own weight, of either sign.
//
// A set of several overlapping lists needs their union. Far down the ranking so few ranks pass without it that reading
// their rows costs less, so such sets are deferred: a window first assumes that every rank is in them.
//
// Invariant: an entity with the sum s has a boost of at most getBoost(s).
type sumScan struct {
	addends, deferred []addend
	// required, unless it is nil, contains every rank that the scan must propose. It is deferred too.
	required *clause
	// A sum of 0 stands for minBoost, each further unit adds unitBoost, and a saturated sum stands for maxBoost.
	minBoost, unitBoost, maxBoost float64
	deferredWeight                uint8
	addendsCost, deferredCost     windowCost
}

// windowCost estimates the time that reading some lists takes.
type windowCost struct {
	listCount          int
	nanosecondsPerWord float64
}

func (c *windowCost) addLists(ranks *clause, wordCount int) {
	const bitmapNanosecondsPerWord = 1
	c.listCount += len(ranks.lists)
	for index := range ranks.lists {
		if list := &ranks.lists[index]; list.Bitmap != nil {
			c.nanosecondsPerWord += bitmapNanosecondsPerWord
		} else {
			c.nanosecondsPerWord += float64(list.Count) * postingNanoseconds / float64(wordCount)
		}
	}
}

func (c *windowCost) estimateNanoseconds(wordCount int) int {
	return c.listCount*probeNanoseconds + int(c.nanosecondsPerWord*float64(wordCount))
}

// addend is a set of ranks that have a boost.
type addend struct {
	ranks  *clause
	boost  float64 // Positive.
	weight uint8   // In units, rounded up.
}

type sumScratch struct {
	sums  [64 * maxWindowWords]uint8
	union [maxWindowWords]uint64
}

// reset starts a scan of entities that have constantBoost beside that of the addends, and at most maxBoost in all.
// constantBoost includes a margin for rounding errors.
func (c *sumScan) reset(constantBoost, maxBoost float64) {
	*c = sumScan{addends: c.addends[:0], deferred: c.deferred[:0], minBoost: constantBoost, maxBoost: maxBoost}
}

// addBoost gives boost to the union of the lists of ranks. isDisjoint promises that no rank is in two of them.
// A negative boost is given to all ranks, and returned to the others.
func (c *sumScan) addBoost(ranks *clause, isDisjoint bool, boost float64) {
	switch {
	case len(ranks.lists) == 0:
	case boost < 0:
		ranks.isNegated, c.minBoost = true, c.minBoost+boost
		c.deferred = append(c.deferred, addend{ranks: ranks, boost: -boost})
	case isDisjoint || len(ranks.lists) == 1:
		c.addends = append(c.addends, addend{ranks: ranks, boost: boost})
	default:
		c.deferred = append(c.deferred, addend{ranks: ranks, boost: boost})
	}
}

// finish assigns the weights in a segment of wordCount words, and reports whether the sums can tell entities apart.
func (c *sumScan) finish(wordCount int) bool {
	c.unitBoost = (c.maxBoost - c.minBoost) / (math.MaxUint8 - 1)
	if len(c.addends)+len(c.deferred) == 0 || !(c.unitBoost > 0) || math.IsInf(c.unitBoost, 0) {
		return false
	}
	const sumsNanosecondsPerWord = 3
	c.addendsCost.nanosecondsPerWord = sumsNanosecondsPerWord
	c.assignWeights(c.addends, &c.addendsCost, wordCount)
	c.deferredWeight = c.assignWeights(c.deferred, &c.deferredCost, wordCount)
	if c.required != nil {
		c.deferredCost.addLists(c.required, wordCount)
	}
	return true
}

func (c *sumScan) assignWeights(addends []addend, cost *windowCost, wordCount int) (totalWeight uint8) {
	for index := range addends {
		added := &addends[index]
		added.weight = uint8(min(math.Floor(added.boost/c.unitBoost)+1, math.MaxUint8))
		totalWeight = simd.AddSaturating(totalWeight, added.weight)
		cost.addLists(added.ranks, wordCount)
	}
	return totalWeight
}

// isCheaperThanRows reports whether the scan costs less than reading the rows of candidateRate of the ranks.
func (c *sumScan) isCheaperThanRows(candidateRate float64) bool {
	nanoseconds := c.addendsCost.estimateNanoseconds(maxWindowWords) + c.deferredCost.estimateNanoseconds(maxWindowWords)
	return float64(nanoseconds) < 64*maxWindowWords*candidateRate*summedCandidateNanoseconds
}

func (c *sumScan) getBoost(sum uint8) float64 {
	if boost := c.minBoost + float64(sum)*c.unitBoost; sum < math.MaxUint8 && boost < c.maxBoost {
		return boost
	}
	return c.maxBoost
}

// selectRanks clears the bits of words whose ranks cannot reach threshold from baseBound. The first word has the index
// start, which never falls from one call to the next. The sum of a rank is that in scratch, plus assumedWeight.
func (c *sumScan) selectRanks(words []uint64, start int, baseBound, threshold float64, scratch *sumScratch) (assumedWeight uint8, nanoseconds int) {
	sums, union := scratch.sums[:64*len(words)], scratch.union[:len(words)]
	clear(sums)
	for index := range c.addends {
		c.addends[index].addWeights(sums, start)
	}
	minSum := uint8(sort.Search(math.MaxUint8, func(sum int) bool { return baseBound+c.getBoost(uint8(sum)) >= threshold }))
	simd.KeepAtLeast(words, sums, minSum-min(c.deferredWeight, minSum))
	nanoseconds, deferredNanoseconds := c.addendsCost.estimateNanoseconds(len(words)), c.deferredCost.estimateNanoseconds(len(words))
	if simd.CountBits(words)*summedCandidateNanoseconds <= deferredNanoseconds {
		return c.deferredWeight, nanoseconds
	}
	if c.required != nil {
		c.required.fillWords(union, start)
		simd.Intersect(words, words, union)
	}
	for _, added := range c.deferred {
		added.ranks.fillWords(union, start)
		simd.AddWeight(sums, union, added.weight)
	}
	simd.KeepAtLeast(words, sums, minSum)
	return 0, nanoseconds + deferredNanoseconds
}

// addWeights adds the weight to the sums of each list's ranks in the window whose first word has the index start.
func (a *addend) addWeights(sums []uint8, start int) {
	wordCount := len(sums) / 64
	for index := range a.ranks.lists {
		switch list := &a.ranks.lists[index]; {
		case int(list.Head/64) >= start+wordCount:
		case list.Bitmap != nil:
			simd.AddWeight(sums, list.Bitmap[start:][:wordCount], a.weight)
		default:
			skipPostings(list, uint32(64*start))
			consumePostings(list, addToSums(sums, list.Postings, uint32(64*start), a.weight))
		}
	}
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
