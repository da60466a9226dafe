// Package search executes a query plan on the entities and a ranking of one collection.
//
// Segments only propose candidates, in descending order of an upper bound of their scores.
// Every hit is scored, filtered and rendered from one consistent copy of its row. A search ends
// when no bound reaches the worst hit of a full result, and takes no lock.
package search

import (
	"sync"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
)

// searcher runs one search. Its slices are reused by later ones.
//
// It is the last of these layers. Each embeds the one before it, and so can reach only earlier ones.
// They are embedded by value, so that reaching a field of another layer costs no load.
//
//	searchState       The request and the best hits so far.
//	textMatcher       The words of a text search.
//	filterChecker     The filters and the exclusions.
//	sourceClassifier  The sources, their boosts and their groups.
//	rowEvaluator      The step from a candidate to a hit.
//	segmentPlanner    The posting lists that a search reads of each segment.
//	headReader        The cached best entries of a ranking.
//	traverser         The order in which candidates are proposed.
//	approximator      The end of a search by an estimate, or by its time limit.
//	searcher          The choice of a strategy, and the rendering.
type searcher struct {
	approximator

	hitFormat entity.HitFormat
}

var searcherPool = sync.Pool{New: func() any { return new(searcher) }}

// Run appends the result of plan to hits. order and heads belong to the plan's profile, or are nil to
// scan all entities. The caller is within an epoch of store, in which it obtained order.
func Run(store *entity.Store, order *ranking.Ranking, heads *head.Cache, plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	s := searcherPool.Get().(*searcher)
	defer searcherPool.Put(s)
	s.store, s.ranking, s.scope, s.limit = store, order, scope, raiseLimitForEstimates(plan, scope)
	for isFinal := false; !isFinal; {
		s.layout, s.plan = store.Layout(), plan
		if !s.hasPlanFields() {
			return query.ErrSchemaUnknown
		}
		if scope.Limit <= 0 || scope.Shards.IsEmpty() || !s.prepareSearch(s.limit) {
			return nil
		}
		isFinal = s.findHits(heads)
		hits.Candidates += s.candidateCount
		if s.timer.hasExpired {
			return query.ErrDeadlineExceeded
		}
	}
	if !plan.Caps.IsSet() {
		s.top.hits = s.top.hits[:min(len(s.top.hits), scope.Limit)]
	}
	hits.IsApproximate, hits.Tail = s.approximation.isApplied, s.approximation.tail
	return s.renderHits(hits)
}

// findHits sets top to the result. It returns false if the search must be repeated.
func (s *searcher) findHits(heads *head.Cache) (isFinal bool) {
	switch {
	case s.plan.HasIDs:
		s.searchIDs()
	case s.ranking != nil:
		s.searchRanking(heads)
		s.reportFilterCost()
		s.reportWordlessCost()
		if s.head != nil {
			s.reportHeadCosts()
		}
	default:
		s.searchAllSlots()
	}
	if !s.isComposed {
		return true
	}
	if s.plan.SumsBoosts && !s.searchOutliers() {
		return false
	}
	s.finishGroups()
	return !s.raiseLimitForOwnPage()
}

func (s *searcher) searchRanking(heads *head.Cache) {
	if s.isComposed {
		s.searchGroups(heads)
		return
	}
	s.openView(heads)
	if isComplete := s.searchSegments(); !isComplete {
		s.searchMemtables()
	}
}

// openView chooses the view and the head, and prefetches what the search reads of them first.
func (s *searcher) openView(heads *head.Cache) {
	s.view, s.signature, s.memtableStart = s.ranking.BeginSearch(), ranking.NewSignature(s.requiredTerms), 0
	s.findHead(heads)
	if s.head == nil {
		s.view.PrefetchSegments()
	}
	s.view.PrefetchEntries(s.memtableStart, &s.signature)
}

// prepareSearch resets the searcher for its plan, and reports whether anything can match.
func (s *searcher) prepareSearch(limit int) bool {
	s.resetRequest(limit)
	s.prepareExclusions()
	s.prepareText()
	s.wordlessState = wordlessState{}
	s.resetRequiredTerms()
	s.resetResult()
	s.resetApproximation()
	s.resetEvaluation()
	return s.prepareClassification() && s.prepareFilters()
}
