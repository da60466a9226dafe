package search

import (
	"math"
	"math/bits"
)

// A cursor reads a chunk of postings, or of bitmap words, at a time. Most cursors are abandoned
// after a few ranks, so the chunks start small and double.
const (
	minChunkLength = 4
	maxChunkLength = 512
	// targetMatchCount is the number of matches in a chunk from which the chunks stop growing.
	targetMatchCount = 32
)

// cursor iterates over the ranks of a driving list that are in all clauses of its segment.
type cursor struct {
	plan  *segmentPlan
	boost float64
	// The driving list is the unread ranks if isSparse is set, else bitmap, else (nil) all ranks.
	isSparse bool
	ranks    []uint32
	bitmap   []uint64
	clauses  []*clause
	// nextRank is a lower bound of the unread ranks, and the segment's length at the end.
	nextRank    uint32
	chunkLength int
	// matches holds the results of the last chunk that have not been proposed. It aliases buffer.
	matches, buffer []uint32
}

// peekRank returns a lower bound of the next match, or false at the end.
func (c *cursor) peekRank() (rank uint32, ok bool) {
	if len(c.matches) > 0 {
		return c.matches[0], true
	}
	return c.nextRank, c.nextRank < c.plan.rankCount
}

func (c *cursor) close() { c.matches, c.nextRank = nil, c.plan.rankCount }

// readChunk replaces matches, possibly with none, and returns its estimated cost in nanoseconds.
func (c *cursor) readChunk(scratch *chunkScratch) (nanoseconds int) {
	var ranks []uint32
	if c.isSparse {
		ranks = c.readRanks()
	} else {
		ranks = c.readBitmap(scratch)
	}
	nanoseconds = (c.chunkLength + len(ranks)) * (1 + len(c.clauses)) * postingNanoseconds
	for _, clause := range c.clauses {
		switch {
		case len(ranks) == 0:
		case clause.ranks != nil:
			ranks = filterByList(scratch.ranks[:], ranks, clause.ranks, &scratch.positions)
		case c.isSparse:
			ranks = filterByBitmap(scratch.ranks[:], ranks, clause.getBitmap(int(ranks[len(ranks)-1]/64)+1, c.plan.segment.WordCount()))
		}
	}
	c.buffer = append(c.buffer[:0], ranks...)
	if c.matches = c.buffer; len(ranks) < targetMatchCount {
		c.chunkLength = min(2*c.chunkLength, maxChunkLength)
	}
	return nanoseconds
}

type chunkScratch struct {
	words            [maxChunkLength]uint64
	ranks, positions [maxChunkLength]uint32
}

func (c *cursor) readRanks() []uint32 {
	chunk := c.ranks[:min(c.chunkLength, len(c.ranks))]
	if c.ranks, c.nextRank = c.ranks[len(chunk):], c.plan.rankCount; len(c.ranks) > 0 {
		c.nextRank = c.ranks[0]
	}
	return chunk
}

// readBitmap intersects the next words of the driving bitmap with the clauses that are not sparse lists.
func (c *cursor) readBitmap(scratch *chunkScratch) []uint32 {
	start, totalWordCount := int(c.nextRank/64), c.plan.segment.WordCount()
	end := min(start+c.chunkLength, totalWordCount)
	words := scratch.words[:end-start]
	if c.bitmap != nil {
		copy(words, c.bitmap[start:])
	} else {
		for offset := range words {
			words[offset] = math.MaxUint64
		}
	}
	if end == totalWordCount {
		words[len(words)-1] &= math.MaxUint64 >> (-c.plan.rankCount % 64)
	}
	for _, clause := range c.clauses {
		if clause.ranks == nil {
			for offset, word := range clause.getBitmap(end, totalWordCount)[start:][:len(words)] {
				words[offset] &= word
			}
		}
	}
	ranks := scratch.ranks[:0]
	for offset, word := range words {
		if len(ranks) > 2*targetMatchCount {
			end = start + offset
			break
		}
		for ; word != 0; word &= word - 1 {
			ranks = append(ranks, uint32((start+offset)*64+bits.TrailingZeros64(word)))
		}
	}
	c.nextRank = min(uint32(end*64), c.plan.rankCount)
	return ranks
}
