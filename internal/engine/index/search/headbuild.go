package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/model/query"
)

// maxHeadTies is the number of entries with one bound before which a head ends, because it cannot end
// ties by id. It exceeds the number of untied ranks of a segment that share a bound.
const maxHeadTies = 320

// startHeadBuild builds the head of headEntry in the background, unless length is 0.
func (s *headReader) startHeadBuild(length int) {
	if length == 0 {
		return
	}
	store, order, entry := s.store, s.ranking, s.headEntry
	order.RunInBackground(func() {
		defer store.Epochs.Exit(store.Epochs.Enter())
		entry.FinishBuild(BuildHead(head.Source{Store: store, Ranking: order, View: order.View()}, &entry.Definition, length))
	})
}

// BuildHead copies about length of the best matches of the definition's filters.
func BuildHead(source head.Source, definition *head.Definition, length int) *head.Head {
	s := searcherPool.Get().(*searcher)
	defer searcherPool.Put(s)
	s.store, s.layout, s.ranking, s.view = source.Store, source.Store.Layout(), source.Ranking, source.View
	s.timer = timer{scope: &query.Scope{Yield: concurrency.Yield}}
	s.top = topHits{threshold: math.Inf(-1)}
	s.counters.reset(nil)
	s.resetTraversal()
	var filters []condition
	for _, filter := range definition.Filters {
		filters = append(filters, condition{field: &s.layout.Fields[filter.Field], operator: query.OperatorIn, keys: filter.Keys})
	}
	cursors, resumeRanks := make([]*cursor, len(s.view.Segments)), make([]uint32, len(s.view.Segments))
	for index, target := range s.view.Segments {
		if plan := s.newPlan(target, 0); !s.planFilters(plan, filters) {
			resumeRanks[index] = plan.rankCount
		} else {
			cursors[index], plan.isOpen = s.openCursor(&task{plan: plan}), true
			s.queueTask(task{plan: plan, cursor: cursors[index]}, plan.firstRank)
		}
	}
	for s.proposed.count() < length && s.hasTask() {
		s.runTask()
	}
	for index, scan := range cursors {
		if scan != nil {
			resumeRanks[index] = scan.nextRank
		}
	}
	sorted := s.sortProposed()
	origins := make([]head.Origin, len(sorted))
	if !definition.HasVectorField { // Cosines decide between equal bounds, and ids do not.
		origins = origins[:countBeforeTies(sorted)]
	}
	for index, candidate := range sorted {
		if segmentIndex := slices.Index(cursors, s.getCursor(candidate)); index < len(origins) {
			origins[index] = head.Origin{SegmentIndex: int32(segmentIndex), Rank: candidate.rank}
		} else {
			resumeRanks[segmentIndex] = min(resumeRanks[segmentIndex], candidate.rank)
		}
	}
	return head.Build(source, definition, origins, resumeRanks)
}

// countBeforeTies returns the number of sorted candidates before the first maxHeadTies with one bound.
func countBeforeTies(sorted []candidate) int {
	for start := 0; start+maxHeadTies < len(sorted); start++ {
		if sorted[start].bound == sorted[start+maxHeadTies].bound {
			return start
		}
	}
	return len(sorted)
}

// sortProposed returns the proposed candidates by descending bound.
func (s *traverser) sortProposed() []candidate {
	sorted := s.proposed.sortRoughly(s.proposed.boosted)
	for start, inserted := range sorted {
		next := start
		for ; next > 0 && sorted[next-1].bound < inserted.bound; next-- {
			sorted[next] = sorted[next-1]
		}
		sorted[next] = inserted
		s.timer.chargeTime((1 + start - next) * postingNanoseconds)
	}
	return sorted
}
