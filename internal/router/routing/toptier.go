package routing

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// slackHits, beyond twice the limit, lets a search of the top tier find a page that lacks any one node.
const slackHits = 8

// TopTier is one query's access to the router's partial replica of all shards.
type TopTier interface {
	// SearchShards returns the best hits that it holds of those of shards that it can serve, which the coverage names.
	// The hits are valid until the next call.
	SearchShards(shards shard.Set, lists []query.KeyList, limit int) (query.Hits, stream.Coverage)
	// ListRemoteShards returns those that the last search took from another region's replicas.
	ListRemoteShards() shard.Set
	// FindUnproven returns those of the searched shards that may have further hits of a group of sources before last, which is nil for a short page.
	FindUnproven(shards shard.Set, group int, last *query.Hit) shard.Set
	// HasEstimatedTails reports whether, since the last search, FindUnproven has left out a shard by an estimate instead of a proof.
	HasEstimatedTails() bool
	// RecordOutcome reports whether the searched shards needed no call.
	RecordOutcome(isProven bool)
}

// topTierState is the part of an answer that comes from the top tier.
type topTierState struct {
	tier             contribution
	tierLimit        int // Of the last search. It is 0 before the first.
	tierRemoteShards shard.Set
	isTierDue        bool
	isScatterDecided bool
	// isListsOnly is set while the lookup asks for no hits, because the top tier may prove the whole page.
	isListsOnly bool
	// If hasMinScore is set, no hit below minScore is in the page, even without the shards of any one node.
	hasMinScore bool
	minScore    float64
	// groupMinScores is empty, or estimates minScore for each group of a read with caps. Calls share it, so it is never modified.
	groupMinScores []float64
}

// getLookupShards returns the shards that a lookup may search.
func (g *Gather) getLookupShards() shard.Set {
	if g.isListsOnly {
		return shard.SetOf(g.ViewerShard)
	}
	return g.Shards
}

// widenLookup makes an ordinary lookup of an unsent one that asks only for lists. In another region a second one would be too late.
func (s *scheduler) widenLookup(call *Call) {
	s.isListsOnly = false
	if avoided := s.tracker.findHomeReplica(s.ViewerShard); avoided != nil {
		call.Shards = call.Shards.Union(avoided.assigned.Intersect(call.Peer.current))
	}
}

// mergeWithLists completes the page with the lists of a lookup that has no hits, or else starts an ordinary lookup.
// The lists belong to the viewer's shard, so they may be used only if no later failure can make that shard missing.
func (g *Gather) mergeWithLists(lookup *stream.Coverage) {
	g.isListsOnly = false
	unproven := g.searchTier(g.Limit)
	if g.merged == g.Shards && unproven.IsEmpty() {
		g.TopTier.RecordOutcome(true)
		g.isTierDue, g.tier.stale, g.tier.maxLag = false, g.tier.stale.Union(lookup.Stale), max(g.tier.maxLag, lookup.MaxLag)
		return
	}
	switch {
	case g.tier.merged.IsEmpty():
		g.isTierDue = false
	case g.isMostlyUnproven(unproven):
		g.TopTier.RecordOutcome(false)
		g.isTierDue, g.groupMinScores = false, g.estimateGroupMinScores()
	}
	g.dropShards(g.merged)
	g.viewerLists, g.isLookupPending, g.result.IsViewerFound = g.viewerLists[:0], true, false
	g.batchState = batchState{priorCallCount: len(g.attempts)}
	for index := range g.attempts {
		if abandoned := &g.attempts[index]; abandoned.finishedAt.IsZero() {
			abandoned.unserved, abandoned.reasons = shard.Set{}, 0 // The call has not failed, so its peer may be asked again.
		}
	}
}

// mergeTier makes the top tier the source of the shards that need no call.
func (g *Gather) mergeTier() {
	g.isTierDue = false
	unproven := g.searchTier(g.Limit)
	if g.tier.merged.IsEmpty() {
		return
	}
	g.TopTier.RecordOutcome(unproven.IsEmpty())
	switch last := g.getLastHit(); {
	case g.Caps != nil && g.isMostlyUnproven(unproven):
		unproven = g.tier.merged
	case g.Caps != nil: // Hits of other shards can move the end of this page either way.
		if g.merged.Subtract(unproven) != g.Shards && g.tierLimit < g.fullLimit {
			unproven = g.searchTier(g.fullLimit)
		}
	case last == nil:
	case unproven.IsEmpty(): // Failures of the calls for other shards cannot lower this page.
		g.hasMinScore, g.minScore = true, last.Score
	case g.isMostlyUnproven(unproven):
		unproven = g.tier.merged
	default:
		// A failed call takes its node's hits from the page. The shards that are not called must stay proven then.
		g.searchTier(2*g.Limit + slackHits)
		last = g.findLastHitWithoutAnyNode()
		if last != nil {
			g.hasMinScore, g.minScore = true, last.Score
		}
		unproven = g.TopTier.FindUnproven(g.tier.merged, 0, last)
	}
	if g.merged.Subtract(unproven) != g.Shards {
		g.groupMinScores = g.estimateGroupMinScores()
	}
	g.dropShards(unproven)
}

// isMostlyUnproven reports whether a further search would save too few calls to be worth its cost.
func (g *Gather) isMostlyUnproven(unproven shard.Set) bool {
	return 4*unproven.Len() > 3*g.tier.merged.Len()
}

// searchTier merges the outstanding shards that the top tier serves, and returns those that it does not prove.
func (g *Gather) searchTier(limit int) (unproven shard.Set) {
	g.dropShards(g.tier.merged)
	hits, coverage := g.TopTier.SearchShards(g.getOutstandingShards().Intersect(g.TopTierShards).Subtract(g.merged), g.viewerLists, limit)
	g.tier = contribution{merged: coverage.Serving, stale: coverage.Stale, maxLag: coverage.MaxLag, hits: hits, candidateCount: hits.Candidates}
	g.merged, g.tierLimit, g.tierRemoteShards = g.merged.Union(coverage.Serving), limit, shard.Set{}
	if !coverage.Serving.IsEmpty() {
		g.tierRemoteShards = g.TopTier.ListRemoteShards()
	}
	g.mergeHits()
	if limit < g.fullLimit && !g.unproven.IsEmpty() && !g.hasSufficientTierHits() {
		return g.searchTier(g.fullLimit)
	}
	return g.unproven.Intersect(g.tier.merged)
}

// findLastHitWithoutAnyNode returns the first of the top tier's hits up to which they fill a page without those of any one node, or nil.
func (g *Gather) findLastHitWithoutAnyNode() *query.Hit {
	g.tracker.mutex.Lock()
	defer g.tracker.mutex.Unlock()
	hitCounts, maxHitCount, cursor := map[*Peer]int{}, 0, g.tier.hits.NewCursor()
	for hitCount := 1; cursor.Next(); hitCount++ {
		peer := g.tracker.findHomeReplica(shard.ForEntity(cursor.ID, g.ShardCount))
		hitCounts[peer]++
		maxHitCount = max(maxHitCount, hitCounts[peer])
		if hitCount-maxHitCount == g.Limit {
			return &cursor.Hit
		}
	}
	return nil
}

// findUnprovenTierShards is the part of mergeHits for the top tier.
func (g *Gather) findUnprovenTierShards() shard.Set {
	last := g.getLastHit()
	if g.tier.merged.IsEmpty() || g.tier.isCutBefore(last, g.tierLimit) {
		return g.tier.merged
	}
	return g.TopTier.FindUnproven(g.tier.merged, 0, last)
}

// TierSource is a storage node and the shards that the top tier takes from it.
type TierSource struct {
	Peer   *Peer
	Shards shard.Set
	IsHome bool
}

// SelectTierSources returns the replicas for the top tier to follow. Between equally good ones it keeps those of previous.
func (t *Tracker) SelectTierSources(previous []TierSource, now time.Time) (sources []TierSource) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	followed, selected := make([]*Peer, len(t.replicas)), map[*Peer]*shard.Set{}
	for _, source := range previous {
		for id := range source.Shards.All() {
			followed[id] = source.Peer
		}
	}
	for id, replicas := range t.replicas {
		var best *Peer
		bestRank := 0
		for _, peer := range replicas {
			rank := peer.rankAsTierSource(shard.ID(id), peer == followed[id], now)
			winsTie := rank > 0 && rank == bestRank && peer.region.roundTrip < best.region.roundTrip
			if rank > bestRank || winsTie {
				best, bestRank = peer, rank
			}
		}
		if selected[best] == nil {
			selected[best] = new(shard.Set)
		}
		selected[best].Add(shard.ID(id))
	}
	for _, peer := range t.peers {
		if shards := selected[peer]; shards != nil {
			sources = append(sources, TierSource{peer, *shards, peer.region.isHome})
		}
	}
	return sources
}

// rankAsTierSource prefers a current replica, then the home region's, then the followed one. It returns 0 for one that does not serve.
// Shards return to a restarted node together, since each change of a source reloads all of its shards.
func (p *Peer) rankAsTierSource(id shard.ID, isFollowed bool, now time.Time) (rank int) {
	if p.isUnreachable || !p.serving.Contains(id) {
		return 0
	}
	isCurrent := p.current.Contains(id) || now.Before(p.mergingUntil)
	isStable := func() bool { return isFollowed || p.serving == p.assigned || p.breaker.getState(now) == BreakerClosed }
	for _, isPreferred := range [...]bool{true, isCurrent, p.region.isHome && isStable(), isFollowed} {
		rank *= 2
		if isPreferred {
			rank++
		}
	}
	return rank
}

func (t *Tracker) findHomeReplica(id shard.ID) *Peer {
	for _, peer := range t.replicas[id] {
		if peer.region.isHome {
			return peer
		}
	}
	return nil
}
