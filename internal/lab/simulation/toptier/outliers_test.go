package toptier

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestEntityWithManyKeywordsIsCopiedAndPreventsNoProof(t *testing.T) {
	const entityCount, topicCount = 3000, 10
	p := newSynchronousPair(0, 64<<10)
	defer p.close()
	putEntity := func(number, viewCount int, keywords ...string) {
		state := make(entityState, len(p.collection.Fields))
		views, _ := p.collection.FindField("views")
		topics, _ := p.collection.FindField("topics")
		state[views], state[topics] = schema.CounterValue(int64(viewCount)), schema.KeywordsValue(keywords...)
		p.setState(newEntityKey(number), state)
	}
	for number := range entityCount {
		putEntity(number, number, fmt.Sprint("topic", number%topicCount))
	}
	feed := p.demandRule("top")
	feed.plan.SumsBoosts = true
	topics, _ := p.collection.FindField("topics")
	var otherKeywords []string
	for number := range topicCount {
		keys := query.NewKeyList(hasher.ComputeKey(fmt.Append(nil, "topic", number)))
		feed.plan.Sources = append(feed.plan.Sources, query.Source{Condition: query.Condition{Operator: query.OperatorIn, Field: topics, Keys: keys}, Boost: entityCount})
		otherKeywords = append(otherKeywords, fmt.Sprint("other", number))
	}
	countProvenShards := func() int {
		p.exchangeMessages(t, 10)
		_, proven := p.searchCopy(new(tier.Search), feed, p.now)
		return proven.Len()
	}
	if count := countProvenShards(); count != shardCount {
		t.Fatalf("the copy proves %d shards, expected %d", count, shardCount)
	}
	putEntity(entityCount, 0, otherKeywords...)
	if count := countProvenShards(); count < shardCount {
		t.Errorf("after one entity with %d keywords of no source, the copy proves %d of %d shards", topicCount, count, shardCount)
	}
	putEntity(entityCount+1, 0, "topic0", "topic1")
	count := countProvenShards()
	answer, _ := p.searchCopy(new(tier.Search), feed, p.now)
	if expectedID := newEntityKey(entityCount + 1).id; count < shardCount || string(answer.hits[0].ID) != expectedID {
		t.Errorf("the copy proves %d of %d shards with the first hit %q, expected %q, which has two boosts and no views", count, shardCount, answer.hits[0].ID, expectedID)
	}
}
