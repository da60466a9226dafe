package search

import (
	"math"
	"math/bits"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
)

// A cursor reads a chunk of postings, or of bitmap words, at a time. Most cursors are abandoned
// after a few ranks, so the chunks start small and double.
const (
	minChunkLength = 2
	maxChunkLength = 1024
	// The chunks stop growing at an eighth of the matches so far, within these limits.
	minTargetMatchCount = 32
	maxTargetMatchCount = maxChunkLength / 4
)

// cursor iterates over the ranks of a driving list that are in all clauses of its segment,
// or over a run of the head.
type cursor struct {
	run     *head.Run // If it is set, plan and segment are nil.
	scan    *runScan  // Of run.
	plan    *segmentPlan
	segment *ranking.Segment
	// boost is an upper bound for the entities that no cursor with a higher boost proposes.
	boost    float64
	index    uint32 // In traversal.cursors.
	nextRank uint32 // The first unread one.
	// The driving list is the unread postings if isSparse is set, else bitmap, else (nil) all ranks.
	isSparse                bool
	postings                []uint32
	bitmap                  []uint64
	clauses                 []*clause
	chunkLength, matchCount int
}

// openCursor returns the cursor of a task that has a plan.
func (s *searcher) openCursor(task *task) *cursor {
	plan, opened := task.plan, s.cursors.allocate()
	*opened = cursor{
		plan: plan, segment: plan.segment, boost: task.boost, index: uint32(s.cursors.usedCount - 1),
		nextRank: plan.firstRank, clauses: plan.clauses, chunkLength: minChunkLength,
	}
	if task.term != nil {
		list := plan.segment.List(task.term)
		opened.postings, opened.bitmap, opened.nextRank = list.Postings, list.Bitmap, max(list.Head, plan.firstRank)
		opened.chunkLength = int(min(minChunkLength/plan.matchRate, maxBatchLength))
	} else if len(plan.clauses) > 0 && plan.clauses[0].postings != nil {
		opened.postings, opened.clauses, opened.chunkLength = plan.clauses[0].postings, plan.clauses[1:], 2*maxBatchLength
	} else if plan.usesColumns {
		// A small segment holds few of the best entities.
		opened.chunkLength = 1 + int(min(0.5/plan.matchRate, float64(plan.rankCount/1024), maxBatchLength))
	}
	opened.isSparse = opened.postings != nil
	if opened.isSparse {
		opened.postings = opened.postings[findRank(opened.postings, 0, plan.firstRank):]
	}
	return opened
}

type chunkScratch struct {
	levels           [maxChunkLength]uint8
	words            [maxChunkLength]uint64
	ranks, positions [maxChunkLength]uint32
}

// readChunk returns the next matches, possibly none, and its estimated cost.
func (c *cursor) readChunk(scratch *chunkScratch) (ranks []uint32, nanoseconds int) {
	targetMatchCount := min(max(c.matchCount/8, minTargetMatchCount), maxTargetMatchCount)
	if c.isSparse {
		ranks = c.readPostings(scratch)
	} else {
		ranks = c.readBitmap(scratch, 3*targetMatchCount)
	}
	nanoseconds = lookupNanoseconds + (c.chunkLength+len(ranks))*(1+len(c.clauses))*postingNanoseconds
	// A probe of a bitmap takes a fraction of the instructions of a search in a list, but a list is
	// more selective and has fewer cache lines. So bitmaps go first only if probes share their lines.
	areBitmapsFirst := len(ranks) > 0 && int(ranks[len(ranks)-1]-ranks[0]) < 128*len(ranks)
	ranks = c.filterRanks(c.filterRanks(ranks, areBitmapsFirst, scratch), !areBitmapsFirst, scratch)
	c.matchCount += len(ranks)
	if len(ranks) < targetMatchCount {
		c.chunkLength = min((2+2*toInt(len(ranks) == 0))*c.chunkLength, maxChunkLength)
	}
	return ranks, nanoseconds
}

// filterRanks applies either the clauses that are bitmaps, unless readBitmap has, or the others.
func (c *cursor) filterRanks(ranks []uint32, byBitmaps bool, scratch *chunkScratch) []uint32 {
	for _, clause := range c.clauses {
		switch {
		case len(ranks) == 0 || byBitmaps != (clause.postings == nil):
		case !byBitmaps:
			ranks = filterByList(ranks, clause.postings, c.plan.rankCount, scratch.positions[:len(ranks)])
		case c.isSparse:
			ranks = filterByBitmap(ranks, clause.getBitmap(int(ranks[len(ranks)-1]/64)+1, c.segment.WordCount()), scratch.words[:len(ranks)])
		}
	}
	return ranks
}

func (c *cursor) readPostings(scratch *chunkScratch) []uint32 {
	chunk := c.postings[:min(c.chunkLength, len(c.postings))]
	c.postings, c.nextRank = c.postings[len(chunk):], c.plan.rankCount
	if len(c.postings) > 0 {
		c.nextRank = c.postings[0] & segment.RankMask
	}
	prefetch.Slice(chunk)
	return filterBySignature(scratch.ranks[:], chunk, c.plan.signature)
}

// readBitmap intersects the next words of the driving bitmap with the clauses that are not sparse lists.
// It stops at the word in which it exceeds targetCount ranks.
func (c *cursor) readBitmap(scratch *chunkScratch, targetCount int) []uint32 {
	start, totalWordCount := int(c.nextRank/64), c.segment.WordCount()
	end := min(start+c.chunkLength, totalWordCount)
	words := scratch.words[:end-start]
	if c.bitmap != nil {
		copy(words, c.bitmap[start:])
	} else {
		for offset := range words {
			words[offset] = math.MaxUint64
		}
	}
	words[0] &= math.MaxUint64 << (c.nextRank % 64)
	if end == totalWordCount {
		words[len(words)-1] &= math.MaxUint64 >> (-c.plan.rankCount % 64)
	}
	for _, clause := range c.clauses {
		if clause.postings == nil {
			for offset, word := range clause.getBitmap(end, totalWordCount)[start:][:len(words)] {
				words[offset] &= word
			}
		}
	}
	count := 0
	for offset, word := range words {
		if count > targetCount {
			end, c.chunkLength = start+offset, offset
			break
		}
		for ; word != 0; word &= word - 1 {
			scratch.ranks[count] = uint32((start+offset)*64 + bits.TrailingZeros64(word))
			count++
		}
	}
	c.nextRank = uint32(end * 64)
	return scratch.ranks[:count]
}
