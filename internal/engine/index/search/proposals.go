package search

import (
	"math"
	"slices"
)

type candidate struct {
	// bound is an upper bound of the score, unless another cursor proposes the entity with a higher one.
	bound       float64
	rank        uint32 // A headMatch if the cursor reads the head.
	cursorIndex uint32
}

// proposals holds the candidates that cursors have found, until no task has a higher bound.
type proposals struct {
	boosted []candidate
	// unboosted holds those that match no source with a field. Most searches end
	// above their highest bound, unboostedBound, so rounds do not read them until then.
	unboosted      []candidate
	unboostedBound float64
	scratch        []candidate
}

func (p *proposals) reset() {
	p.boosted, p.unboosted, p.unboostedBound = p.boosted[:0], p.unboosted[:0], math.Inf(-1)
}

func (p *proposals) count() int { return len(p.boosted) + len(p.unboosted) }

func (p *proposals) add(added candidate) { p.boosted = append(p.boosted, added) }

// extend adds count candidates, which the caller fills in.
func (p *proposals) extend(count int) []candidate {
	start := len(p.boosted)
	p.boosted = slices.Grow(p.boosted, count)[:start+count]
	return p.boosted[start:]
}

// filterFrom replaces the boosted candidates from the index start on with the prefix that filter leaves of them.
func (p *proposals) filterFrom(start int, filter func([]candidate) []candidate) {
	p.boosted = p.boosted[:start+len(filter(p.boosted[start:]))]
}

// addLevels adds the ascending ranks of a cursor, each with the boost of its element of levels. Level 0 is unboosted.
func (p *proposals) addLevels(source *cursor, ranks []uint32, levels []uint8, boosts *[maxLevel + 1]float64, threshold float64) {
	added := p.extend(len(ranks))[:len(ranks)]
	p.unboosted = slices.Grow(p.unboosted, len(ranks))
	unboosted, unboostedCount := p.unboosted[len(p.unboosted):][:len(ranks)], 0
	for index, rank := range ranks {
		next := candidate{source.segment.Bound(rank) + boosts[levels[index]], rank, source.index}
		added[index-unboostedCount], unboosted[unboostedCount] = next, next
		unboostedCount += toInt(levels[index] == 0)
	}
	p.boosted = p.boosted[:len(p.boosted)-unboostedCount]
	if unboostedCount > 0 && unboosted[0].bound >= max(threshold, -math.MaxFloat64) {
		p.unboosted, p.unboostedBound = p.unboosted[:len(p.unboosted)+unboostedCount], max(p.unboostedBound, unboosted[0].bound)
	}
}

// take removes and returns the candidates that reach lowestBound. The result is valid until the next call of take or sortRoughly.
func (p *proposals) take(lowestBound float64) []candidate {
	if p.unboostedBound >= lowestBound {
		p.boosted, p.unboosted, p.unboostedBound = append(p.boosted, p.unboosted...), p.unboosted[:0], math.Inf(-1)
	}
	p.scratch = slices.Grow(p.scratch[:0], len(p.boosted))
	taken := p.scratch[:partitionCandidates(p.boosted, p.scratch[:len(p.boosted)], lowestBound)]
	p.boosted = p.boosted[:len(p.boosted)-len(taken)]
	return taken
}

// partitionCandidates moves the candidates that reach lowestBound to selected, and the others to the
// start of candidates.
//
//go:noinline
func partitionCandidates(candidates, selected []candidate, lowestBound float64) (selectedCount int) {
	for index, candidate := range candidates {
		candidates[index-selectedCount], selected[selectedCount] = candidate, candidate
		selectedCount += toInt(candidate.bound >= lowestBound)
	}
	return selectedCount
}

// sortRoughly returns candidates in roughly descending order of their bounds, so that
// the threshold has risen before the worse ones would be evaluated. It is one pass of a bucket sort.
func (p *proposals) sortRoughly(candidates []candidate) []candidate {
	const bucketCount = 128
	lowest, highest := math.Inf(1), math.Inf(-1)
	for _, candidate := range candidates {
		if candidate.bound < lowest { // The built-in min takes several times as long, because of NaN.
			lowest = candidate.bound
		}
		if candidate.bound > highest {
			highest = candidate.bound
		}
	}
	if !(lowest < highest) {
		return candidates
	}
	var starts [bucketCount]uint32
	usedCount := min(len(candidates), bucketCount)
	scale := float64(usedCount-1) / (highest - lowest)
	findStart := func(bound float64) *uint32 { return &starts[int((highest-bound)*scale)&(bucketCount-1)] }
	for _, candidate := range candidates {
		*findStart(candidate.bound)++
	}
	start := uint32(0)
	for bucket, count := range starts[:usedCount] {
		starts[bucket], start = start, start+count
	}
	p.scratch = slices.Grow(p.scratch[:0], len(candidates))[:len(candidates)]
	for _, candidate := range candidates {
		next := findStart(candidate.bound)
		p.scratch[*next] = candidate
		*next++
	}
	return p.scratch
}
