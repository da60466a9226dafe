package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
)

// A cursor reads a chunk of postings, or of bitmap words, at a time. Most cursors are abandoned
// after a few ranks, so the first chunk is expected to hold about minChunkLength matches, and later ones double.
const (
	minChunkLength = 2
	maxChunkLength = 1024
	// Signatures reject most postings, so a chunk of those may be much longer than its output.
	maxChunkPostings = 16 * maxChunkLength
	// The chunks stop growing at an eighth of the matches so far, within these limits.
	minTargetMatchCount = 32
	maxTargetMatchCount = maxChunkLength / 4
	// minIntersectedRate is the share of the ranks below which probing a further bitmap touches far
	// fewer of its cache lines than intersecting it does.
	minIntersectedRate = 1.0 / 2048
)

// cursor iterates over the ranks of a driving list that are in all clauses of its segment,
// or over a run of the head.
type cursor struct {
	run      *head.Run // If it is set, plan and segment are nil.
	scan     *runScan  // Of run.
	sums     *sumScan  // If it is set, the cursor reads windows of all ranks.
	wordScan *wordScan // If it is set, it finds the ranks.
	plan     *segmentPlan
	segment  *ranking.Segment
	// boost is an upper bound for the entities that no cursor with a higher boost proposes.
	boost    float64
	index    uint32 // In traversal.cursors.
	nextRank uint32 // The first unread one.
	// The driving list is the unread postings if isSparse is set, else bitmap, else (nil) all ranks.
	isSparse bool
	postings []uint32
	// signatures is parallel to postings. It is postings itself unless filter has SignatureBits.
	signatures []uint32
	filter     simd.PostingFilter
	bitmap     []uint64
	clauses    []*clause
	// intersectedCount is the number of clauses, at their start, that readBitmap applies if they are bitmaps.
	intersectedCount        int
	chunkLength, matchCount int
}

// openCursor returns the cursor of a task that has a plan.
func (s *segmentPlanner) openCursor(task *task) *cursor {
	plan, opened := task.plan, s.cursors.allocate()
	*opened = cursor{
		plan: plan, segment: plan.segment, boost: task.boost, index: uint32(s.cursors.usedCount - 1),
		nextRank: plan.firstRank, clauses: plan.clauses,
	}
	switch {
	case task.term != nil:
		list := plan.segment.List(task.term)
		opened.openList(&list)
		opened.chunkLength = int(min(minChunkLength/plan.matchRate, maxBatchLength))
	case len(plan.clauses) > 0 && plan.clauses[0].postings != nil:
		driver := &plan.clauses[0].lists[0]
		opened.clauses = plan.clauses[1:]
		opened.openList(driver)
		opened.chunkLength = int(min(minChunkLength*float64(driver.Count)/(plan.matchRate*float64(plan.rankCount)), maxChunkPostings)) + 4*minChunkLength
	case plan.usesColumns:
		opened.countIntersectedClauses(1)
		// A small segment holds few of the best entities.
		opened.chunkLength = 1 + int(min(0.5/plan.matchRate, float64(plan.rankCount/1024), maxBatchLength))
	default:
		opened.countIntersectedClauses(1)
		opened.chunkLength = int(min(minChunkLength+minChunkLength/(64*plan.matchRate), maxChunkLength))
	}
	return opened
}

// openList makes list the driving one.
func (c *cursor) openList(list *segment.List) {
	c.isSparse, c.bitmap, c.nextRank = list.Postings != nil, list.Bitmap, max(list.Head, c.nextRank)
	if !c.isSparse {
		c.countIntersectedClauses(float64(list.Count) / float64(c.plan.rankCount))
		return
	}
	c.filter = simd.PostingFilter{PostingBits: c.plan.postingBits, RankMask: segment.RankMask}
	signatures := list.Postings
	for _, other := range c.clauses {
		if textBits := other.getTextBits(list); textBits != 0 {
			c.filter.SignatureBits, signatures = c.filter.SignatureBits|textBits, list.TextSignatures()
		}
	}
	start := 0
	if c.nextRank > list.Head {
		start = findRank(list.Postings, 0, c.nextRank)
	}
	c.postings, c.signatures = list.Postings[start:], signatures[start:]
}

// countIntersectedClauses sets intersectedCount for a driving bitmap with a share of matchRate of the ranks.
func (c *cursor) countIntersectedClauses(matchRate float64) {
	for ; c.intersectedCount < len(c.clauses) && matchRate >= minIntersectedRate; c.intersectedCount++ {
		if next := c.clauses[c.intersectedCount]; next.postings == nil {
			matchRate *= float64(next.count) / float64(c.plan.rankCount)
		}
	}
}

type chunkScratch struct {
	levels           [maxChunkLength]uint8
	words            [maxChunkLength]uint64
	ranks, positions [maxChunkLength]uint32
	sumScratch
}

// readChunk returns the next matches, possibly none, and its estimated cost.
func (c *cursor) readChunk(scratch *chunkScratch) (ranks []uint32, nanoseconds int) {
	targetMatchCount, maxLength := min(max(c.matchCount/8, minTargetMatchCount), maxTargetMatchCount), maxChunkLength
	if c.isSparse {
		ranks, maxLength = c.readPostings(scratch, 3*targetMatchCount), maxChunkPostings
	} else {
		ranks = c.readBitmap(scratch, 3*targetMatchCount)
	}
	nanoseconds = lookupNanoseconds + c.chunkLength*(1+c.intersectedCount)/elementsPerNanosecond + len(ranks)*(1+len(c.clauses))*probeNanoseconds
	// A probe of a bitmap takes a fraction of the instructions and cache misses of a search in a list.
	ranks = c.filterByLists(c.filterByBitmaps(ranks, scratch), scratch)
	c.matchCount += len(ranks)
	if len(ranks) < targetMatchCount {
		c.chunkLength = min((2+2*toInt(c.matchCount == 0))*c.chunkLength, maxLength)
	}
	return ranks, nanoseconds
}

// filterByBitmaps applies the clauses that are bitmaps, unless readBitmap has.
func (c *cursor) filterByBitmaps(ranks []uint32, scratch *chunkScratch) []uint32 {
	for _, clause := range c.clauses[c.intersectedCount:] {
		if len(ranks) > 0 && clause.postings == nil {
			ranks = filterByBitmap(ranks, clause.getBitmap(int(ranks[len(ranks)-1]/64)+1, c.segment.WordCount()), scratch.words[:len(ranks)])
		}
	}
	return ranks
}

func (c *cursor) filterByLists(ranks []uint32, scratch *chunkScratch) []uint32 {
	for _, clause := range c.clauses {
		if len(ranks) > 0 && clause.postings != nil {
			ranks = filterByList(ranks, clause.postings, c.plan.rankCount, scratch.positions[:len(ranks)])
		}
	}
	return ranks
}

// readPostings returns the ranks of the next postings whose signatures admit a match. It stops at about targetCount.
func (c *cursor) readPostings(scratch *chunkScratch, targetCount int) []uint32 {
	count, readCount := c.filter.SelectRanks(scratch.ranks[:], c.postings[:min(c.chunkLength, len(c.postings))], c.signatures, targetCount)
	c.postings, c.signatures, c.nextRank = c.postings[readCount:], c.signatures[readCount:], c.plan.rankCount
	if len(c.postings) > 0 {
		c.nextRank, c.chunkLength = c.postings[0]&segment.RankMask, readCount
	}
	return scratch.ranks[:count]
}

// readBitmap intersects the next words of the driving bitmap with the first clauses that are not sparse lists.
// It stops at the word in which it exceeds targetCount ranks.
func (c *cursor) readBitmap(scratch *chunkScratch, targetCount int) []uint32 {
	start := int(c.nextRank / 64)
	words := scratch.words[:min(c.chunkLength, c.segment.WordCount()-start)]
	c.intersectWords(words, start)
	count, readCount := simd.ListBits(scratch.ranks[:], words, uint32(64*start), targetCount)
	c.nextRank, c.chunkLength = uint32((start+readCount)*64), readCount
	return scratch.ranks[:count]
}

var allRanks = slices.Repeat([]uint64{math.MaxUint64}, maxChunkLength)

// intersectWords sets words, of which the first has the index start, to the unread ranks in the driving bitmap and the intersected clauses.
func (c *cursor) intersectWords(words []uint64, start int) {
	end, totalWordCount := start+len(words), c.segment.WordCount()
	partial, bitmapCount := allRanks, 0
	if c.bitmap != nil {
		partial, bitmapCount = c.bitmap[start:], 1
	}
	for _, clause := range c.clauses[:c.intersectedCount] {
		if clause.postings != nil {
			continue
		}
		if next := clause.getBitmap(end, totalWordCount)[start:]; bitmapCount == 0 {
			partial = next
		} else {
			simd.Intersect(words, partial, next)
			partial = words
		}
		bitmapCount++
	}
	if bitmapCount < 2 {
		simd.Intersect(words, partial, partial) // Unlike copy, it prefetches.
	}
	words[0] &= math.MaxUint64 << (c.nextRank % 64)
	if end == totalWordCount {
		words[len(words)-1] &= math.MaxUint64 >> (-c.plan.rankCount % 64)
	}
}
