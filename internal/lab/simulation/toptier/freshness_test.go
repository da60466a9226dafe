package toptier

import (
	"iter"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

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

func TestCopyLearnsPromptlyThatShardsAreCurrent(t *testing.T) {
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
	if wait := p.publisher.Advance(p.now).Sub(p.now); wait > delay {
		t.Errorf("the publisher is due after %v, expected at most %v", wait, delay)
	}
	source.lag, p.now = 0, p.now.Add(delay)
	p.publisher.Advance(p.now)
	if len(updates) > 0 {
		assertion.RequireNoError(t, p.follower.ApplyUpdate(<-updates))
	}
	if count := countStaleShards(); count > 0 {
		t.Errorf("the copy names %d shards stale %v after they became current", count, delay)
	}
}
