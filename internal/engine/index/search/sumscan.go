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
	maxWindowWords = 512
	// A window grows only while it has fewer than maxWindowMatches matches, because evaluating them raises the threshold.
	maxWindowMatches = 64
	// With more than one rank in minWordsPerProbe words, probes touch most cache lines of a bitmap.
	minWordsPerProbe = 8

	bitmapNanosecondsPerWord, sumsNanosecondsPerWord = 1, 2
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
// Invariant: an entity that can reach the threshold, and has the sum s, has a boost of at most getBoost(s).
type sumScan struct {
	addends  addendSet
	deferred []deferredSet
	// If hasGroup is set, a rank outside of group has at most catchAllBoost, which may be -Inf. That test is deferred too.
	group         groupRanks
	hasGroup      bool
	catchAllBoost float64
	// A sum of 0 stands for minBoost, each further unit adds unitBoost, and a saturated sum stands for maxBoost.
	minBoost, unitBoost, maxBoost float64
	deferredWeight                uint8
	addendsCost, deferredCost     windowCost
}

// deferredSet is a set of ranks that have a boost.
type deferredSet struct {
	ranks  *clause
	boost  float64 // Positive.
	weight uint8
}

// sumWindow is the part of a segment that one step of a sumScan reads.
type sumWindow struct {
	start int      // The index of its first word in the segment's bitmaps.
	words []uint64 // The ranks that may still match.
	sums  []uint8  // For each rank. That of a rank in words is valid, and lacks assumedWeight.
	// assumedWeight stands for the deferred sets, unless those have been added.
	assumedWeight uint8
}

func (w *sumWindow) getFirstRank() uint32 { return uint32(64 * w.start) }

type sumScratch struct {
	sums         [64 * maxWindowWords]uint8
	union, spare [maxWindowWords]uint64
}

// windowCost estimates the time that reading some lists takes.
type windowCost struct {
	listCount          int
	nanosecondsPerWord float64
}

// addList adds a list of a segment of wordCount words.
func (c *windowCost) addList(list *segment.List, wordCount int) {
	c.listCount++
	if list.Bitmap != nil {
		c.nanosecondsPerWord += bitmapNanosecondsPerWord
	} else {
		c.nanosecondsPerWord += float64(list.Count) * postingNanoseconds / float64(wordCount)
	}
}

func (c *windowCost) estimateNanoseconds(wordCount int) int {
	return c.listCount*probeNanoseconds + int(c.nanosecondsPerWord*float64(wordCount))
}

// isCheaperThanRows reports whether reading the lists costs less than the rows of a window's ranks.
func (c *windowCost) isCheaperThanRows(window *sumWindow) bool {
	return c.listCount > 0 && c.estimateNanoseconds(len(window.words)) < simd.CountBits(window.words)*summedCandidateNanoseconds
}

// reset starts a scan of entities that have constantBoost beside that of the addends, and at most maxBoost in all.
// constantBoost includes a margin for rounding errors. filterBits is part of the posting of every match.
func (c *sumScan) reset(constantBoost, maxBoost float64, filterBits uint32) {
	c.addends.reset(filterBits)
	c.group.reset()
	c.deferred, c.hasGroup, c.minBoost, c.maxBoost = c.deferred[:0], false, constantBoost, maxBoost
	c.deferredWeight, c.addendsCost, c.deferredCost = 0, windowCost{nanosecondsPerWord: sumsNanosecondsPerWord}, windowCost{}
}

// deferBoost gives boost to the union of the lists of ranks. A negative boost is given to all ranks, and returned to the others.
func (c *sumScan) deferBoost(ranks *clause, boost float64) {
	if len(ranks.lists) == 0 {
		return
	}
	if boost < 0 {
		ranks.isNegated, c.minBoost = true, c.minBoost+boost
	}
	c.deferred = append(c.deferred, deferredSet{ranks: ranks, boost: math.Abs(boost)})
}

func (c *sumScan) hasLists() bool { return !c.addends.isEmpty() || len(c.deferred) > 0 }

// finish assigns the weights in a segment of wordCount words, and reports whether a sum can bound an entity below maxBoost.
func (c *sumScan) finish(wordCount int) bool {
	c.unitBoost = (c.maxBoost - c.minBoost) / (math.MaxUint8 - 1)
	if hasUnits := c.unitBoost > 0 && !math.IsInf(c.unitBoost, 0); !hasUnits {
		return false
	}
	for index := range c.addends.sparse {
		c.addendsCost.addList(&c.addends.sparse[index].List, wordCount)
	}
	c.addends.finish(c.computeWeight)
	for index := range c.deferred {
		set := &c.deferred[index]
		set.weight = c.computeWeight(set.boost)
		c.deferredWeight = simd.AddSaturating(c.deferredWeight, set.weight)
		for index := range set.ranks.lists {
			c.deferredCost.addList(&set.ranks.lists[index], wordCount)
		}
	}
	return true
}

// computeWeight returns a boost in units, rounded up.
func (c *sumScan) computeWeight(boost float64) uint8 {
	return uint8(min(math.Floor(boost/c.unitBoost)+1, math.MaxUint8))
}

// isCheaperThanRows reports whether the scan costs less than reading the rows of candidateRate of the ranks.
func (c *sumScan) isCheaperThanRows(candidateRate float64) bool {
	nanoseconds := c.addendsCost.estimateNanoseconds(maxWindowWords) + c.deferredCost.estimateNanoseconds(maxWindowWords) + c.group.cost.estimateNanoseconds(maxWindowWords)
	return float64(nanoseconds) < 64*maxWindowWords*candidateRate*summedCandidateNanoseconds
}

func (c *sumScan) getBoost(sum uint8) float64 {
	if boost := c.minBoost + float64(sum)*c.unitBoost; sum < math.MaxUint8 && boost < c.maxBoost {
		return boost
	}
	return c.maxBoost
}

// findMinSum returns the lowest sum with which a rank can get from baseBound to threshold, beside assumedWeight.
func (c *sumScan) findMinSum(baseBound, threshold float64, assumedWeight uint8) uint8 {
	minSum := uint8(sort.Search(math.MaxUint8, func(sum int) bool { return baseBound+c.getBoost(uint8(sum)) >= threshold }))
	return minSum - min(assumedWeight, minSum)
}

// readWindow returns the next window of source, with the ranks that can reach threshold and that the caps of fullValues admit.
func (c *sumScan) readWindow(source *cursor, threshold float64, fullValues *fullValueTable, scratch *chunkScratch) (window sumWindow, nanoseconds int) {
	start, baseBound := int(source.nextRank/64), source.segment.Bound(source.nextRank)
	wordCount := min(source.chunkLength, source.segment.WordCount()-start)
	window = sumWindow{start, scratch.words[:wordCount], scratch.sums[:64*wordCount], c.deferredWeight}
	union, spare := scratch.union[:wordCount], scratch.spare[:wordCount]

	c.addends.raiseMinSum(c.findMinSum(baseBound, threshold, window.assumedWeight))
	nanoseconds = wordCount*sumsNanosecondsPerWord + c.selectByAddends(&window, source, scratch)
	if needsGroup := c.hasGroup && baseBound+c.catchAllBoost < max(threshold, -math.MaxFloat64); needsGroup && c.group.cost.isCheaperThanRows(&window) {
		c.group.keepMembers(&window, func(valueKey uint64) (uint8, bool) {
			minScore := fullValues.findMinScore(valueKey)
			if minScore <= threshold {
				return 0, true
			}
			return c.findMinSum(baseBound, minScore, c.deferredWeight), baseBound+c.maxBoost >= minScore
		}, union, spare)
		nanoseconds += c.group.cost.estimateNanoseconds(wordCount)
	}
	if c.deferredCost.isCheaperThanRows(&window) {
		for _, set := range c.deferred {
			set.ranks.fillWords(union, start)
			simd.AddWeight(window.sums, union, set.weight)
		}
		window.assumedWeight = 0
		simd.KeepAtLeast(window.words, window.sums, c.findMinSum(baseBound, threshold, 0))
		nanoseconds += c.deferredCost.estimateNanoseconds(wordCount)
	}
	return window, nanoseconds
}

// selectByAddends sets the sums of a window, and its words to the unread ranks of source that reach the minimum sum of the addends.
func (c *sumScan) selectByAddends(window *sumWindow, source *cursor, scratch *chunkScratch) (nanoseconds int) {
	clear(window.sums)
	clear(window.words)
	needsSparseList := c.addends.needsSparseList()
	nanoseconds = c.addends.addSparseLists(window, needsSparseList)
	if needsSparseList {
		window.words[0] &= math.MaxUint64 << (source.nextRank % 64)
		maxCount := len(window.words) / minWordsPerProbe
		if count, _ := simd.ListBits(scratch.ranks[:], window.words, window.getFirstRank(), maxCount); count <= maxCount {
			c.probeRanks(window, source, scratch.ranks[:count])
			return nanoseconds + count*(1+len(c.addends.dense))*probeNanoseconds
		}
	}
	source.intersectWords(window.words, window.start)
	nanoseconds += c.addends.addBitmaps(window)
	simd.KeepAtLeast(window.words, window.sums, c.addends.minSum)
	return nanoseconds
}

// probeRanks completes the sums of the ranks in a window's words, and removes those that fail the minimum or a clause of source.
func (c *sumScan) probeRanks(window *sumWindow, source *cursor, ranks []uint32) {
	c.addends.prefetchBitmaps(ranks)
	removeRank := func(rank uint32) { window.words[int(rank/64)-window.start] &^= 1 << (rank % 64) }
	for _, filter := range source.clauses {
		if filter.isOptional || len(ranks) == 0 {
			continue
		}
		bitmap := filter.getBitmap(window.start+len(window.words), source.segment.WordCount())
		for _, rank := range ranks {
			window.words[int(rank/64)-window.start] &^= 1 << (rank % 64) &^ bitmap[rank/64]
		}
	}
	for _, rank := range ranks {
		sum := &window.sums[rank-window.getFirstRank()]
		if *sum = c.addends.probeBitmaps(*sum, rank); *sum < c.addends.minSum {
			removeRank(rank)
		}
	}
}
