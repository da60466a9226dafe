package tier

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// newCaptionCopy returns a copy of 32 nodes whose general rule is full. Every entity has the word "common", and a word of its own.
func newCaptionCopy(t *testing.T, now time.Time) *Copy {
	const nodeCount, entityCount = 32, 2000
	catalog, err := new(schema.Catalog).Evolve("videos", api.Schema{Fields: map[string]api.Field{"caption": {Type: "text"}}}, nil)
	assertion.RequireNoError(t, err)
	c := NewCopy(CopyOptions{ShardCount: nodeCount, SizeBytes: 80 << 20})
	t.Cleanup(c.Close)
	c.SetCatalog(catalog)
	for range minMissCount {
		c.recordFirstUse(new(query.Plan), now)
	}
	general, held := c.rules[0], c.collections.Load().indexes[0]
	general.sizeBytes = c.getMaxSize(general)
	for id := range shard.ID(nodeCount) {
		published := source{asOf: now, leaseExpiry: now.Add(time.Minute), bounds: map[uint64]ruleBound{general.id: {ruleID: general.id}}}
		published.current.Add(id)
		c.Follow(uint64(id), published.current, true).publish(published, true)
	}
	held.BeginLoad()
	for number := range entityCount {
		held.Put(fmt.Append(nil, number), []schema.Value{schema.StringValue(schema.TypeText, fmt.Sprint("common rare", number))})
	}
	held.FinishLoad()
	return c
}

func TestCopySkipsRareTextsUntilOneEarnsARule(t *testing.T) {
	now := time.Now()
	c := newCaptionCopy(t, now)
	var search Search
	isSearched := func(text string) bool {
		if search.Begin(c, &query.Plan{Text: []byte(text)}, false, false, now).IsEmpty() {
			return false
		}
		search.RecordOutcome(text == "common", now)
		return true
	}
	const learningCount, checkedCount = 400, 400
	searchedCount := 0
	for number := range learningCount + checkedCount {
		if !isSearched("common") {
			t.Fatalf("the common word was not searched after %d rare ones", number)
		}
		if isSearched(fmt.Sprint("common rare", number)) && number >= learningCount {
			searchedCount++
		}
	}
	if searchedCount != checkedCount/probeInterval {
		t.Errorf("%d of %d rare texts were searched, expected one in %d", searchedCount, checkedCount, probeInterval)
	}
	for range minMissCount {
		isSearched("rare1999")
	}
	if ruleCount := c.GetStatistics(now).RuleCount; ruleCount != 2 || !isSearched("rare1999") || !isSearched("rare1999") {
		t.Errorf("the copy has %d rules after a rare text has repeated, expected 2, and that the text is searched from then on", ruleCount)
	}
}
