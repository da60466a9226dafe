package workload

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// The boosts of a feed's sources. Topic boosts lie between the two.
const (
	FollowBoost   = 4
	CatchAllBoost = -8

	viewerTopicCount = 10
)

// Interests is what the application knows about a viewer and sends with each feed query.
type Interests struct {
	Language uint8
	Topics   Terms
	// Boosts[i] belongs to Topics.Values()[i]. It is a multiple of 0.125 in [0.5, 3].
	Boosts [viewerTopicCount]float64
	// CatchAllPenalty is subtracted from CatchAllBoost. It is 0 in the standard workload.
	CatchAllPenalty int64
}

// FindBoost returns the highest boost among topics, or the catch-all source's if none is boosted.
func (i *Interests) FindBoost(topics []uint16) float64 {
	boost := float64(CatchAllBoost - i.CatchAllPenalty)
	for _, topic := range topics {
		if position := slices.Index(i.Topics.Values(), topic); position >= 0 && i.Boosts[position] > boost {
			boost = i.Boosts[position]
		}
	}
	return boost
}

// Interests returns a viewer's language and boosted topics.
func (w *Workload) Interests(viewer uint32) Interests {
	random := w.deriveRandom(purposeViewer, uint64(viewer))
	interests := Interests{
		Language: uint8(w.languages.drawRank(&random)),
		Topics:   drawDistinctTerms[uint16](&random, w.topics, viewerTopicCount),
	}
	for position := range interests.Boosts {
		interests.Boosts[position] = float64(4+random.Uint32N(21)) / 8
	}
	return interests
}

// ViewerLists holds the sets that the database stores for a viewer. Follows holds creators and
// the others hold items, each without duplicates.
type ViewerLists struct{ Follows, Hidden, Seen []uint32 }

// GenerateViewerLists returns a viewer's initial sets. The first half of Seen is the top of the
// viewer's own feed. The first call ranks the items.
func (w *Workload) GenerateViewerLists(viewer uint32) *ViewerLists {
	random := w.deriveRandom(purposeViewerLists, uint64(viewer))
	// The limits that depend on ItemCount keep feeds from being empty on data sets below 200,000 items.
	followCount := random.drawListLength(100, min(2000, int(w.creators.count)/2))
	hiddenCount := random.drawListLength(20, min(500, w.ItemCount/40))
	medianSeenCount, maxSeenCount := 200, 5000
	if w.HasRealViewers {
		medianSeenCount, maxSeenCount = medianRealSeenCount, maxRealSeenCount
	}
	seenCount := random.drawListLength(medianSeenCount, min(maxSeenCount, w.ItemCount/40))
	return w.generateLists(&random, viewer, followCount, hiddenCount, seenCount, seenCount/2)
}

func (w *Workload) generateLists(random *Random, viewer uint32, followCount, hiddenCount, seenCount, topSeenCount int) *ViewerLists {
	drawItem := func() uint32 { return w.getItemAtRank(w.items.drawRank(random)) }
	follows := fillDistinct(nil, followCount, func() uint32 { return w.creators.drawRank(random) })
	slices.Sort(follows)
	return &ViewerLists{
		Follows: follows,
		Hidden:  fillDistinct(nil, hiddenCount, drawItem),
		Seen:    fillDistinct(w.findTopResults(viewer, follows, topSeenCount), seenCount, drawItem),
	}
}

// fillDistinct returns initial extended to count distinct values.
func fillDistinct(initial []uint32, count int, drawValue func() uint32) []uint32 {
	values := append(make([]uint32, 0, count), initial...)
	present := make(map[uint32]bool, count)
	for _, value := range values {
		present[value] = true
	}
	for len(values) < count {
		if value := drawValue(); !present[value] {
			present[value] = true
			values = append(values, value)
		}
	}
	return values
}

type rankedItem struct {
	score          float64
	index, creator uint32
	topics         Terms
}

// topSelector keeps the limit highest-scored items of those added. Callers skip items whose
// score is at most cutoff.
type topSelector struct {
	limit  int
	cutoff float64
	items  []rankedItem
}

func (s *topSelector) addItem(item rankedItem) {
	s.items = append(s.items, item)
	if len(s.items) > 2*s.limit {
		s.sortAndTruncate()
	}
}

func (s *topSelector) sortAndTruncate() []rankedItem {
	slices.SortFunc(s.items, func(a, b rankedItem) int { return cmp.Compare(b.score, a.score) })
	if len(s.items) > s.limit {
		s.cutoff, s.items = s.items[s.limit].score, s.items[:s.limit]
	}
	return s.items
}

// topItemCount is the number of items in each language from which viewers' top results are taken.
const topItemCount = 1 << 16

// findTopItems returns each language's best items by initial base score, best first. It visits the items
// by descending views, and ends once the newest item with so few could not be among them.
func (w *Workload) findTopItems() *[LanguageCount][]rankedItem {
	var selectors [LanguageCount]topSelector
	for language := range selectors {
		selectors[language] = topSelector{limit: topItemCount, cutoff: math.Inf(-1)}
	}
	lowestCutoff := math.Inf(-1)
	for rank := range uint32(w.ItemCount) {
		index, engagementBound := w.getItemAtRank(rank), math.Log2(1+maxEngagementPerView*w.computeInitialViews(rank))
		if engagementBound+ComputeTimeScore(w.epochMs) <= lowestCutoff {
			break
		}
		if engagementBound+ComputeTimeScore(w.CreatedAtMs(index)) <= lowestCutoff {
			continue
		}
		item := w.Item(index)
		score := ComputeBaseScore(w.InitialCounters(index), item.CreatedAtMs)
		if selector := &selectors[item.Language]; score > selector.cutoff {
			selector.addItem(rankedItem{score, index, item.Creator, w.Topics(index, Original)})
			lowestCutoff = slices.MinFunc(selectors[:], func(a, b topSelector) int { return cmp.Compare(a.cutoff, b.cutoff) }).cutoff
		}
	}
	var topItems [LanguageCount][]rankedItem
	for language := range selectors {
		topItems[language] = selectors[language].sortAndTruncate()
	}
	return &topItems
}

// ListLikelyHits returns the initial items that are most likely to rank high in a language at a time: those with the
// best initial scores, and those that were trending in the previous five minutes.
func (w *Workload) ListLikelyHits(language uint8, now time.Time) (items []uint32) {
	if language < LanguageCount {
		for _, item := range w.getTopItems()[language] {
			items = append(items, item.index)
		}
	}
	for age := time.Duration(0); age < 5*time.Minute && age <= now.Sub(w.Epoch); age += trendingPeriod {
		for rank := range uint32(trendingRankCount) {
			items = append(items, w.getTrendingItem(rank, now.Add(-age)))
		}
	}
	return items
}

// findTopResults returns the first count items of a viewer's feed before any write or exclusion.
func (w *Workload) findTopResults(viewer uint32, sortedFollows []uint32, count int) []uint32 {
	interests := w.Interests(viewer)
	selector := topSelector{limit: count, cutoff: math.Inf(-1), items: make([]rankedItem, 0, 2*count+1)}
	for _, item := range w.getTopItems()[interests.Language] {
		if item.score+FollowBoost <= selector.cutoff {
			break
		}
		if _, followed := slices.BinarySearch(sortedFollows, item.creator); followed {
			item.score += FollowBoost
		} else {
			item.score += interests.FindBoost(item.topics.Values())
		}
		if item.score > selector.cutoff {
			selector.addItem(item)
		}
	}
	results := make([]uint32, 0, count)
	for _, item := range selector.sortAndTruncate() {
		results = append(results, item.index)
	}
	return results
}
