package toptier

import (
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/router/routing"
)

const (
	// maxReplyHoldTime exceeds every lease. It also bounds how long a copy repeats that a shard is stale.
	maxReplyHoldTime = time.Second
	deadlineSlack    = 10 * time.Millisecond
	// maxRefusalTime is how long after a pause a router may refuse queries. Its backlog has finished by then.
	maxRefusalTime = queryTimeout + deadlineSlack
	// detectionTime is how long a router may take to notice that a node has started.
	detectionTime = 2 * time.Second
)

func (q *runningQuery) checkAnswer(result *routing.Result) {
	isAfterPause := q.startedAt.After(q.pausedUntil.Add(time.Millisecond))
	if isAfterPause {
		q.checkDeadline()
	}
	if result.IsRefused {
		q.counts["refused query"]++
		q.countIf(isAfterPause, "refused query after a pause")
		if q.startedAt.Sub(q.pausedUntil) > maxRefusalTime { // Only the backlog of a pause is a load worth refusing.
			q.reportViolation("availability", "the query is refused %v after a pause; calls %+v", q.startedAt.Sub(q.pausedUntil), q.gather.TraceCalls())
		}
		return
	}
	answered := q.request
	if result.IsViewerMissing {
		answered.lists = nil
	}
	answer := newPage(answered, result.Hits)
	q.recordAnswer(result)
	q.checkHits(result, answer)
	for id := range shard.FullSet(shardCount).Subtract(result.Missing).All() {
		q.checkContent(id, result, answer)
		q.checkFreshness(id, result)
	}
	if result.Stale.IsEmpty() && result.MaxLag > stream.StaleAfter {
		q.reportViolation("lag bound", "the lag is %v, but no shard is stale", result.MaxLag)
	}
	if isAfterPause {
		q.checkAvailability(result)
	}
}

func (q *runningQuery) recordAnswer(result *routing.Result) {
	q.counts["answer"]++
	q.countIf(result.IsFromTopTier, "proven answer")
	q.countIf(result.IsFromTopTier && !q.search.FindUnproven(shard.FullSet(shardCount), 0, nil).IsEmpty(), "proven answer with a tail")
	q.countIf(result.IsFromTopTier && q.hasViewer, "proven answer with a viewer")
	q.countIf(result.IsFromTopTier && len(q.plan.Text) > 0, "proven answer with text")
	q.countIf(result.IsFromTopTier && q.plan.TextMatch.WidensMatches() && q.plan.TextMatch.Weight > 0, "proven answer with a text match")
	q.countIf(result.IsFromTopTier && q.plan.Similarity.IsSet(), "proven answer with a similarity")
	q.countIf(!result.Missing.IsEmpty() && q.plan.Similarity.FromViewer, "answer to a viewer's vector with missing shards")
	q.countIf(result.IsFromTopTier && !result.Stale.IsEmpty(), "proven stale answer")
	q.countIf(result.IsFromTopTier && !q.remoteShards.IsEmpty(), "proven answer with a remote source")
	q.countIf(!result.Missing.IsEmpty(), "answer with missing shards")
	q.countIf(result.IsFromTopTier && q.plan.Caps.IsSet() && q.plan.SumsBoosts, "proven answer with caps and summed boosts")
	q.countIf(!result.Missing.IsEmpty() && q.plan.Caps.IsSet(), "answer with caps and missing shards")
	q.countIf(result.IsFromTopTier && q.plan.HasWeightedSource(), "proven weighted answer")
	q.countIf(!result.Missing.IsEmpty() && q.plan.HasWeightedSource(), "weighted answer with missing shards")
	q.countIf(!result.Stale.IsEmpty() && q.plan.HasWeightedSource(), "stale weighted answer")
	q.countIf(q.hasAskedCopy && result.IsFromTopTier, "proven answer after a copy lookup")
	q.countIf(q.hasAskedCopy && !result.IsFromTopTier && result.Missing.IsEmpty(), "complete scatter after a copy lookup")
	q.countIf(q.hasAskedCopy && result.IsViewerMissing, "missing viewer after a copy lookup")
	fmt.Fprintln(q.digest, q.now.UnixNano(), result.Missing.Len(), result.Stale.Len(), result.MaxLag, result.IsFromTopTier)
	q.template.shown = nil
	for _, hit := range result.Hits {
		q.template.shown = append(q.template.shown, query.Cursor{Score: hit.Score, ID: slices.Clone(hit.ID)})
		q.digest.Write(hit.JSON)
	}
}

func (q *runningQuery) checkHits(result *routing.Result, answer *page) {
	isSorted := slices.IsSortedFunc(result.Hits, func(a, b query.Hit) int { return a.Compare(&b) })
	if !isSorted || len(answer.jsonByID) < len(result.Hits) || len(result.Hits) > q.limit {
		q.reportViolation("exactness", "the %d hits for limit %d are too many, repeated or out of order", len(result.Hits), q.limit)
	}
	for _, hit := range result.Hits {
		if result.Missing.Contains(shard.ForEntity(hit.ID, shardCount)) {
			q.reportViolation("missing list", "hit %s is from a missing shard", hit.ID)
		}
	}
}

// checkContent requires that a shard's hits are those of one state, which is as new as the answer and the released replies say.
func (q *runningQuery) checkContent(id shard.ID, result *routing.Result, answer *page) {
	log := &q.shards[id]
	writeCount, difference := log.findPrefix(id, answer)
	requirePrefix := func(guarantee string, requiredCount int) {
		if writeCount < requiredCount {
			q.reportViolation(guarantee, "the hits of shard %d reflect %d of %d writes, expected at least %d; lag %v; %s; calls %+v",
				id, writeCount, len(log.writes), requiredCount, result.MaxLag, difference, q.gather.TraceCalls())
		}
	}
	requirePrefix("exactness", 0)
	requirePrefix("lag bound", log.countWritesBefore(q.startedAt.Add(-result.MaxLag)))
	if result.Remote.Contains(id) && !q.remoteShards.Contains(id) {
		q.reportViolation("remote list", "shard %d is named remote, but no other region was asked for it", id)
	} else if !result.Remote.Contains(id) {
		requirePrefix("read-your-writes", q.releasedCounts[id])
	}
}

// checkFreshness compares what the answer says about a merged shard with the proofs of its replicas.
func (q *runningQuery) checkFreshness(id shard.ID, result *routing.Result) {
	log, isStale := &q.shards[id], result.Stale.Contains(id)
	switch minLag := q.startedAt.Sub(log.provenAt); {
	case result.MaxLag < minLag:
		q.reportViolation("lag bound", "the lag is %v, but the newest proof of shard %d was %v old", result.MaxLag, id, minLag)
	case !isStale && minLag > stream.StaleAfter:
		q.reportViolation("stale list", "shard %d is not listed, but its newest proof was %v old", id, minLag)
	case isStale && q.startedAt.Sub(log.staleAt) > maxReplyHoldTime:
		q.reportViolation("stale list", "shard %d is listed, but no replica has been stale for %v", id, q.startedAt.Sub(log.staleAt))
	case isStale && q.gather.ExcludeStale:
		q.reportViolation("stale list", "shard %d is stale in an answer that excludes stale shards", id)
	}
}

// checkAvailability applies to a router that was not paused.
func (q *runningQuery) checkAvailability(result *routing.Result) {
	mayExplainViewer := func(n *node) bool { return q.failedNodes[n] && (n == q.listsNode || !n.isHome) }
	if result.IsViewerMissing && q.listsNode != nil && !slices.ContainsFunc(q.nodes, mayExplainViewer) {
		q.reportViolation("availability", "the viewer is missing although healthy node %s sent its lists; calls %+v", q.listsNode.id, q.gather.TraceCalls())
	}
	var failedShards shard.Set
	failedCount := 0
	for _, n := range q.nodes {
		if q.failedNodes[n] || n.process == nil || q.now.Sub(n.changedAt) < detectionTime {
			failedShards, failedCount = failedShards.Union(n.assigned), failedCount+1
		}
	}
	if failedCount > 1 || (q.gather.ViewerRequired && failedShards.Contains(q.gather.ViewerShard)) {
		return
	}
	q.countIf(!result.Missing.IsEmpty(), "answer without one node")
	if healthy := result.Missing.Subtract(failedShards); !healthy.IsEmpty() {
		q.reportViolation("availability", "healthy shards %v are missing with %d failed nodes; calls %+v", slices.Collect(healthy.All()), failedCount, q.gather.TraceCalls())
	}
}

func (q *runningQuery) checkDeadline() {
	if elapsed := q.now.Sub(q.startedAt); elapsed > queryTimeout+deadlineSlack {
		q.reportViolation("deadline", "the answer took %v", elapsed)
	}
}
