package search

import (
	"bytes"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// searchState is what every layer of a searcher needs: the request, and the result whose worst hit ends the search.
type searchState struct {
	store   *entity.Store
	layout  *entity.Layout
	ranking *ranking.Ranking
	view    *ranking.View
	scorer  ranking.Scorer
	plan    *query.Plan
	scope   *query.Scope
	limit   int // Scope.Limit, unless an earlier attempt had too few candidates.
	timer   timer

	maxBonus   float64
	similarity similarity
	top        topHits
	keys       []uint64 // Scratch memory.
}

func (s *searchState) resetRequest(limit int) {
	s.limit = limit
	if s.ranking != nil {
		s.scorer = s.ranking.Scorer
	} else {
		s.scorer = ranking.NewScorer(&s.plan.Profile, s.layout.Fields)
	}
	s.timer = timer{scope: s.scope}
}

func (s *searchState) resetResult() {
	minScore := math.Inf(-1)
	if s.scope.HasMinScore {
		minScore = s.scope.MinScore
	}
	s.maxBonus = s.scope.ComputeMaxBonus(s.plan)
	s.similarity.reset(s.plan, s.scope, s.layout)
	s.top.reset(s.store, s.limit, minScore, s.maxBonus)
}

// hasPlanFields reports whether every field that the plan names exists and has a suitable type.
func (s *searchState) hasPlanFields() bool {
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

// isInPage reports whether a row with score belongs to no earlier page.
func (s *searchState) isInPage(score float64, row *scoredRow) bool {
	return s.plan.PageAfter == nil || s.isAfterCursor(score, row.Record)
}

func (s *searchState) isAfterCursor(score float64, record entity.Reference) bool {
	cursor := s.plan.PageAfter
	return score < cursor.Score || (score == cursor.Score && bytes.Compare(s.store.Record(record).ID(), cursor.ID) > 0)
}

// estimateMissingCount returns the number of candidates that probably completes the result.
// A few too many cost less than a further batch, whose cache misses would overlap with nothing.
func (s *searchState) estimateMissingCount() int {
	missingCount := s.top.limit - len(s.top.hits)
	return max(missingCount+missingCount/8+2, minBatchLength)
}
