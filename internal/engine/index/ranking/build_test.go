package ranking

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// buildRanking returns a ranking of entityCount entities, each of which has the keywords "a", "b" and "c".
func buildRanking(t *testing.T, group *Group, entityCount int) *Ranking {
	store := entity.NewStore([]schema.Field{{Name: "topics", Type: schema.TypeKeywords}}, shard.Hasher{ShardCount: 1}, t.TempDir())
	t.Cleanup(store.Free)
	for number := range entityCount {
		id, layout := fmt.Append(nil, number), store.Layout()
		handle := store.Lock(id)
		handle.AllocateSlot()
		handle.Replace(layout, nil, handle.StoreRecord(layout.Encode(nil, nil, id, []schema.Value{schema.KeywordsValue("a", "b", "c")})))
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

func TestSearchesPayForMergingLaterSegments(t *testing.T) {
	const entityCount = 3500
	group := NewGroup(entityCount)
	group.partWeight.Store(1000)
	built := buildRanking(t, group, entityCount)
	group.partWeight.Store(entityCount)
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
	built.runCompaction(inputs, weight)
	segments := built.View().Segments
	if postingCount, _ := countPostings(built); len(segments) != 2 || segments[1].isFirst() || postingCount != entityCount {
		t.Errorf("there are %d segments with %d postings of a term, expected the first and one later segment with %d", len(segments), postingCount, entityCount)
	}
}
