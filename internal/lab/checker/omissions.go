package checker

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// maxSummedBoost bounds the boosts in a For You page.
const maxSummedBoost = workload.FollowBoost * (2 + workload.MaxItemTopicCount)

// Sample is an answer kept for CheckOmissions. If CheckAnswer accepts an answer and no item is
// omitted from it, it is the top of a state within the history's bounds.
type Sample struct {
	Query  workload.Query
	answer Answer
	lists  viewerLists
	// accounted holds the items that are returned or may be excluded.
	accounted map[uint32]bool
	// last is the final hit of a full page. An item whose base score is below minBaseScore cannot precede it.
	last         Hit
	minBaseScore float64
	omission     atomic.Pointer[Hit]
}

// NewSample copies what CheckOmissions needs from an answer. It returns nil if the viewer's
// shard is stale, because the sets that the server used are then unknown.
func (h *History) NewSample(query *workload.Query, answer *Answer) *Sample {
	sample := &Sample{
		Query:     *query,
		answer:    Answer{Degraded: answer.Degraded, MissingShards: slices.Clone(answer.MissingShards), StaleShards: slices.Clone(answer.StaleShards)},
		accounted: map[uint32]bool{},
		last:      Hit{Score: math.Inf(-1)},
	}
	if query.HasViewer && !answer.ViewerMissing && int(query.Viewer) < len(h.viewers) {
		if !answer.isCurrent(h.computeShard(workload.ViewerPrefix, query.Viewer)) {
			return nil
		}
		sample.copyLists(&h.viewers[query.Viewer])
	}
	for _, hit := range answer.Hits {
		sample.accounted[hit.Item] = true
	}
	if count := len(answer.Hits); count >= query.Limit {
		sample.last = Hit{Item: answer.Hits[count-1].Item, Score: answer.Hits[count-1].Score}
	}
	sample.minBaseScore = sample.last.Score - scoreTolerance
	if query.Mix != workload.MixNone {
		sample.answer.Hits, sample.minBaseScore = slices.Clone(answer.Hits), sample.minBaseScore-maxSummedBoost
	} else if query.Kind == workload.QueryFeed {
		sample.minBaseScore -= workload.FollowBoost
	}
	return sample
}

func (s *Sample) copyLists(viewer *viewerState) {
	viewer.mutex.Lock()
	defer viewer.mutex.Unlock()
	s.lists = viewerLists{follows: slices.Clone(viewer.lists.follows), pendingFollows: slices.Clone(viewer.lists.pendingFollows)}
	for _, item := range slices.Concat(viewer.lists.excluded, viewer.lists.pendingExcluded) {
		s.accounted[item] = true
	}
}

// Err describes an omitted item that CheckOmissions found, or returns nil.
func (s *Sample) Err() error {
	hit := s.omission.Load()
	if hit == nil {
		return nil
	}
	return fmt.Errorf("item v%d with a score of at least %v is omitted; the page ends at score %v", hit.Item, hit.Score, s.last.Score)
}

// CheckOmissions ranks every item in [from, to) for each sample, and records in the sample an
// item that its answer should have contained. Calls may run concurrently on the same samples.
func (h *History) CheckOmissions(samples []*Sample, from, to uint32) {
	minBaseScore := math.Inf(1) // Under the profile "hot", which bounds no other profile's scores.
	for _, sample := range samples {
		minBaseScore = min(minBaseScore, sample.minBaseScore)
		if sample.Query.Profile != nil {
			minBaseScore = math.Inf(-1)
		}
	}
	for index := from; index < to; index++ {
		state := h.findItem(index)
		if state == nil || !state.settled.hasOp(workload.OpUpload) || state.sent.hasOp(workload.OpDelete) {
			continue
		}
		counters, createdAtMs := state.getLowestEngagement(), h.workload.CreatedAtMs(index)
		// The bit length of n is at least log2(1+n), and much cheaper.
		if float64(bits.Len64(uint64(counters.Engagement())))+workload.ComputeTimeScore(createdAtMs) < minBaseScore {
			continue
		}
		item, baseScore := h.workload.Item(index), workload.ComputeBaseScore(counters, createdAtMs)
		candidate := Hit{Item: index, Creator: item.Creator, Counters: counters}
		for _, sample := range samples {
			candidate.Score = baseScore
			if profile := sample.Query.Profile; profile != nil {
				candidate.Score = profile.ComputeBaseScore(state.getLowestScoreCounters(profile), createdAtMs)
			}
			if candidate.Score >= sample.minBaseScore && h.passesFilters(&sample.Query, &candidate, item) {
				h.checkCandidate(sample, state, candidate)
			}
		}
	}
}

// checkCandidate records candidate, whose Score is its lowest base score, if it is omitted.
func (h *History) checkCandidate(sample *Sample, state *itemState, candidate Hit) {
	boost, matches := h.findLowestBoost(sample, state, &candidate)
	candidate.Score += boost
	if !matches || !certainlyRanksBefore(&candidate, &sample.last) || sample.accounted[candidate.Item] {
		return
	}
	if !sample.mayBeOnEarlierPage(state, &candidate) && sample.answer.isCurrent(h.computeShard(workload.ItemPrefix, candidate.Item)) {
		sample.omission.Store(new(candidate))
	}
}

// findLowestBoost returns the lowest boost of a candidate over its possible states, and whether
// it matches the query in all of them.
func (h *History) findLowestBoost(sample *Sample, state *itemState, candidate *Hit) (boost float64, matches bool) {
	first, last := getRevisions(state, true)
	switch sample.Query.Kind {
	case workload.QueryFeed:
		boost = workload.FollowBoost
		mayFollow, mustFollow := sample.lists.getFollowState(candidate.Creator)
		if sample.Query.Mix != workload.MixNone {
			return h.findLowestSummedBoost(sample, candidate, itemVersions{first, last, mayFollow, mustFollow})
		}
		mustFollow = mustFollow && !sample.Query.IgnoresFollows
		for revision := first; revision <= last && !mustFollow; revision++ {
			topics := h.workload.Topics(candidate.Item, revision)
			boost = min(boost, sample.Query.FindBoost(topics.Values()))
		}
	case workload.QueryFollowing:
		_, mustFollow := sample.lists.getFollowState(candidate.Creator)
		return 0, mustFollow
	case workload.QuerySearch:
		for revision := first; revision <= last; revision++ {
			if caption := h.workload.Caption(candidate.Item, revision); !containsAll(&caption, &sample.Query.Words) {
				return 0, false
			}
		}
	}
	return boost, true
}

// mayBeOnEarlierPage allows for a score above the candidate's lower bound while a write is unsettled.
func (s *Sample) mayBeOnEarlierPage(state *itemState, candidate *Hit) bool {
	page := s.Query.Page
	if page == nil {
		return false
	}
	isUnsettled := state.sent.getCounters() != candidate.Counters || state.settled.getCounters() != candidate.Counters ||
		state.sent.kinds.Load() != state.settled.kinds.Load() || slices.Contains(s.lists.pendingFollows, candidate.Creator)
	return isUnsettled || isOnEarlierPage(page, candidate) || isNear(candidate.Score, page.LastScore)
}
