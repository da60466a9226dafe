package router

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/uptime"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/router/routing"
)

// sourceInterval is how often the router chooses the nodes that its top tier follows.
const sourceInterval = 100 * time.Millisecond

// topTier keeps the router's tier.Copy current.
type topTier struct {
	*tier.Copy
	router    *Router
	startedAt time.Time
	uptime    *uptime.Clock

	// Only the router's ticker uses these.
	subscriptions map[routing.TierSource]*tierSubscription
	selectedAt    time.Time
	running       sync.WaitGroup
}

func newTopTier(r *Router, shardCount int) *topTier {
	return &topTier{
		Copy:   tier.NewCopy(tier.CopyOptions{ShardCount: shardCount, SizeBytes: r.TopTierBytes, ScratchDirectory: r.ScratchDirectory}),
		router: r, startedAt: time.Now(), uptime: uptime.Start(), subscriptions: map[routing.TierSource]*tierSubscription{},
	}
}

// readClock returns a time that also advances while the machine is suspended, so that leases and proofs expire then.
func (t *topTier) readClock() time.Time { return t.startedAt.Add(t.uptime.Elapsed()) }

// updateSubscriptions starts a subscription only once those that had any of its shards have finished.
func (t *topTier) updateSubscriptions(ctx context.Context, now time.Time) {
	if now.Sub(t.selectedAt) < sourceInterval {
		return
	}
	t.selectedAt = now
	var sources []routing.TierSource
	if t.ExpireRules(t.readClock()) && !t.router.skipsTopTier.Load() {
		sources = t.router.tracker.SelectTierSources(slices.Collect(maps.Keys(t.subscriptions)), now)
	}
	var followed shard.Set
	for source, subscription := range t.subscriptions {
		select {
		case <-subscription.finished:
			delete(t.subscriptions, source)
		default:
			followed = followed.Union(source.Shards)
		}
		if !slices.Contains(sources, source) {
			subscription.stop(nil)
		}
	}
	for _, source := range sources {
		if source.Shards.Intersect(followed).IsEmpty() {
			t.startSubscription(ctx, source)
		}
	}
}

func (t *topTier) startSubscription(ctx context.Context, source routing.TierSource) {
	subscription := newTierSubscription(ctx, t, source)
	t.subscriptions[source] = subscription
	t.running.Go(func() {
		defer close(subscription.finished)
		subscription.run()
		if context.Cause(subscription.ctx) != context.Canceled {
			concurrency.Sleep(ctx, resubscribeDelay)
		}
	})
}

// tierSearch is the routing.TopTier of one query.
type tierSearch struct {
	tier.Search
	owner *topTier
}

func (s *tierSearch) SearchShards(shards shard.Set, lists []query.KeyList, limit int) (query.Hits, stream.Coverage) {
	return s.Search.SearchShards(shards, lists, limit, s.owner.readClock())
}

func (s *tierSearch) RecordOutcome(isProven bool) {
	s.Search.RecordOutcome(isProven, s.owner.readClock())
}

// attachTopTier lets read use the top tier for a.rankedPlan, if that can serve any shard.
func (a *Answer) attachTopTier(read *routing.Read) {
	read.TopTier, read.TopTierShards = nil, shard.Set{}
	owner := a.router.topTier.Load()
	if owner == nil || !read.IsUniform || a.router.skipsTopTier.Load() {
		return
	}
	if a.tierSearch.Yield == nil {
		a.tierSearch.Yield = func() { a.mailbox.task.YieldToFlushes(); a.mailbox.task.Wake() }
	}
	a.tierSearch.TimeLimit = read.Timeout / 10
	a.tierSearch.owner, read.TopTier = owner, &a.tierSearch
	read.TopTierShards = a.tierSearch.Begin(owner.Copy, &a.rankedPlan, read.HasViewer, read.ExcludeStale, owner.readClock())
}
