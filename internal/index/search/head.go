package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/index/head"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
)

const (
	// maxHeadFilterKeys is the length of the longest list of a filter that a head applies.
	maxHeadFilterKeys = 4
	// The number of entries of a head that one step reads grows from minScanLength to maxScanLength.
	minScanLength = 64
	maxScanLength = 256
	// typicalSegmentCount is the number of segments that a search opens once it leaves the head.
	typicalSegmentCount = 2
)

// headState is the part of a searcher that reads a head.
type headState struct {
	head           *head.Head // Nil if the search reads the segments from their first ranks.
	headEntry      *head.CacheEntry
	headDefinition head.Definition
	headPending    checks
	headDepth      int  // The number of entries of the head's Base that the search has read.
	hasLeftHead    bool // The search has gone on to the segments.
	checksShards   bool // The head has entries of shards outside the scope.
	laneMappings   []head.LaneMapping
	matches        [maxScanLength]head.Match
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
	s.mapLanes()
	s.checksShards = !s.head.Shards.Subtract(s.scope.Shards).IsEmpty()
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

func (s *searcher) mapLanes() {
	s.laneMappings = append(s.laneMappings[:0], make([]head.LaneMapping, len(s.head.Lanes)/head.LanesPerWord)...)
	for lane, id := range s.head.Lanes {
		field, mapping := s.sources.findField(&s.layout.Fields[id]), &s.laneMappings[lane/head.LanesPerWord]
		mapping.Masks |= uint64(field.mask) << (lane % head.LanesPerWord * 16)
		mapping.Offsets |= uint64(field.offset) << (lane % head.LanesPerWord * 16)
		if field.endLane = lane + 1; lane == 0 || s.head.Lanes[lane-1] != id {
			field.firstLane = lane
		}
	}
}

func (s *searcher) queueRun(run *head.Run, boost float64, isUnboosted bool) {
	if run.Len() > 0 && !math.IsInf(boost, -1) {
		opened := s.cursors.allocate()
		*opened = cursor{run: run, isUnboosted: isUnboosted, boost: boost, index: uint32(s.cursors.usedCount - 1)}
		s.pushTask(task{cursor: opened}, run.Entry(0).Bound+boost)
	}
}

func (s *searcher) pushTask(added task, bound float64) {
	s.queue.push(queuedTask{bound: bound, index: uint32(len(s.tasks))})
	s.tasks = append(s.tasks, added)
}

// scanRun proposes the next entries of the first task, whose cursor reads a run of the head.
func (s *searcher) scanRun(scan *cursor) {
	run, start := scan.run, int(scan.nextRank)
	end := min(start+min(max(minScanLength, start/4), maxScanLength), run.Len())
	run.PrefetchEntries(end, end+minScanLength)
	matches := s.matches[:end-start]
	run.FindLevels(matches, start, s.sources.levels, s.laneMappings)
	matches = selectMatches(matches, scan.isUnboosted)
	s.proposeMatches(scan, matches)
	if run == &s.head.Base {
		s.headDepth = max(s.headDepth, end)
	}
	s.timer.spend((end - start) * headEntryNanoseconds)
	if scan.nextRank = uint32(end); end == run.Len() {
		s.queue.pop()
	} else if !s.hasLeftHead && s.hasWastedPostingsCost(end*headEntryNanoseconds/typicalSegmentCount) {
		s.queue.pop()
		s.leaveHead(nil)
	} else {
		s.queue.replaceFirst(queuedTask{bound: run.Entry(end).Bound + scan.boost, index: s.queue[0].index})
	}
}

// leaveHead queues the segments from firstRanks, and all of the memtables, unless it already has.
func (s *searcher) leaveHead(firstRanks []uint32) {
	if !s.hasLeftHead {
		s.hasLeftHead, s.memtableStart, s.scannedCount = true, 0, s.headDepth
		s.queueSegments(firstRanks)
	}
}

// selectMatches keeps the matches whose level is 0 if isUnboosted is set, or else the others.
//
//go:noinline
func selectMatches(matches []head.Match, isUnboosted bool) []head.Match {
	count, inversion := 0, toInt(isUnboosted)
	for _, match := range matches {
		matches[count] = match
		count += (int(match.Level())+math.MaxUint8)>>8 ^ inversion
	}
	return matches[:count]
}

// proposeMatches proposes those of matches that are not excluded.
func (s *searcher) proposeMatches(scan *cursor, matches []head.Match) {
	run, idKeys := scan.run, s.scratch.words[:len(matches)]
	for index, match := range matches {
		idKeys[index] = run.Entry(match.Index()).IDKey
	}
	matches = removeExcluded(&s.exclusions, matches, idKeys, s.checksShards)
	s.selectedCount += len(idKeys) - len(matches)
	s.proposed = slices.Grow(s.proposed, len(matches))[:len(s.proposed)+len(matches)]
	added := s.proposed[len(s.proposed)-len(matches):][:len(matches)]
	for index, match := range matches {
		added[index] = candidate{run.Entry(match.Index()).Bound + s.sources.boosts[match.Level()], uint32(match), scan.index}
	}
}

// readHeadCandidate adds the row of a candidate from the head to the batch. It returns nil if the
// entry is outdated.
func (s *searcher) readHeadCandidate(run *head.Run, match head.Match) *scoredRow {
	entry := run.Entry(match.Index())
	row, values := s.readRow(entry.Slot), run.Copy(entry)
	switch sequence := s.ranking.LoadSequence(entry.Slot); {
	case row == nil:
	case sequence == values.Sequence && row.Record == values.Record:
		row.values, row.level = values, match.Level()
		s.keepRow(row, s.sources.boosts[row.level], s.headPending)
	case sequence > values.Sequence:
		s.keepOutdatedRow(row, sequence)
		return nil
	default:
		s.keepRow(row, s.sources.maxBoost, allChecks)
	}
	return row
}
