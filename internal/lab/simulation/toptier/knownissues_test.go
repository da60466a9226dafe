package toptier

import (
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func TestKnownIssueSeedsViolateAvailability(t *testing.T) {
	for seed, symptom := range map[uint64]string{341: "healthy shards", 370: "the query is refused", 463: "the query is refused", 718: "the query is refused"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			_, violation := Run(seed)
			if violation != nil && !strings.Contains(violation.Error(), "availability violated: "+symptom) {
				t.Fatal(violation)
			}
			assertion.ExpectIntermittentFailure(t, violation) // A seed does not always replay exactly.
		})
	}
}

// laggingSource reports lag for every shard of pair.
type laggingSource struct {
	*pair
	lag time.Duration
}

func (s *laggingSource) Lags() iter.Seq2[shard.ID, time.Duration] {
	return func(yield func(shard.ID, time.Duration) bool) {
		s.pair.Lags()(func(id shard.ID, _ time.Duration) bool { return yield(id, s.lag) })
	}
}

func TestKnownIssueCopyNamesCurrentShardsStale(t *testing.T) {
	const delay = 50 * time.Millisecond
	p := newSynchronousPair(100, 1<<20)
	defer p.close()
	source := &laggingSource{p.pair, 2 * stream.StaleAfter}
	p.publisher.Close(p.now)
	p.publisher = tier.NewPublisher(tier.PublisherOptions{Source: source, ShardCount: shardCount, Wake: func() {}, RunInBackground: func(task func()) { task() }}, p.now)
	feed := p.demandRule("top")
	countStaleShards := func() int {
		var search tier.Search
		_, coverage := search.SearchShards(search.Begin(p.copy, &feed.plan, false, false, p.now), nil, feed.limit, p.now)
		if coverage.Serving != allShards {
			t.Fatalf("the copy serves %d shards, expected %d", coverage.Serving.Len(), shardCount)
		}
		return coverage.Stale.Len()
	}
	p.exchangeMessages(t, 10)
	if count := countStaleShards(); count != shardCount {
		t.Fatalf("%d shards are stale at a lag of %v, expected %d", count, source.lag, shardCount)
	}
	updates := make(updateChannel, 1)
	p.publisher.HandlePoll(p.follower.AppendPoll(nil, p.now), updates, p.now)
	source.lag, p.now = 0, p.now.Add(delay)
	p.publisher.Advance(p.now)
	if len(updates) > 0 {
		assertion.RequireNoError(t, p.follower.ApplyUpdate(<-updates))
	}
	var violation error
	if count := countStaleShards(); count > 0 {
		violation = fmt.Errorf("the copy names %d shards stale %v after they became current", count, delay)
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueEntityWithManyKeywordsPreventsProofs(t *testing.T) {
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
	var violation error
	if count := countProvenShards(); count < shardCount {
		violation = fmt.Errorf("after one entity with %d keywords of no source, the copy proves %d of %d shards", topicCount, count, shardCount)
	}
	assertion.ExpectFailure(t, violation)
}
