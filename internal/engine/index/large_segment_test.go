package index

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// These tests need a segment that is large enough for text signatures, long chunks and several windows.

const largeSegmentEntities = 30_000

func (g *generator) drawWords(prefix string, count, limit int) (words []string) {
	for range count {
		words = append(words, fmt.Sprint(prefix, g.drawSkewed(limit)))
	}
	return words
}

// newLargeSegment returns an index whose items resemble those of the benchmark.
func newLargeSegment(t *testing.T) *generator {
	definition := newTestSchema()
	delete(definition.RankProfiles, "newest")
	g := &generator{newFixture(t, definition, Options{ShardCount: 4}), rand.New(rand.NewPCG(1, 3)), largeSegmentEntities, 1_800_000_000}
	g.index.BeginLoad()
	for number := range largeSegmentEntities {
		views := int64(largeSegmentEntities / (1 + g.IntN(largeSegmentEntities)))
		g.putEntity(fmt.Sprint("v", number), g.newValues(map[string]schema.Value{
			"caption":    schema.StringValue(schema.TypeText, strings.Join(g.drawWords("w", 4+g.IntN(9), 2000), " ")),
			"language":   schema.StringValue(schema.TypeKeyword, g.drawWords("k", 1, 6)[0]),
			"creator":    schema.StringValue(schema.TypeKeyword, g.drawWords("k", 1, 3000)[0]),
			"topics":     schema.KeywordsValue(g.drawWords("w", 1+g.IntN(3), 400)...),
			"created_at": schema.TimestampValue(time.Unix(g.newestTime-g.Int64N(4*86_400), 0)),
			"views":      schema.CounterValue(views),
			"hides":      schema.CounterValue(g.Int64N(1 + views/5)),
		}))
	}
	g.index.FinishLoad()
	return g
}

func TestSearchesOfALargeSegmentEqualBruteForce(t *testing.T) {
	t.Parallel()
	g, hitCount := newLargeSegment(t), 0
	for range 40 {
		// The words of one item have at least that match.
		caption := g.entities[fmt.Sprint("v", g.IntN(largeSegmentEntities))][g.findField("caption")]
		words := strings.Fields(string(caption[1:]))
		plan := &query.Plan{Profile: *g.collection.FindProfile("hot"), Text: []byte(strings.Join(words[:2+g.IntN(3)], " "))}
		if g.IntN(2) == 0 {
			plan.Filters = append(plan.Filters, g.newInCondition("language", "k0"))
		}
		if g.IntN(2) == 0 {
			cutoff := time.Unix(g.newestTime-pick[int64](g.Rand, 1, 47, 50)*2*3600, 0)
			plan.Filters = append(plan.Filters, g.newRangeCondition("created_at", cutoff.UnixMicro(), 1<<62))
		}
		hitCount += len(g.checkSearch(plan, g.newScope(pick(g.Rand, 3, 200))))
	}
	if hitCount < 100 {
		t.Errorf("the searches had %d hits, expected at least 100", hitCount)
	}
}
