package search

import (
	"math/bits"

	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/model/weights"
)

const maxTabulatedSources = 6

// summedBounds bounds the boosts of a head's entries without a branch, for a plan that sums a few sources of which one is weighted.
// Counting sources, as selectEntries does, passes most entries of such a plan, because nearly all have some key of the weights.
type summedBounds struct {
	isUsable bool
	// byMask holds the sum of the other sources for the low bits of a sourceMask, with a margin for rounding. Its last element is for unknownSources.
	byMask        [2 << maxTabulatedSources]float64
	gainPerWeight float64
}

func (s *headReader) prepareSummedBounds() {
	m, bounds := &s.matcher, &s.summedBounds
	fitsTable := len(m.Order) <= maxTabulatedSources && bits.OnesCount64(uint64(m.weightedMask)) == 1
	bounds.isUsable = s.plan.SumsBoosts && fitsTable && !s.plan.Caps.IsSet()
	if !bounds.isUsable {
		return
	}
	weightedPosition := bits.TrailingZeros64(uint64(m.weightedMask))
	bounds.gainPerWeight, bounds.byMask[0] = m.maskBoosts[weightedPosition]/float64(weights.One), m.testedBoost
	for mask := 1; mask < 1<<len(m.Order); mask++ {
		bounds.byMask[mask] = bounds.byMask[mask&(mask-1)]
		if position := bits.TrailingZeros(uint(mask)); (m.weightedMask|m.catchAllMask)&(1<<position) == 0 {
			bounds.byMask[mask] += s.getSource(position).Boost
		}
	}
	bounds.byMask[len(bounds.byMask)-1] = s.groups[0].maxBoost // Such an entry is in no list of the weights, so it gains 0.
}

// proposeSummedEntries is proposeMaskedEntries for a plan with usable summedBounds.
func (s *headReader) proposeSummedEntries(cursor *cursor, start int, offsets []float64) (idKeys []uint64) {
	length := cursor.scan.depth - start
	proposed := s.proposed.extend(length)
	count := s.summedBounds.selectCandidates(proposed, cursor, start, offsets, s.matcher.catchAllMask, s.top.threshold)
	s.proposed.boosted, idKeys = s.proposed.boosted[:len(s.proposed.boosted)-length+count], s.scratch.words[:count]
	for position := range idKeys {
		idKeys[position] = cursor.run.IDKeys[headMatch(proposed[position].rank).index()]
	}
	s.timer.chargeTime(length*postingNanoseconds + count*probeNanoseconds)
	return idKeys
}

// selectCandidates stores the entries of cursor, from start to its depth, that match a source and may reach threshold.
//
//go:noinline
func (b *summedBounds) selectCandidates(selected []candidate, cursor *cursor, start int, offsets []float64, catchAll sourceMask, threshold float64) (count int) {
	scan := cursor.scan
	for first, end := start, 0; first < scan.depth; first = end {
		end = min((first+head.StepLength)&^(head.StepLength-1), scan.depth)
		masks, baseBound := scan.masks[first:end], scan.run.Bound(first)
		sums, offsets := scan.sums[first:][:len(masks)], offsets[first-start:][:len(masks)]
		for offset, mask := range masks {
			gain := float64(min(max(sums[offset], -weights.One), weights.One)) * b.gainPerWeight
			bound := baseBound + (b.byMask[mask%sourceMask(len(b.byMask))] + gain) + offsets[offset]
			selected[count] = candidate{bound, uint32(first+offset) << 16, cursor.index}
			count += toInt(bound >= threshold) & toInt(mask|catchAll != 0)
		}
	}
	return count
}
