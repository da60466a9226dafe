package checker

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// scoreTolerance is about 300 times the rounding error of a score, and a tenth of the score
// difference of items created 1 ms apart.
const scoreTolerance = 1e-9

// indexFilter is a Bloom filter of item indexes with one hash function.
type indexFilter [128]uint64

func (f *indexFilter) addIndex(index uint32) { f[index>>6%128] |= 1 << (index % 64) }

func (f *indexFilter) mayContain(index uint32) bool { return f[index>>6%128]&(1<<(index%64)) != 0 }

// ranksBefore reports whether a precedes b: score descending, then id ascending by bytes.
func ranksBefore(a, b *Hit) bool {
	if a.Score != b.Score {
		return a.Score > b.Score
	}
	var idA, idB [16]byte
	return bytes.Compare(workload.AppendID(idA[:0], workload.ItemPrefix, a.Item), workload.AppendID(idB[:0], workload.ItemPrefix, b.Item)) < 0
}

// certainlyRanksBefore is ranksBefore for a score of a that may differ from the server's by rounding.
func certainlyRanksBefore(a, b *Hit) bool {
	return ranksBefore(a, b) && (a.Score == b.Score || !isNear(a.Score, b.Score))
}

// CheckAnswer verifies an answer's coverage fields, its order, and each hit's filters, fields and
// score. It does not look for omitted items: see CheckOmissions.
//
// requireSettled must be false if an op that is settled now need not have been visible when the
// query was served.
func (h *History) CheckAnswer(query *workload.Query, answer *Answer, requireSettled bool) error {
	if err := h.checkCoverage(query, answer); err != nil {
		return err
	}
	if err := checkSimilarityFlags(query, answer); err != nil {
		return err
	}
	if err := checkCountFormat(query, answer); err != nil {
		return err
	}
	var returned indexFilter
	if err := checkOrder(query, answer.Hits, &returned); err != nil {
		return err
	}
	// This loop is separate so that the cache misses on the items' states overlap.
	for position := range answer.Hits {
		if state := h.findItem(answer.Hits[position].Item); state != nil && !state.sent.hasOp(workload.OpUpload) {
			return fmt.Errorf("hit v%d: item was never uploaded", answer.Hits[position].Item)
		}
	}
	check := hitCheck{history: h, query: query, weights: getAppliedWeights(query, answer), taste: getAppliedTaste(query, answer), listsKnown: true}
	if viewer := h.findAppliedViewer(query, answer); viewer != nil {
		viewer.mutex.Lock()
		defer viewer.mutex.Unlock()
		check.lists = viewer.lists
		check.listsKnown = requireSettled && answer.isCurrent(h.computeShard(workload.ViewerPrefix, query.Viewer))
	}
	for _, item := range check.lists.excluded {
		if returned.mayContain(item) && check.listsKnown && containsItem(answer.Hits, item) {
			return fmt.Errorf("hit v%d: item is in the viewer's hidden or seen set", item)
		}
	}
	for _, creator := range check.lists.follows {
		check.followed.addIndex(creator)
	}
	for position := range answer.Hits {
		hit := &answer.Hits[position]
		if containsSorted(answer.MissingShards, hit.Shard) {
			return fmt.Errorf("hit v%d: shard %d is in missing_shards", hit.Item, hit.Shard)
		}
		if err := check.checkHit(hit, requireSettled && answer.isCurrent(hit.Shard)); err != nil {
			return fmt.Errorf("hit v%d: %w", hit.Item, err)
		}
	}
	return checkCaps(query, answer.Hits)
}

// findAppliedViewer returns the state of the viewer whose sets the answer claims to reflect, or nil.
func (h *History) findAppliedViewer(query *workload.Query, answer *Answer) *viewerState {
	if !query.HasViewer || answer.ViewerMissing {
		return nil
	}
	return h.findViewer(query.Viewer)
}

// checkOrder also adds the hits' items to returned.
func checkOrder(query *workload.Query, hits []Hit, returned *indexFilter) error {
	if len(hits) > query.Limit {
		return fmt.Errorf("%d hits exceed limit %d", len(hits), query.Limit)
	}
	isByScore := query.Kind != workload.QueryPersonalised
	for position := range hits {
		hit := &hits[position]
		if returned.mayContain(hit.Item) && containsItem(hits[:position], hit.Item) {
			return fmt.Errorf("hit v%d is returned twice", hit.Item)
		}
		returned.addIndex(hit.Item)
		if hit.IsExplored && isByScore {
			return fmt.Errorf("hit v%d is explored, but the query does not explore", hit.Item)
		}
		if isByScore && position > 0 && !ranksBefore(&hits[position-1], hit) {
			return fmt.Errorf("hit v%d with score %v is out of order after v%d with score %v", hit.Item, hit.Score, hits[position-1].Item, hits[position-1].Score)
		}
	}
	if !isByScore {
		return checkPersonalisedOrder(hits)
	}
	return nil
}

func containsItem(hits []Hit, item uint32) bool {
	for position := range hits {
		if hits[position].Item == item {
			return true
		}
	}
	return false
}

// hitCheck holds what the hits of one answer are checked against.
type hitCheck struct {
	history *History
	query   *workload.Query
	lists   viewerLists
	weights *workload.InterestWeights
	taste   *workload.StoredEmbedding
	// listsKnown is false if the server may have used any earlier state of the viewer's sets.
	listsKnown bool
	followed   indexFilter // Of lists.follows.
}

func (c *hitCheck) checkHit(hit *Hit, requireSettled bool) error {
	var facts itemFacts
	state := c.history.findItem(hit.Item)
	if state != nil {
		facts = state.facts
	} else {
		facts = c.history.computeFacts(hit.Item)
	}
	if hit.Shard != int(facts.shard) {
		return fmt.Errorf("shard is %d, expected %d", hit.Shard, facts.shard)
	}
	item := workload.Item{Creator: facts.creator, Language: facts.language, CreatedAtMs: c.history.workload.CreatedAtMs(hit.Item)}
	if hit.Creator != item.Creator {
		return fmt.Errorf("creator is c%d, expected c%d", hit.Creator, item.Creator)
	}
	if !c.history.passesFilters(c.query, hit, item) || isOnEarlierPage(c.query.Page, hit) {
		return fmt.Errorf("item %+v does not pass the filters", item)
	}
	if c.query.Kind == workload.QueryFollowing {
		if mayFollow, _ := c.getFollowState(hit.Creator); !mayFollow {
			return fmt.Errorf("creator c%d is not in the viewer's follows", hit.Creator)
		}
	}
	first, last := workload.Original, workload.Edited
	if state != nil {
		if err := checkBounds(hit, state, requireSettled); err != nil {
			return err
		}
		first, last = getRevisions(state, requireSettled)
	}
	if c.query.Kind == workload.QueryPersonalised {
		return c.checkPersonalisedHit(hit, item.CreatedAtMs, first, last, requireSettled)
	}
	boost := hit.Score - estimateBaseScore(c.query, hit.Counters, item.CreatedAtMs)
	if c.query.Kind == workload.QuerySearch {
		textBonus, isPossible := c.findTextBonus(hit, first, last)
		if !isPossible {
			return fmt.Errorf("caption %q is not a current caption that has every searched word", hit.Caption)
		}
		boost -= textBonus
	}
	if !c.isBoostPossible(hit, &facts, boost, first, last) {
		return fmt.Errorf("score %v with counters %v implies boost %v, which does not fit the matching sources and the name %q", hit.Score, hit.Counters, boost, workload.ForYouSources[hit.Source].Name)
	}
	return nil
}

func (h *History) passesFilters(query *workload.Query, hit *Hit, item workload.Item) bool {
	switch query.Kind {
	case workload.QueryLookup, workload.QueryEntity:
		return containsSorted(query.Items, hit.Item)
	case workload.QueryFollowing:
		return true
	case workload.QueryCreator:
		return item.Creator == query.Creator
	case workload.QueryHashtag:
		hashtags := h.workload.Hashtags(hit.Item)
		return hashtags.Contains(query.Hashtag)
	}
	isInWindow := query.CreatedBeforeMs == 0 || item.CreatedAtMs >= query.CreatedFromMs && item.CreatedAtMs < query.CreatedBeforeMs
	suitsAudience := func() bool {
		return !query.HasAudience || matchesAudience(h.workload.ItemAudience(hit.Item), query.Audience)
	}
	passesFilters := item.Language == query.Language && passesCounterFilters(query, hit.Counters)
	return passesFilters &&
		isInWindow &&
		suitsAudience()
}

func passesCounterFilters(query *workload.Query, counters workload.Counters) bool {
	isBelowViewLimit := query.ViewLimit == 0 || counters[workload.OpView] < query.ViewLimit
	return counters[workload.OpView] >= query.MinViews && counters[workload.OpLike] >= query.MinLikes && isBelowViewLimit
}

func matchesAudience(item, viewer workload.Audience) bool {
	return item.Country == viewer.Country && item.AgeRating <= viewer.AgeRating
}

func isOnEarlierPage(page *workload.Page, hit *Hit) bool {
	if page == nil {
		return false
	}
	if len(page.ShownItems) > 0 {
		return containsSorted(page.ShownItems, hit.Item)
	}
	return !ranksBefore(&Hit{Item: page.LastItem, Score: page.LastScore}, hit)
}

func checkBounds(hit *Hit, state *itemState, requireSettled bool) error {
	var lowest workload.Counters
	if requireSettled {
		if state.settled.hasOp(workload.OpDelete) {
			return errors.New("item is deleted")
		}
		lowest = state.settled.getCounters()
	}
	for counter, highest := range state.sent.getCounters() {
		if value := hit.Counters[counter]; value < lowest[counter] || value > highest {
			return fmt.Errorf("%s is %d, expected %d to %d", workload.CounterNames[counter], value, lowest[counter], highest)
		}
	}
	return nil
}

// getRevisions returns the range of revisions that a replica may hold.
func getRevisions(state *itemState, requireSettled bool) (first, last workload.Revision) {
	if requireSettled && state.settled.hasOp(workload.OpEdit) {
		first = workload.Edited
	}
	if state.sent.hasOp(workload.OpEdit) {
		last = workload.Edited
	}
	return first, last
}

func isNear(a, b float64) bool { return math.Abs(a-b) <= scoreTolerance }

// getFollowState reports whether the source of followed creators may match creator, and whether it must.
func (c *hitCheck) getFollowState(creator uint32) (possible, certain bool) {
	if c.query.IgnoresFollows {
		return false, false
	}
	if !c.listsKnown {
		return true, false
	}
	if len(c.lists.pendingFollows) == 0 && !c.followed.mayContain(creator) {
		return false, false
	}
	return c.lists.getFollowState(creator)
}

func (c *hitCheck) isBoostPossible(hit *Hit, facts *itemFacts, boost float64, first, last workload.Revision) bool {
	if c.query.Kind != workload.QueryFeed {
		return isNear(boost, 0)
	}
	mayFollow, mustFollow := c.getFollowState(hit.Creator)
	if c.query.Mix != workload.MixNone {
		return c.isSourcePossible(hit, boost, itemVersions{first, last, mayFollow, mustFollow})
	}
	if c.query.Weights != nil {
		boosts := c.history.listPersonalisedBoosts(c.weights, hit.Item, itemVersions{first, last, mayFollow, mustFollow})
		return slices.ContainsFunc(slices.Collect(boosts), func(expected float64) bool { return isNear(boost, expected) })
	}
	if isNear(boost, workload.FollowBoost) {
		return mayFollow
	}
	if mustFollow {
		return false
	}
	if first == workload.Original && isNear(boost, c.query.FindBoost(facts.topics[:facts.topicCount])) {
		return true
	}
	editedTopics := c.history.workload.Topics(hit.Item, workload.Edited)
	return last == workload.Edited && isNear(boost, c.query.FindBoost(editedTopics.Values()))
}

// findTextBonus reports whether the hit's caption is one that its item may have, and matches.
func (c *hitCheck) findTextBonus(hit *Hit, first, last workload.Revision) (bonus float64, isPossible bool) {
	generator := c.history.workload
	var buffer [160]byte
	for revision := first; revision <= last; revision++ {
		caption := generator.Caption(hit.Item, revision)
		if bytes.Equal(hit.Caption, workload.AppendCaption(buffer[:0], c.query.Language, caption.Values())) {
			return c.query.ComputeTextBonus(&caption)
		}
	}
	return 0, false
}
