package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestEntitiesWithManyKeywordsAreFoundAndLoosenNoBound(t *testing.T) {
	const entityCount = 2000
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	putEntity := func(number, viewCount int, topics ...string) {
		f.putEntity(fmt.Sprint("v", number), f.newValues(map[string]schema.Value{"views": schema.CounterValue(int64(viewCount)), "topics": schema.KeywordsValue(topics...)}))
	}
	checkTopicCount := func(expected uint8) {
		t.Helper()
		err := f.index.ReadEntities(func(store *entity.Store) {
			if actual := max(store.LoadValueLimits().Counts[f.findField("topics")], 1); actual != expected {
				t.Errorf("the bound of an entity's topics is %d, expected %d", actual, expected)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	plan := &query.Plan{Profile: *f.collection.FindProfile("top"), SumsBoosts: true}
	for _, topic := range []string{"a", "b", "c", "d"} {
		plan.Sources = append(plan.Sources, query.Source{Condition: f.newInCondition("topics", topic), Boost: 20})
	}
	f.index.BeginLoad()
	for number := range entityCount {
		putEntity(number, number, "a")
	}
	putEntity(entityCount, 0, "a", "b", "c")
	f.index.FinishLoad()
	if hits := f.checkSearch(plan, f.newScope(5)); string(hits[0].ID) != fmt.Sprint("v", entityCount) {
		t.Errorf("the first hit is %q, expected the entity with three topics", hits[0].ID)
	}
	checkTopicCount(1)

	for number := range entity.MaxOutliers {
		putEntity(number, 0, "a", "b")
	}
	f.checkSearch(plan, f.newScope(5))
	checkTopicCount(2)

	topics := []string{"a", "b", "c", "d"}
	for number := range 100 {
		topics = append(topics, fmt.Sprint(number, strings.Repeat("x", 200)))
	}
	putEntity(0, 0, topics...) // No top tier copies it.
	f.checkSearch(plan, f.newScope(5))
	checkTopicCount(uint8(len(topics)))
}
