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

// findHead returns the view's head for the search's filters, or nil. A head applies the filters that
// list a few terms. The search must have no other condition that can reject most of its entries.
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
			switch filter := &filters[index]; {
			case filter.operator == query.OperatorNotIn:
			case filter.operator != query.OperatorIn || !filter.field.HasTerms() || filter.keys.Len() > maxHeadFilterKeys:
				return nil
			default:
				s.headKey = append(s.headKey, uint64(filter.keys.Len())<<32|uint64(filter.field.ID))
				for position := range filter.keys.Len() {
					s.headKey = append(s.headKey, filter.keys.At(position))
				}
			}
		}
	}
	return s.view.FindHead(s.headKey, s.buildHead)
}

// queueHead queues a cursor over the head, and a task that queues the rest of the segments.
func (s *searcher) queueHead() {
	s.head.Prefetch(8 * s.top.limit)
	plan := s.newPlan(&s.head.Segment, 0)
	plan.isOpen, plan.usesColumns, plan.isHead = true, true, true
	if slices.ContainsFunc(s.recordFilters, isNegated) {
		plan.pending = checkFilters
	}
	s.queueTask(task{plan: plan, boost: s.sources.maxBoost}, 0)
	s.queue.push(queuedTask{bound: s.head.ResumeBound + s.sources.maxBoost, index: uint32(len(s.tasks))})
	s.tasks = append(s.tasks, task{})
}

func isNegated(filter condition) bool { return filter.operator == query.OperatorNotIn }

// buildHead reads the best matches of the filters from all segments that have the columns of the sources.
// It returns nil if a head would not help.
func (s *searcher) buildHead() *ranking.Head {
	s.resetTraversal()
	head := &ranking.Head{Key: slices.Clone(s.headKey), ResumeRanks: make([]uint32, len(s.view.Segments)), ResumeBound: math.Inf(-1)}
	filters := slices.DeleteFunc(slices.Concat(s.recordFilters, s.rowFilters), isNegated)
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
