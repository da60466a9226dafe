package search

import (
	"math"

	"github.com/feeddb/feeddb/internal/engine/index/ranking"
)

// wordlessState is what a search knows of the segments that lack words. ranking/words.go explains those.
type wordlessState struct {
	hasMetWordless bool
	// wordRanking supplies the matches of the segments that the traversal has left out, whose base scores are at most wordlessBound.
	wordRanking   *ranking.Ranking
	wordlessBound float64
}

// defersSegment reports whether the traversal leaves a segment to searchWordRanking. Otherwise the rows of one without words are tested.
func (s *segmentPlanner) defersSegment(plan *segmentPlan) bool {
	if !plan.segment.LacksWords || len(s.text.Terms) == 0 {
		return false
	}
	if s.wordRanking == nil {
		s.wordRanking, s.wordlessBound = s.ranking.FindWordRanking(), math.Inf(-1)
	}
	s.hasMetWordless, s.wordlessBound = true, max(s.wordlessBound, plan.segment.Bound(plan.firstRank))
	return s.wordRanking != nil
}

// searchWordRanking evaluates every entity that wordRanking lists for the search's terms and filters.
// Its order and its bounds are of another profile, so they prove nothing.
func (s *traverser) searchWordRanking() {
	if s.wordRanking == nil || s.wordlessBound+s.sources.maxBoost < s.top.threshold {
		return
	}
	view := s.wordRanking.BeginSearch()
	for _, target := range view.Segments {
		s.resetTraversal()
		plan := s.newPlan(target, 0)
		if s.timer.chargeTime(segmentNanoseconds) || !s.planTerms(plan) || !s.planFilters(plan, s.recordFilters) {
			continue
		}
		for reader := s.openCursor(&task{plan: plan}); reader.nextRank < plan.rankCount && !s.timer.hasExpired; {
			ranks, nanoseconds := reader.readChunk(&s.scratch)
			s.timer.chargeTime(nanoseconds)
			for _, rank := range ranks {
				s.addSlot(target.Slot(rank))
			}
		}
	}
	for _, entry := range view.FindEntries(0, view.EndSequence(), &s.signature, &s.entryIndexes) {
		if s.addSlot(entry.Slot()); s.timer.hasExpired {
			break
		}
	}
	s.evaluateSlots()
}

// preferWordRanking returns the ranking for a count or a draw, which need no order.
func preferWordRanking(order *ranking.Ranking) *ranking.Ranking {
	if order == nil || order.View().CountWordlessEntries() == 0 {
		return order
	}
	if found := order.FindWordRanking(); found != nil {
		return found
	}
	return order
}

func (s *traverser) reportWordlessCost() {
	if s.hasMetWordless {
		s.ranking.AddWordlessCost(s.timer.total)
	}
}
