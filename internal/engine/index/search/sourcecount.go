package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
)

// With summed boosts, an entity far down the ranking enters the result only if it matches several sources.
// Counting the sources of 64 ranks at a time passes over the others.

const (
	// Fewer sources have so tight a bound that the search ends soon, and more would make the count as slow as the columns.
	minCountedSources = 3
	maxCountedSources = 128
	countBits         = 3
	countedWords      = 64 // Of one step.
)

// sourceCounts is the part of a searcher that relates the boosts of the current group to numbers of sources.
type sourceCounts struct {
	countedPositions []int // Of the sources with posting lists that can raise a boost.
	// maxBoosts bounds the boost of an entity by the number of countedPositions that it matches. It is empty unless the plan sums boosts.
	maxBoosts []float64
}

func (s *searcher) prepareSourceCounts() {
	s.countedPositions, s.maxBoosts = s.countedPositions[:0], s.maxBoosts[:0]
	if s.current == nil || !s.plan.SumsBoosts {
		return
	}
	sum := s.matcher.testedBoost
	for index, position := range slices.Backward(s.matcher.positions) {
		switch source := &s.matcher.conditions[index]; {
		case position < s.current.positions[0] || source.boost == 0 || source.operator == query.OperatorText:
		case source.field.HasTerms():
			s.countedPositions = append(s.countedPositions, position)
		default:
			sum += source.boost
		}
	}
	s.maxBoosts = append(s.maxBoosts, sum)
	for _, position := range s.countedPositions {
		sum += s.getSource(position).Boost
		s.maxBoosts = append(s.maxBoosts, sum)
	}
}

// countNeededSources returns the number of countedPositions without which no entity under baseBound reaches the threshold.
func (s *searcher) countNeededSources(baseBound float64) (count int) {
	for count < len(s.maxBoosts) && baseBound+s.maxBoosts[count] < s.top.threshold {
		count++
	}
	return count
}

// sourceCounter computes the bitmap of a clause that contains the ranks with enough sources.
type sourceCounter struct {
	searcher *searcher // Nil for any other clause.
	plan     *segmentPlan
	sources  []*clause // Empty until a rank needs several.
}

func (s *searcher) planSourceCount(plan *segmentPlan) {
	if count := len(s.countedPositions); count >= minCountedSources && count <= maxCountedSources && s.matcher.keyCount <= maxEnumeratedKeys &&
		!isScanCheaper(16*s.matcher.keyCount*lookupNanoseconds, float64(plan.rankCount)*plan.matchRate) {
		added := s.newClause(false)
		added.counter.searcher, added.counter.plan = s, plan
		plan.clauses = append(plan.clauses, added)
	}
}

// fillWords computes the next words of the bitmap, of which the first has the index start.
func (c *sourceCounter) fillWords(words []uint64, start int) {
	for step := range slices.Chunk(words, countedWords) {
		minCount := c.searcher.countNeededSources(c.plan.segment.Bound(uint32(64 * start)))
		if len(c.sources) == 0 && minCount > 1 && 64*(start+len(step)) > int(c.plan.firstRank) {
			c.openSources(uint32(64 * start))
		}
		if len(c.sources) == 0 {
			minCount = 0
		}
		c.selectRanks(step, start, min(minCount, 1<<countBits))
		start += len(step)
	}
	c.searcher.timer.chargeTime(4 * len(words) * len(c.sources) * postingNanoseconds)
}

func (c *sourceCounter) openSources(firstRank uint32) {
	s := c.searcher
	for _, position := range s.countedPositions {
		opened, source := s.newClause(false), s.resolveSource(position, 0)
		for _, term := range s.findTerms(c.plan, &source) {
			list := c.plan.segment.List(term)
			list.Postings = list.Postings[findRank(list.Postings, 0, firstRank):]
			opened.lists = append(opened.lists, list)
		}
		c.sources = append(c.sources, opened)
	}
}

// selectRanks sets words to the ranks with at least minCount sources. Each rank has a counter whose bits lie in
// separate words. It starts at -minCount, so it overflows at that count.
func (c *sourceCounter) selectRanks(words []uint64, start, minCount int) {
	var counters [countedWords][countBits]uint64
	initial := uint64(1<<countBits - minCount)
	for index := range words {
		counters[index], words[index] = [countBits]uint64{-(initial & 1), -(initial >> 1 & 1), -(initial >> 2 & 1)}, -(initial >> countBits)
	}
	for _, source := range c.sources {
		var matches [countedWords]uint64
		source.addLists(matches[:len(words)], start)
		for index, carry := range matches[:len(words)] {
			counter := &counters[index]
			counter[0], carry = counter[0]^carry, counter[0]&carry
			counter[1], carry = counter[1]^carry, counter[1]&carry
			counter[2], carry = counter[2]^carry, counter[2]&carry
			words[index] |= carry
		}
	}
}
