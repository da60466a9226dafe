package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
)

// This file executes a composed plan. Each group of sources has a result of its own, and a traversal in which the
// searcher's sources are those of the group, with the upper bounds of their boosts. Whichever traversal finds a row,
// the row enters the result of the group that it belongs to, so an entity that changes its group meanwhile is not lost.

// An entity's boost and its group depend on the sources that it matches. sourceClassifier finds those, and keeps each group's result.
type sourceClassifier struct {
	filterChecker

	sources sourceSet

	// Only composed plans use the other fields.
	isComposed  bool
	valueCounts *query.ValueCounts // Hold for every entity that the search does not read as an outlier.
	matcher     sourceMatcher
	groups      []sourceGroup // By query.Source.Group.
	groupOrder  []int         // Of the groups that can have hits, by their first source in the matcher's order.
	// current is the group that is being traversed, or nil. searchState.top is a read-only copy of its result.
	current *sourceGroup
	// mayOverfill is set if the caps of groupOrder add up to more than the page. Otherwise only its own cap ends a group.
	mayOverfill bool
	// hasPageEnd is set once the hits so far probably fill the page, so that all thresholds have been raised to its end.
	hasPageEnd   bool
	pageCounter  query.PageCounter
	mergedHits   []hit
	skipper      skipper // Of current.
	catchAllPlan query.Plan
	sourceCounts
}

// prepareClassification reports whether any source can match.
func (s *sourceClassifier) prepareClassification() bool {
	s.isComposed = s.plan.IsComposed() && !s.plan.Counting.IsSet() // A count has no scores to compose.
	if s.isComposed {
		return s.prepareGroups()
	}
	return s.prepareSources()
}

type sourceGroup struct {
	top       topHits
	index     uint16
	positions []int      // In the matcher's order, of the sources that an entity can belong to.
	mask      sourceMask // Of positions.
	maxBoost  float64
}

var catchAllSources = []query.Source{{}}

// prepareGroups reports whether any source can match.
func (s *sourceClassifier) prepareGroups() bool {
	if len(s.plan.Sources) == 0 {
		s.catchAllPlan = *s.plan
		s.catchAllPlan.Sources, s.plan = catchAllSources, &s.catchAllPlan
	}
	caps := &s.plan.Caps
	s.hasPageEnd, s.groupOrder = false, s.groupOrder[:0]
	s.loadValueCounts()
	s.prepareMatcher()
	s.groups = slices.Grow(s.groups[:0], caps.CountGroups())[:caps.CountGroups()]
	for index := range s.groups {
		group := &s.groups[index]
		group.index, group.positions, group.mask, group.maxBoost = uint16(index), group.positions[:0], 0, math.Inf(-1)
		group.top.reset(s.store, caps.GetGroupLimit(index, s.limit), s.top.minScore, s.maxBonus)
		if index < len(s.scope.GroupMinScores) {
			group.top.raiseMinScore(s.scope.GroupMinScores[index])
		}
		if caps.ValueHits > 0 {
			group.top.valueField, group.top.valueHits = &s.layout.Fields[caps.ValueField], caps.ValueHits
		}
	}
	for position, index := range s.matcher.Order {
		group, maxBoost := &s.groups[s.plan.Sources[index].Group], s.matcher.BySource[index]
		if group.top.limit == 0 || math.IsInf(maxBoost, -1) {
			continue
		}
		if len(group.positions) == 0 {
			s.groupOrder = append(s.groupOrder, int(group.index))
		}
		group.positions, group.mask, group.maxBoost = append(group.positions, position), group.mask|1<<position, max(group.maxBoost, maxBoost)
	}
	s.mayOverfill = caps.IsSet() && caps.SumGroupHits(s.groupOrder) > caps.PageLimit()
	s.selectGroup(nil)
	return len(s.groupOrder) > 0
}

// selectGroup makes the searcher's sources and threshold those of group. With nil they admit what any group could use.
func (s *sourceClassifier) selectGroup(group *sourceGroup) {
	set := &s.sources
	s.current = group
	s.skipper.reset()
	set.conditions, set.catchAllBoost = set.conditions[:0], 0
	if group != nil {
		set.catchAllBoost = math.Inf(-1)
		for _, position := range group.positions {
			if source, maxBoost := s.getSource(position), s.matcher.BySource[s.matcher.Order[position]]; source.Operator == query.OperatorAll {
				set.catchAllBoost = maxBoost
			} else {
				set.conditions = append(set.conditions, s.resolveSource(position, maxBoost))
			}
		}
	}
	set.conditions = slices.DeleteFunc(set.conditions, func(source condition) bool { return source.boost <= set.catchAllBoost })
	slices.Reverse(set.conditions)
	slices.SortFunc(set.conditions, func(a, b condition) int { return toInt(a.boost > b.boost) - toInt(a.boost < b.boost) })
	set.prepareFields()
	s.prepareSourceCounts()
	s.updateThreshold()
}

// updateThreshold follows every change of the groups' results.
func (s *sourceClassifier) updateThreshold() {
	if s.current != nil {
		s.top = s.current.top
		s.skipper.fullValues.addValues(&s.top)
		if s.skipper.isSaturated {
			s.top.treatAsFull()
		}
		return
	}
	s.top = topHits{store: s.store, threshold: math.Inf(1)}
	for _, index := range s.groupOrder {
		threshold, maxBoost := s.groups[index].top.threshold, s.groups[index].maxBoost
		roundingMargin := (math.Abs(threshold) + math.Abs(maxBoost)) * 0x1p-50
		s.top.threshold = min(s.top.threshold, threshold-maxBoost-roundingMargin)
	}
}

// findPageEnd raises all thresholds to the score at which the hits so far fill this search's part of the page, if they do.
func (s *sourceClassifier) findPageEnd() {
	uncapped, caps, usableCount := &s.groups[0].top, &s.plan.Caps, 0
	for _, index := range s.groupOrder {
		usableCount += min(len(s.groups[index].top.hits), caps.GroupHits[index])
	}
	endScore := math.Inf(-1)
	if uncapped.isFull() {
		endScore = uncapped.minScore
	}
	if usableCount >= s.limit && s.mergeGroups() {
		endScore = max(endScore, s.mergedHits[len(s.mergedHits)-1].score)
	}
	if math.IsInf(endScore, -1) {
		return
	}
	s.hasPageEnd = true
	for _, index := range s.groupOrder {
		s.groups[index].top.raiseMinScore(endScore)
	}
}

// mergeGroups sets mergedHits to the hits of all groups, up to that which fills a page of Scope.Limit hits.
// It reports whether one does.
func (s *sourceClassifier) mergeGroups() (isFull bool) {
	s.mergedHits = s.mergedHits[:0]
	for _, index := range s.groupOrder {
		s.mergedHits = append(s.mergedHits, s.groups[index].top.hits...)
	}
	if len(s.groupOrder) == 1 {
		return false // The limit of the group has the same effect.
	}
	sortHits(s.store, s.mergedHits)
	s.timer.chargeTime(len(s.mergedHits) * candidateNanoseconds)
	if !s.mayOverfill {
		return false
	}
	s.pageCounter.Reset(&s.plan.Caps, s.limit)
	for index, merged := range s.mergedHits {
		if s.pageCounter.AddHit(merged.row.tag) && s.pageCounter.IsFull() {
			s.mergedHits = s.mergedHits[:index+1]
			return true
		}
	}
	return false
}

// finishGroups makes the hits of all groups the searcher's result, and marks those after which matches may be absent.
func (s *sourceClassifier) finishGroups() {
	for _, index := range s.groupOrder {
		s.groups[index].top.markOmissions()
	}
	if isFull := s.mergeGroups(); isFull || s.hasPageEnd {
		s.mergedHits[len(s.mergedHits)-1].row.tag.Omissions |= query.OmitsAll
	}
	s.top = topHits{store: s.store, hits: s.mergedHits}
}

// raiseLimitForOwnPage follows finishGroups. It reports whether it has raised the limit, because
// the caller relies on the candidates to hold the page of these shards, and they may not.
func (s *sourceClassifier) raiseLimitForOwnPage() bool {
	const minSpareCount, growthFactor = 12, 4
	caps, hasMinScores := &s.plan.Caps, s.scope.HasMinScore || len(s.scope.GroupMinScores) > 0
	if hasMinScores || !caps.ProvesOwnPage(s.limit) || s.holdsOwnPage() {
		return false
	}
	s.limit = min(caps.PageLimit()+max(growthFactor*(s.limit-caps.PageLimit()), minSpareCount), caps.GetSufficientLimit())
	return true
}

// holdsOwnPage reports whether no match that the result omits could be in the page that its hits make.
func (s *sourceClassifier) holdsOwnPage() bool {
	counter := &s.pageCounter
	counter.Reset(&s.plan.Caps, s.plan.Caps.PageLimit())
	for _, merged := range s.top.hits {
		tag := merged.row.tag
		if counter.AddHit(tag) && counter.IsFull() {
			return true
		}
		_, isGroupFull := counter.FindGroupEnd(int(tag.Group))
		if _, isValueFull := counter.FindValueEnd(tag.ValueKey); tag.Omissions.MayAffectPage(isGroupFull, isValueFull) {
			return false
		}
	}
	return true
}
