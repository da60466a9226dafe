package checker

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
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
	// The first pass over a range of items sets wordFilter.
	wordFilter     atomic.Pointer[workload.WordFilter]
	wordFilterOnce sync.Once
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
	if viewer := h.findAppliedViewer(query, answer); viewer != nil {
		if !answer.isCurrent(h.computeShard(workload.ViewerPrefix, query.Viewer)) {
			return nil
		}
		sample.copyLists(viewer)
	}
	for _, hit := range answer.Hits {
		sample.accounted[hit.Item] = true
	}
	if count := len(answer.Hits); count >= query.Limit {
		sample.last = Hit{Item: answer.Hits[count-1].Item, Score: answer.Hits[count-1].Score}
	}
	sample.minBaseScore = sample.last.Score - scoreTolerance
	switch {
	case query.Kind == workload.QueryPersonalised:
		sample.setPersonalisedBounds(answer)
	case query.Mix != workload.MixNone:
		sample.answer.Hits, sample.minBaseScore = slices.Clone(answer.Hits), sample.minBaseScore-maxSummedBoost
	case query.Weights != nil:
		sample.answer.ViewerMissing, sample.minBaseScore = answer.ViewerMissing, sample.minBaseScore-workload.FollowBoost-workload.InterestBoost
	case query.Kind == workload.QueryFeed:
		sample.minBaseScore -= workload.FollowBoost
	case query.Typed != nil:
		sample.minBaseScore -= query.Typed.Weight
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

// CheckOmissions ranks the partition's items in [from, to) for each sample, and records in the sample an
// item that its answer should have contained. Calls may run concurrently on the same samples.
func (h *History) CheckOmissions(samples []*Sample, from, to uint32) {
	for _, sample := range samples {
		sample.wordFilterOnce.Do(func() { sample.wordFilter.Store(sample.Query.NewWordFilter()) })
	}
	scan := h.newOmissionScan(samples)
	for index := h.Partition.FindFirst(from); index < to; index += h.Partition.Stride() {
		scan.checkItem(index)
	}
}

// CheckOmissionsAmong is CheckOmissions for a list of items.
func (h *History) CheckOmissionsAmong(samples []*Sample, items []uint32) {
	scan := h.newOmissionScan(samples)
	for _, index := range items {
		scan.checkItem(index)
	}
}

// omissionScan compares one item at a time with all samples.
type omissionScan struct {
	*History
	samples []*Sample // By ascending getMinHotScore.
	// captions caches the current item's captions by revision. An empty one is not generated yet.
	captions [workload.Edited + 1]workload.Words
}

// getMinHotScore is minBaseScore under the profile "hot", which bounds no other profile's scores.
func (s *Sample) getMinHotScore() float64 {
	if s.Query.Profile != nil {
		return math.Inf(-1)
	}
	return s.minBaseScore
}

func (h *History) newOmissionScan(samples []*Sample) *omissionScan {
	sorted := slices.SortedFunc(slices.Values(samples), func(a, b *Sample) int { return cmp.Compare(a.getMinHotScore(), b.getMinHotScore()) })
	return &omissionScan{History: h, samples: sorted}
}

func (s *omissionScan) checkItem(index uint32) {
	state := s.findItem(index)
	if len(s.samples) == 0 || state == nil || !state.isCertainlyVisible() {
		return
	}
	counters, createdAtMs := state.getLowestEngagement(), s.workload.CreatedAtMs(index)
	// The bit length of n is at least log2(1+n), and much cheaper.
	if float64(bits.Len64(uint64(counters.Engagement())))+workload.ComputeTimeScore(createdAtMs) < s.samples[0].getMinHotScore() {
		return
	}
	item, hotScore := workload.Item{Creator: state.facts.creator, Language: state.facts.language, CreatedAtMs: createdAtMs}, workload.ComputeBaseScore(counters, createdAtMs)
	candidate := Hit{Item: index, Creator: item.Creator, Counters: counters}
	clear(s.captions[:])
	for _, sample := range s.samples {
		if hotScore < sample.getMinHotScore() {
			return
		}
		candidate.Score = hotScore
		if profile := sample.Query.Profile; profile != nil {
			candidate.Score = profile.ComputeBaseScore(state.getLowestScoreCounters(profile), createdAtMs)
		}
		// The filters on counters must hold at both bounds.
		if candidate.Score >= sample.minBaseScore && s.passesFilters(&sample.Query, &candidate, item) && passesCounterFilters(&sample.Query, state.sent.getCounters()) {
			s.checkCandidate(sample, state, candidate)
		}
	}
}

func (s *omissionScan) getCaption(item uint32, revision workload.Revision) *workload.Words {
	if len(s.captions[revision].Values()) == 0 {
		s.captions[revision] = s.workload.Caption(item, revision)
	}
	return &s.captions[revision]
}

// checkCandidate records candidate, whose Score is its lowest base score, if it is omitted.
func (s *omissionScan) checkCandidate(sample *Sample, state *itemState, candidate Hit) {
	if !s.belongsInPage(sample, state, &candidate) || sample.accounted[candidate.Item] {
		return
	}
	if !sample.mayBeOnEarlierPage(state, &candidate) && sample.answer.isCurrent(s.computeShard(workload.ItemPrefix, candidate.Item)) {
		sample.omission.Store(new(candidate))
	}
}

// belongsInPage reports whether candidate precedes a hit of the sample in all of its possible states. It sets its Score to the lowest of those.
func (s *omissionScan) belongsInPage(sample *Sample, state *itemState, candidate *Hit) bool {
	if sample.Query.Kind == workload.QueryPersonalised {
		return s.belongsInPersonalisedPage(sample, state, candidate)
	}
	boost, matches := s.findLowestBoost(sample, state, candidate)
	candidate.Score += boost
	return matches && certainlyRanksBefore(candidate, &sample.last)
}

// findLowestBoost returns the lowest boost of a candidate over its possible states, and whether
// it matches the query in all of them.
func (s *omissionScan) findLowestBoost(sample *Sample, state *itemState, candidate *Hit) (boost float64, matches bool) {
	first, last := getRevisions(state, true)
	switch sample.Query.Kind {
	case workload.QueryFeed:
		boost = workload.FollowBoost
		mayFollow, mustFollow := sample.lists.getFollowState(candidate.Creator)
		if sample.Query.Mix != workload.MixNone {
			return s.findLowestSummedBoost(sample, candidate, itemVersions{first, last, mayFollow, mustFollow})
		}
		if weights := getAppliedWeights(&sample.Query, &sample.answer); sample.Query.Weights != nil {
			return slices.Min(slices.Collect(s.listPersonalisedBoosts(weights, candidate.Item, itemVersions{first, last, mayFollow, mustFollow}))), true
		}
		mustFollow = mustFollow && !sample.Query.IgnoresFollows
		for revision := first; revision <= last && !mustFollow; revision++ {
			topics := s.workload.Topics(candidate.Item, revision)
			boost = min(boost, sample.Query.FindBoost(topics.Values()))
		}
	case workload.QueryFollowing:
		_, mustFollow := sample.lists.getFollowState(candidate.Creator)
		return 0, mustFollow
	case workload.QuerySearch:
		boost = math.Inf(1)
		for revision := first; revision <= last; revision++ {
			caption := s.getCaption(candidate.Item, revision)
			if !sample.wordFilter.Load().MayMatch(caption) {
				return 0, false
			}
			bonus, isMatch := sample.Query.ComputeTextBonus(caption)
			if !isMatch {
				return 0, false
			}
			boost = min(boost, bonus)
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
	hasUnsettledCounters := state.sent.getCounters() != candidate.Counters || state.settled.getCounters() != candidate.Counters
	isUnsettled := hasUnsettledCounters ||
		state.sent.kinds.Load() != state.settled.kinds.Load() || slices.Contains(s.lists.pendingFollows, candidate.Creator)
	return isUnsettled || isOnEarlierPage(page, candidate) || isNear(candidate.Score, page.LastScore)
}
