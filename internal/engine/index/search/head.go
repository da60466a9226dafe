package search

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// maxHeadFilterKeys is the length of the longest list of a filter that a head applies.
	maxHeadFilterKeys = head.MaxFilterKeys
	// overflowNanoseconds is the cost of the cache misses with which a search goes on to the segments.
	overflowNanoseconds = 30_000
	// composedCostFactor corrects the estimated costs for a composed plan, whose sources the segments match row by row.
	composedCostFactor = 4
	// maxSummedGrowthEntries is the length from which summed boosts do not grow a head, because a sumScan of the segments is faster.
	maxSummedGrowthEntries = 6000
	// vectorHeadSampleInterval searches without a head with vectors cost about as much as its build. They count whether or not they
	// find one: under many writes, a head that is built in the background is outdated before it is finished.
	vectorHeadSampleInterval = 4
)

// Most searches of a ranking end within its best entries, but would have to plan every segment to find them. headReader
// proposes those from a head, which is a cached copy of them in one order, and goes on to the segments only if that is too short.
type headReader struct {
	segmentPlanner

	head                *head.Head // Nil if the search reads the segments from their first ranks.
	headEntry           *head.CacheEntry
	headPending         checks
	hasLeftHead         bool // The search has gone on to the segments.
	headNanoseconds     int  // The estimated work until then.
	checksShards        bool // The head has entries of shards outside the scope.
	baseScan, deltaScan runScan
	// The term keys of the sources and their levels, by descending level.
	sourceTerms   []uint64
	sourceLevels  []uint16
	termPositions []uint32
	listReads     []listRead
	matches       []headMatch
	summedBounds  summedBounds
	memtableStart ranking.Sequence // The first memtable entry that the head does not cover.
}

func (s *headReader) getHeadSource() head.Source {
	return head.Source{Store: s.store, Ranking: s.ranking, View: s.view}
}

// findHead sets head to the head for the search's filters and fields, or to nil.
func (s *headReader) findHead(cache *head.Cache) {
	s.head, s.hasLeftHead = nil, false
	prefersSegments := s.hasText() || s.hasSelectiveLists()
	if prefersSegments || len(s.view.Segments) == 0 {
		return
	}
	if s.hasTooManySourcesForHead() || !s.defineHead() {
		return
	}
	s.headEntry = cache.FindEntry(&s.headDefinition)
	if s.headEntry == nil {
		return
	}
	if s.headDefinition.HasVectorField && rand.IntN(vectorHeadSampleInterval) == 0 {
		s.headEntry.MarkPopular()
	}
	if found := s.headEntry.LoadHead(s.getHeadSource()); found == nil {
		s.startHeadBuild(s.headEntry.RecordMiss(s.view))
	} else if s.acceptsMostRows(found.SampleRows) {
		s.head, s.memtableStart = found, found.EndSequence
		found.Base.Prefetch()
		found.Delta.Prefetch()
	}
}

func (s *headReader) hasTooManySourcesForHead() bool {
	exceedsMask := s.isComposed && len(s.plan.Sources) > maxMaskedSources
	return exceedsMask || len(s.sources.conditions) > maxHeadLevel || s.sources.keyCount > maxEnumeratedKeys
}

// defineHead sets headDefinition, and reports whether a head suits the search.
func (s *headReader) defineHead() bool {
	definition := &s.headDefinition
	*definition = head.Definition{Filters: definition.Filters[:0], SourceFields: definition.SourceFields[:0], OutputFields: s.plan.Fields}
	definition.ValueField, definition.HasValueField = s.plan.Caps.ValueField, s.plan.Caps.ValueHits > 0
	if fields := s.plan.Projection.ValueFields; len(fields) > 0 {
		definition.ValueField, definition.HasValueField = fields[0], true
	}
	s.defineHeadVectors()
	for index := range s.sources.fields {
		if !s.sources.fields[index].HasTerms() {
			return false
		}
		definition.SourceFields = append(definition.SourceFields, s.sources.fields[index].ID)
	}
	slices.Sort(definition.SourceFields)
	if s.headPending = 0; len(s.residualFilters) > 0 {
		s.headPending = checkFilters
	}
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

// acceptsMostRows reports whether at least half of rows pass the filters on numbers and timestamps, and some pass each
// filter on a counter. Otherwise the range buckets of the segments, or the bitmaps of the counters, are faster than a head.
func (s *headReader) acceptsMostRows(rows [][]uint64) bool {
	rejectedCount := 0
	for index := range s.rowFilters {
		filter, count := &s.rowFilters[index], 0
		for _, words := range rows {
			count += toInt(filter.field.Position >= len(words) || !filter.matchesWords(words))
		}
		if filter.field.Type != schema.TypeCounter || count == len(rows) {
			rejectedCount += count
		}
	}
	return 2*rejectedCount <= len(rows)
}

// queueHead queues a cursor over each run of the head, and a task that queues the rest of the segments.
func (s *headReader) queueHead() {
	if !s.isComposed { // Its groups share the scans.
		s.openScans()
	}
	s.checksShards = !s.head.Shards.Subtract(s.scope.Shards).IsEmpty()
	s.queueRun(&s.baseScan)
	s.queueRun(&s.deltaScan)
	if !math.IsInf(s.head.ResumeBound, -1) {
		s.pushTask(task{}, s.head.ResumeBound)
	}
}

func (s *headReader) openScans() {
	s.listSourceTerms()
	s.baseScan.reset(&s.head.Base, len(s.sources.conditions))
	s.deltaScan.reset(&s.head.Delta, len(s.sources.conditions))
}

func (s *headReader) queueRun(scan *runScan) {
	scan.depth = 0
	if run := scan.run; len(run.Entries) > 0 {
		opened := s.cursors.allocate()
		*opened = cursor{run: run, scan: scan, index: uint32(s.cursors.usedCount - 1)}
		s.pushTask(task{cursor: opened}, run.Bound(0))
	}
}

func (s *headReader) pushTask(added task, baseBound float64) {
	s.queue.push(queuedTask{bound: baseBound + s.sources.maxBoost, index: uint32(len(s.tasks))})
	s.tasks = append(s.tasks, added)
}

// leaveHead goes on to the rest of the segments, and to all of the memtables.
func (s *headReader) leaveHead() {
	s.hasLeftHead, s.headNanoseconds = true, s.timer.total
	s.memtableStart, s.scannedCount = 0, s.baseScan.topDepth
	if s.isComposed {
		s.skipper.terms = s.top.appendFullValueTerms(s.skipper.terms[:0], s.head.ResumeBound+s.sources.maxBoost)
	}
	s.queueSegments(s.head.ResumeRanks)
}

// reportHeadCosts tells the head's cache entry whether its length suited the search.
func (s *headReader) reportHeadCosts() {
	if s.reportsCosts {
		s.headEntry.MarkPopular()
	}
	factor := 1
	if s.isComposed {
		factor = composedCostFactor
	}
	if s.headDefinition.HasVectorField { // Each entry of its second half would have been a row.
		s.headEntry.AddSavedCost(max(s.baseScan.topDepth-len(s.head.Base.Entries)/2, 0) * candidateNanoseconds)
	}
	switch {
	case s.hasLeftHead:
		s.headEntry.AddSavedCost(factor * s.headNanoseconds)
		if !s.plan.SumsBoosts || s.headDefinition.HasVectorField || len(s.head.Base.Entries) < maxSummedGrowthEntries {
			s.startHeadBuild(s.headEntry.AddOverflowCost(s.head, overflowNanoseconds+factor*(s.timer.total-s.headNanoseconds)))
		}
	case 2*s.baseScan.topDepth > len(s.head.Base.Entries):
		s.headEntry.AddSavedCost(2*overflowNanoseconds + factor*s.timer.total)
	}
}
