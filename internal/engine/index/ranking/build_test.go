package ranking

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// buildRanking returns a ranking of entityCount entities, each of which has the keywords "a", "b" and "c".
func buildRanking(t *testing.T, group *Group, entityCount int) *Ranking {
	return buildRankingWith(t, group, entityCount, func(int) []string { return []string{"a", "b", "c"} })
}

func buildRankingWith(t *testing.T, group *Group, entityCount int, listKeywords func(number int) []string) *Ranking {
	store := entity.NewStore([]schema.Field{{Name: "topics", Type: schema.TypeKeywords}}, shard.Hasher{ShardCount: 1}, t.TempDir())
	t.Cleanup(store.Free)
	for number := range entityCount {
		id, layout := fmt.Append(nil, number), store.Layout()
		handle := store.Lock(id)
		handle.AllocateSlot()
		handle.Replace(layout, nil, handle.StoreRecord(layout.Encode(nil, nil, id, []schema.Value{schema.KeywordsValue(listKeywords(number)...)})))
		handle.Unlock()
	}
	built := New(store, schema.RankProfile{}, group)
	t.Cleanup(built.Close)
	built.Build()
	return built
}

// countPostings returns the length of the lists of "a" in all segments, and the highest length of a segment.
func countPostings(built *Ranking) (postingCount, maxLength int) {
	for _, segment := range built.View().Segments {
		postingCount += segment.CountRanks(segment.FindTerm(entity.TermKey(0, built.store.ComputeKey([]byte("a")))))
		maxLength = max(maxLength, segment.Len())
	}
	return postingCount, maxLength
}

func TestBuildSplitsPartsWithTooManyPostings(t *testing.T) {
	const entityCount, maxPostingCount = 5000, 3000
	group := NewGroup(entityCount + 1)
	group.maxPostingCount = maxPostingCount
	if postingCount, maxLength := countPostings(buildRanking(t, group, entityCount)); postingCount != entityCount || 3*maxLength > maxPostingCount {
		t.Errorf("a term has %d postings and the longest segment %d ranks, expected %d and at most %d", postingCount, maxLength, entityCount, maxPostingCount/3)
	}
}

func TestBuildSplitsPartsWithTooManyDistinctTerms(t *testing.T) {
	const entityCount, uniqueCount = minBudgetWeight - 1, 20
	group := NewGroup(minBudgetWeight)
	built := buildRankingWith(t, group, entityCount, func(number int) []string {
		keywords := []string{"a"}
		for index := range uniqueCount {
			keywords = append(keywords, fmt.Sprint(number*uniqueCount+index))
		}
		return keywords
	})
	const maxLength = partBytesPerWeight * minBudgetWeight / (uniqueCount * segment.BuildBytesPerTerm)
	if postingCount, length := countPostings(built); postingCount != entityCount || length > maxLength {
		t.Errorf("a term has %d postings and the longest segment %d ranks, expected %d and at most %d", postingCount, length, entityCount, maxLength)
	}
	nextRank := 0
	for _, output := range built.View().Segments {
		if int(output.RankOffset) != nextRank {
			t.Errorf("a segment starts at rank %d, expected %d", output.RankOffset, nextRank)
		}
		nextRank += output.Len()
		output.AddVisitCost(minBudgetWeight * buildNanoseconds)
	}
	if inputs, _, _ := built.claimCompaction(idleCompactionRatio); inputs != nil {
		t.Errorf("a compaction of %d segments is due, expected none that would be split again", len(inputs))
		built.builds.Done()
	}
}

func TestBuildBoundsTheEntriesThatItSorts(t *testing.T) {
	group := NewGroup(minBudgetWeight)
	entityCount := group.getMaxSortedEntries() + 1
	built := buildRankingWith(t, group, entityCount, func(int) []string { return []string{"a"} })
	if postingCount, _ := countPostings(built); postingCount != entityCount || !built.IsReady() {
		t.Errorf("a term has %d postings and the ranking is ready: %t, expected %d and true", postingCount, built.IsReady(), entityCount)
	}
	for _, output := range built.View().Segments {
		if sortedCount := int(output.RankOffset) + output.Len(); sortedCount >= entityCount {
			t.Errorf("one round has sorted %d entries, expected fewer than %d", sortedCount, entityCount)
		}
	}
}

func TestSearchesPayForMergingLaterSegments(t *testing.T) {
	const entityCount = 3500
	group := NewGroup(entityCount)
	group.maxSegmentWeight = 1000
	built := buildRanking(t, group, entityCount)
	group.maxSegmentWeight = entityCount
	if inputs, _, _ := built.claimCompaction(idleCompactionRatio); inputs != nil {
		t.Fatalf("a compaction of %d segments is due without any search, expected none", len(inputs))
	}
	for _, segment := range built.View().Segments {
		segment.AddVisitCost(entityCount * buildNanoseconds)
	}
	inputs, weight, _ := built.claimCompaction(idleCompactionRatio)
	if inputs == nil {
		t.Fatal("no compaction is due, expected one of the later segments")
	}
	built.runCompaction(inputs, weight, false)
	segments := built.View().Segments
	if postingCount, _ := countPostings(built); len(segments) != 2 || segments[1].isFirst() || postingCount != entityCount {
		t.Errorf("there are %d segments with %d postings of a term, expected the first and one later segment with %d", len(segments), postingCount, entityCount)
	}
}
