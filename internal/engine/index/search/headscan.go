package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
)

// headMatch is the index of an entry of a run, above the level of the best source that it matches.
type headMatch uint32

// maxHeadLevel is the highest level that a headMatch can hold.
const maxHeadLevel = math.MaxUint16

func (m headMatch) index() int { return int(m >> 16) }
func (m headMatch) level() int { return int(uint16(m)) }

// runScan reads the posting lists that the sources have in one run of the head. Each step lowers a
// cutoff, and reads every list as far as its bounds, with its boost, exceed that.
type runScan struct {
	run   *head.Run
	lists []headList // By descending level.
	// The cutoff is the bound at depth with the boost of level. That is the highest level until the end of
	// the run, then the lowest with a condition, and then 0.
	depth, level int
	// topDepth entries have been read with the highest boost, and catchAllDepth with the catch-all boost.
	topDepth, catchAllDepth int
	isMatched               []uint64 // A bitmap of entries.
	// The numbers of matches so far, and of those that were not excluded.
	matchCount, proposedCount int
	masks                     []sourceMask // Of the entries before topDepth, for a composed plan.
	dots                      []int32      // Of the target of a similarity and the vectors of the first entries.
	weightedScan
}

func (r *runScan) reset(run *head.Run, level int) {
	*r = runScan{run: run, level: level, lists: r.lists[:0], isMatched: r.isMatched, masks: r.masks[:0], dots: r.dots[:0], weightedScan: weightedScan{r.listWeights[:0], r.sums[:0]}}
}

type headList struct {
	nextIndex        uint32 // The first unread posting.
	level, readCount uint16
	term             *segment.Term
}

// listRead is a list that a step reads, and the depth to which it does.
type listRead struct {
	listIndex, depth uint32
}

// listSourceTerms sets sourceTerms and sourceLevels.
func (s *headReader) listSourceTerms() {
	conditions, count := s.sources.conditions, 1+s.sources.keyCount
	s.sourceTerms, s.sourceLevels = slices.Grow(s.sourceTerms[:0], count)[:count], slices.Grow(s.sourceLevels[:0], count)[:count]
	s.sourceTerms[0], s.sourceLevels[0] = head.UnknownTerm, uint16(len(conditions))
	for level, start := len(conditions), 1; level > 0; level-- {
		start += conditions[level-1].copyTerms(s.sourceTerms[start:], s.sourceLevels[start:], uint16(level))
	}
}

//go:noinline
func (c *condition) copyTerms(terms []uint64, levels []uint16, level uint16) (count int) {
	keys, field := c.keys.Elements(), c.field.ID
	terms, levels = terms[:len(keys)], levels[:len(keys)]
	for index := range keys {
		terms[index], levels[index] = entity.TermKey(field, keys[index].Decode()), level
	}
	return len(keys)
}

// openLists finds the lists of the sources for a scan to about expectedDepth.
func (s *headReader) openLists(scan *runScan, expectedDepth int) {
	dictionary, keys := &scan.run.Terms, s.sourceTerms
	s.termPositions = slices.Grow(s.termPositions[:0], len(keys))
	positions := scan.run.SelectTerms(s.termPositions[:len(keys)], keys)
	for _, position := range positions {
		dictionary.PrefetchTerm(keys[position])
	}
	s.exclusions.expectLookups(expectedDepth / 8) // While the prefetches are under way.
	scan.isMatched = append(scan.isMatched[:0], make([]uint64, dictionary.WordCount())...)
	lists, count := slices.Grow(scan.lists, len(positions))[:len(positions)], 0
	for _, position := range positions {
		term := dictionary.ProbeTerm(keys[position])
		lists[count] = headList{nextIndex: term.Head(), level: s.sourceLevels[position], term: term}
		count += toInt(term.HasKey(keys[position]))
	}
	scan.lists = lists[:count]
}

// chooseDepth returns the depth at which the next step probably has proposed enough candidates.
func (s *headReader) chooseDepth(scan *runScan) int {
	missingCount, depth := s.estimateMissingCount(), scan.depth
	switch {
	case depth == 0 && (scan.run == &s.head.Delta || len(s.sources.conditions) == 0):
		depth = missingCount
	case depth == 0:
		depth = 5*missingCount + min(s.exclusions.keyCount/3, 5*missingCount) // Excluded ids tend to rank high.
	case 4*scan.matchCount < missingCount:
		depth *= 4
	default:
		depth = min(max(depth*missingCount/(scan.proposedCount+1), depth+depth/4), 2*depth)
	}
	return min((depth/head.StepLength+1)*head.StepLength, len(scan.run.Entries))
}

// scanRun advances the first task, whose cursor reads a run of the head, by one step.
func (s *headReader) scanRun(cursor *cursor) {
	scan, run := cursor.scan, cursor.run
	depth := s.chooseDepth(scan)
	if scan.topDepth == 0 {
		s.openLists(scan, 2*depth)
	}
	if depth > scan.topDepth && 8*scan.matchCount >= scan.topDepth { // Most cache lines have a match.
		prefetch.Slice(run.IDKeys[scan.topDepth:depth])
		prefetch.Slice(run.Entries[scan.topDepth:depth])
	}
	cutoff := s.lowerCutoff(scan, depth)
	s.findMatches(scan, cutoff)
	for matches := range slices.Chunk(s.matches, maxChunkLength) {
		scan.proposedCount += s.proposeMatches(cursor, matches)
		s.timer.chargeTime(len(matches) * columnNanoseconds)
	}
	scan.matchCount += len(s.matches)
	if math.IsInf(cutoff, -1) {
		s.queue.pop()
	} else {
		s.queue.replaceFirst(queuedTask{bound: cutoff, index: s.queue[0].index})
	}
}

// lowerCutoff moves scan to depth, and returns the new cutoff. That is -Inf in the last step.
func (s *headReader) lowerCutoff(scan *runScan, depth int) float64 {
	run, boost := scan.run, s.sources.getBoost(scan.level)
	scan.depth, scan.topDepth = depth, max(scan.topDepth, depth)
	if depth < len(run.Entries) {
		return run.Bound(depth) + boost
	}
	nextLevel := min(scan.level-1, 1)
	if nextLevel < 0 || math.IsInf(s.sources.getBoost(nextLevel), -1) {
		return math.Inf(-1)
	}
	cutoff := run.Bound(depth-1) + boost
	scan.level, scan.depth = nextLevel, run.LimitDepth(depth, s.sources.getBoost(nextLevel), cutoff)
	return cutoff
}

// findMatches sets matches to the unread entries before topDepth that may exceed cutoff.
func (s *headReader) findMatches(scan *runScan, cutoff float64) {
	s.matches = slices.Grow(s.matches[:0], scan.topDepth+1)
	matches, count := s.matches[:scan.topDepth+1], 0
	reads := s.selectLists(scan, cutoff)
	for _, read := range reads {
		list := &scan.lists[read.listIndex]
		scan.run.Terms.PrefetchPostings(list.term, int(list.readCount))
	}
	depth := scan.run.LimitDepth(scan.topDepth, s.sources.catchAllBoost, cutoff)
	if len(s.sources.conditions) == 0 {
		depth = scan.topDepth
	}
	for _, read := range reads {
		list := &scan.lists[read.listIndex]
		count += list.readMatches(matches[count:], scan.run.Terms.Postings(list.term), scan.isMatched, read.depth)
	}
	for ; scan.catchAllDepth < depth; scan.catchAllDepth++ {
		matches[count] = headMatch(scan.catchAllDepth << 16)
		count += int(^scan.isMatched[scan.catchAllDepth/64] >> (scan.catchAllDepth & 63) & 1)
	}
	s.matches = matches[:count]
}

// selectLists returns the lists that have unread entries before topDepth that may exceed cutoff.
func (s *headReader) selectLists(scan *runScan, cutoff float64) []listRead {
	s.listReads = slices.Grow(s.listReads[:0], len(scan.lists))
	reads, count := s.listReads[:len(scan.lists)], 0
	depth, level := scan.topDepth, len(s.sources.conditions)
	for index, list := range scan.lists {
		if int(list.level) != level {
			level = int(list.level)
			depth = scan.run.LimitDepth(depth, s.sources.getBoost(level), cutoff)
		}
		reads[count] = listRead{uint32(index), uint32(depth)}
		count += toInt(int(list.nextIndex) < depth)
	}
	return reads[:count]
}

// readMatches stores the list's entries before depth that no list of a higher level has matched.
//
//go:noinline
func (l *headList) readMatches(matches []headMatch, postings []uint32, isMatched []uint64, depth uint32) (count int) {
	for position, index := range postings[l.readCount:] {
		if index >= depth {
			l.readCount, l.nextIndex = l.readCount+uint16(position), index
			return count
		}
		word := isMatched[index/64]
		isMatched[index/64], matches[count] = word|1<<(index%64), headMatch(index<<16|uint32(l.level))
		count += toInt(word&(1<<(index%64)) == 0)
	}
	l.nextIndex = math.MaxInt32
	return count
}

// proposeMatches proposes those of matches that are not excluded, and returns their number.
func (s *headReader) proposeMatches(cursor *cursor, matches []headMatch) int {
	entries, column, idKeys := cursor.run.Entries, cursor.run.IDKeys, s.scratch.words[:len(matches)]
	for index, match := range matches {
		idKeys[index] = column[match.index()]
	}
	matches = removeExcluded(&s.exclusions, matches, idKeys, s.checksShards)
	s.selectedCount += len(idKeys) - len(matches)
	added := s.proposed.extend(len(matches))[:len(matches)]
	for index, match := range matches {
		added[index] = candidate{entries[match.index()].Bound + s.sources.getBoost(match.level()), uint32(match), cursor.index}
	}
	return len(matches)
}

// readHeadCandidate adds the row of a candidate from the head to the batch. It returns nil if the
// entry is outdated.
func (s *headReader) readHeadCandidate(run *head.Run, match headMatch) *scoredRow {
	entry := &run.Entries[match.index()]
	row, values := s.readMatchingRow(entry.Slot), run.Copy(entry)
	switch sequence := s.ranking.LoadSequence(entry.Slot); {
	case row == nil:
	case sequence == values.Sequence && row.Record == values.Record:
		row.template, row.boost = run.Template(entry), s.sources.getBoost(match.level())
		if s.isComposed {
			s.copyHeadBoost(row, run, match.index())
		} else if s.headDefinition.HasValueField {
			row.tag.ValueKey = run.ValueKeys[match.index()]
		}
		s.keepRow(row, row.boost, s.headPending)
	case sequence > values.Sequence:
		s.keepOutdatedRow(row, sequence)
		return nil
	default:
		s.keepRow(row, s.sources.maxBoost, allChecks)
	}
	return row
}
