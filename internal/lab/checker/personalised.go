package checker

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// This file checks personalised pages. While writes are unsettled it is unknown where the candidates end, so CheckOmissions
// only requires the items whose usual score reaches that of some hit. CheckSettledPage builds the whole page.

const maxPersonalisedBoost = workload.FollowBoost + workload.InterestBoost

// computeUsualScore returns the score of a hit before the rerank.
func computeUsualScore(hit *Hit) float64 {
	if hit.IsExplored {
		return hit.Score
	}
	return hit.Score - workload.ComputeRerankTerm(hit.Counters)
}

// breaksCreatorRule reports whether a hit of creator may not follow earlier.
func breaksCreatorRule(earlier []Hit, creator uint32) bool {
	count := 0
	for position := range earlier {
		if earlier[position].Creator != creator {
			continue
		}
		if count++; count == workload.MaxCreatorHits || len(earlier)-position <= workload.CreatorGap {
			return true
		}
	}
	return false
}

// displacesHit reports whether other is better than one of ranked at a position that it may take.
func displacesHit(ranked []Hit, other *Hit) bool {
	for position := len(ranked) - 1; position >= 0; position-- {
		if other.Score > ranked[position].Score && certainlyRanksBefore(other, &ranked[position]) && !breaksCreatorRule(ranked[:position], other.Creator) {
			return true
		}
	}
	return false
}

// listRankedHits appends the hits that are not explored to ranked. isWhole is false if an explored hit may have been among
// them in the page without exploration, which would have changed the positions and the caps of the others.
func listRankedHits(ranked, hits []Hit) (_ []Hit, isWhole bool) {
	lowestScore, highestExplored := math.Inf(1), math.Inf(-1)
	for index := range hits {
		if hit := &hits[index]; hit.IsExplored {
			highestExplored = max(highestExplored, hit.Score+workload.ComputeRerankTerm(hit.Counters))
		} else {
			ranked, lowestScore = append(ranked, *hit), min(lowestScore, hit.Score)
		}
	}
	// An unsettled write can give the ranking and the draw different counters.
	const margin = 1
	return ranked, len(ranked) == len(hits) || (len(hits) == workload.FeedLimit && highestExplored+margin < lowestScore)
}

// checkPersonalisedOrder replaces the check of descending scores.
func checkPersonalisedOrder(hits []Hit) error {
	open := workload.ExploredPositions[:]
	for position := range hits {
		if !hits[position].IsExplored {
			continue
		}
		isAfterLastRanked := !slices.ContainsFunc(hits[position:], func(later Hit) bool { return !later.IsExplored })
		isEarly := func() bool { return position < open[0] && !isAfterLastRanked }
		if len(open) == 0 || position > open[0] || isEarly() {
			return fmt.Errorf("hit v%d is explored at position %d, expected one of %v", hits[position].Item, position, open)
		}
		open = open[1:]
	}
	ranked, isWhole := listRankedHits(make([]Hit, 0, workload.FeedLimit), hits)
	for position := 0; position < len(ranked) && isWhole; position++ {
		if hit := &ranked[position]; breaksCreatorRule(ranked[:position], hit.Creator) || displacesHit(ranked[:position], hit) {
			return fmt.Errorf("hit v%d with score %v breaks the rule for creator c%d, or belongs at an earlier position", hit.Item, hit.Score, hit.Creator)
		}
	}
	return nil
}

func (h *History) isInPool(counters workload.Counters, createdAtMs int64) bool {
	return counters[workload.OpView] < workload.ExploreViewLimit && createdAtMs >= h.workload.GetExploreStartMs()
}

// listPersonalisedBoosts yields the boost of an item in each of its versions. weights is nil if the viewer is missing.
func (h *History) listPersonalisedBoosts(weights *workload.InterestWeights, item uint32, versions itemVersions) iter.Seq[float64] {
	return func(yield func(float64) bool) {
		for revision := versions.first; revision <= versions.last; revision++ {
			gain := 0.0
			if topics := h.workload.Topics(item, revision); weights != nil {
				gain = weights.ComputeGain(topics.Values())
			}
			isStopped := !versions.mustFollow && !yield(gain)
			if isStopped || (versions.mayFollow && !yield(gain+workload.FollowBoost)) {
				return
			}
		}
	}
}

func getAppliedWeights(query *workload.Query, answer *Answer) *workload.InterestWeights {
	if answer.ViewerMissing {
		return nil
	}
	return query.Weights
}

// checkPersonalisedHit is the part of checkHit that follows the bounds of the counters.
func (c *hitCheck) checkPersonalisedHit(hit *Hit, createdAtMs int64, first, last workload.Revision, requireSettled bool) error {
	if hit.IsExplored && !c.history.isInPool(hit.Counters, createdAtMs) {
		return errors.New("item is explored, but does not pass the filters of explore")
	}
	boost := computeUsualScore(hit) - workload.ComputeBaseScore(hit.Counters, createdAtMs)
	mayFollow, mustFollow := c.getFollowState(hit.Creator)
	bonuses := c.history.listBonuses(make([]float64, 0, 2), c.taste, hit.Item, requireSettled)
	for expected := range c.history.listPersonalisedBoosts(c.weights, hit.Item, itemVersions{first, last, mayFollow, mustFollow}) {
		if slices.ContainsFunc(bonuses, func(bonus float64) bool { return isNear(boost, expected+bonus) }) {
			return nil
		}
	}
	return fmt.Errorf("score %v with counters %v implies boost %v, which does not fit the viewer's weights, follows and taste", hit.Score, hit.Counters, boost)
}

// setPersonalisedBounds completes NewSample. last gets the lowest usual score of the ranked hits. An approximate answer may omit any item.
func (s *Sample) setPersonalisedBounds(answer *Answer) {
	ranked, isWhole := listRankedHits(nil, answer.Hits)
	s.answer.Hits, s.answer.ViewerMissing, s.last = ranked, answer.ViewerMissing, Hit{Score: math.Inf(1)}
	for position := 0; position < len(ranked) && isWhole && !answer.IsApproximate; position++ {
		s.last.Score = min(s.last.Score, computeUsualScore(&ranked[position]))
	}
	s.minBaseScore = s.last.Score - maxPersonalisedBoost - getMaxBonus(getAppliedTaste(&s.Query, answer))
}

// belongsInPersonalisedPage is belongsInPage for a personalised query.
func (s *omissionScan) belongsInPersonalisedPage(sample *Sample, state *itemState, candidate *Hit) bool {
	first, last := getRevisions(state, true)
	mayFollow, mustFollow := sample.lists.getFollowState(candidate.Creator)
	weights := getAppliedWeights(&sample.Query, &sample.answer)
	usualScore := candidate.Score + slices.Min(slices.Collect(s.listPersonalisedBoosts(weights, candidate.Item, itemVersions{first, last, mayFollow, mustFollow})))
	usualScore += s.findLowestBonus(getAppliedTaste(&sample.Query, &sample.answer), candidate.Item)
	lowestRate := candidate.Counters
	lowestRate[workload.OpView] = state.sent.getCounters()[workload.OpView]
	candidate.Score = usualScore + workload.ComputeRerankTerm(lowestRate)
	return usualScore > sample.last.Score+scoreTolerance && displacesHit(sample.answer.Hits, candidate)
}

// CheckSettledPage compares a complete answer to a personalised query with brute force over all items. Every op must be settled.
// recall is the share of the exact page's ranked hits that it has. Only an approximate answer may have less than all.
// Both results are zero for other queries, and if other load generators write some of the items.
func (h *History) CheckSettledPage(query *workload.Query, answer *Answer) (recall float64, err error) {
	if query.Kind != workload.QueryPersonalised || h.Partition.Count > 1 {
		return 0, nil
	}
	candidates, poolSize := h.rankSettledItems(query)
	var page []Hit
	for len(page) < query.Limit {
		index := slices.IndexFunc(candidates, func(candidate Hit) bool { return !breaksCreatorRule(page, candidate.Creator) })
		if index < 0 {
			break
		}
		page = append(page, candidates[index])
		candidates = slices.Delete(candidates, index, index+1)
	}
	explored := slices.DeleteFunc(slices.Clone(answer.Hits), func(hit Hit) bool { return !hit.IsExplored })
	if expected := min(poolSize, len(workload.ExploredPositions)); len(explored) != expected {
		return 0, fmt.Errorf("%d hits are explored, expected %d of a pool of %d", len(explored), expected, poolSize)
	}
	page = slices.DeleteFunc(page, func(hit Hit) bool { return containsItem(explored, hit.Item) })
	page = page[:min(len(page), query.Limit-len(explored))]
	ranked, _ := listRankedHits(nil, answer.Hits)
	if !answer.IsApproximate && !slices.EqualFunc(ranked, page, func(a, b Hit) bool { return a.Item == b.Item }) {
		return 0, fmt.Errorf("the ranked hits are %v, expected %v", listItems(ranked), listItems(page))
	}
	return computeRecall(ranked, page), nil
}

func listItems(hits []Hit) (items []uint32) {
	for index := range hits {
		items = append(items, hits[index].Item)
	}
	return items
}

// rankSettledItems returns the candidates of a personalised query in the order of their values, and the size of its pool.
func (h *History) rankSettledItems(query *workload.Query) (candidates []Hit, poolSize int) {
	viewer := Sample{accounted: map[uint32]bool{}}
	viewer.copyLists(h.findViewer(query.Viewer))
	compareHits := func(a, b Hit) int {
		if a.Score != b.Score {
			return cmp.Compare(b.Score, a.Score)
		}
		return cmp.Compare(workload.FormatID(workload.ItemPrefix, a.Item), workload.FormatID(workload.ItemPrefix, b.Item))
	}
	minScore := math.Inf(-1)
	keepBest := func() {
		if slices.SortFunc(candidates, compareHits); len(candidates) > workload.RerankCandidates {
			candidates, minScore = candidates[:workload.RerankCandidates], candidates[workload.RerankCandidates].Score
		}
	}
	for item := range h.ItemCount() {
		state := h.findItem(item)
		if !state.isCertainlyVisible() || state.facts.language != query.Language || viewer.accounted[item] {
			continue
		}
		hit, createdAtMs := Hit{Item: item, Creator: state.facts.creator, Counters: state.settled.getCounters()}, h.workload.CreatedAtMs(item)
		if h.isInPool(hit.Counters, createdAtMs) {
			poolSize++
		}
		if hit.Score = workload.ComputeBaseScore(hit.Counters, createdAtMs); hit.Score+maxPersonalisedBoost+getMaxBonus(query.Taste) < minScore {
			continue
		}
		revision, _ := getRevisions(state, true)
		follows, _ := viewer.lists.getFollowState(hit.Creator)
		hit.Score += slices.Collect(h.listPersonalisedBoosts(query.Weights, item, itemVersions{revision, revision, follows, follows}))[0]
		hit.Score += h.findLowestBonus(query.Taste, item)
		if candidates = append(candidates, hit); len(candidates) == 2*workload.RerankCandidates {
			keepBest()
		}
	}
	keepBest()
	for index := range candidates {
		candidates[index].Score += workload.ComputeRerankTerm(candidates[index].Counters)
	}
	slices.SortFunc(candidates, compareHits)
	return candidates, poolSize
}
