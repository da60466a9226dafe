package tier

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestSearchThatRepeatsEveryFewSecondsEarnsARule(t *testing.T) {
	const interval, otherSearchCount = 6 * time.Second, 5000
	c, now := NewCopy(CopyOptions{ShardCount: 1, SizeBytes: 80 << 20}), time.Now()
	defer c.Close()
	c.SetCatalog(&schema.Catalog{Version: 1, Collections: []*schema.Collection{{Name: "videos"}}})
	for range minMissCount {
		c.recordGeneralMiss(new(query.Plan), now)
	}
	for round := range minMissCount {
		for other := range otherSearchCount {
			c.recordMiss(&query.Plan{Text: fmt.Appendf(nil, "word%d other%d", round, other)}, now)
		}
		c.recordMiss(&query.Plan{Text: []byte("repeated")}, now)
		now = now.Add(interval)
	}
	if ruleCount := c.GetStatistics(now).RuleCount; ruleCount != 2 {
		t.Errorf("the copy has %d rules, expected the general one and that of the repeated search", ruleCount)
	}
}
