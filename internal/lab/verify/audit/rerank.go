package audit

import (
	"cmp"
	"math"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// This file checks a query that is ranked by serial, and has a rerank, explored positions or both. The scores are constant, but
// a write in progress leaves open which entities are visible. So an entity is only required if the page would have it in every case.

// pageEntry is an entity with the values that decide its position.
type pageEntry struct {
	*entity
	source       api.Source
	score, value float64 // value is score without a rerank.
}

func (r *read) hasPageSteps() bool { return r.request.Rerank != nil || r.request.Explore != nil }

func (r *read) newPageEntry(target *entity) pageEntry {
	source, score := r.findSource(target)
	entry := pageEntry{target, source, score, score}
	if r.request.Rerank != nil {
		entry.value = history.ComputeRerankValue(score, target.serial, r.request.Rerank.Parameters)
	}
	return entry
}

// listRules returns the diversity rules of the request, which are by group.
func (r *read) listRules() []api.Diversity {
	return r.request.Diversity.ListRules()
}

// mayFollow reports whether next breaks no rule as the hit after earlier.
func (r *read) mayFollow(earlier []pageEntry, next pageEntry) bool {
	sourceCount, groupCount, gap := 0, 0, math.MaxInt
	for position, entry := range earlier {
		if entry.source.Name == next.source.Name {
			sourceCount++
		}
		if entry.group == next.group {
			groupCount, gap = groupCount+1, len(earlier)-position-1
		}
	}
	breaksRule := func(rule api.Diversity) bool {
		return gap < rule.MinGap || (rule.MaxHits > 0 && groupCount >= rule.MaxHits)
	}
	return (next.source.MaxHits == nil || sourceCount < *next.source.MaxHits) && !slices.ContainsFunc(r.listRules(), breaksRule)
}

// displacesHit reports whether other, if it is a candidate, is better than one of ranked at a position that it may take.
func (r *read) displacesHit(ranked []pageEntry, other pageEntry) bool {
	for position, entry := range ranked {
		if entry.entity == other.entity {
			return false
		}
		if other.value > entry.value+scoreTolerance && r.mayFollow(ranked[:position], other) {
			return true
		}
	}
	return false
}

// checkPageSteps replaces selectPageRange and checkHits. It returns the hits, and the entities that must be hits if they are visible.
func (a *auditor) checkPageSteps(r *read, matches []*entity) (expected []*entity) {
	shownIDs := a.followCursor(r)
	isUnavailable := func(target *entity) bool {
		return target.ops[0].attempts[0].Start > r.End || r.isMissing(target.shard) || slices.Contains(shownIDs, target.id)
	}
	matches = slices.DeleteFunc(slices.Clone(matches), isUnavailable)
	var pool []*entity
	if r.request.Explore != nil {
		group, _ := r.request.Explore.Filters[0].In[0].(string)
		pool = slices.DeleteFunc(slices.Clone(a.groups[group]), isUnavailable)
	}
	ranked := a.checkSteppedHits(r, matches, pool)
	for _, hit := range r.Hits {
		expected = append(expected, a.getEntity(hit.ID))
	}
	for _, entry := range r.listCertainCandidates(matches) {
		mayEndPage := len(r.Hits) < r.request.Limit && !math.IsNaN(entry.value) && r.mayFollow(ranked, entry)
		if (mayEndPage || r.displacesHit(ranked, entry)) && !slices.Contains(expected, entry.entity) {
			expected = append(expected, entry.entity)
		}
	}
	if r.request.Explore != nil && a.checkExploredPositions(r) {
		expected = append(expected, slices.DeleteFunc(pool, func(target *entity) bool { return slices.Contains(expected, target) })...)
	}
	return expected
}

// listCertainCandidates returns those of matches that are candidates if they are visible, even if all others are.
func (r *read) listCertainCandidates(matches []*entity) (entries []pageEntry) {
	for _, match := range matches {
		entries = append(entries, r.newPageEntry(match))
	}
	if r.request.Rerank == nil || len(entries) <= r.request.Rerank.Candidates {
		return entries
	}
	slices.SortFunc(entries, func(a, b pageEntry) int { return cmp.Compare(b.score, a.score) })
	minScore := entries[r.request.Rerank.Candidates].score + scoreTolerance
	return slices.DeleteFunc(entries, func(entry pageEntry) bool { return entry.score < minScore })
}

// checkSteppedHits checks each hit by itself and against the earlier ones, and returns those that are not explored.
func (a *auditor) checkSteppedHits(r *read, matches, pool []*entity) (ranked []pageEntry) {
	a.assert(Ranking, len(r.Hits) <= r.request.Limit, r.Event, "%d hits exceed the limit", len(r.Hits))
	for index, hit := range r.Hits {
		entry := r.newPageEntry(a.getEntity(hit.ID))
		expectedScore, eligible := entry.value, matches
		if hit.Explored {
			expectedScore, eligible = entry.score, pool
		}
		a.checkHitIdentity(r, index, eligible)
		a.assert(Ranking, hit.Source == entry.source.Name && math.Abs(hit.Score-expectedScore) <= scoreTolerance, r.Event,
			"hit %s has source %q and score %v; expected %q and %v", hit.ID, hit.Source, hit.Score, entry.source.Name, expectedScore)
		if !hit.Explored {
			a.assert(Ranking, r.mayFollow(ranked, entry), r.Event, "hit %s exceeds a cap or lies within a min_gap", hit.ID)
			a.assert(Ranking, !r.displacesHit(ranked, entry), r.Event, "hit %s belongs at an earlier position", hit.ID)
			ranked = append(ranked, entry)
		}
	}
	return ranked
}

// checkExploredPositions reports whether the answer shows that the pool has no further entity: a position is open
// although every node could answer.
func (a *auditor) checkExploredPositions(r *read) (isPoolExhausted bool) {
	open := r.request.Explore.Positions
	for index, hit := range r.Hits {
		if !hit.Explored {
			continue
		}
		isAfterLastRanked := !slices.ContainsFunc(r.Hits[index:], func(later api.Hit) bool { return !later.Explored })
		isAtOpenPosition := func() bool { return index == open[0] || (index < open[0] && isAfterLastRanked) }
		if !a.assert(Ranking, len(open) > 0 && isAtOpenPosition(), r.Event, "hit %s is explored at position %d; expected one of %v", hit.ID, index, open) {
			return false
		}
		open = open[1:]
	}
	hasFailedCall := slices.ContainsFunc(r.Explain, func(call api.CallTrace) bool { return call.Purpose == api.PurposeExplore && call.Outcome != "ok" })
	hadTime := !hasFailedCall && r.End-r.Start < r.getDeadline()/2
	return len(open) > 0 && hadTime && a.mustBeComplete(r)
}
