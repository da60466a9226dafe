package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/head"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
)

const (
	// maxHeadFilterKeys is the length of the longest list of a filter that a head applies.
	maxHeadFilterKeys = 4
	// minScanLength is the number of entries of a head that one step reads at first.
	minScanLength = 48
	// typicalSegmentCount is the number of segments that a search opens once it leaves the head.
	typicalSegmentCount = 2
)

// headState is the part of a searcher that reads a head.
type headState struct {
	head           *head.Head // Nil if the search reads the segments from their first ranks.
	headEntry      *head.Entry
	headDefinition head.Definition
	headPending    checks
	headDepth      int  // The number of entries of the head's Base that the search has read.
	hasLeftHead    bool // The search has gone on to the segments.
	levelTables    []head.LevelTables
}

func (s *searcher) getHeadSource() head.Source {
	return head.Source{Store: s.store, Ranking: s.ranking, View: s.view}
}

// findHead sets head to the head for the search's filters and fields, or to nil.
func (s *searcher) findHead(cache *head.Cache) {
	s.head, s.headDepth, s.hasLeftHead = nil, 0, false
	if len(s.text.Terms) > 0 || len(s.view.Segments) == 0 || !s.defineHead() {
		return
	}
	if s.headEntry = cache.FindEntry(&s.headDefinition); s.headEntry == nil {
		return
	}
	if found := s.headEntry.LoadHead(s.getHeadSource()); found == nil {
		s.startHeadBuild(s.headEntry.RecordMiss(s.view))
	} else if s.acceptsMostRows(found.SampleRows) {
		s.head, s.memtableStart = found, found.EndSequence
		found.Base.PrefetchEntries(0, minScanLength)
		found.Delta.PrefetchEntries(0, minScanLength)
	}
}

// defineHead sets headDefinition, and reports whether a head suits the search.
func (s *searcher) defineHead() bool {
	definition := &s.headDefinition
	*definition = head.Definition{Filters: definition.Filters[:0], SourceFields: definition.SourceFields[:0], OutputFields: s.plan.Fields}
	for index := range s.sources.fields {
		if !s.sources.fields[index].HasTerms() {
			return false
		}
		definition.SourceFields = append(definition.SourceFields, s.sources.fields[index].ID)
	}
	slices.Sort(definition.SourceFields)
	s.headPending = 0
	for _, filters := range [...][]condition{s.recordFilters, s.rowFilters} {
		for index := range filters {
			switch filter := &filters[index]; {
			case filter.operator == query.OperatorIn && filter.field.HasTerms() && filter.keys.Len() <= maxHeadFilterKeys:
				definition.Filters = append(definition.Filters, head.Filter{Field: filter.field.ID, Keys: filter.keys})
			case filter.field.IsFixedWidth():
			case filter.operator == query.OperatorIn:
				return false
			default:
				s.headPending = checkFilters
			}
		}
	}
	return true
}

// acceptsMostRows reports whether at least half of rows pass the filters on fixed-width fields.
// Otherwise the range buckets of the segments are faster than a head.
func (s *searcher) acceptsMostRows(rows [][]uint64) bool {
	rejectedCount := 0
	for index := range s.rowFilters {
		if filter := &s.rowFilters[index]; filter.field.Type != schema.TypeCounter { // A counter has no buckets.
			for _, words := range rows {
				rejectedCount += toInt(filter.field.Position >= len(words) || !filter.matchesWords(words))
			}
		}
	}
	return 2*rejectedCount <= len(rows)
}

// queueHead queues two cursors over each run of the head, and a task that queues the rest of the segments.
// One cursor proposes the entries that may match a source with a field, and one the others, which
// most searches never reach.
func (s *searcher) queueHead() {
	s.prepareLevelTables()
	for _, run := range [...]*head.Run{&s.head.Base, &s.head.Delta} {
		if len(s.sources.conditions) > 0 {
			s.queueRun(run, s.sources.maxBoost, false)
		}
		s.queueRun(run, s.sources.fallbackBoost, true)
	}
	if !math.IsInf(s.head.ResumeBound, -1) {
		s.pushTask(task{}, s.head.ResumeBound+s.sources.maxBoost)
	}
}

func (s *searcher) prepareLevelTables() {
	s.levelTables = s.levelTables[:0]
	for lanes := range slices.Chunk(s.head.Lanes, head.LanesPerWord) {
		var tables head.LevelTables
		for lane, id := range lanes {
			field := s.sources.findField(&s.layout.Fields[id])
			tables.Levels[lane] = field.levels
			tables.Masks |= uint64(field.mask) << (16 * lane)
			field.lanes = append(field.lanes, head.LanesPerWord*len(s.levelTables)+lane)
		}
		s.levelTables = append(s.levelTables, tables)
	}
}

func (s *searcher) queueRun(run *head.Run, boost float64, isUnboosted bool) {
	if run.Len() > 0 && !math.IsInf(boost, -1) {
		opened := s.cursors.allocate()
		*opened = cursor{run: run, isUnboosted: isUnboosted, boost: boost, index: uint32(s.cursors.usedCount - 1)}
		s.pushTask(task{cursor: opened}, run.Bound(0)+boost)
	}
}

func (s *searcher) pushTask(added task, bound float64) {
	s.queue.push(queuedTask{bound: bound, index: uint32(len(s.tasks))})
	s.tasks = append(s.tasks, added)
}

// scanRun proposes the next entries of the first task, whose cursor reads a run of the head.
func (s *searcher) scanRun(scan *cursor) {
	run, start := scan.run, int(scan.nextRank)
	end := min(start+min(max(minScanLength, start/4), maxChunkLength/4), run.Len())
	run.PrefetchEntries(end, end+minScanLength)
	levels := s.scratch.levels[:end-start]
	clear(levels)
	for word := range s.levelTables {
		run.RaiseLevels(levels, start, word, &s.levelTables[word])
	}
	offsets := selectLevels(s.scratch.ranks[:len(levels)], levels, scan.isUnboosted)
	s.proposed = slices.Grow(s.proposed, len(offsets))[:len(s.proposed)+len(offsets)]
	added := s.proposed[len(s.proposed)-len(offsets):][:len(offsets)]
	for index, offset := range offsets {
		rank := uint32(start) + offset
		added[index] = candidate{run.Bound(rank) + s.sources.boosts[levels[offset]], rank, scan.index}
	}
	if run == &s.head.Base {
		s.headDepth = max(s.headDepth, end)
	}
	s.timer.spend(len(levels) * headEntryNanoseconds)
	if scan.nextRank = uint32(end); end == run.Len() {
		s.queue.pop()
	} else if !s.hasLeftHead && s.hasWastedPostingsCost(end*headEntryNanoseconds/typicalSegmentCount) {
		s.queue.pop()
		s.leaveHead(nil)
	} else {
		s.queue.replaceFirst(queuedTask{bound: run.Bound(scan.nextRank) + scan.boost, index: s.queue[0].index})
	}
}

// leaveHead queues the segments from firstRanks, and all of the memtables, unless it already has.
func (s *searcher) leaveHead(firstRanks []uint32) {
	if !s.hasLeftHead {
		s.hasLeftHead, s.memtableStart, s.scannedCount = true, 0, s.headDepth
		s.queueSegments(firstRanks)
	}
}

// selectLevels returns, in the memory of offsets, the offsets of the levels that are 0 if isZero is set,
// or else of the others.
//
//go:noinline
func selectLevels(offsets []uint32, levels []uint8, isZero bool) []uint32 {
	count := 0
	for offset, level := range levels {
		offsets[count] = uint32(offset)
		count += toInt((level == 0) == isZero)
	}
	return offsets[:count]
}

// readHeadCandidate adds the row of a candidate from the head to the batch. It returns nil if the
// entry is outdated.
func (s *searcher) readHeadCandidate(scan *cursor, proposed candidate, slot entity.Slot) *scoredRow {
	row, values := s.readRow(slot), scan.run.Copy(proposed.rank)
	switch sequence := s.ranking.LoadSequence(slot); {
	case row == nil:
	case sequence > values.Sequence():
		s.keepOutdatedRow(row, sequence)
		return nil
	case sequence == values.Sequence() && row.Record == values.Record():
		row.values = values
		s.keepRow(row, scan.boost, s.headPending)
	default:
		s.keepRow(row, s.sources.maxBoost, allChecks)
	}
	return row
}
