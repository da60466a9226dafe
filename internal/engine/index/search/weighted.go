package search

import (
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// This file computes the boosts of a plan with weighted sources: from an entity's keys, or from the posting lists of a head.
// Sums of weights are integers, so both give the same score.

// weightedSources is the part of a sourceMatcher that only such plans use.
type weightedSources struct {
	hasWeights   bool
	weightedMask sourceMask // Of the positions of the weighted sources.
}

// weightedScan is the part of a runScan that only such plans use.
type weightedScan struct {
	listWeights []weights.Weight // By index in runScan.lists.
	// sums holds, for each entry of runScan.masks in turn, the sum of each source of weightedMask.
	sums []weights.Weight
}

// needsAllSources reports whether a boost may depend on other sources than the one that the entity belongs to.
func (s *sourceClassifier) needsAllSources() bool { return s.plan.SumsBoosts || s.matcher.hasWeights }

func (s *sourceClassifier) combineGains(boost, gain float64) float64 {
	if s.plan.SumsBoosts {
		return boost + gain
	}
	return max(boost, gain)
}

// computeRowBoost returns the boost of an entity that matches the sources at the ascending positions.
func (s *sourceClassifier) computeRowBoost(positions []int, words []uint64, record entity.Record) float64 {
	boost := s.computeRowGain(s.getSource(positions[0]), words, record)
	for index := 1; index < len(positions) && s.needsAllSources(); index++ {
		boost = s.combineGains(boost, s.computeRowGain(s.getSource(positions[index]), words, record))
	}
	return boost
}

func (s *sourceClassifier) computeRowGain(source *query.Source, words []uint64, record entity.Record) float64 {
	if !source.IsWeighted {
		return source.Boost
	}
	s.keys = s.layout.Fields[source.Field].AppendKeys(s.keys[:0], words, record)
	s.timer.chargeTime(len(s.keys) * lookupNanoseconds)
	return query.SumWeights(s.scope.ResolveWeights(&source.Condition), s.keys).ComputeGain(source.Boost)
}

// countWeightedBelow returns the number of weighted sources before position.
func (m *weightedSources) countWeightedBelow(position int) int {
	return bits.OnesCount64(uint64(m.weightedMask) & (1<<position - 1))
}

// assignListWeights follows openLists, whose lists are in the order of sourceTerms.
func (s *headReader) assignListWeights(scan *runScan) {
	m, lists := &s.matcher, scan.lists
	scan.listWeights = append(scan.listWeights[:0], make([]weights.Weight, len(lists))...)
	next := 0
	if len(lists) > 0 && lists[0].term.HasKey(s.sourceTerms[0]) { // That of the unknown entries.
		next++
	}
	for level, start := len(m.conditions), 1; level > 0; level-- {
		source, terms := s.getSource(m.positions[level-1]), s.sourceTerms[start:][:m.conditions[level-1].keys.Len()]
		start += len(terms)
		for index := 0; next < len(lists) && int(lists[next].level) == level; next++ {
			if source.IsWeighted {
				index += slices.IndexFunc(terms[index:], lists[next].term.HasKey)
				scan.listWeights[next] = s.scope.ResolveWeights(&source.Condition).GetWeight(index)
			}
		}
	}
}

// addToSums is addToMasks for a list of a weighted source. It also adds weight to every stride-th element of sums.
//
//go:noinline
func (l *headList) addToSums(scan *runScan, sources sourceMask, sums []weights.Weight, stride int, weight weights.Weight) int {
	masks, postings := scan.masks, scan.run.Terms.Postings(l.term)[l.readCount:]
	for count, index := range postings {
		if int(index) >= len(masks) {
			l.readCount, l.nextIndex = l.readCount+uint16(count), index
			return count
		}
		masks[index] |= sources
		sums[int(index)*stride] += weight
	}
	l.nextIndex = math.MaxInt32
	return len(postings)
}

// computeWeightedBoost is computeMaskBoost for the entry at index.
func (s *sourceClassifier) computeWeightedBoost(scan *runScan, index int) (position int, boost float64) {
	m := &s.matcher
	sums := scan.sums[index*m.countWeightedBelow(maxMaskedSources):]
	remaining := uint64(scan.masks[index] | m.catchAllMask)
	position = bits.TrailingZeros64(remaining)
	for ; remaining != 0; remaining &= remaining - 1 {
		next := bits.TrailingZeros64(remaining)
		gain := m.maskBoosts[next]
		if m.weightedMask&(1<<next) != 0 {
			gain = sums[m.countWeightedBelow(next)].ComputeGain(gain)
		}
		if next == position {
			boost = gain
		} else {
			boost = s.combineGains(boost, gain)
		}
	}
	return position, boost
}
