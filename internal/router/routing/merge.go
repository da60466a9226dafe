package routing

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// Result is the outcome of a read.
type Result struct {
	// Hits is the exact top of the needed shards that are not in Missing.
	Hits []query.Hit
	// Missing is the needed shards minus the merged ones. Stale is a subset of the merged ones.
	Missing, Stale shard.Set
	// Remote holds the merged shards of which hits or lists come from another region, whose replicas may lack this region's latest immediate writes.
	Remote          shard.Set
	MaxLag          time.Duration
	Reasons         Reasons
	IsViewerMissing bool
	IsViewerFound   bool
	IsTooLarge      bool // The hits, or those of one reply, exceed api.MaxAnswerBytes. The read has failed.
	IsApproximate   bool // Better hits may be absent. Only a read with a similarity can set it.
	IsFromTopTier   bool // The top tier proved every shard.
	IsRefused       bool // The region has no capacity for the read's calls. No other field is valid.
	// DiscardedCalls counts the calls of a replaced fallback, and those that a relay made for an unused hedge. They were hedges in effect.
	DiscardedCalls int
}

// IsDegraded reports whether any shard is missing or stale.
func (r *Result) IsDegraded() bool { return !r.Missing.IsEmpty() || !r.Stale.IsEmpty() }

// contribution is the part of an answer that comes from one reply.
type contribution struct {
	merged, stale  shard.Set
	hits           query.Hits
	hasForeignHits bool // Some hits may be of shards that are not in merged.
	// cursor is at the best hit that the last merge did not take. If it took all, isExhausted is set and cursor is at the last.
	cursor         query.HitCursor
	isExhausted    bool
	maxLag         time.Duration
	candidateCount int
	nodeTime       time.Duration
}

// mergeReply makes attempt the source of the served shards that have no source yet, or whose
// source is unproven and has fewer hits.
func (g *Gather) mergeReply(attempt *attempt, served shard.Set, reply *storageapi.QueryReply) {
	if attempt.Limit >= g.Limit && !attempt.HasMinScore && len(attempt.GroupMinScores) == 0 {
		g.dropShards(served.Intersect(g.unproven))
	}
	attempt.merged, attempt.stale, attempt.maxLag, attempt.hits = served, reply.Coverage.Stale, reply.Coverage.MaxLag, reply.Hits
	attempt.removeShards(g.merged)
	g.merged, g.isProofValid = g.merged.Union(attempt.merged), false
}

// dropShards removes shards, and all of their hits, from the answer.
func (g *Gather) dropShards(shards shard.Set) {
	if shards.IsEmpty() {
		return
	}
	for index := range g.attempts {
		g.attempts[index].removeShards(shards)
	}
	g.tier.removeShards(shards)
	g.merged, g.unproven, g.isProofValid = g.merged.Subtract(shards), g.unproven.Subtract(shards), false
}

func (c *contribution) removeShards(shards shard.Set) {
	if remaining := c.merged.Subtract(shards); remaining != c.merged {
		c.merged, c.hasForeignHits = remaining, true
	}
}

// advanceCursor moves to the next hit of a merged shard, and reports whether there is one.
func (c *contribution) advanceCursor(shardCount int) bool {
	for c.cursor.Next() {
		if !c.hasForeignHits || c.merged.Contains(shard.ForEntity(c.cursor.ID, shardCount)) {
			return true
		}
	}
	c.isExhausted = true
	return false
}

// mergeHits computes the top hits of the merged shards, and marks as unproven the shards of each
// truncated reply whose node could hold a further hit that belongs among them.
func (g *Gather) mergeHits() {
	g.sources = g.sources[:0]
	for index := range g.attempts {
		g.openSource(&g.attempts[index].contribution)
	}
	g.openSource(&g.tier)
	if g.Caps != nil {
		g.mergeCappedHits()
		return
	}
	g.result.Hits = g.sources.appendTop(g.result.Hits[:0], g.Limit, g.ShardCount)
	g.unproven, g.isProofValid = g.findUnprovenTierShards(), true
	last := g.getLastHit()
	for index := range g.attempts {
		switch attempt := &g.attempts[index]; {
		case !attempt.isExhausted || attempt.merged.IsEmpty():
		case attempt.cursor.IsMalformed():
			attempt.unserved, attempt.reasons = attempt.Shards, ReasonNodeError
			g.unproven = g.unproven.Union(attempt.merged)
		case attempt.isCutBefore(last, attempt.Limit), attempt.HasMinScore && (last == nil || last.Score < attempt.MinScore):
			g.unproven = g.unproven.Union(attempt.merged)
		}
	}
}

func (g *Gather) openSource(source *contribution) {
	if source.merged.IsEmpty() {
		return
	}
	source.cursor, source.isExhausted = source.hits.NewCursor(), false
	if source.advanceCursor(g.ShardCount) {
		g.sources = append(g.sources, source)
	}
}

// getLastHit returns the last hit of the merged page, or nil if that is short.
func (g *Gather) getLastHit() *query.Hit {
	if len(g.result.Hits) < g.Limit {
		return nil
	}
	return &g.result.Hits[g.Limit-1]
}

// isCutBefore reports, after a merge, whether the hits ended at their limit before last.
func (c *contribution) isCutBefore(last *query.Hit, limit int) bool {
	isCutOff := c.isExhausted && c.hits.Count >= limit
	return isCutOff && (last == nil || c.cursor.Precedes(last))
}

// Finish ends the read. Shards that are still unproven become missing, so the hits are always exact.
// The result is valid until the next Begin.
func (g *Gather) Finish(now time.Time) *Result {
	g.leaveAdmission()
	if g.result.IsRefused {
		return &g.result
	}
	g.abandonPending()
	if g.hasUsedRelay {
		g.chargeUnusedRelay()
	}
	for !g.getUnproven().IsEmpty() {
		g.dropShards(g.selectDroppedShards())
	}
	if g.lacksViewerShard() {
		g.discardCopiedLists()
		g.mergeHits()
	}
	result := &g.result
	result.Missing, result.IsApproximate = g.Shards.Subtract(g.merged), g.isApproximate()
	result.IsViewerMissing = g.HasViewer && result.Missing.Contains(g.ViewerShard)
	if !g.tier.merged.IsEmpty() {
		result.Stale, result.MaxLag, result.IsFromTopTier = g.tier.stale.Intersect(g.tier.merged), g.tier.maxLag, g.tier.merged == g.Shards
		result.Remote = g.tierRemoteShards.Intersect(g.tier.merged)
		if result.Stale.IsEmpty() { // The stale shards of the search may have been taken from elsewhere since.
			result.MaxLag = min(result.MaxLag, stream.StaleAfter)
		}
	}
	for index := range g.attempts {
		if attempt := &g.attempts[index]; !attempt.merged.IsEmpty() {
			result.Stale = result.Stale.Union(attempt.stale.Intersect(attempt.merged))
			result.MaxLag = max(result.MaxLag, attempt.maxLag)
			if attempt.RoundTrip > 0 {
				result.Remote = result.Remote.Union(attempt.merged)
			}
		}
	}
	if g.hasCopiedLists {
		g.addCopyFreshness()
	}
	if g.hasRemoteLists && !result.IsViewerMissing {
		result.Remote.Add(g.ViewerShard)
	}
	sizeBytes := 0
	for index := range result.Hits {
		sizeBytes += len(result.Hits[index].JSON)
	}
	result.IsTooLarge = result.IsTooLarge || sizeBytes > api.MaxAnswerBytes
	if result.IsDegraded() {
		g.explainDegradation()
	}
	return result
}

func (g *Gather) getUnproven() shard.Set {
	if !g.isProofValid {
		g.mergeHits()
	}
	return g.unproven
}

func (g *Gather) explainDegradation() {
	result := &g.result
	unexplained := result.Missing
	for index := range g.attempts {
		if attempt := &g.attempts[index]; !attempt.IsCopyLookup && attempt.unserved.Overlaps(&result.Missing) {
			result.Reasons |= attempt.reasons
			unexplained = unexplained.Subtract(attempt.unserved)
		}
	}
	g.tracker.mutex.Lock()
	defer g.tracker.mutex.Unlock()
	if !unexplained.IsEmpty() {
		result.Reasons |= g.tracker.explainUnaskedShards(unexplained)
	}
	if !result.Stale.IsEmpty() {
		result.Reasons |= ReasonReplicationLag
	}
	if slices.ContainsFunc(g.tracker.regions, (*region).isUnreachable) {
		result.Reasons |= ReasonRegionUnreachable
	}
}

func (t *Tracker) explainUnaskedShards(shards shard.Set) (reasons Reasons) {
	for _, peer := range t.peers {
		if peer.isUnreachable && peer.region.isHome && !shards.Intersect(peer.assigned).IsEmpty() {
			shards, reasons = shards.Subtract(peer.assigned), ReasonNodeUnreachable
		}
	}
	if !shards.IsEmpty() {
		reasons |= ReasonTimeout
	}
	return reasons
}

// TraceCalls describes the calls of a finished read, and last its search of the top tier, which has no node.
func (g *Gather) TraceCalls() []api.CallTrace {
	traces := make([]api.CallTrace, len(g.attempts))
	for index := range g.attempts {
		attempt := &g.attempts[index]
		trace := api.CallTrace{
			Node: string(attempt.Peer.ID), Purpose: attempt.Purpose.String(), Outcome: "unanswered", ViewerLookup: attempt.IsLookup,
			Shards: attempt.Shards.Len(), MergedShards: attempt.merged.Len(), Hits: attempt.hits.Count, Candidates: attempt.candidateCount,
			SentMS: ToMilliseconds(attempt.SentAt.Sub(g.Start)), NodeMS: ToMilliseconds(attempt.nodeTime),
		}
		if !attempt.finishedAt.IsZero() {
			trace.Outcome, trace.TookMS = "ok", ToMilliseconds(attempt.finishedAt.Sub(attempt.SentAt))
			for name := range attempt.reasons.Names {
				trace.Outcome = name
			}
		}
		traces[index] = trace
	}
	if g.tierLimit > 0 {
		traces = append(traces, api.CallTrace{
			Purpose: api.PurposeTopTier, Outcome: "ok", Shards: g.TopTierShards.Len(), MergedShards: g.tier.merged.Len(),
			Hits: g.tier.hits.Count, Candidates: g.tier.candidateCount,
		})
	}
	return traces
}

// ToMilliseconds converts a duration to the unit of the HTTP interface, with microsecond precision.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// sourceHeap is a binary heap of contributions, ordered by the hit at their cursor.
// It does not use container/heap, whose indirect calls would be most of the cost of a merge.
type sourceHeap []*contribution

// appendTop consumes the heap, and appends its hits to top, in order, until top holds limit.
func (h sourceHeap) appendTop(top []query.Hit, limit, shardCount int) []query.Hit {
	for h.initialize(); len(h) > 0 && len(top) < limit; h = h.advanceFirst(shardCount) {
		top = append(top, h[0].cursor.Hit)
	}
	return top
}

func (h sourceHeap) initialize() {
	for index := len(h)/2 - 1; index >= 0; index-- {
		h.siftDown(index)
	}
}

// advanceFirst moves past the best hit, and returns the remaining heap.
func (h sourceHeap) advanceFirst(shardCount int) sourceHeap {
	if !h[0].advanceCursor(shardCount) {
		h[0], h = h[len(h)-1], h[:len(h)-1]
	}
	if len(h) > 1 {
		h.siftDown(0)
	}
	return h
}

func (h sourceHeap) siftDown(index int) {
	for child := 2*index + 1; child < len(h); index, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].cursor.Precedes(&h[child].cursor.Hit) {
			child++
		}
		if !h[child].cursor.Precedes(&h[index].cursor.Hit) {
			return
		}
		h[index], h[child] = h[child], h[index]
	}
}
