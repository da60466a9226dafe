package router

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"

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

// slicesPerRound makes a long search of the top tier run for about 1 ms in each round of the event loop. The rounds of a busy
// loop take 2 ms, so with one slice in each a search that ends unproven would leave no time for its calls.
const slicesPerRound = 5

// topTier keeps the router's tier.Copy current.
type topTier struct {
	*tier.Copy
	router       *Router
	startedAt    time.Time
	uptime       *uptime.Clock
	largeUpdates *concurrency.ThrottledQueue

	mutex         sync.Mutex    // Guards the fields below.
	shardMap      *shardmap.Map // From which the sources were last selected.
	subscriptions map[routing.TierSource]*tierSubscription
	selectedAt    time.Time
}

func newTopTier(r *Router, shardCount int) *topTier {
	return &topTier{
		Copy:   tier.NewCopy(tier.CopyOptions{ShardCount: shardCount, SizeBytes: r.TopTierBytes, ScratchDirectory: r.ScratchDirectory}),
		router: r, startedAt: time.Now(), uptime: uptime.Start(), largeUpdates: concurrency.NewThrottledQueue(),
		subscriptions: map[routing.TierSource]*tierSubscription{},
	}
}

// readClock returns a time that also advances while the machine is suspended, so that leases and proofs expire then.
func (t *topTier) readClock() time.Time { return t.startedAt.Add(t.uptime.Elapsed()) }

// updateSubscriptions starts a subscription only once those that had any of its shards have finished.
// A new shardMap takes effect at once, because writes go to a moved shard's new replica from then on.
func (t *topTier) updateSubscriptions(ctx context.Context, shardMap *shardmap.Map, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if ctx.Err() != nil || (shardMap == t.shardMap && now.Sub(t.selectedAt) < sourceInterval) {
		return
	}
	t.shardMap, t.selectedAt = shardMap, now
	var sources []routing.TierSource
	if t.ExpireRules(t.readClock()) && !t.router.skipsTopTier.Load() {
		sources = t.router.tracker.SelectTierSources(slices.Collect(maps.Keys(t.subscriptions)), now)
	}
	var followed shard.Set
	for source, subscription := range t.subscriptions {
		select {
		case <-subscription.finished:
			if !now.Before(subscription.retryAt) {
				delete(t.subscriptions, source)
			}
		default:
			followed = followed.Union(source.Shards)
		}
		if !slices.Contains(sources, source) {
			subscription.stop(nil)
		}
	}
	for _, source := range sources {
		if t.subscriptions[source] == nil && source.Shards.Intersect(followed).IsEmpty() {
			t.startSubscription(ctx, source)
		}
	}
}

func (t *topTier) startSubscription(ctx context.Context, source routing.TierSource) {
	subscription := newTierSubscription(ctx, t, source)
	t.subscriptions[source] = subscription
	go func() {
		subscription.run()
		if context.Cause(subscription.ctx) != context.Canceled {
			subscription.retryAt = time.Now().Add(resubscribeDelay)
		}
		close(subscription.finished)
		t.mutex.Lock()
		t.selectedAt = time.Time{} // Every query calls for these shards until they have another source.
		t.mutex.Unlock()
		t.updateSubscriptions(ctx, t.router.Meta.Current().Map, time.Now())
	}()
}

// close waits for the subscriptions, whose context must have ended.
func (t *topTier) close() {
	t.mutex.Lock()
	subscriptions := slices.Collect(maps.Values(t.subscriptions))
	t.mutex.Unlock()
	for _, subscription := range subscriptions {
		<-subscription.finished
	}
	t.Close()
}

// tierSearch is the routing.TopTier of one query.
type tierSearch struct {
	tier.Search
	owner      *topTier
	sliceCount int // The calls of Yield so far.
}

func (s *tierSearch) SearchShards(shards shard.Set, lists []query.KeyList, limit int) (query.Hits, stream.Coverage) {
	return s.Search.SearchShards(shards, lists, limit, s.owner.readClock())
}

func (s *tierSearch) RecordOutcome(isProven bool) {
	s.Search.RecordOutcome(isProven, s.owner.readClock())
}

// yieldTierSearch lets the other tasks of the loop run once in slicesPerRound calls.
func (a *Answer) yieldTierSearch() {
	if a.tierSearch.sliceCount++; a.tierSearch.sliceCount%slicesPerRound == 0 {
		a.mailbox.task.YieldToFlushes()
		a.mailbox.task.Wake()
	}
}

// attachTopTier lets read use the top tier for a.rankedPlan, if that can serve any shard.
func (a *Answer) attachTopTier(read *routing.Read) {
	read.TopTier, read.TopTierShards = nil, shard.Set{}
	owner := a.router.topTier.Load()
	if owner == nil || !read.IsUniform || a.router.skipsTopTier.Load() {
		return
	}
	if a.tierSearch.Yield == nil {
		a.tierSearch.Yield = a.yieldTierSearch
	}
	a.tierSearch.TimeLimit, a.tierSearch.sliceCount = read.Timeout/10, 0
	a.tierSearch.owner, read.TopTier = owner, &a.tierSearch
	read.TopTierShards = a.tierSearch.Begin(owner.Copy, &a.rankedPlan, read.HasViewer, read.ExcludeStale, owner.readClock())
}
