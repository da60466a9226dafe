package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/model/query"
)

// A composed search adds the head's posting lists, source by source, into the exact boost of each entry. All groups read those.

// entryBoost is the boost and the source of an entry of a run.
type entryBoost struct {
	boost float64
	// The positions, plus one, of the first and of the last source that the entry has matched so far.
	first, last uint16
	group       uint16 // Of the first source, or noGroup or anyGroup.
}

const (
	anyGroup = math.MaxUint16 // The values of the entry are absent.
	noGroup  = anyGroup - 1

	minGroupStep = 64
)

// extendBoosts computes the boosts of the entries before depth.
func (s *searcher) extendBoosts(scan *runScan, depth int) {
	start := scan.topDepth
	if start == 0 {
		s.openLists(scan, 4*depth)
	}
	scan.topDepth, scan.boosts = depth, slices.Grow(scan.boosts, depth-start)[:depth]
	for index := start; index < depth; index++ {
		scan.boosts[index] = entryBoost{group: noGroup}
	}
	m, lists, postingCount := &s.matcher, scan.lists, 0
	if len(lists) > 0 && lists[0].term.HasKey(head.UnknownTerm) {
		lists[0].addBoosts(scan, entryBoost{math.Inf(1), math.MaxUint16, math.MaxUint16, anyGroup})
		lists = lists[1:]
	}
	for position := range m.Order {
		source := s.getSource(position)
		added := entryBoost{source.Boost, uint16(position + 1), uint16(position + 1), uint16(source.Group)}
		if !s.plan.SumsBoosts {
			added.last = 1 // Every further source counts as a repeat.
		}
		if source.Operator == query.OperatorAll {
			addToAllBoosts(scan.boosts[start:], added)
			postingCount += depth - start
		}
		for ; len(lists) > 0 && m.positions[lists[0].level-1] == position; lists = lists[1:] {
			if int(lists[0].nextIndex) < depth {
				postingCount += lists[0].addBoosts(scan, added)
			}
		}
	}
	s.timer.chargeTime((len(m.Order) + len(scan.lists) + postingCount) * postingNanoseconds)
}

// add adds the boost of a source, unless that was the last one too.
func (e *entryBoost) add(source entryBoost) {
	switch e.last {
	case 0:
		*e = source
	case source.last:
	default:
		e.boost, e.last = e.boost+source.boost, source.last
	}
}

//go:noinline
func addToAllBoosts(boosts []entryBoost, source entryBoost) {
	for index := range boosts {
		boosts[index].add(source)
	}
}

// addBoosts adds source to the list's unread entries among scan.boosts, and returns their number.
//
//go:noinline
func (l *headList) addBoosts(scan *runScan, source entryBoost) int {
	boosts, postings := scan.boosts, scan.run.Terms.Postings(l.term)[l.readCount:]
	for count, index := range postings {
		if int(index) >= len(boosts) {
			l.readCount, l.nextIndex = l.readCount+uint16(count), index
			return count
		}
		boosts[index].add(source)
	}
	l.nextIndex, l.readCount = math.MaxInt32, l.readCount+uint16(len(postings))
	return len(postings)
}

// scanGroupRun is scanRun for the current group.
func (s *searcher) scanGroupRun(cursor *cursor) {
	scan, run, maxBoost, threshold := cursor.scan, cursor.run, s.sources.maxBoost, s.top.threshold
	start := scan.depth
	step := min(max(start, minGroupStep, 4*s.top.limit), maxChunkLength) &^ (head.StepLength - 1)
	scan.depth = run.LimitDepth(min(start+step, len(run.Entries)), maxBoost, math.Nextafter(threshold, math.Inf(-1)))
	if scan.depth > scan.topDepth {
		s.extendBoosts(scan, scan.depth)
	}
	indexes := selectEntries(s.scratch.ranks[:], scan, start, s.current.index, threshold)
	idKeys := s.scratch.words[:len(indexes)]
	for position, index := range indexes {
		idKeys[position] = run.IDKeys[index]
	}
	for _, index := range removeExcluded(&s.exclusions, indexes, idKeys, s.checksShards) {
		s.proposed = append(s.proposed, candidate{run.Entries[index].Bound + min(scan.boosts[index].boost, maxBoost), index << 16, cursor.index})
	}
	s.timer.chargeTime((scan.depth-start)*postingNanoseconds + len(idKeys)*columnNanoseconds)
	if scan.depth == len(run.Entries) {
		s.queue.pop()
	} else {
		s.queue.replaceFirst(queuedTask{bound: run.Bound(scan.depth) + maxBoost, index: s.queue[0].index})
	}
}

// selectEntries stores in indexes the entries from start to scan.depth that belong to group and may reach threshold.
//
//go:noinline
func selectEntries(indexes []uint32, scan *runScan, start int, group uint16, threshold float64) []uint32 {
	count := 0
	for ; start < scan.depth; start += head.StepLength {
		baseBound := scan.run.Bound(start)
		for offset, entry := range scan.boosts[start:min(start+head.StepLength, scan.depth)] {
			indexes[count] = uint32(start + offset)
			count += (toInt(entry.group == group) | toInt(entry.group == anyGroup)) & toInt(baseBound+entry.boost >= threshold)
		}
	}
	return indexes[:count]
}

// copyHeadBoost sets the source, the boost and the value key of a row to those of its entry.
func (s *searcher) copyHeadBoost(row *scoredRow, run *head.Run, index int) {
	scan := &s.baseScan
	if run != scan.run {
		scan = &s.deltaScan
	}
	row.boost, row.sourcePosition = scan.boosts[index].boost, scan.boosts[index].first-1
	row.tag.ValueKey = 0
	if s.headDefinition.HasValueField {
		row.tag.ValueKey = run.ValueKey(&run.Entries[index])
	}
}
