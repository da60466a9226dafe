package ranking

import "sort"

// CountBoundsFrom returns the number of entries of the segments whose bounds are at least minBound.
func (v *View) CountBoundsFrom(minBound float64) (count int) {
	for _, segment := range v.Segments {
		count += segment.countStepsFrom(segment.bounds, minBound)
	}
	return count
}

// CountScoresFrom returns about the number of entries of the segments whose base scores are at least minScore.
// Bounds would overstate it several times in the lower half of a segment.
func (v *View) CountScoresFrom(minScore float64) (count int) {
	for _, segment := range v.Segments {
		count += segment.CountScoresFrom(minScore)
	}
	return count
}

// CountScoresFrom is View.CountScoresFrom for one segment.
func (s *Segment) CountScoresFrom(minScore float64) int {
	if s.scores == nil {
		return s.countStepsFrom(s.bounds, minScore)
	}
	return s.countStepsFrom(s.scores, minScore)
}

// countStepsFrom returns the number of ranks in the steps whose descending values are at least minimum.
func (s *Segment) countStepsFrom(values []float64, minimum float64) int {
	return min(findStepStart(sort.Search(len(values), func(step int) bool { return values[step] < minimum })), s.Len())
}
