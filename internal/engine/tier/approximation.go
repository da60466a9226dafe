package tier

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A page with a similarity may be approximate, so it need not call the nodes for tails that probably hold almost none of its hits.
// The promise is about the mean recall. So one page may lose up to maxPageLoss, as long as the pages of its shape lose maxMeanLoss on average.

const (
	maxPageLoss = 0.2
	maxMeanLoss = 0.035
	// One in growthSampleInterval of the pages that rely on an estimate asks for a larger copy.
	growthSampleInterval = 16
)

// lossBudget tracks the estimated loss of recent pages, in units of 1/fullRate. Concurrent updates may be lost.
type lossBudget struct{ meanLoss atomic.Int32 }

// admitLoss reports whether a page may have loss. One that may not calls the nodes, and so counts as losing nothing.
func (b *lossBudget) admitLoss(loss float64) (isAdmitted bool) {
	isAdmitted = loss <= maxMeanLoss || (loss <= maxPageLoss && float64(b.meanLoss.Load())/fullRate < maxMeanLoss-loss/64)
	if !isAdmitted {
		loss = 0
	}
	const averagedCount = 256
	previous := b.meanLoss.Load()
	b.meanLoss.Store(previous + (int32(loss*fullRate)-previous)/averagedCount)
	return isAdmitted
}

// tailEstimate is what the last search of the copy assumes about the tails.
type tailEstimate struct {
	unlikelyBonus float64 // 0 if it assumes nothing.
	isUsed        bool
}

// setTailBound precedes a search of the copy.
func (s *Search) setTailBound() {
	if s.plan.Similarity.MayEstimate() {
		highest := s.view.getHighestBound(s.trie.values[0])
		s.scope.TailBound, s.scope.HasTailBound = highest.score, highest != emptyTail && highest != unknownTail
	}
}

// adoptTailEstimate follows a search of the copy.
func (s *Search) adoptTailEstimate() {
	if estimate := s.hits.Tail; s.scope.HasTailBound && s.proofRate.losses.admitLoss(estimate.Loss) {
		s.tailEstimate.unlikelyBonus = estimate.UnlikelyBonus
	}
}

// removeUnlikelyShards returns those of the unproven shards whose tails probably hold a hit of group that precedes last.
func (s *Search) removeUnlikelyShards(unproven shard.Set, group int, last *query.Hit, maxBonus float64) shard.Set {
	if s.tailEstimate.unlikelyBonus == 0 || unproven.IsEmpty() {
		return unproven
	}
	likely := s.findUnprovenWithBonus(unproven, group, last, maxBonus-s.tailEstimate.unlikelyBonus)
	s.tailEstimate.isUsed = s.tailEstimate.isUsed || likely != unproven
	return likely
}

// HasEstimatedTails reports whether, since the last SearchShards, FindUnproven has left out a shard without a proof.
func (s *Search) HasEstimatedTails() bool { return s.tailEstimate.isUsed }

// shouldGrowForEstimate reports whether a page that needed no call asks for a larger copy all the same.
func (s *Search) shouldGrowForEstimate() bool {
	return s.tailEstimate.isUsed && rand.IntN(growthSampleInterval) == 0
}
