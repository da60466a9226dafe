package toptier

import (
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	queryTimeout = 48 * time.Millisecond
	// maxSlowCallDelay causes hedges, and leaves time for several rounds of calls.
	maxSlowCallDelay = queryTimeout / 6
)

// callFault is what happens to the calls of one query to one node.
type callFault uint8

const (
	callSucceeds callFault = iota
	callIsSlow
	callFails
	callIsLost
)

// runningQuery drives a routing.Gather, and is its routing.TopTier.
type runningQuery struct {
	*router
	request
	template     *template
	gather       routing.Gather
	search       tier.Search
	startedAt    time.Time
	wakeAt       time.Time
	isDone       bool
	pendingCount int // Of the calls without an outcome.
	// releasedCounts holds each shardLog.releasedCounts of its collection at startedAt.
	releasedCounts [shardCount]int

	faultyNode   *node
	fault        callFault
	failedNodes  map[*node]bool // Those that did not deliver all shards of a call.
	listsNode    *node          // The last one that answered a lookup.
	hasAskedCopy bool
	// remoteShards may have been read from another region, where the home region's writes arrive later.
	remoteShards shard.Set
}

func (q *runningQuery) begin() {
	read := routing.Read{
		Shards: shard.FullSet(shardCount), ShardCount: shardCount, Limit: q.limit, IsUniform: true, ExcludeStale: q.drawOneIn(6),
		HasViewer: q.hasViewer, ViewerRequired: q.hasViewer && q.drawOneIn(6), ViewerShard: shard.ID(q.IntN(shardCount)),
		Start: q.startedAt, Timeout: queryTimeout, TopTier: q, HasViewerCopy: q.hasViewerCopies,
	}
	q.profileKeys[fmt.Sprint(q.plan.Collection, q.plan.Profile.Name, q.plan.Profile.Version)] = true
	read.TopTierShards = q.search.Begin(q.copy, &q.plan, read.HasViewer, read.ExcludeStale, q.now)
	if q.plan.Caps.IsSet() {
		read.Caps = &q.plan.Caps
	}
	q.gather.Begin(q.tracker, &read)
	q.advance()
}

func (q *runningQuery) SearchShards(shards shard.Set, lists []query.KeyList, limit int) (query.Hits, stream.Coverage) {
	for _, s := range q.subscriptions {
		if !s.IsHome {
			q.remoteShards = q.remoteShards.Union(s.Shards)
		}
	}
	return q.search.SearchShards(shards, lists, limit, q.now)
}

func (q *runningQuery) FindUnproven(shards shard.Set, group int, last *query.Hit) shard.Set {
	return q.search.FindUnproven(shards, group, last)
}

func (q *runningQuery) ListRemoteShards() shard.Set { return q.search.ListRemoteShards() }

func (q *runningQuery) HasEstimatedTails() bool { return q.search.HasEstimatedTails() }

func (q *runningQuery) RecordOutcome(isProven bool) { q.search.RecordOutcome(isProven, q.now) }

func (q *runningQuery) advance() {
	if q.isDone {
		return
	}
	calls, wakeAt, isDone := q.gather.Advance(q.now)
	if isDone {
		q.isDone = true
		q.checkAnswer(q.gather.Finish(q.now))
		return
	}
	if isWaitingForBatch := len(calls) == 0 && q.pendingCount == 0; isWaitingForBatch {
		q.counts["wait for a batch"]++
		q.countIf(q.listsNode != nil, "wait for a batch after a lookup")
	}
	for _, call := range calls {
		q.sendCall(call)
	}
	if !q.wakeAt.After(q.now) || wakeAt.Before(q.wakeAt) {
		q.wakeAt = wakeAt
		q.runAfter(wakeAt.Sub(q.now), q.advance)
	}
}

// deliverOutcome passes a call's outcome to the tracker, and to the Gather if that still runs.
func (q *runningQuery) deliverOutcome(delay time.Duration, observe, handle func()) {
	q.runAfter(delay, func() {
		q.pendingCount--
		observe()
		if !q.isDone {
			handle()
			q.advance()
		}
	})
}

func (q *runningQuery) selectFault(n *node) callFault {
	switch {
	case n.process == nil && n.failsSilently:
		return callIsLost
	case n.process == nil:
		return callFails
	case n == q.faultyNode:
		return q.fault
	default:
		return callSucceeds
	}
}

func (q *runningQuery) sendCall(call routing.Call) {
	n, lists, timeoutAt := q.findNode(call.Peer.ID), slices.Clone(q.gather.ViewerLists()), q.gather.Deadline().Add(routing.MaxReplyDelay)
	q.pendingCount++
	q.counts[call.Purpose.String()+" call"]++
	q.countIf(call.Purpose == routing.PurposeRefetch && q.plan.Caps.IsSet(), "refetch call with caps")
	q.hasAskedCopy = q.hasAskedCopy || call.IsCopyLookup
	q.countIf(call.HasMinScore, "call with a minimum score")
	q.countIf(len(call.GroupMinScores) > 0, "call with minimum scores of groups")
	if !n.isHome {
		q.remoteShards = q.remoteShards.Union(call.Shards)
	}
	failCall := func(delay time.Duration, reason routing.Reasons, observe func()) {
		q.failedNodes[n] = true
		q.deliverOutcome(delay, observe, func() { q.gather.HandleFailure(call.Index, reason, q.now) })
	}
	q.scheduleAfter(n.roundTrip/2, func() {
		delay := n.roundTrip/2 + q.drawDuration(homeRoundTrip)
		switch q.selectFault(n) {
		case callIsLost:
			failCall(timeoutAt.Sub(q.now), routing.ReasonTimeout, func() { q.tracker.ObserveTimeout(&call, q.now) })
			return
		case callFails:
			failCall(delay, routing.ReasonNodeError, func() {})
			return
		case callIsSlow:
			delay += q.drawDuration(maxSlowCallDelay)
		}
		reply := n.process.answerCall(q, &call, lists)
		if storageapi.SelectReadable(&reply.Coverage, q.gather.ExcludeStale) != call.Shards {
			q.failedNodes[n] = true
		}
		q.deliverOutcome(delay, func() { q.tracker.ObserveReply(&call, reply, q.now) }, func() {
			if call.IsLookup && !call.IsCopyLookup {
				q.listsNode = n
			}
			q.gather.HandleReply(call.Index, reply, q.now)
		})
	})
}
