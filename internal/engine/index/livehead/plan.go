package livehead

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// maxExcludedKeys leaves to the general search the viewers for whom a merge would probably give up.
const maxExcludedKeys = maxPostingCount

// shape is a plan in the terms of a head. It reuses its memory.
type shape struct {
	definition head.Definition
	// sources holds those with a field and a boost above catchAllBoost, by ascending boost.
	sources                 []source
	catchAllBoost, maxBoost float64 // -Inf if no such source exists.
	rangeFilters            []*query.Condition
	excludedLists           []query.KeyList // None is empty.
}

type source struct {
	field schema.FieldID
	boost float64
	keys  query.KeyList
}

// isPlainPage reports whether the result is the best matches of the sources and filters, each with its highest boost.
func isPlainPage(plan *query.Plan, scope *query.Scope) bool {
	hasOtherCandidates := len(plan.Text) > 0 || plan.HasIDs
	hasOtherHits := plan.Projection.IsSet || plan.IsComposed()
	hasOtherScope := scope.HasMinScore || scope.ReserveBytes != nil
	return !(hasOtherCandidates || hasOtherHits || hasOtherScope)
}

// readPlan reports whether a head can run the plan.
func (s *shape) readPlan(plan *query.Plan, scope *query.Scope, fields []entity.Field) bool {
	s.definition = head.Definition{Filters: s.definition.Filters[:0], SourceFields: s.definition.SourceFields[:0], OutputFields: plan.Fields}
	hasOutputFields := len(plan.Fields) == 0 || int(slices.Max(plan.Fields)) < len(fields)
	isSupported := hasOutputFields && s.readFilters(plan, fields)
	return isSupported && s.readSources(plan, scope, fields) && s.readExclusions(plan, scope)
}

func listsTerms(condition *query.Condition, fields []entity.Field) bool {
	return condition.Operator == query.OperatorIn && int(condition.Field) < len(fields) && fields[condition.Field].HasTerms()
}

func isRange(condition *query.Condition, fields []entity.Field) bool {
	return condition.Operator == query.OperatorRange && int(condition.Field) < len(fields) && fields[condition.Field].IsFixedWidth()
}

func (s *shape) readFilters(plan *query.Plan, fields []entity.Field) bool {
	s.rangeFilters = s.rangeFilters[:0]
	for index := range plan.Filters {
		switch filter := &plan.Filters[index]; {
		case listsTerms(filter, fields) && !filter.FromViewer && filter.Keys.Len() <= head.MaxFilterKeys:
			s.definition.Filters = append(s.definition.Filters, head.Filter{Field: filter.Field, Keys: filter.Keys})
		case isRange(filter, fields):
			s.rangeFilters = append(s.rangeFilters, filter)
		default:
			return false
		}
	}
	return true
}

func (s *shape) readSources(plan *query.Plan, scope *query.Scope, fields []entity.Field) bool {
	s.sources, s.catchAllBoost = s.sources[:0], math.Inf(-1)
	if len(plan.Sources) == 0 {
		s.catchAllBoost = 0
	}
	listCount := 1
	for index := range plan.Sources {
		switch planned := &plan.Sources[index]; {
		case planned.Operator == query.OperatorAll:
			s.catchAllBoost = max(s.catchAllBoost, planned.Boost)
		case listsTerms(&planned.Condition, fields):
			added := source{planned.Field, planned.Boost, scope.ResolveKeys(&planned.Condition)}
			s.addSource(added)
			listCount += added.keys.Len()
		default:
			return false
		}
	}
	slices.Sort(s.definition.SourceFields)
	s.sources, s.maxBoost = slices.DeleteFunc(s.sources, func(next source) bool { return next.boost <= s.catchAllBoost }), s.catchAllBoost
	if len(s.sources) > 0 {
		s.maxBoost = s.sources[len(s.sources)-1].boost
	}
	return listCount <= maxListCount && !math.IsInf(s.maxBoost, -1)
}

// addSource adds the field even if the list is empty, so that all viewers share one definition.
func (s *shape) addSource(added source) {
	if !slices.Contains(s.definition.SourceFields, added.field) {
		s.definition.SourceFields = append(s.definition.SourceFields, added.field)
	}
	if added.keys.Len() == 0 {
		return
	}
	s.sources = append(s.sources, added)
	position := len(s.sources) - 1
	for ; position > 0 && s.sources[position-1].boost > added.boost; position-- {
		s.sources[position] = s.sources[position-1]
	}
	s.sources[position] = added
}

func (s *shape) readExclusions(plan *query.Plan, scope *query.Scope) bool {
	s.excludedLists = append(s.excludedLists[:0], plan.ExcludedIDs)
	keyCount := plan.ExcludedIDs.Len()
	for _, index := range plan.ExcludedLists {
		s.excludedLists = append(s.excludedLists, scope.ViewerList(index))
		keyCount += scope.ViewerList(index).Len()
	}
	s.excludedLists = slices.DeleteFunc(s.excludedLists, func(list query.KeyList) bool { return list.Len() == 0 })
	return keyCount <= maxExcludedKeys
}

func (s *shape) passesRanges(words []uint64, fields []entity.Field) bool {
	for _, filter := range s.rangeFilters {
		if key, isPresent := fields[filter.Field].Key(words); !isPresent || key < filter.Minimum || key > filter.Maximum {
			return false
		}
	}
	return true
}
