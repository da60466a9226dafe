package search

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/feeddb/feeddb/internal/engine/index/simd"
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
func (s *headReader) proposeSummedEntries(cursor *cursor, start int, cosines *chunkCosines) (idKeys []uint64) {
	scan, b, length := cursor.scan, &s.summedBounds, cursor.scan.depth-start
	indexes := s.selectSummedEntries(scan, start, cosines)
	proposed, count, catchAll, threshold := s.proposed.extend(len(indexes)), 0, s.matcher.catchAllMask, s.top.threshold
	for _, index := range indexes {
		mask, gain := scan.masks[index], float64(min(max(scan.sums[index], -weights.One), weights.One))*b.gainPerWeight
		bound := scan.run.Bound(int(index)) + (b.byMask[mask%sourceMask(len(b.byMask))] + gain) + cosines.computeOffset(int(index)-start)
		proposed[count] = candidate{bound, index << 16, cursor.index}
		count += toInt(bound >= threshold) & toInt(mask|catchAll != 0)
	}
	s.proposed.boosted, idKeys = s.proposed.boosted[:len(s.proposed.boosted)-len(indexes)+count], s.scratch.words[:count]
	for position := range idKeys {
		idKeys[position] = cursor.run.IDKeys[headMatch(proposed[position].rank).index()]
	}
	s.timer.chargeTime(length*postingNanoseconds + count*probeNanoseconds)
	return idKeys
}

// selectSummedEntries returns the indexes of the entries of scan, from start to its depth, that may reach the threshold or match
// a source without weights. start is the first of a step.
func (s *headReader) selectSummedEntries(scan *runScan, start int, cosines *chunkCosines) []uint32 {
	const lowerHalf = 1 << 32
	b, threshold, stepCount := &s.summedBounds, s.top.threshold, (scan.depth-start)/simd.GainStepLength
	roundingMargin := (math.Abs(cosines.constant)+math.Abs(b.gainPerWeight)*float64(weights.One))*0x1p-18 + (math.Abs(threshold)+math.Abs(b.byMask[0]))*0x1p-48
	filter := simd.GainFilter{
		Threshold: threshold - b.byMask[0] - cosines.constant - roundingMargin, PassingFlags: ^uint32(s.matcher.weightedMask),
		DotFactor: float32(cosines.factor), SumFactor: float32(b.gainPerWeight * lowerHalf), MaxSum: float32(weights.One / lowerHalf),
	}
	var passes [maxChunkLength / 8]uint8
	simd.SelectGains(passes[:stepCount], &filter, &simd.GainColumns[sourceMask, weights.Weight]{
		Bounds: scan.run.ListBounds(start), Dots: cosines.dots, Scales: cosines.scales, Slacks: cosines.slacks, Flags: scan.masks[start:], Sums: scan.sums[start:],
	})
	if partialLength := (scan.depth - start) % simd.GainStepLength; partialLength > 0 {
		passes[stepCount] = 1<<partialLength - 1
	}
	words := s.scratch.words[:(scan.depth-start+63)/64]
	for index := range words {
		words[index] = binary.LittleEndian.Uint64(passes[8*index:])
	}
	count, _ := simd.ListBits(s.scratch.ranks[:], words, uint32(start), maxChunkLength)
	return s.scratch.ranks[:count]
}
