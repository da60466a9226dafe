package index

import (
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// EstimateMatches returns how many entities would have all of some term keys, if terms were independent and as frequent
// as in the largest segment. It reads two cache lines for each term. isKnown is false if there is no segment.
func (x *Index) EstimateMatches(definition *schema.RankProfile, terms []uint64) (count float64, isKnown bool) {
	defer x.store.Epochs.Exit(x.store.Epochs.Enter())
	if x.isClosed.Load() {
		return 0, false
	}
	largest := x.findLargestSegment(definition)
	if largest == nil {
		return 0, false
	}
	for _, key := range terms {
		largest.PrefetchTerm(key)
	}
	count = float64(x.Len())
	for _, key := range terms {
		term := largest.FindTerm(key)
		if term == nil {
			return 0, true
		}
		count *= float64(largest.CountRanks(term)) / float64(largest.Len())
	}
	return count, true
}

func (x *Index) findLargestSegment(definition *schema.RankProfile) (largest *ranking.Segment) {
	profile := x.findRanking(definition)
	if profile == nil {
		return nil
	}
	for _, next := range profile.View().Segments {
		if !next.LacksWords && (largest == nil || next.Len() > largest.Len()) {
			largest = next
		}
	}
	return largest
}
