package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
)

// With summed boosts, an entity far down the ranking enters the result only if it matches several sources.
// A scan of the head counts those before it adds their boosts.

// sourceCounts is the part of a searcher that relates the boosts of the current group to numbers of sources.
type sourceCounts struct {
	countedPositions []int // Of the sources with posting lists that can raise a boost.
	// maxBoosts bounds the boost of an entity by the number of countedPositions that it matches. It is empty unless the plan sums boosts.
	maxBoosts []float64
}

func (s *sourceClassifier) prepareSourceCounts() {
	s.countedPositions, s.maxBoosts = s.countedPositions[:0], s.maxBoosts[:0]
	if s.current == nil || !s.plan.SumsBoosts {
		return
	}
	sum := s.matcher.testedBoost
	for index, position := range slices.Backward(s.matcher.positions) {
		switch source := &s.matcher.conditions[index]; {
		case position < s.current.positions[0] || source.boost == 0 || source.operator == query.OperatorText:
		case source.field.HasTerms():
			s.countedPositions = append(s.countedPositions, position)
		default:
			sum += source.boost
		}
	}
	s.maxBoosts = append(s.maxBoosts, sum)
	for _, position := range s.countedPositions {
		sum += s.getSource(position).Boost
		s.maxBoosts = append(s.maxBoosts, sum)
	}
}

// countNeededSources returns the number of countedPositions without which no entity under baseBound reaches the threshold.
func (s *sourceClassifier) countNeededSources(baseBound float64) (count int) {
	for count < len(s.maxBoosts) && baseBound+s.maxBoosts[count] < s.top.threshold {
		count++
	}
	return count
}
