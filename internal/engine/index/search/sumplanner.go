package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// sumPlanner turns the sources that an entity of one group can match into the sumScan of one segment.
// It changes only scan, and the memory of finder and clauses.
type sumPlanner struct {
	query       *query.Plan
	scope       *query.Scope
	valueCounts *query.ValueCounts
	matcher     *sourceMatcher
	group       *sourceGroup
	sources     *sourceSet // Of group.
	target      *segmentPlan
	finder      *termFinder
	clauses     *pool[clause]
	scan        *sumScan
}

// planScan reports whether the scan costs less than reading the rows of all matches of the group.
func (p *sumPlanner) planScan() bool {
	p.scan.reset(p.computeConstantBoost(), p.sources.maxBoost, p.target.postingBits)
	if !p.planGroupRanks() {
		return false
	}
	candidateRate := p.target.matchRate
	if p.scan.hasGroup {
		candidateRate *= min(float64(p.scan.group.rankCount)/float64(p.target.rankCount), 1)
	}
	p.planAddends()
	if !p.scan.hasLists() && !p.matcher.hasWeights { // Dislikes have no lists, but only the scan knows that they add nothing.
		return false
	}
	return p.scan.finish(p.target.segment.WordCount()) && p.scan.isCheaperThanRows(candidateRate)
}

func (p *sumPlanner) getSource(position int) *query.Source {
	return &p.query.Sources[p.matcher.Order[position]]
}

// getAddedBoost returns what a source adds in a sumScan. Without summed boosts, the sum of the positive ones bounds the highest.
func (p *sumPlanner) getAddedBoost(position int) float64 {
	if boost := p.getSource(position).Boost; boost > 0 || p.query.SumsBoosts {
		return boost
	}
	return 0
}

// computeConstantBoost returns the bound of the sources that have no posting lists.
func (p *sumPlanner) computeConstantBoost() float64 {
	boost := p.matcher.testedBoost
	for _, position := range p.matcher.testedPositions {
		if source := p.getSource(position); source.Operator == query.OperatorAll {
			boost += p.getAddedBoost(position) - source.Boost
		}
	}
	return boost
}

// planGroupRanks gives the scan the ranks that match a source of the current group, unless the sums bound the others as well.
// It returns false if posting lists cannot tell them.
func (p *sumPlanner) planGroupRanks() (isExact bool) {
	catchAllBoost := p.sources.catchAllBoost
	if catchAllBoost >= 0 || (p.query.SumsBoosts && !math.IsInf(catchAllBoost, -1)) {
		return true
	}
	if slices.ContainsFunc(p.sources.conditions, func(source condition) bool { return !source.field.HasTerms() }) {
		return false
	}
	p.scan.hasGroup, p.scan.catchAllBoost = true, catchAllBoost
	for index := range p.sources.conditions {
		source := &p.sources.conditions[index]
		for key, list := range p.finder.findLists(p.target, source) {
			if source.field != p.group.top.valueField {
				key = 0
			}
			p.scan.group.addList(valueList{list, key}, p.target.segment.WordCount())
		}
	}
	return true
}

// planAddends gives the scan the sources that an entity of the current group can match.
func (p *sumPlanner) planAddends() {
	m, positions := p.matcher, p.group.positions
	for index, position := range m.positions {
		source, boost := &m.conditions[index], p.getAddedBoost(position)
		switch {
		case position < positions[0] || boost == 0 || source.operator == query.OperatorText:
		case !source.field.HasTerms():
			p.scan.minBoost += max(boost, 0)
		case p.getSource(position).IsWeighted:
			highestGain := p.planWeights(source, p.getSource(position))
			if isSoleSource := position == positions[0] && len(positions) == 1; isSoleSource && p.query.SumsBoosts {
				p.scan.minBoost += min(highestGain, 0)
			}
		case position == positions[0] && len(positions) == 1: // Every rank of the group has it.
			p.scan.minBoost += boost
		case boost > 0 && source.hasDisjointLists():
			for key, list := range p.finder.findLists(p.target, source) {
				p.scan.addends.addList(addendList{List: list, key: key, boost: boost, field: source.field.ID}, p.getMaxValues(source.field))
			}
		default:
			ranks := p.clauses.allocate()
			ranks.reset(false, p.finder.timer)
			p.finder.addTermLists(ranks, p.target, source)
			p.scan.deferBoost(ranks, boost)
		}
	}
}

// planWeights adds the keys that have positive weights. Leaving out the others, and the clamp of their sum, only raises the bound.
// It returns the highest gain of one key. If that is negative, no match of the source gains more.
func (p *sumPlanner) planWeights(resolved *condition, source *query.Source) (highestGain float64) {
	weights, highestGain := p.scope.ResolveWeights(&source.Condition), -source.Boost
	for key, list := range p.finder.findLists(p.target, resolved) {
		index, _ := resolved.keys.Search(key)
		gain := weights.GetWeight(index).ComputeGain(source.Boost)
		if highestGain = max(highestGain, gain); gain > 0 {
			p.scan.addends.addList(addendList{List: list, key: key, boost: gain, field: source.Field}, p.getMaxValues(resolved.field))
		}
	}
	return highestGain
}

// hasDisjointLists reports whether no entity has two of the condition's keys.
func (c *condition) hasDisjointLists() bool {
	return c.field.Type != schema.TypeKeywords || c.keys.Len() == 1
}

// getMaxValues returns the number of keys that an entity other than an outlier can have in field.
func (p *sumPlanner) getMaxValues(field *entity.Field) int {
	switch count := p.valueCounts[field.ID]; {
	case field.Type != schema.TypeKeywords:
		return 1
	case count == math.MaxUint8 || !p.query.SumsBoosts: // Only a search with summed boosts reads the outliers.
		return math.MaxInt32
	default:
		return max(int(count), 1)
	}
}
