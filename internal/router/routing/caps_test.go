package routing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const cappedShardCount = 8

// cappedMatches holds the tags of a query's matches, in order. The id and the JSON of each is its index.
type cappedMatches struct {
	caps query.Caps
	tags []query.HitTag
}

// listHits returns all matches of shards, and the JSON of their page.
func (m *cappedMatches) listHits(shards shard.Set) (hits query.Hits, page []string) {
	groupCounts, valueCounts := map[uint16]int{}, map[uint64]int{}
	for index, tag := range m.tags {
		id := fmt.Appendf(nil, "%03d", index)
		if !shards.Contains(shard.ForEntity(id, cappedShardCount)) {
			continue
		}
		hits.Append(query.Hit{Score: float64(-index / 2), ID: id, JSON: append(tag.AppendTo(nil), id...)})
		if len(page) < m.caps.PageLimit() && groupCounts[tag.Group] < m.caps.GroupHits[tag.Group] && (tag.ValueKey == 0 || valueCounts[tag.ValueKey] < m.caps.ValueHits) {
			page = append(page, string(id))
			groupCounts[tag.Group]++
			valueCounts[tag.ValueKey]++
		}
	}
	return hits, page
}

// finishRead returns a read that has reached its deadline with the given replies. Its viewer is in shard 0.
func (m *cappedMatches) finishRead(replies ...contribution) *Gather {
	g := &Gather{Read: Read{ShardCount: cappedShardCount, Limit: m.caps.PageLimit(), Caps: &m.caps, HasViewer: true}}
	for _, reply := range replies {
		g.attempts, g.merged = append(g.attempts, attempt{contribution: reply}), g.merged.Union(reply.merged)
	}
	for !g.getUnproven().IsEmpty() {
		g.dropShards(g.selectDroppedShards())
	}
	return g
}

func TestRelayedPageMergesExactlyWithOtherShards(t *testing.T) {
	const seedCount = 2000
	relayed, others, completeCount := shard.FullSet(cappedShardCount-2), shard.SetOf(cappedShardCount-2, cappedShardCount-1), 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := cappedMatches{caps: query.Caps{GroupHits: []int{1 + random.IntN(12), random.IntN(5), random.IntN(5)}, ValueHits: 1 + random.IntN(2)}}
		for range random.IntN(60) {
			m.tags = append(m.tags, query.HitTag{Group: uint16(random.IntN(3)), ValueKey: random.Uint64N(8)})
		}
		relayedHits, _ := m.listHits(relayed)
		otherHits, _ := m.listHits(others)
		var relayReply query.Hits
		m.finishRead(contribution{merged: relayed, hits: relayedHits}).EncodeHits(&relayReply)
		g := m.finishRead(contribution{merged: relayed, hits: relayReply}, contribution{merged: others, hits: otherHits})
		_, expected := m.listHits(g.merged)
		isEqual := slices.EqualFunc(g.result.Hits, expected, func(hit query.Hit, expectedJSON string) bool { return string(hit.JSON) == expectedJSON })
		if !isEqual || g.merged.Intersect(relayed) != relayed {
			t.Fatalf("seed %d: %d shards give the page %v, expected the viewer's shard and %v", seed, g.merged.Len(), g.result.Hits, expected)
		}
		if g.merged != relayed {
			completeCount++
		}
	}
	if completeCount < seedCount/2 || completeCount == seedCount {
		t.Errorf("%d of %d pages are complete without a refetch, expected most but not all", completeCount, seedCount)
	}
}
