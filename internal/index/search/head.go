package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/ranking"
	"github.com/feeddb/feeddb/internal/query"
)

const (
	// headLength is the number of entries from which a head stops growing.
	headLength = 1024
	// maxHeadFilterKeys is the length of the longest list of a filter that a head applies.
	maxHeadFilterKeys = 4
	// maxHeadTies is the number of tied entries at which a head is useless, because it cannot end ties by id.
	maxHeadTies = 256
)

// findHead returns the view's head for the search's filters, or nil.
func (s *searcher) findHead() *ranking.Head {
	if len(s.text.Terms) > 0 || len(s.sources.fields) == 0 {
		return nil
	}
	s.headKey = s.headKey[:0]
	for index := range s.sources.fields {
		s.headKey = append(s.headKey, uint64(s.sources.fields[index].ID))
	}
	slices.Sort(s.headKey)
	for _, filters := range [...][]condition{s.recordFilters, s.rowFilters} {
		for index := range filters {
			if filter := &filters[index]; filter.isAppliedByHead() {
				s.headKey = append(s.headKey, uint64(filter.keys.Len())<<32|uint64(filter.field.ID))
				for position := range filter.keys.Len() {
					s.headKey = append(s.headKey, filter.keys.At(position))
				}
			} else if filter.operator == query.OperatorIn && !filter.field.IsFixedWidth() {
				return nil
			}
		}
	}
	if head := s.view.FindHead(s.headKey, s.buildHead); head != nil && s.acceptsMostRows(head.SampleRows) {
		return head
	}
	return nil
}

func (c *condition) isAppliedByHead() bool {
	return c.operator == query.OperatorIn && c.field.HasTerms() && c.keys.Len() <= maxHeadFilterKeys
}

// acceptsMostRows reports whether at least half of rows pass the filters on fixed-width fields.
// Otherwise the range buckets of the segments are faster than a head.
func (s *searcher) acceptsMostRows(rows [][]uint64) bool {
	rejectedCount := 0
	for index := range s.rowFilters {
		filter := &s.rowFilters[index]
		for _, words := range rows {
			rejectedCount += toInt(filter.field.Position >= len(words) || !filter.matchesWords(words))
		}
	}
	return 2*rejectedCount <= len(rows)
}

// queueHead queues a cursor over the head, and a task that queues the rest of the segments.
func (s *searcher) queueHead() {
	s.head.Prefetch(8 * s.top.limit)
	plan := s.newPlan(&s.head.Segment, 0)
	plan.isOpen, plan.usesColumns, plan.isHead = true, true, true
	if slices.ContainsFunc(s.recordFilters, isLeftByHead) {
		plan.pending = checkFilters
	}
	s.queueTask(task{plan: plan, boost: s.sources.maxBoost}, 0)
	s.queue.push(queuedTask{bound: s.head.ResumeBound + s.sources.maxBoost, index: uint32(len(s.tasks))})
	s.tasks = append(s.tasks, task{})
}

func isLeftByHead(filter condition) bool { return !filter.isAppliedByHead() }

// buildHead reads the best matches of the filters from all segments that have the columns of the sources.
// It returns nil if a head would not help.
func (s *searcher) buildHead() *ranking.Head {
	s.resetTraversal()
	head := &ranking.Head{Key: slices.Clone(s.headKey), ResumeRanks: make([]uint32, len(s.view.Segments)), ResumeBound: math.Inf(-1)}
	filters := slices.DeleteFunc(slices.Concat(s.recordFilters, s.rowFilters), isLeftByHead)
	cursors := make([]*cursor, len(s.view.Segments))
	for index, source := range s.view.Segments {
		switch plan := s.newPlan(source, 0); {
		case !s.planFilters(plan, filters):
			head.ResumeRanks[index] = plan.rankCount
		case plan.pending == 0 && s.sources.hasColumns(&source.Columns):
			cursors[index], plan.isOpen = s.openCursor(&task{plan: plan}), true
			s.queueTask(task{plan: plan, cursor: cursors[index]}, plan.firstRank)
		}
	}
	for len(s.proposed) < headLength && s.hasTask() {
		s.runTask()
	}
	for index, source := range s.view.Segments {
		if cursors[index] != nil {
			head.ResumeRanks[index] = cursors[index].nextRank
		}
		if rank := head.ResumeRanks[index]; int(rank) < source.Len() {
			head.ResumeBound = max(head.ResumeBound, source.Bound(rank))
		}
	}
	entries := s.listHeadEntries()
	if entries == nil {
		return nil
	}
	var fields []*entity.Field
	for index := range s.sources.fields {
		fields = append(fields, s.sources.fields[index].Field)
	}
	s.ranking.FillHead(head, s.view, entries, fields)
	for rank := 0; rank < min(head.Len(), headLength/2); rank += headLength / 32 {
		if row := s.readRow(head.Slot(uint32(rank))); row != nil {
			head.SampleRows = append(head.SampleRows, slices.Clone(row.Words))
		}
	}
	return head
}

// listHeadEntries returns the proposed candidates by descending bound, or nil if many are tied.
func (s *searcher) listHeadEntries() []ranking.HeadEntry {
	sorted := s.sortRoughly(s.proposed)
	for next, inserted := range sorted {
		for ; next > 0 && sorted[next-1].bound < inserted.bound; next-- {
			sorted[next] = sorted[next-1]
		}
		sorted[next] = inserted
	}
	entries := make([]ranking.HeadEntry, len(sorted))
	for index, candidate := range sorted {
		if index >= maxHeadTies && sorted[index-maxHeadTies].bound == candidate.bound {
			return nil
		}
		entries[index] = ranking.HeadEntry{Source: s.getCursor(candidate).segment, Rank: candidate.rank}
	}
	return entries
}
