package search

import (
	"math"
	"sort"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/text"
)

// With a weight, any unread entity might have the quality 1, so a search would read the text of every match whose base score is
// within that weight of the last hit. But the lower an entity's bound, the higher the quality that it needs, and the index bounds that:
// its lists tell which words an entity matches and how, and how short its texts are. A search uses those in two ways:
//
//  1. It drops each rank whose quality is too low before it reads the row.
//  2. As the needed quality rises, it plans the unread ranks again with narrower clauses. In the end those are the exact words
//     and a short text, which cost no more than a plain search.

const (
	anyLength = len(entity.LengthClasses)
	// minReplanNanoseconds is the work before a search first plans its segments again.
	minReplanNanoseconds = 10_000
)

// qualityLimits holds what an entity needs for some quality.
type qualityLimits struct {
	minMatches int
	// maxExtraPenalty is the most by which the penalty of a word may exceed the lowest that it has for any rank.
	maxExtraPenalty text.Penalty
	lengthClass     int // An index in entity.LengthClasses, or anyLength.
}

// computeMinQuality returns a quality below which an entity whose base score plus boost is at most bound cannot enter the result.
func (s *textMatcher) computeMinQuality(bound float64) float64 {
	weight, threshold := s.words.Weight, s.top.threshold
	if weight == 0 || math.IsInf(threshold, 0) || math.IsInf(bound, 0) {
		return 0
	}
	roundingMargin := (math.Abs(bound) + math.Abs(threshold) + s.maxBonus) * 0x1p-46
	return 1 - (bound-threshold+roundingMargin)/weight
}

// findMinMatches returns the number of words that minQuality needs.
func (m *wordMatcher) findMinMatches(minQuality float64) int {
	count := m.WordQuery.MinWords
	for count < len(m.Words) && m.Quality(count, 0, 1) < minQuality {
		count++
	}
	return count
}

// findLimits requires that every entity that matches all words has penalties of at least minPenalty.
func (m *wordMatcher) findLimits(minQuality float64, minPenalty int) qualityLimits {
	limits := qualityLimits{minMatches: m.findMinMatches(minQuality), maxExtraPenalty: text.PenaltyOneEdit, lengthClass: anyLength}
	if limits.minMatches < len(m.Words) {
		return limits
	}
	for limits.maxExtraPenalty > 0 && m.Quality(len(m.Words), minPenalty+int(limits.maxExtraPenalty), 1) < minQuality {
		limits.maxExtraPenalty--
	}
	limits.lengthClass = m.findLengthClass(len(m.Words), minPenalty, minQuality)
	return limits
}

// findLengthClass returns the first class that has every text with which such a match can have minQuality.
func (m *wordMatcher) findLengthClass(matchedCount, penaltySum int, minQuality float64) int {
	if m.Quality(matchedCount, penaltySum, 0) >= minQuality {
		return anyLength
	}
	return sort.Search(anyLength, func(class int) bool {
		return m.Quality(matchedCount, penaltySum, m.BoundCloseness(entity.LengthClasses[class]+1)) < minQuality
	})
}

// findMinCredit returns the lowest credit from the words of plan with which a rank may have minQuality.
func (m *wordMatcher) findMinCredit(plan *wordPlan, minQuality float64) credit {
	minMatches := max(m.findMinMatches(minQuality), plan.limits.minMatches)
	admittedCount := sort.Search(maxPenaltySum+1, func(penaltySum int) bool { return m.Quality(minMatches, penaltySum, 1) < minQuality })
	return credit(minMatches-plan.sureCount)*wordCredit - credit(admittedCount-1)
}

// qualityFilter tests ranks of one plan against minQuality. It keeps the length class of the last match, which the next one usually shares.
type qualityFilter struct {
	plan                                  *segmentPlan
	minQuality                            float64
	matchedCount, penaltySum, lengthClass int
}

// newQualityFilter returns the filter for the ranks of source from firstRank on.
func (s *traverser) newQualityFilter(source *cursor, firstRank uint32) qualityFilter {
	return qualityFilter{plan: source.plan, minQuality: s.computeMinQuality(source.segment.Bound(firstRank) + source.boost)}
}

// hasQuality reports false only if the entity at rank, which matches at most matchedCount words, has too low a quality.
// If it matches that many, its penalties add up to at least penaltySum.
func (s *traverser) hasQuality(filter *qualityFilter, rank uint32, matchedCount, penaltySum int) bool {
	m, plan := &s.words, filter.plan
	if matchedCount == 0 || m.Quality(matchedCount, penaltySum, 1) < filter.minQuality {
		return false
	}
	if matchedCount != filter.matchedCount || penaltySum != filter.penaltySum {
		filter.matchedCount, filter.penaltySum, filter.lengthClass = matchedCount, penaltySum, m.findLengthClass(matchedCount, penaltySum, filter.minQuality)
	}
	return !plan.words.hasLengths || filter.lengthClass == anyLength || s.findLengthList(plan, filter.lengthClass).containsRank(plan, rank)
}

// filterByQuality returns, in their memory, those of a cursor's ascending ranks whose quality may be high enough.
func (s *traverser) filterByQuality(source *cursor, ranks []uint32) []uint32 {
	plan := source.plan
	if len(ranks) == 0 || plan.words == nil {
		return ranks
	}
	filter := s.newQualityFilter(source, ranks[0])
	if filter.minQuality <= 0 {
		return ranks
	}
	kept := ranks[:0]
	for _, rank := range ranks {
		if s.timer.chargeTime((1 + len(plan.words.words)) * probeNanoseconds) {
			break
		}
		if matchedCount, penaltySum := plan.words.boundMatch(plan, rank); s.hasQuality(&filter, rank, matchedCount, penaltySum) {
			kept = append(kept, rank)
		}
	}
	return kept
}

// boundMatch returns the most words that the entity at rank matches and, if it matches that many, their lowest penalties.
func (w *wordPlan) boundMatch(plan *segmentPlan, rank uint32) (matchedCount, penaltySum int) {
	matchedCount = w.sureCount
	requiresAll := w.sureCount+len(w.words) == w.limits.minMatches
	for index := range w.words {
		switch lists := &w.words[index]; {
		case !requiresAll && !lists.all.containsRank(plan, rank):
			continue
		case lists.all == lists.exact || lists.exact.containsRank(plan, rank):
		case lists.all == lists.prefix || (lists.prefix != lists.exact && lists.prefix.containsRank(plan, rank)):
			penaltySum += int(text.PenaltyPrefix)
		default:
			penaltySum += int(text.PenaltyOneEdit)
		}
		matchedCount++
	}
	return matchedCount, penaltySum
}

// containsRank reports whether a finished clause of plan, which may be nil, has rank.
func (c *clause) containsRank(plan *segmentPlan, rank uint32) bool {
	switch {
	case c == nil:
		return false
	case c.postings != nil:
		position := findRank(c.postings, int(rank)*len(c.postings)/int(plan.rankCount), rank)
		return position < len(c.postings) && c.postings[position]&segment.RankMask == rank
	}
	return c.getBitmap(int(rank/64)+1, plan.segment.WordCount())[rank/64]>>(rank%64)&1 != 0
}

func (s *traverser) resetReplanTrigger() {
	s.words.replanTrigger = geometricTrigger{start: s.timer.total, interval: minReplanNanoseconds + len(s.view.Segments)*segmentNanoseconds}
}

// isReplanDue reports whether a search with a weight has worked long enough to pay for planning its segments again.
func (s *traverser) isReplanDue() bool {
	trigger := &s.words.replanTrigger
	return s.words.isActive() && s.words.Weight > 0 && s.timer.total-trigger.start >= trigger.interval
}

// replanWords evaluates all candidates, and then plans the unread ranks again if the next task would get narrower clauses.
func (s *traverser) replanWords() {
	trigger := &s.words.replanTrigger
	trigger.interval = (s.timer.total - trigger.start) * 3 / 2
	s.selectCandidates(s.top.threshold)
	s.proposed.reset()
	s.evaluateEligible()
	if !s.hasTask() {
		return
	}
	next := s.queue[0]
	plan := s.tasks[next.index].plan
	minQuality := s.computeMinQuality(plan.segment.Bound(next.order-plan.segment.RankOffset) + s.sources.maxBoost)
	if plan.words != nil && plan.words.limits != s.words.findLimits(minQuality, plan.words.minPenalty) {
		firstRanks := s.listUnreadRanks()
		s.resetTraversal()
		s.queueSegments(firstRanks)
	}
}
