package search

import (
	"iter"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
)

// A round of a count samples a segment in two steps. Its cursor reads only a window at a random position in each stride of ranks,
// and a picker takes some of the candidates in those. Windows alone would miss or overweight matches that are adjacent in the
// ranking, and a picker alone would have to list half of all ranks to count a common word.

const (
	// listedPerEvaluated is the number of ranks that a cursor lists in about the time of evaluating one candidate.
	listedPerEvaluated = 32
)

// picker selects each element of a sequence with one probability, by skipping a random number of them.
type picker struct {
	counter   *counter
	meanSkip  float64
	skipCount int
}

func (c *counter) newPicker(rate float64) picker {
	created := picker{counter: c, meanSkip: -1 / math.Log1p(-min(rate, 1))}
	created.skipCount = created.drawSkip()
	return created
}

func (p *picker) drawSkip() int {
	if p.meanSkip == 0 {
		return 0
	}
	return int(p.counter.random.ExpFloat64() * p.meanSkip)
}

// pick iterates over the indexes of the selected ones among the next count elements, until the deadline.
func (p *picker) pick(count int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; p.skipCount < count; p.skipCount += 1 + p.drawSkip() {
			if p.counter.timer.hasExpired || !yield(p.skipCount) {
				return
			}
		}
		p.skipCount -= count
	}
}

func (c *counter) sampleRanking() {
	c.view, c.head = c.ranking.BeginSearch(), nil
	c.resetTraversal()
	c.reportsCosts = false
	for _, target := range c.view.Segments {
		plan := c.newPlan(target, 0)
		plan.matchRate = c.rate // Planning then leaves to the rows what they test faster.
		if !c.timer.hasExpired && c.planClauses(plan) {
			c.removeCostlyClauses(plan)
			c.sampleSegment(plan)
		}
	}
	c.sampleMemtables()
}

// removeCostlyClauses leaves a union to the rows if building it costs more than the few rows that it would save.
func (c *counter) removeCostlyClauses(plan *segmentPlan) {
	plan.matchRate = 1
	plan.clauses = slices.DeleteFunc(plan.clauses, func(tested *clause) bool {
		share := float64(tested.count) / float64(plan.rankCount)
		savedCount := c.rate * plan.matchRate * float64(plan.rankCount) * (1 - share)
		if float64(tested.estimateBuildTime()) > savedCount*memtableCandidateNanoseconds {
			plan.pending = allChecks
			return true
		}
		plan.matchRate *= share
		return false
	})
}

// estimateBuildTime returns the nanoseconds that getBitmap takes for all ranks.
func (c *clause) estimateBuildTime() (nanoseconds int) {
	if len(c.lists) == 1 && !c.isNegated {
		return 0
	}
	for _, member := range c.members {
		nanoseconds += member.estimateBuildTime() + len(member.postings)*postingNanoseconds
	}
	for index := range c.lists {
		nanoseconds += len(c.lists[index].Postings)*postingNanoseconds + len(c.lists[index].Bitmap)/elementsPerNanosecond
	}
	return nanoseconds
}

func (c *counter) sampleSegment(plan *segmentPlan) {
	reader := c.openCursor(&task{plan: plan})
	rankCount := int(plan.rankCount)
	stride := min(max(int(c.store.SlotCount())/c.sampleSize, 64), rankCount)
	width := min(int(math.Ceil(listedPerEvaluated*c.rate*float64(stride))), stride)
	if hasFewPostings := reader.isSparse && len(reader.postings) < listedPerEvaluated*rankCount/stride; hasFewPostings || 2*width > stride {
		stride, width = rankCount, rankCount
	}
	picker := c.newPicker(c.rate * float64(stride) / float64(width))
	windows := windowReader{cursor: reader, allPostings: reader.postings, allSignatures: reader.signatures}
	for first := 0; first < rankCount && !c.timer.hasExpired; first += stride {
		// A window wraps around within its stride, so that all ranks are equally likely.
		start, end := first+c.random.IntN(stride)*toInt(width < stride), min(first+stride, rankCount)
		c.sampleWindow(&windows, &picker, first, min(start+width-stride, end))
		c.sampleWindow(&windows, &picker, start, min(start+width, end))
	}
	c.evaluateBatch()
}

// windowReader restricts a cursor to ascending ranges of ranks.
type windowReader struct {
	*cursor
	allPostings, allSignatures []uint32 // From the end of the last window on.
}

func (w *windowReader) seekWindow(start, end uint32) {
	if !w.isSparse {
		w.nextRank, w.chunkLength = start, min(int((end+63)/64-start/64), maxChunkLength)
		return
	}
	w.nextRank = end
	if len(w.allPostings) == 0 {
		return
	}
	first := findRank(w.allPostings, 0, start)
	last := findRank(w.allPostings, min(first, len(w.allPostings)-1), end)
	w.postings, w.signatures, w.chunkLength = w.allPostings[first:last], w.allSignatures[first:last], maxChunkPostings
	w.allPostings, w.allSignatures = w.allPostings[last:], w.allSignatures[last:]
	if first < last {
		w.nextRank = w.postings[0] & segment.RankMask
	}
}

// sampleWindow evaluates the picked candidates from rank start to before end.
func (c *counter) sampleWindow(reader *windowReader, picker *picker, start, end int) {
	if start = max(start, int(reader.plan.firstRank)); start >= end {
		return
	}
	for reader.seekWindow(uint32(start), uint32(end)); int(reader.nextRank) < end && !c.timer.hasExpired; {
		ranks, nanoseconds := reader.readChunk(&c.scratch)
		c.timer.chargeTime(nanoseconds)
		for len(ranks) > 0 && int(ranks[len(ranks)-1]) >= end {
			ranks = ranks[:len(ranks)-1]
		}
		for index := range picker.pick(len(ranks)) {
			c.batch = append(c.batch, candidate{rank: ranks[index], cursorIndex: reader.index})
		}
		if len(c.batch) >= maxBatchLength {
			c.evaluateBatch()
		}
	}
}

func (c *counter) evaluateBatch() {
	for batch := range slices.Chunk(c.batch, maxBatchLength) {
		if c.exclusions.keyCount > 0 {
			batch = c.appendIncluded(batch[:0], batch)
		}
		c.evaluateCandidates(batch)
		c.tallyHits()
	}
	c.batch = c.batch[:0]
}

// sampleMemtables takes only the last entry of each entity, which would otherwise be the more likely the more often it is written.
func (c *counter) sampleMemtables() {
	picker, end := c.newPicker(c.rate), c.view.EndSequence()
	signature := ranking.NewSignature(c.requiredTerms)
	for sequence, entry := range c.view.FindEntries(0, end, &signature, &c.entryIndexes) {
		for range picker.pick(1) {
			if !c.ranking.IsReplacedBefore(entry.Slot(), sequence, end) {
				c.sampleSlot(entry.Slot())
			}
		}
	}
}
