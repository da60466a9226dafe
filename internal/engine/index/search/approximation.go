package search

import (
	"math"
	"slices"
)

// A proof must allow every unread entity the cosine 1, and so reads hundreds of times as many entities as can matter.
// A search that need not be exact ends once it expects to lose less than maxLoss of its hits.
//
// Call an entity's score minus its base score its gain. If gains do not depend on ranks, the hits are a sample of them: every
// entity read so far whose gain would lift an unread one into the result is a hit. So a hit stands for the unread ranks that its gain
// would lift, divided by the ranks read. The gains beyond the highest so far are assumed to become exponentially rarer.
// Boosts are often far from random, as for a few followed creators, so the search also goes on while a boost alone,
// with a usual cosine, could lift an entity into the result. Nor are cosines: the neighbours of an unpopular item are
// unpopular too. So the search finally probes the inverted files.

const (
	maxLoss = 0.02
	// minReadCount is the number of cosines up to which a search is exact.
	minReadCount     = 2000
	minCosineSamples = 256

	// Gains beyond the highest become e times rarer every tailDeviations standard deviations of the weighted cosines.
	// That holds for normally distributed cosines at 2.5 standard deviations, and overestimates the higher ones.
	tailDeviations = 0.4
	// unseenSteps is the number of those steps that an estimate of the loss covers.
	unseenSteps = 8
	// tierTailSteps is the number of steps that the entities outside of a top tier are assumed not to exceed. Their number is unknown.
	tierTailSteps = 3
	// neighbourCosine is the cosine that those entities are assumed not to exceed, unless a hit does.
	neighbourCosine = 0.9
)

// approximation is the part of a searcher that decides when a search with a similarity ends without a proof.
type approximation struct {
	isAllowed, isApplied bool
	cosines              moments
	// readCount is the number of cosines, or of their estimates, that the current group's traversal has read.
	// At nextCheckCount it considers ending.
	readCount, nextCheckCount int
	unlikelyBonus             float64 // The lowest of the groups so far. See query.Hits.
}

func (s *searcher) resetApproximation() {
	s.approximation = approximation{isAllowed: s.similarity.hasTarget() && !s.plan.Similarity.IsExact, nextCheckCount: math.MaxInt, unlikelyBonus: math.Inf(1)}
}

// beginApproximation follows the beginTraversal of a group.
func (s *searcher) beginApproximation() {
	a := &s.approximation
	if !a.isAllowed {
		return
	}
	a.readCount, a.nextCheckCount, s.files.isStarted, s.files.scannedCount = 0, minReadCount, false, 0
	if len(s.sources.conditions) == 0 && s.isRankOrderUseless() {
		s.searchInvertedFiles()
	}
}

func (a *approximation) recordCosine(cosine float64) {
	if a.readCount++; a.cosines.count < minCosineSamples {
		a.cosines.add(cosine)
	}
}

func (a *approximation) isCheckDue() bool { return a.readCount >= a.nextCheckCount }

func (a *approximation) getUnlikelyBonus() float64 {
	if math.IsInf(a.unlikelyBonus, 1) {
		return 0
	}
	return a.unlikelyBonus
}

// shortenTraversal ends the current group's traversal, or leaves its rest to the inverted files, if it may.
// Every candidate that has been proposed must have been evaluated.
func (s *searcher) shortenTraversal() {
	a := &s.approximation
	a.nextCheckCount = a.readCount + a.readCount/8
	switch {
	case !s.top.isFull() || a.cosines.count < minCosineSamples || s.mayBoostAlone(0):
	case s.estimateLoss() <= maxLoss*float64(s.top.limit):
		if s.probeInvertedFiles() {
			s.dropRankedTasks()
		}
	case !s.mayBoostAlone(1) && (s.hasSpentFileCost() || s.isRankOrderUseless()):
		s.searchInvertedFiles()
	}
}

// dropRankedTasks ends the traversal, but for the head's copy of the memtables: no inverted file has their entities.
func (s *searcher) dropRankedTasks() {
	s.queue = slices.DeleteFunc(s.queue, func(queued queuedTask) bool {
		scan := s.tasks[queued.index].cursor
		return scan == nil || scan.scan != &s.deltaScan
	})
	s.approximation.isApplied, s.approximation.nextCheckCount = true, math.MaxInt
}

// mayBoostAlone reports whether an unread entity can enter the result with a cosine of that many standard deviations above the mean.
func (s *searcher) mayBoostAlone(deviations float64) bool {
	cosines := &s.approximation.cosines
	return s.similarity.lowerBound(s.queue[0].bound, cosines.getMean()+deviations*cosines.getDeviation()) >= s.top.threshold
}

// findUnreadBounds returns the highest base score and the highest boost of the unread entities that may enter the result.
func (s *searcher) findUnreadBounds() (baseScore, highestBoost float64) {
	baseScore, highestBoost = math.Inf(-1), math.Inf(-1)
	for _, queued := range s.queue {
		boost := s.sources.maxBoost
		if pending := &s.tasks[queued.index]; pending.plan != nil {
			boost = pending.boost
		}
		if queued.bound >= s.top.threshold {
			baseScore, highestBoost = max(baseScore, queued.bound-boost), max(highestBoost, boost)
		}
	}
	return baseScore, highestBoost
}

func (s *searcher) findHighestGain() float64 {
	highestGain := math.Inf(-1)
	for _, kept := range s.top.hits {
		highestGain = max(highestGain, kept.score-kept.row.baseScore)
	}
	return highestGain
}

func (s *searcher) getTailStep() float64 {
	return tailDeviations * s.similarity.weight * s.approximation.cosines.getDeviation()
}

// estimateLoss returns the expected number of unread entities that belong in the full result. It may stop counting above maxLoss.
func (s *searcher) estimateLoss() (loss float64) {
	unreadBound, _ := s.findUnreadBounds()
	limit := maxLoss * float64(s.top.limit)
	readCount := float64(s.view.CountRanksFrom(math.Nextafter(unreadBound, math.Inf(1))))
	if readCount < minReadCount/2 { // The entities so far are of a few tied scores, or of sources with higher boosts.
		return math.Inf(1)
	}
	countLifted := func(gain float64) float64 {
		return max(float64(s.view.CountRanksFrom(s.top.minScore-gain))-readCount, 0) / readCount
	}
	for index := len(s.top.hits) - 1; index >= 0 && loss <= limit; index-- {
		if gain := s.top.hits[index].score - s.top.hits[index].row.baseScore; unreadBound+gain >= s.top.minScore {
			loss += countLifted(gain)
		}
	}
	gain, share := s.findHighestGain()+s.getTailStep()/2, 1-1/math.E
	for step := 0; step < unseenSteps && loss <= limit; step++ {
		loss += share * countLifted(min(gain, s.sources.maxBoost+s.maxBonus))
		gain, share = gain+s.getTailStep(), share/math.E
	}
	return loss
}

// estimateUnlikelyBonus follows the traversal of a group.
func (s *searcher) estimateUnlikelyBonus() {
	a := &s.approximation
	if !a.isAllowed {
		return
	}
	if !s.top.isFull() || a.readCount < minReadCount || a.cosines.count == 0 {
		a.unlikelyBonus = 0
		return
	}
	boostSum := 0.0
	for _, kept := range s.top.hits {
		boostSum += kept.row.boost
	}
	// No probe can find the close neighbours outside of a top tier. So only their boost is assumed to be that of a usual hit.
	neighbourGain := boostSum/float64(len(s.top.hits)) + s.maxBonus + s.similarity.weight*(neighbourCosine-1)
	likelyBonus := max(s.findHighestGain()+tierTailSteps*s.getTailStep(), neighbourGain) - s.sources.maxBoost
	usualBonus := s.maxBonus + s.similarity.weight*(a.cosines.getMean()-1)
	a.unlikelyBonus = min(a.unlikelyBonus, max(s.maxBonus-max(likelyBonus, usualBonus), 0))
}
