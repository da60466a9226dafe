package search

import "math"

// A head gives each entry its exact boost, but is in the order of base scores. Evaluating candidates as they come therefore
// reads about twice as many rows as the result has, since later entries with higher boosts displace earlier ones.
// A large search without caps first scans the head with an estimate of its final threshold, which it takes from the bounds
// of the proposals alone, and then evaluates those once, in order. The estimate proves nothing: if the actual threshold
// ends below it, because rows have changed or fail a filter, the traversal starts again.

const (
	minEstimatedLimit   = 32
	estimateBucketCount = 256
)

// thresholdEstimate is a histogram of the bounds of proposals, from highest down.
type thresholdEstimate struct {
	counts         [estimateBucketCount]uint32
	highest, width float64 // width is that of one bucket.
}

// reset spreads the buckets from highest to the lowest bound of candidates.
func (e *thresholdEstimate) reset(highest float64, candidates []candidate) {
	lowest := highest
	for _, candidate := range candidates {
		if candidate.bound < lowest {
			lowest = candidate.bound
		}
	}
	*e = thresholdEstimate{highest: highest, width: (highest - lowest) / (estimateBucketCount - 1)}
}

func (e *thresholdEstimate) isUsable() bool { return e.width > 0 && e.width < math.MaxFloat64 }

func (e *thresholdEstimate) addCandidates(candidates []candidate) {
	scale := 1 / e.width
	for _, candidate := range candidates {
		e.counts[min(uint((e.highest-candidate.bound)*scale), estimateBucketCount-1)]++
	}
}

// findThreshold returns a bound that about count candidates reach, or -Inf if only the last bucket completes them.
func (e *thresholdEstimate) findThreshold(count int) float64 {
	for bucket, bucketCount := range e.counts[:estimateBucketCount-1] {
		if count -= int(bucketCount); count <= 0 {
			return e.highest - float64(bucket+1)*e.width
		}
	}
	return math.Inf(-1)
}

func (s *approximator) shouldEstimateThreshold() bool {
	isPlainFirstPage := !s.plan.Caps.IsSet() && s.plan.PageAfter == nil
	return s.head != nil && isPlainFirstPage && s.top.limit >= minEstimatedLimit
}

// hasHeadTask reports whether the next task scans a run of the head.
func (s *approximator) hasHeadTask() bool {
	return s.hasTask() && s.tasks[s.queue[0].index].cursor != nil
}

// searchHeadByEstimate follows beginTraversal, and leaves the traversal ready to continue.
func (s *approximator) searchHeadByEstimate() {
	if !s.hasHeadTask() {
		return
	}
	highest, targetCount := s.queue[0].bound, s.top.limit+s.top.limit/4
	for s.hasHeadTask() && s.proposed.count() < targetCount {
		s.runTask()
	}
	estimate := &s.thresholdEstimate
	estimate.reset(highest, s.proposed.boosted)
	for countedLength := 0; estimate.isUsable(); s.runTask() {
		estimate.addCandidates(s.proposed.boosted[countedLength:])
		countedLength, s.top.threshold = len(s.proposed.boosted), max(s.top.threshold, estimate.findThreshold(targetCount))
		if !s.hasHeadTask() || s.mayEndByEstimate() {
			break
		}
	}
	estimated := s.top.threshold
	s.selectCandidates(estimated)
	s.proposed.reset()
	s.updateThreshold()
	s.evaluateEligible()
	if s.top.threshold < estimated {
		s.beginTraversal()
		s.beginApproximation()
	}
}
