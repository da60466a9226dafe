// Package search executes a query plan on the entities and a ranking of one collection.
//
// Segments only propose candidates, in descending order of an upper bound of their scores.
// Every hit is scored, filtered and rendered from one consistent copy of its row. A search ends
// when no bound reaches the worst hit of a full result, and takes no lock.
package search

import (
	"math"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// searcher holds the state of one search. Its slices are reused by later ones.
type searcher struct {
	store   *entity.Store
	layout  *entity.Layout
	ranking *ranking.Ranking
	view    *ranking.View
	scorer  ranking.Scorer
	plan    *query.Plan
	scope   *query.Scope
	limit   int // Scope.Limit, unless an earlier attempt had too few candidates.
	timer   timer

	rowFilters, recordFilters []condition
	residualFilters           []residualFilter
	counters                  counterFilters // Of rowFilters.
	listed                    listedFilter
	exclusions                exclusionSet
	text                      text.Query
	words                     wordMatcher
	requiredTerms             []uint64          // Dictionary keys that every match has.
	signature                 ranking.Signature // Of requiredTerms.
	memtableStart             ranking.Sequence  // The first memtable entry that the head does not cover.
	entryIndexes              []uint16
	usedRecordBytes           int // An estimate of the prefix of a record that the search reads.

	maxBonus       float64
	similarity     similarity
	approximation  approximation
	files          fileSearch
	top            topHits
	accepted       slotSet
	candidateCount int
	rejectedCount  int // Of the candidates, by rowFilters.
	analyzer       text.Analyzer
	unmatched      text.Query // The part of text that the values read so far of one record lack.
	buffer         []byte
	keys           []uint64
	hitFormat      entity.HitFormat

	slots []entity.Slot // Of the batch that is being evaluated.
	rowBatch

	sources sourceSet
	wordlessState
	headState
	traversal
	composition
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

// hasPlanFields reports whether every field that the plan names exists and has a suitable type.
func (s *searcher) hasPlanFields() bool {
	fields, profile := s.layout.Fields, &s.plan.Profile
	isFixedWidth := func(id schema.FieldID) bool { return int(id) < len(fields) && fields[id].IsFixedWidth() }
	hasType := func(id schema.FieldID, expected schema.Type) bool {
		return int(id) < len(fields) && fields[id].Type == expected
	}
	isValid := func(condition *query.Condition) bool {
		switch condition.Operator {
		case query.OperatorText:
			return hasType(condition.Field, schema.TypeText)
		case query.OperatorExists, query.OperatorNotExists:
			return int(condition.Field) < len(fields) && !fields[condition.Field].Type.HasSetRecord()
		}
		hasTerms := int(condition.Field) < len(fields) && fields[condition.Field].HasTerms()
		testsTerms := hasTerms && condition.Operator != query.OperatorRange
		return condition.Operator == query.OperatorAll || isFixedWidth(condition.Field) ||
			testsTerms
	}
	hasFields := profile.HalfLife <= 0 || isFixedWidth(profile.TimeField)
	for _, weight := range profile.Weights {
		hasFields = hasFields && isFixedWidth(weight.Field)
	}
	for _, weight := range profile.DivisorWeights {
		hasFields = hasFields && isFixedWidth(weight.Field)
	}
	for index := range s.plan.Sources {
		hasFields = hasFields && isValid(&s.plan.Sources[index].Condition)
	}
	hasFields = hasFields && !query.ContainsCondition(s.plan.Filters, func(filter *query.Condition) bool { return !isValid(filter) })
	hasFields = hasFields && (s.plan.Caps.ValueHits == 0 || hasType(s.plan.Caps.ValueField, schema.TypeKeyword))
	for _, id := range s.plan.TextMatch.FuzzyFields {
		hasFields = hasFields && hasType(id, schema.TypeText)
	}
	for _, id := range s.plan.Projection.ValueFields {
		hasFields = hasFields && hasType(id, schema.TypeKeyword)
	}
	if similarity := &s.plan.Similarity; similarity.IsSet() {
		hasFields = hasFields && hasType(similarity.Field, schema.TypeVector) && fields[similarity.Field].Dimensions == similarity.Dimensions
	}
	return hasFields && (len(s.plan.Fields) == 0 || int(slices.Max(s.plan.Fields)) < len(fields))
}

// prepareSearch resets the searcher for its plan, and reports whether anything can match.
func (s *searcher) prepareSearch(limit int) bool {
	s.limit = limit
	if s.ranking != nil {
		s.scorer = s.ranking.Scorer
	} else {
		s.scorer = ranking.NewScorer(&s.plan.Profile, s.layout.Fields)
	}
	s.timer = timer{scope: s.scope}
	s.prepareExclusions()
	s.prepareText()
	s.wordlessState = wordlessState{}
	s.requiredTerms, s.usedRecordBytes = s.requiredTerms[:0], s.estimateUsedRecordBytes()
	for _, term := range s.text.Terms {
		s.requiredTerms = append(s.requiredTerms, entity.TermKey(entity.TextField, term))
	}
	s.accepted.reset(s.limit)
	minScore := math.Inf(-1)
	if s.scope.HasMinScore {
		minScore = s.scope.MinScore
	}
	s.maxBonus = s.scope.ComputeMaxBonus(s.plan)
	s.similarity.reset(s.plan, s.scope, s.layout)
	s.resetApproximation()
	s.top.reset(s.store, s.limit, minScore, s.maxBonus)
	s.resetRows(s.layout, &s.scorer)
	s.slots, s.candidateCount, s.rejectedCount = s.slots[:0], 0, 0
	s.isComposed = s.plan.IsComposed() && !s.plan.Counting.IsSet() // A count has no scores to compose.
	if s.isComposed {
		return s.prepareGroups() && s.prepareFilters()
	}
	return s.prepareSources() && s.prepareFilters()
}

// estimateUsedRecordBytes relies on records starting with the id and the keywords.
func (s *searcher) estimateUsedRecordBytes() int {
	if s.plan.Similarity.IsSet() {
		return entity.TypicalRecordBytes + s.plan.Similarity.Dimensions
	}
	isLong := func(id schema.FieldID) bool {
		return s.layout.Fields[id].Type == schema.TypeText || s.layout.Fields[id].Type == schema.TypeJSON
	}
	if s.text.NeedsVerification() || s.words.isActive() || slices.ContainsFunc(s.plan.Fields, isLong) {
		return entity.TypicalRecordBytes
	}
	return 32
}
