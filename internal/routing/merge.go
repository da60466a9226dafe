package routing

import (
	"container/heap"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/storageapi"
)

// fullLimitTime is how long after an answer with missing shards every call asks for the whole limit.
const fullLimitTime = 20 * time.Millisecond

// Result is the outcome of a read.
type Result struct {
	// Hits is the exact top of the needed shards that are not in Missing.
	Hits []*query.Hit
	// Missing is the needed shards minus the merged ones. Stale is a subset of the merged ones.
	Missing, Stale  shard.Set
	MaxLag          time.Duration
	Reasons         Reasons
	IsViewerMissing bool
}

// IsDegraded reports whether any shard is missing or stale.
func (r *Result) IsDegraded() bool { return !r.Missing.IsEmpty() || !r.Stale.IsEmpty() }

// contribution is the part of an answer that comes from one reply.
type contribution struct {
	merged, stale shard.Set
	hits          []query.Hit // Only those in merged shards.
	// If isTruncated is set, the node may hold further hits, all of which rank after lastHit.
	isTruncated    bool
	lastHit        query.Hit
	maxLag         time.Duration
	candidateCount int
	nodeTime       time.Duration
}

// mergeReply makes attempt the source of the served shards that have no source yet, or whose
// source is unproven and has fewer hits.
func (g *Gather) mergeReply(attempt *attempt, served shard.Set, reply *storageapi.QueryReply) (err error) {
	start := len(g.replyHits)
	if g.replyHits, err = reply.Hits.Decode(g.replyHits); err != nil {
		return err
	}
	if attempt.Limit == g.Limit {
		g.dropShards(served.Intersect(g.unproven))
	}
	attempt.merged, attempt.stale, attempt.maxLag, attempt.hits = served, reply.Coverage.Stale, reply.Coverage.MaxLag, g.replyHits[start:]
	if attempt.isTruncated = len(attempt.hits) >= attempt.Limit; attempt.isTruncated {
		attempt.lastHit = attempt.hits[len(attempt.hits)-1]
	}
	attempt.removeShards(g.merged, g.ShardCount)
	g.merged, g.isProofValid = g.merged.Union(attempt.merged), false
	return nil
}

// dropShards removes shards, and all of their hits, from the answer.
func (g *Gather) dropShards(shards shard.Set) {
	if shards.IsEmpty() {
		return
	}
	for index := range g.attempts {
		g.attempts[index].removeShards(shards, g.ShardCount)
	}
	g.merged, g.unproven, g.isProofValid = g.merged.Subtract(shards), g.unproven.Subtract(shards), false
}

func (c *contribution) removeShards(shards shard.Set, shardCount int) {
	if remaining := c.merged.Subtract(shards); remaining != c.merged {
		c.merged = remaining
		c.hits = slices.DeleteFunc(c.hits, func(hit query.Hit) bool { return !remaining.Contains(shard.ForEntity(hit.ID, shardCount)) })
	}
}

// mergeHits computes the top hits of the merged shards, and marks as unproven the shards of each
// truncated reply whose node could hold a further hit that belongs among them.
func (g *Gather) mergeHits() {
	g.cursors = g.cursors[:0]
	for index := range g.attempts {
		if hits := g.attempts[index].hits; len(hits) > 0 {
			g.cursors = append(g.cursors, hits)
		}
	}
	top := g.cursors.appendTop(g.result.Hits[:0], g.Limit)
	g.result.Hits, g.unproven, g.isProofValid = top, shard.Set{}, true
	for index := range g.attempts {
		attempt := &g.attempts[index]
		if attempt.isTruncated && (len(top) < g.Limit || attempt.lastHit.Compare(top[g.Limit-1]) < 0) {
			g.unproven = g.unproven.Union(attempt.merged)
		}
	}
}

// Finish ends the read. Shards that are still unproven become missing, so the hits are always exact.
// The result is valid until the next Begin.
func (g *Gather) Finish(now time.Time) *Result {
	g.abandonPending()
	for !g.getUnproven().IsEmpty() {
		g.dropShards(g.unproven)
	}
	result := &g.result
	result.Missing = g.Shards.Subtract(g.merged)
	result.IsViewerMissing = g.HasViewer && result.Missing.Contains(g.ViewerShard)
	for index := range g.attempts {
		if attempt := &g.attempts[index]; !attempt.merged.IsEmpty() {
			result.Stale = result.Stale.Union(attempt.stale.Intersect(attempt.merged))
			result.MaxLag = max(result.MaxLag, attempt.maxLag)
		}
	}
	if result.IsDegraded() {
		g.explainDegradation(now)
	}
	return result
}

func (g *Gather) getUnproven() shard.Set {
	if !g.isProofValid {
		g.mergeHits()
	}
	return g.unproven
}

func (g *Gather) explainDegradation(now time.Time) {
	result := &g.result
	unexplained := result.Missing
	for index := range g.attempts {
		if attempt := &g.attempts[index]; !attempt.unserved.Intersect(result.Missing).IsEmpty() {
			result.Reasons |= attempt.reasons
			unexplained = unexplained.Subtract(attempt.unserved)
		}
	}
	if !unexplained.IsEmpty() {
		result.Reasons |= ReasonTimeout
	}
	g.tracker.mutex.Lock()
	defer g.tracker.mutex.Unlock()
	if !result.Missing.IsEmpty() && !g.tracker.Admission.isShedding(now) {
		g.tracker.fullLimitUntil = now.Add(fullLimitTime)
	}
	if !result.Stale.IsEmpty() {
		result.Reasons |= ReasonReplicationLag
	}
	if slices.ContainsFunc(g.tracker.regions, (*region).isUnreachable) {
		result.Reasons |= ReasonRegionUnreachable
	}
}

// TraceCalls describes the calls of a finished read.
func (g *Gather) TraceCalls() []api.CallTrace {
	traces := make([]api.CallTrace, len(g.attempts))
	for index := range g.attempts {
		attempt := &g.attempts[index]
		trace := api.CallTrace{
			Node: string(attempt.Peer.ID), Purpose: attempt.Purpose.String(), Outcome: "unanswered", ViewerLookup: attempt.IsLookup,
			Shards: attempt.Shards.Len(), MergedShards: attempt.merged.Len(), Hits: len(attempt.hits), Candidates: attempt.candidateCount,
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
	return traces
}

// ToMilliseconds converts a duration to the unit of the HTTP interface, with microsecond precision.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// cursorHeap orders sorted, non-empty lists of hits by their first hit.
type cursorHeap [][]query.Hit

// appendTop consumes the heap, and appends its hits to top, in order, until top holds limit.
func (h *cursorHeap) appendTop(top []*query.Hit, limit int) []*query.Hit {
	for heap.Init(h); len(*h) > 0 && len(top) < limit; {
		first := &(*h)[0]
		top = append(top, &(*first)[0])
		if len(*first) == 1 {
			heap.Pop(h)
		} else {
			*first = (*first)[1:]
			heap.Fix(h, 0)
		}
	}
	return top
}

func (h *cursorHeap) Len() int           { return len(*h) }
func (h *cursorHeap) Less(a, b int) bool { return (*h)[a][0].Compare(&(*h)[b][0]) < 0 }
func (h *cursorHeap) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *cursorHeap) Push(hits any)      { *h = append(*h, hits.([]query.Hit)) }

// Pop returns nil, because converting the removed list to an interface would allocate.
func (h *cursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
