// Package search executes a query plan on the entities and a ranking of one collection.
//
// Posting lists only propose candidates, in descending order of an upper bound of their scores.
// Every hit is scored, filtered and rendered from one consistent copy of its row. A search ends
// when no bound reaches the worst hit of a full result, and takes no lock.
package search

import (
	"math"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/ranking"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/text"
)

// maxScannedEntities is the size of the largest collection that is scanned if its profile is not indexed.
const maxScannedEntities = 200_000

// searcher holds the state of one search. Its slices are reused by later ones.
type searcher struct {
	store   *entity.Store
	layout  *entity.Layout
	ranking *ranking.Ranking
	view    *ranking.View
	scorer  ranking.Scorer
	plan    *query.Plan
	scope   *query.Scope
	timer   timer

	// sources holds the sources with a field that can raise a score, by descending boost.
	sources []condition
	// fallbackBoost is the boost of an entity that matches none of sources; -Inf if it is no candidate.
	fallbackBoost, maxBoost   float64
	rowFilters, recordFilters []condition
	text                      text.Query

	top            topHits
	visited        slotSet
	row            entity.Row
	analyzer       text.Analyzer
	buffer         []byte
	slots          []entity.Slot
	candidateCount int
	traversal
}

var searcherPool = sync.Pool{New: func() any { return new(searcher) }}

// Run appends the result of plan to hits. order is the ranking of the plan's profile, or nil if that
// is not indexed. The caller is within an epoch of store, in which it obtained order.
func Run(store *entity.Store, order *ranking.Ranking, plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	s := searcherPool.Get().(*searcher)
	defer searcherPool.Put(s)
	s.store, s.layout, s.ranking, s.plan, s.scope = store, store.Layout(), order, plan, scope
	if !s.hasPlanFields() {
		return query.ErrSchemaUnknown
	}
	if scope.Limit <= 0 || scope.Shards.IsEmpty() || !s.prepare() {
		return nil
	}
	switch {
	case plan.HasIDs:
		s.searchIDs()
	case order != nil:
		s.view = order.View()
		s.searchSegments()
		s.searchMemtables()
	case store.Len() <= maxScannedEntities:
		s.searchAllSlots()
	default:
		return query.ErrProfileNotReady
	}
	hits.Candidates += s.candidateCount
	if s.timer.hasExpired {
		return query.ErrDeadlineExceeded
	}
	s.renderHits(hits)
	return nil
}

// hasPlanFields reports whether every field that the plan names exists and has a suitable type.
func (s *searcher) hasPlanFields() bool {
	fields, profile := s.layout.Fields, &s.plan.Profile
	isFixedWidth := func(id schema.FieldID) bool { return int(id) < len(fields) && fields[id].IsFixedWidth() }
	isValid := func(condition *query.Condition) bool {
		return condition.Operator == query.OperatorAll || isFixedWidth(condition.Field) ||
			(int(condition.Field) < len(fields) && fields[condition.Field].HasTerms() && condition.Operator != query.OperatorRange)
	}
	hasFields := profile.HalfLife <= 0 || isFixedWidth(profile.TimeField)
	for _, weight := range profile.Weights {
		hasFields = hasFields && isFixedWidth(weight.Field)
	}
	for index := range s.plan.Sources {
		hasFields = hasFields && isValid(&s.plan.Sources[index].Condition)
	}
	for index := range s.plan.Filters {
		hasFields = hasFields && isValid(&s.plan.Filters[index])
	}
	return hasFields && (len(s.plan.Fields) == 0 || int(slices.Max(s.plan.Fields)) < len(fields))
}

// prepare resets the searcher for its plan, and reports whether anything can match.
func (s *searcher) prepare() bool {
	s.scorer = ranking.Scorer{Profile: &s.plan.Profile, Fields: s.layout.Fields}
	s.timer = timer{scope: s.scope}
	s.layout.ResizeRow(&s.row)
	s.analyzer.ParseQuery(&s.text, s.plan.Text)
	s.visited.reset(s.scope.Limit)
	threshold := math.Inf(-1)
	if s.scope.HasMinScore {
		threshold = s.scope.MinScore
	}
	s.top.reset(s.store, s.scope.Limit, s.layout.WordCount, threshold)
	s.slots, s.candidateCount = s.slots[:0], 0
	return s.prepareSources() && s.prepareFilters()
}

func (s *searcher) searchIDs() {
	for ids := range slices.Chunk(s.plan.IDs, entity.MaxPrefetchedIDs) {
		s.slots = s.store.PrefetchIDs(s.slots, ids)[:0]
		for _, id := range ids {
			handle := s.store.Lock(id)
			handle.Unlock()
			if handle.Exists {
				s.slots = append(s.slots, handle.Slot)
			}
		}
		if s.evaluateSlots(); s.timer.spend(len(ids) * candidateNanoseconds) {
			return
		}
	}
}

func (s *searcher) searchAllSlots() {
	for slot := entity.Slot(0); slot < s.store.SlotCount() && !s.timer.hasExpired; slot++ {
		s.addSlot(slot)
	}
	s.evaluateSlots()
}

// searchMemtables runs after searchSegments, which relies on it for the entities whose entries
// became outdated while it ran.
func (s *searcher) searchMemtables() {
	var required ranking.Signature
	for _, term := range s.text.Terms {
		required.Add(entity.TermKey(entity.TextField, term))
	}
	for index := range s.recordFilters {
		if filter := &s.recordFilters[index]; filter.operator == query.OperatorIn && filter.keys.Len() == 1 {
			required.Add(entity.TermKey(filter.field.ID, filter.keys.At(0)))
		}
	}
	for _, memtable := range s.view.Memtables {
		entries := memtable.Entries()
		for index := len(entries) - 1; index >= 0; index-- {
			if entry := &entries[index]; entry.Bound+s.maxBoost >= s.top.threshold && entry.Signature.MayContain(required) {
				s.addSlot(entry.Slot)
			}
		}
	}
	s.evaluateSlots()
}
