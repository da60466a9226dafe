package search

import (
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// A search reports its filters once it has taken minListedNanoseconds, and they have rejected minListedRejections rows.
	minListedNanoseconds = 50_000
	minListedRejections  = minCounterRejections
	maxListedKeyBytes    = 4096
)

// listedFilter is the part of a search that uses a ranking.ListedFilter.
type listedFilter struct {
	plan                  query.Plan // Has only the filters that can be listed.
	key                   []byte     // Its encoding, or empty if there is none.
	found                 *ranking.ListedFilter
	residualRejectedCount int
}

// findListedFilter resets listed for the search's filters.
func (s *filterChecker) findListedFilter() {
	l := &s.listed
	l.plan.Filters, l.key, l.found, l.residualRejectedCount = l.plan.Filters[:0], l.key[:0], nil, 0
	if s.ranking == nil || (s.counters.selector.IsEmpty() && len(s.residualFilters) == 0) {
		return
	}
	for index := range s.plan.Filters {
		if s.canList(s.plan.Filters[index : index+1]) {
			l.plan.Filters = append(l.plan.Filters, s.plan.Filters[index])
		}
	}
	if len(l.plan.Filters) > 0 {
		l.key = l.plan.AppendTo(l.key)
		l.found = s.ranking.FindListedFilter(l.key)
	}
}

// canList reports whether the only element of filter has no posting lists, and passes the same entities in every search until they are written.
func (s *filterChecker) canList(filter []query.Condition) bool {
	isVolatile := func(c *query.Condition) bool {
		field := &s.layout.Fields[c.Field]
		isWatchable := field.HalfLife == 0 && c.Operator == query.OperatorRange
		return c.FromViewer || (field.Type == schema.TypeCounter && !isWatchable)
	}
	switch filter[0].Operator {
	case query.OperatorExists, query.OperatorNotExists, query.OperatorAny:
		return !query.ContainsCondition(filter, isVolatile)
	case query.OperatorRange:
		return s.layout.Fields[filter[0].Field].Type == schema.TypeCounter && !isVolatile(&filter[0])
	default:
		return false
	}
}

// planListedFilter adds the clause of the segment's list, if it has one, and reports whether anything can still match.
func (s *segmentPlanner) planListedFilter(plan *segmentPlan) bool {
	if s.listed.found == nil {
		return true
	}
	list, isFound := s.listed.found.FindList(plan.segment)
	if !isFound || list.Count == 0 {
		return !isFound
	}
	listed := s.newClause(false)
	listed.lists = append(listed.lists, list)
	return plan.addClause(listed)
}

// hasSelectiveLists reports whether the lists leave so few ranks that they are faster than a head, which knows none of them.
func (s *filterChecker) hasSelectiveLists() bool {
	const maxShareDivisor = 16
	if s.listed.found == nil {
		return false
	}
	listedCount, rankCount := 0, 0
	for _, target := range s.view.Segments {
		if list, isFound := s.listed.found.FindList(target); isFound && target.RankOffset == 0 {
			listedCount, rankCount = listedCount+int(list.Count), rankCount+target.Len()
		}
	}
	return maxShareDivisor*listedCount < rankCount
}

// reportFilterCost follows a search of the ranking.
func (s *filterChecker) reportFilterCost() {
	l := &s.listed
	isCostly := s.timer.total >= minListedNanoseconds && s.counters.rejectedCount+l.residualRejectedCount >= minListedRejections
	switch {
	case !isCostly || len(l.key) == 0 || len(l.key) > maxListedKeyBytes:
	case l.found == nil:
		s.ranking.AddListedFilter(l.key, s.listCounterRanges(l.plan.Filters))
	default:
		store := s.store
		s.ranking.AddFilterCost(l.found, s.timer.total, func(key string) ranking.SlotFilter { return newSlotFilter(store, key) })
	}
}

func (s *filterChecker) listCounterRanges(filters []query.Condition) (ranges []ranking.CounterRange) {
	query.ContainsCondition(filters, func(c *query.Condition) bool {
		if field := &s.layout.Fields[c.Field]; field.Type == schema.TypeCounter {
			ranges = append(ranges, ranking.CounterRange{Position: field.Position, Minimum: int64(c.Minimum ^ 1<<63), Maximum: int64(c.Maximum ^ 1<<63)})
		}
		return false
	})
	return ranges
}

// newSlotFilter returns the test of the filters that key encodes. It is that of a search by id.
func newSlotFilter(store *entity.Store, key string) ranking.SlotFilter {
	s := new(searcher)
	s.searchState = searchState{store: store, layout: store.Layout(), plan: new(query.Plan), scope: &query.Scope{Shards: shard.FullSet(store.ShardCount)}}
	if err := s.plan.Decode([]byte(key)); err != nil {
		panic(fmt.Sprintf("the key %x of a listed filter is no plan: %v", key, err))
	}
	s.prepareSearch(1) // A search has found that the filters can match.
	return func(slots []entity.Slot, passes []bool) {
		for _, slot := range slots {
			s.layout.PrefetchRow(slot)
		}
		if len(s.residualFilters) > 0 {
			for _, slot := range slots {
				store.PrefetchRecordOf(s.layout, slot)
			}
		}
		for index, slot := range slots {
			row := s.readMatchingRow(slot)
			passes[index] = row != nil && !slices.ContainsFunc(s.residualFilters, func(filter residualFilter) bool {
				return !s.passesResidualFilter(filter, row.Words, store.Record(row.Record))
			})
		}
	}
}
