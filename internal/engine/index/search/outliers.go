package search

import (
	"bytes"
	"math"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
)

var unlimitedValueCounts = query.ValueCounts(bytes.Repeat([]byte{math.MaxUint8}, len(query.ValueCounts{})))

// loadValueCounts sets the counts from which the search bounds summed boosts. Only that of a ranking reads the outliers apart.
func (s *sourceClassifier) loadValueCounts() {
	s.valueCounts = &s.store.LoadValueLimits().Counts
	if s.plan.HasIDs || s.ranking == nil {
		s.valueCounts = &unlimitedValueCounts
	}
}

// searchOutliers ends a search with summed boosts, whose bounds do not hold for the entities with the most keywords.
// It returns false if a concurrent write has raised the counts, so that the bounds may not have held for others either.
func (s *rowEvaluator) searchOutliers() (areBoundsValid bool) {
	if s.valueCounts == &unlimitedValueCounts {
		return true
	}
	limits := s.store.LoadValueLimits()
	for _, outlier := range limits.Outliers {
		s.slots = append(s.slots, outlier.Slot)
	}
	s.evaluateBoostedSlots(math.Inf(1))
	return limits.Counts == *s.valueCounts
}

// The outliers must fit in one batch.
const _ = uint(maxBatchLength - entity.MaxOutliers)
