package toptier

import (
	"errors"
	"iter"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// node is a storage node.
type node struct {
	*simulation
	id        shardmap.NodeID
	isHome    bool
	roundTrip time.Duration
	assigned  shard.Set

	process       *process // Nil while the node is stopped.
	appliedCounts [shardCount]int
	removalCount  int // Rises whenever entities leave the node.

	isolatedUntil time.Time // Until then it does not replicate, and its proofs age.
	failsSilently bool      // While it is stopped, calls time out instead of failing.
	changedAt     time.Time // When it last started or stopped.
}

// process is what a node loses when it stops.
type process struct {
	store
	node      *node
	publisher *tier.Publisher
	serving   shard.Set
	provenAt  [shardCount]time.Time // The replica has every write that was appended before.
	wakeAt    time.Time             // Of the next Advance, or zero.
}

func (n *node) start() {
	p := &process{node: n}
	p.adoptCatalog(n.catalog)
	p.publisher = tier.NewPublisher(tier.PublisherOptions{
		Source: p, ShardCount: shardCount, RunInBackground: p.runInBackground,
		Wake: func() { p.scheduleAdvance(n.now.Add(n.drawDuration(300 * time.Microsecond))) },
	}, n.now)
	n.process, n.changedAt = p, n.now
	for id := range n.assigned.All() {
		n.loadShard(id)
	}
}

// loadShard puts a shard in service with the writes that the node had applied, and without a proof.
func (n *node) loadShard(id shard.ID) {
	for _, applied := range n.shards[id].writes[:n.appliedCounts[id]] {
		if applied.nextIndex == 0 || applied.nextIndex >= n.appliedCounts[id] {
			n.process.setState(applied.key, applied.state)
		}
	}
	n.process.serving.Add(id)
	n.process.provenAt[id] = n.now.Add(-stream.UnknownLag)
}

func (n *node) stop() {
	if p := n.process; p != nil {
		n.process, n.changedAt = nil, n.now
		p.publisher.Close(n.now)
		p.close()
	}
}

func (n *node) canReplicate() bool { return n.process != nil && !n.now.Before(n.isolatedUntil) }

func (n *node) replicate() {
	if !n.canReplicate() {
		return
	}
	for id := range n.process.serving.All() {
		if !n.now.Before(n.shards[id].unprovenUntil) {
			n.applyLog(id)
			n.process.provenAt[id] = n.now
		}
	}
}

func (n *node) applyLog(id shard.ID) {
	n.process.adoptCatalog(n.catalog)
	for _, next := range n.shards[id].writes[n.appliedCounts[id]:] {
		n.process.setState(next.key, next.state)
		if next.state == nil {
			n.removalCount++
		}
	}
	n.appliedCounts[id] = len(n.shards[id].writes)
}

// Lags implements tier.Source.
func (p *process) Lags() iter.Seq2[shard.ID, time.Duration] {
	return func(yield func(shard.ID, time.Duration) bool) {
		for id := range p.serving.All() {
			lag := p.node.now.Sub(p.provenAt[id])
			p.node.shards[id].recordProof(lag, p.node.now)
			if !yield(id, lag) {
				return
			}
		}
	}
}

func (p *process) runInBackground(task func()) {
	n := p.node
	n.scheduleAfter(n.drawDuration(pickOne[time.Duration](n.generator, 1, 1, 20, 200)*time.Millisecond), func() {
		if n.process == p {
			n.counts["rule load"]++
			task()
		}
	})
}

func (p *process) scheduleAdvance(at time.Time) {
	if at.IsZero() || (!p.wakeAt.IsZero() && !at.Before(p.wakeAt)) {
		return
	}
	n := p.node
	p.wakeAt = at
	n.scheduleAfter(max(at.Sub(n.now), 1), func() {
		if n.process == p && p.wakeAt.Equal(at) {
			p.wakeAt = time.Time{}
			p.scheduleAdvance(p.publisher.Advance(n.now))
		}
	})
}

func (p *process) getCoverage(requested shard.Set, excludeStale bool) (coverage stream.Coverage) {
	for id, lag := range p.Lags() {
		if !requested.Contains(id) {
			continue
		}
		coverage.Serving.Add(id)
		if lag > stream.StaleAfter {
			coverage.Stale.Add(id)
		}
		if lag <= stream.StaleAfter || !excludeStale {
			coverage.MaxLag = max(coverage.MaxLag, lag)
		}
	}
	return coverage
}

// answerCall returns the reply to a call of q that carries lists.
func (p *process) answerCall(q *runningQuery, call *routing.Call, lists []query.KeyList) *storageapi.QueryReply {
	if call.IsCopyLookup {
		return &storageapi.QueryReply{Coverage: stream.Coverage{Serving: call.Shards}, ViewerLists: q.lists}
	}
	reply := &storageapi.QueryReply{Coverage: p.getCoverage(call.Shards, q.gather.ExcludeStale)}
	scope := query.Scope{
		Shards: storageapi.SelectReadable(&reply.Coverage, q.gather.ExcludeStale),
		Limit:  call.Limit, HasMinScore: call.HasMinScore, MinScore: call.MinScore, GroupMinScores: call.GroupMinScores, ViewerLists: lists,
	}
	if call.IsLookup {
		if !scope.Shards.Contains(q.gather.ViewerShard) {
			return reply
		}
		scope.ViewerLists, reply.ViewerLists = q.lists, q.lists
	}
	err := query.ErrSchemaUnknown
	if target := p.FindIndex(q.plan.Collection); target != nil {
		err = target.Search(&q.plan, &scope, &reply.Hits)
	}
	if errors.Is(err, query.ErrSchemaUnknown) {
		return &storageapi.QueryReply{Refusal: storageapi.RefusalSchemaUnknown}
	}
	panicOnError(err)
	return reply
}
