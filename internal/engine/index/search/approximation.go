package search

import (
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// A proof must allow every unread entity the cosine 1, and so reads hundreds of times as many entities as can matter.
// A search that need not be exact ends once it expects to lose less than maxLoss of its hits. See gainSample for that estimate.
//
// The estimate assumes that gains do not depend on ranks, which fails in two known ways. Boosts are often far from random, as for
// a few followed creators, so the search goes on while a boost alone, with a usual cosine, could lift an entity into the result.
// And the neighbours of an unpopular item are unpopular too, so the search finally probes the inverted files.

const (
	// maxLoss bounds the estimate. The probe then finds most of those hits, unless the vectors have no clusters.
	maxLoss = 0.04
	// minReadCount is the number of cosines up to which a search is exact.
	minReadCount     = 2000
	minCosineSamples = 256
	// minSampledHits is the number of hits that a search needs to estimate its loss.
	minSampledHits = 6
	// neighbourCosine is that of a close neighbour. No probe finds one outside of a top tier, so the tier must not end where one could be a hit.
	neighbourCosine = 0.85
	// noCheck is a nextCheckCount that no search reaches.
	noCheck = math.MaxInt
)

// A bound that must hold for every unread entity can be far above what any of them scores. approximator replaces it with
// an estimate: of the gains of similarity (above), of the inverted files' yield (invertedfiles.go), or of the final threshold (headestimate.go).
type approximator struct {
	traverser

	thresholdEstimate thresholdEstimate
}

// approximation is the part of a searcher that decides when a search with a similarity ends without a proof.
type approximation struct {
	isAllowed, isApplied bool
	timeLimit            timeLimit // Unlimited for an exact search.
	cosines              moments
	// readCount is the number of cosines, or of their estimates, that the current group's traversal has read.
	// At nextCheckCount it considers ending.
	readCount, nextCheckCount int
	readRankCount             int // The result of countReadRanks at which that traversal has ended early.
	sample                    gainSample
	rankCounts                *rankCounts
	tail                      query.TailEstimate // Of the groups so far.
}

// raiseLimitForEstimates returns the number of hits to search for, of which the result is the first scope.Limit.
func raiseLimitForEstimates(plan *query.Plan, scope *query.Scope) int {
	mayEndEarly := plan.Similarity.IsSet() && !plan.Similarity.IsExact
	if !mayEndEarly || plan.Caps.IsSet() || scope.HasTailBound { // The estimate of a tail is about the page's own last hit.
		return scope.Limit
	}
	return max(scope.Limit, minSampledHits)
}

func (s *approximator) resetApproximation() {
	s.approximation = approximation{
		isAllowed: s.similarity.hasTarget() && s.plan.Similarity.MayEstimate(), nextCheckCount: noCheck,
		sample: gainSample{gains: s.approximation.sample.gains}, rankCounts: s.approximation.rankCounts,
	}
	if s.similarity.hasTarget() && !s.plan.Similarity.IsExact {
		s.approximation.timeLimit = newTimeLimit(s.scope.Deadline)
	}
}

// beginApproximation follows the beginTraversal of a group.
func (s *approximator) beginApproximation() {
	a := &s.approximation
	if !s.similarity.hasTarget() {
		return
	}
	if a.rankCounts == nil {
		a.rankCounts = new(rankCounts)
	}
	a.rankCounts.knownMask = 0
	a.readCount, a.nextCheckCount, a.readRankCount, s.files.isStarted, s.files.scannedCount = 0, minReadCount, math.MaxInt, false, 0
	s.files.areMissing = false
	if a.isAllowed && len(s.sources.conditions) == 0 && s.isRankOrderUseless() {
		s.searchInvertedFiles()
	}
}

// finishApproximation follows the traversal of a group.
func (s *approximator) finishApproximation() {
	if s.skipper.isSaturated { // The memtables and a tier's tails may have further values.
		s.skipper.isSaturated = false
		s.updateThreshold()
	}
	if s.similarity.hasTarget() && s.files.areMissing {
		s.ranking.SpendScanCredit(time.Duration(s.timer.total))
	}
	s.estimateTail()
}

func (a *approximation) recordCosine(cosine float64) {
	if a.readCount++; a.cosines.count < minCosineSamples {
		a.cosines.add(cosine)
	}
}

func (a *approximation) isCheckDue() bool { return a.readCount >= a.nextCheckCount }

// beginCheck reports whether there are enough cosines for one.
func (a *approximation) beginCheck() bool {
	a.nextCheckCount = a.readCount + a.readCount/8
	return a.cosines.count >= minCosineSamples
}

// reconsiderTraversal replaces the rest of the current group's traversal with the fastest strategy that the plan and the time allow.
// Every candidate that has been proposed must have been evaluated.
func (s *approximator) reconsiderTraversal() {
	a := &s.approximation
	if !a.beginCheck() {
		return
	}
	if a.isAllowed {
		s.shortenTraversal()
	}
	switch needsEveryCosine := !a.isAllowed || s.files.areMissing; {
	case !s.hasTask() || a.nextCheckCount == noCheck:
	case s.isOutOfTime():
		s.abandonProof()
	case needsEveryCosine && s.isVectorScanDue():
		s.scanVectorsInTime()
	}
}

// shortenTraversal ends the current group's traversal, or leaves its rest to the inverted files, if it may.
func (s *approximator) shortenTraversal() {
	switch {
	case s.isShortOfValues() && s.prefersInvertedFiles():
		s.saturateValues()
	case !s.top.isFull() || s.mayBoostAlone(0):
	case s.isLossAcceptable(s.sampleHits()):
		if s.probeInvertedFiles() || s.lacksFilesAndCredit() {
			s.dropRankedTasks()
		}
	case !s.mayBoostAlone(1) && s.prefersInvertedFiles():
		s.searchInvertedFiles()
	}
}

// mayEndByEstimate is the test of shortenTraversal for the proposals of searchHeadByEstimate.
func (s *approximator) mayEndByEstimate() bool {
	a := &s.approximation
	hasBegunCheck := a.isAllowed && a.isCheckDue() && a.beginCheck()
	if !hasBegunCheck || s.mayBoostAlone(0) {
		return false
	}
	sample := s.resetSample(s.top.threshold + s.maxBonus)
	for _, proposed := range s.proposed.boosted {
		if proposed.bound >= s.top.threshold {
			sample.gains = append(sample.gains, proposed.bound+s.maxBonus-estimateBaseScore(s.getCursor(proposed).run, headMatch(proposed.rank).index()))
		}
	}
	if !s.isLossAcceptable(sample) && !s.prefersInvertedFiles() {
		return false
	}
	a.nextCheckCount = 0
	return true
}

// estimateBaseScore returns the part of a proposal's bound that stands for the base score of the entry at index.
func estimateBaseScore(run *head.Run, index int) float64 {
	if index < minReadCount || index >= len(run.Slacks) {
		return run.Bound(index)
	}
	return run.Bound(index) - float64(run.Slacks[index])
}

func (s *approximator) resetSample(minScore float64) *gainSample {
	a := &s.approximation
	a.sample = gainSample{
		gains: a.sample.gains[:0], minScore: minScore, maxGain: s.sources.maxBoost + s.maxBonus, deviation: s.similarity.weight * a.cosines.getDeviation(),
	}
	return &a.sample
}

func (s *approximator) sampleHits() *gainSample {
	sample := s.resetSample(s.top.minScore)
	for _, kept := range s.top.hits {
		sample.gains = append(sample.gains, kept.score-kept.row.baseScore)
	}
	return sample
}

// isLossAcceptable reports whether the traversal has probably found all but maxLoss of its hits.
func (s *approximator) isLossAcceptable(sample *gainSample) bool {
	unreadBound, _ := s.findUnreadBounds()
	readCount := float64(s.countReadRanks(unreadBound))
	if readCount < minReadCount/2 { // The entities so far are of a few tied scores, or of sources with higher boosts.
		return false
	}
	limit, sampledCount := maxLoss*float64(len(sample.gains)), readCount
	if slices.ContainsFunc(s.rowFilters, s.rejectsFirstRanks) { // Every unread rank may pass, although few of those so far have.
		sampledCount = min(readCount, float64(s.approximation.readCount))
	}
	return sample.estimateLoss(unreadBound, limit, func(minBase float64) float64 {
		return max(s.approximation.rankCounts.countFrom(s.view, minBase)-readCount, 0) / sampledCount
	}) <= limit
}

// rejectsFirstRanks reports whether filter is an upper limit of a value that rises with the base score, such as "under 500 views".
func (s *approximator) rejectsFirstRanks(filter condition) bool {
	profile, field := &s.plan.Profile, filter.field
	isWeighted := slices.ContainsFunc(profile.Weights, func(weight schema.Weight) bool { return weight.Field == field.ID })
	isTimeField := profile.HalfLife > 0 && profile.TimeField == field.ID
	hasUpperLimit := filter.operator == query.OperatorRange && filter.maximum < math.MaxUint64
	risesWithScore := field.Type == schema.TypeCounter || isWeighted || isTimeField
	return hasUpperLimit && risesWithScore
}

// countReadRanks returns the number of ranks before the first unread one, whether or not they match.
func (s *approximator) countReadRanks(unreadBound float64) int {
	count := s.view.CountBoundsFrom(math.Nextafter(unreadBound, math.Inf(1)))
	if s.head != nil && !s.hasLeftHead && s.baseScan.depth > 0 { // The lower ranks of a segment share one bound, but a head has them in order.
		last := s.head.Origins[s.baseScan.depth-1]
		count = max(count, int(s.view.Segments[last.SegmentIndex].RankOffset+last.Rank))
	}
	return count
}

// dropRankedTasks ends the traversal, but for the head's copy of the memtables: no inverted file has their entities.
func (s *approximator) dropRankedTasks() {
	a := &s.approximation
	unreadBound, _ := s.findUnreadBounds()
	a.isApplied, a.nextCheckCount, a.readRankCount = true, noCheck, s.countReadRanks(unreadBound)
	s.queue = slices.DeleteFunc(s.queue, func(queued queuedTask) bool {
		scan := s.tasks[queued.index].cursor
		return scan == nil || scan.scan != &s.deltaScan
	})
}

// mayBoostAlone reports whether an unread entity can enter the result with a cosine of that many standard deviations above the mean.
func (s *approximator) mayBoostAlone(deviations float64) bool {
	cosines := &s.approximation.cosines
	return s.similarity.lowerBound(s.queue[0].bound, cosines.getMean()+deviations*cosines.getDeviation()) >= s.top.threshold
}

// findUnreadBounds returns the highest base score and the highest boost of the unread entities that may enter the result.
func (s *approximator) findUnreadBounds() (baseScore, highestBoost float64) {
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

// estimateTail follows the traversal of a group in a top tier. It adds what the entities that the tier lacks would change.
func (s *approximator) estimateTail() {
	a, m, tailBound := &s.approximation, &s.similarity, s.scope.TailBound
	if !a.isAllowed || !s.scope.HasTailBound || tailBound+s.sources.maxBoost < s.top.threshold {
		return
	}
	hasSample := s.top.isFull() && a.readCount >= minCosineSamples && a.cosines.count >= minCosineSamples
	if !hasSample || m.lowerBound(tailBound+s.sources.maxBoost, a.cosines.getMean()) >= s.top.threshold {
		a.tail.Loss = math.Inf(1)
		return
	}
	lowestBoost := math.Inf(1)
	for _, kept := range s.top.hits {
		lowestBoost = min(lowestBoost, kept.row.boost, max(s.getSource(s.current.positions[len(s.current.positions)-1]).Boost, 0))
	}
	if m.lowerBound(tailBound+lowestBoost, neighbourCosine) >= s.top.threshold {
		a.tail.Loss = math.Inf(1)
		return
	}
	sample, readCount := s.sampleHits(), min(a.readRankCount, s.view.CountScoresFrom(tailBound))
	loss := sample.estimateLoss(tailBound, math.Inf(1), extrapolateRanks(s.view, tailBound, readCount))
	a.tail.Loss = max(a.tail.Loss, loss/float64(s.top.limit))
	a.tail.UnlikelyBonus = max(a.tail.UnlikelyBonus, tailBound+s.sources.maxBoost-s.top.threshold+sample.deviation/64)
}
