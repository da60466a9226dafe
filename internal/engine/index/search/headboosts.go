package search

import (
	"math"
	"math/bits"

	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// A composed search reads the head's posting lists once, into a sourceMask for each entry. All groups scan those.

// sourceMask is a set of positions in the matcher's order.
type sourceMask uint64

const (
	maxMaskedSources = 63
	// unknownSources is the mask of an entry whose values are absent.
	unknownSources = math.MaxUint64

	minGroupStep = 64
)

// extendMasks computes the masks of the entries before depth.
func (s *headReader) extendMasks(scan *runScan, depth int) {
	if scan.topDepth == 0 {
		s.openLists(scan, 4*depth)
		if s.matcher.hasWeights {
			s.assignListWeights(scan)
		}
	}
	scan.topDepth, scan.masks = depth, append(scan.masks, make([]sourceMask, depth-scan.topDepth)...)
	stride := s.matcher.countWeightedBelow(maxMaskedSources)
	scan.sums = append(scan.sums, make([]weights.Weight, depth*stride-len(scan.sums))...)
	for index := range scan.lists {
		if list := &scan.lists[index]; list.readCount == 0 && int(list.nextIndex) < depth {
			scan.run.Terms.PrefetchPostings(list.term, 0)
		}
	}
	postingCount := 0
	for index := range scan.lists {
		switch list := &scan.lists[index]; {
		case int(list.nextIndex) >= depth:
		case list.term.HasKey(head.UnknownTerm):
			postingCount += list.addToMasks(scan, unknownSources)
		case stride > 0 && scan.listWeights[index] != 0:
			position := s.matcher.positions[list.level-1]
			postingCount += list.addToSums(scan, 1<<position, scan.sums[s.matcher.countWeightedBelow(position):], stride, scan.listWeights[index])
		default:
			postingCount += list.addToMasks(scan, 1<<s.matcher.positions[list.level-1])
		}
	}
	s.timer.chargeTime((len(scan.lists) + postingCount) * postingNanoseconds)
}

// addToMasks adds sources to the list's unread entries among scan.masks, and returns their number.
//
//go:noinline
func (l *headList) addToMasks(scan *runScan, sources sourceMask) int {
	masks, postings := scan.masks, scan.run.Terms.Postings(l.term)[l.readCount:]
	for count, index := range postings {
		if int(index) >= len(masks) {
			l.readCount, l.nextIndex = l.readCount+uint16(count), index
			return count
		}
		masks[index] |= sources
	}
	l.nextIndex = math.MaxInt32
	return len(postings)
}

// computeMaskBoost returns the position of the source that the entry at index belongs to, and its boost. Some source must match.
func (s *headReader) computeMaskBoost(scan *runScan, index int) (position int, boost float64) {
	if s.matcher.hasWeights {
		return s.computeWeightedBoost(scan, index)
	}
	remaining, boosts := uint64(scan.masks[index]|s.matcher.catchAllMask), &s.matcher.maskBoosts
	position = bits.TrailingZeros64(remaining)
	boost = boosts[position]
	for remaining &= remaining - 1; remaining != 0 && s.plan.SumsBoosts; remaining &= remaining - 1 {
		boost += boosts[bits.TrailingZeros64(remaining)]
	}
	return position, boost
}

// scanGroupRun is scanRun for the current group.
func (s *headReader) scanGroupRun(cursor *cursor) {
	scan, run, maxBoost, threshold := cursor.scan, cursor.run, s.sources.maxBoost, s.top.threshold
	start := scan.depth
	step := min(max(start, minGroupStep, 4*s.top.limit), maxChunkLength) &^ (head.StepLength - 1)
	scan.depth = run.LimitDepth(min(start+step, len(run.Entries)), maxBoost, math.Nextafter(threshold, math.Inf(-1)))
	if scan.depth > scan.topDepth {
		s.extendMasks(scan, scan.depth)
	}
	var idKeys []uint64
	firstProposed, cosines := len(s.proposed.boosted), s.computeCosines(scan, start)
	if s.summedBounds.isUsable {
		idKeys = s.proposeSummedEntries(cursor, start, cosines)
	} else {
		idKeys = s.proposeMaskedEntries(cursor, start, cosines)
	}
	s.proposed.filterFrom(firstProposed, func(added []candidate) []candidate {
		return removeExcluded(&s.exclusions, added, idKeys, s.checksShards)
	})
	if scan.depth == len(run.Entries) {
		s.queue.pop()
	} else {
		s.queue.replaceFirst(queuedTask{bound: run.Bound(scan.depth) + maxBoost, index: s.queue[0].index})
	}
}

// proposeMaskedEntries proposes the entries of cursor, from start to its depth, that may enter the result. It returns the keys of their ids.
func (s *headReader) proposeMaskedEntries(cursor *cursor, start int, cosines *chunkCosines) (idKeys []uint64) {
	scan, run, maxBoost, threshold := cursor.scan, cursor.run, s.sources.maxBoost, s.top.threshold
	indexes := selectEntries(&s.scratch.ranks, scan.masks[:scan.depth], start, s.matcher.catchAllMask, s.current.mask, s.countNeededSources(run.Bound(start)))
	s.timer.chargeTime((scan.depth-start)*postingNanoseconds + len(indexes)*columnNanoseconds)
	idKeys = s.scratch.words[:0]
	for _, index := range indexes {
		boost, offset := maxBoost, cosines.computeOffset(int(index)-start)
		if run.Bound(int(index))+boost+offset < threshold {
			continue
		}
		if scan.masks[index] != unknownSources {
			_, boost = s.computeMaskBoost(scan, int(index))
		}
		switch bound := run.Bound(int(index)) + boost + offset; {
		case bound < threshold:
		case s.skipper.fullValues.excludesEntry(run, int(index), bound):
			s.skipper.skippedCount++
		default:
			s.proposed.add(candidate{run.Entries[index].Bound + boost + offset, index << 16, cursor.index})
			idKeys = append(idKeys, run.IDKeys[index])
		}
	}
	return idKeys
}

// selectEntries returns the indexes of the masks from start on that have at least minCount sources, and whose first is in group.
//
//go:noinline
func selectEntries(indexes *[maxChunkLength]uint32, masks []sourceMask, start int, catchAll, group sourceMask, minCount int) []uint32 {
	selectedCount, count := 0, 0
	for offset, mask := range masks[start:] {
		indexes[uint(selectedCount)%maxChunkLength] = uint32(start + offset)
		selectedCount += toInt(bits.OnesCount64(uint64(mask)) >= minCount)
	}
	for _, index := range indexes[:selectedCount] {
		mask := masks[index] | catchAll
		indexes[uint(count)%maxChunkLength] = index
		count += toInt(mask&-mask&group|mask>>maxMaskedSources != 0)
	}
	return indexes[:count]
}

// copyHeadBoost sets the source, the boost and the value key of a row to those of its entry.
func (s *headReader) copyHeadBoost(row *scoredRow, run *head.Run, index int) {
	scan := &s.baseScan
	if run != scan.run {
		scan = &s.deltaScan
	}
	position, boost := s.computeMaskBoost(scan, index)
	row.sourcePosition, row.boost, row.tag.ValueKey = uint16(position), boost, 0
	if s.headDefinition.HasVectorField {
		row.cosine = s.getHeadCosine(scan, index)
	}
	if s.headDefinition.HasValueField {
		row.tag.ValueKey = run.ValueKeys[index]
	}
}
