package simulation

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// checkRead runs the router's gather at one instant, from the position of a random node. Each
// replica returns one hit for each shard that it serves, so the hits show what the answer really holds.
func (w *world) checkRead() {
	router := drawFrom(w, w.nodes...)
	if router.process == nil {
		return
	}
	needed := shard.FullSet(w.scenario.shardCount)
	result := w.gather(router, &routing.Read{
		Shards: needed, ShardCount: w.scenario.shardCount, Limit: 2 * w.scenario.shardCount,
		ExcludeStale: w.drawBool(0.3), Start: wallClockStart, Timeout: 50 * time.Millisecond,
	})
	var included shard.Set
	for _, hit := range result.Hits {
		id, source := shard.ForEntity(hit.ID, w.scenario.shardCount), w.nodes[hit.JSON[0]].process
		included.Add(id)
		source.checkState(id)
		if op := source.findUnapplied(id, w.now-promisedLag); op != nil && !result.Stale.Contains(id) {
			w.failf("stale list", "shard %d from %s is not named but lacks op %d, acknowledged at %v", id, source.ID, op.index, op.acknowledgedAt)
		}
	}
	if absent := needed.Subtract(included); result.Missing != absent {
		w.failf("missing list", "%d shards are named and %d are absent", result.Missing.Len(), absent.Len())
	}
	if result.IsDegraded() {
		w.record("degraded read", router.ID)
	}
}

func (w *world) gather(router *node, read *routing.Read) *routing.Result {
	tracker := routing.NewTracker(router.Region, w.random.Uint64())
	tracker.SetMap(router.disk.metadata.shardMap)
	var gather routing.Gather
	gather.Begin(tracker, read)
	for now := read.Start; ; {
		calls, wakeAt, isDone := gather.Advance(now)
		if isDone {
			return gather.Finish(now)
		}
		if len(calls) == 0 {
			now = wakeAt
		}
		for _, call := range calls {
			if server := w.findNode(call.Peer.ID); server.isRunning() && w.network.isConnected(router.endpoint, server.endpoint) {
				gather.HandleReply(call.Index, server.process.answerCall(&call, read, gather.ViewerLists()), now)
			} else if server.process == nil {
				tracker.ObserveDisconnect(call.Peer, now)
				gather.HandleFailure(call.Index, routing.ReasonNodeUnreachable, now)
			}
		}
	}
}

// checkViewerRead is checkRead for a query with a viewer. Each hit also says whether its node had the viewer's lists.
func (w *world) checkViewerRead() {
	router := drawFrom(w, w.nodes...)
	if router.process == nil {
		return
	}
	read := routing.Read{
		Shards: shard.FullSet(w.scenario.shardCount), ShardCount: w.scenario.shardCount, Limit: 2 * w.scenario.shardCount, Start: wallClockStart, Timeout: 50 * time.Millisecond,
		HasViewer: true, HasViewerCopy: true, ViewerRequired: w.drawBool(0.3), ViewerShard: shard.ID(w.random.IntN(w.scenario.shardCount)),
	}
	result := w.gather(router, &read)
	var included shard.Set
	for _, hit := range result.Hits {
		included.Add(shard.ForEntity(hit.ID, w.scenario.shardCount))
		if hasLists := hit.JSON[1] != 0; hasLists == result.IsViewerMissing {
			w.failf("viewer", "a hit has hasLists=%t in an answer with viewer_missing=%t", hasLists, result.IsViewerMissing)
		}
	}
	if absent := read.Shards.Subtract(included); result.Missing != absent {
		w.failf("missing list", "%d shards are named and %d are absent", result.Missing.Len(), absent.Len())
	}
}

func (p *process) answerCall(call *routing.Call, read *routing.Read, lists []query.KeyList) *storageapi.QueryReply {
	if !call.IsCopyLookup {
		reply := p.answerRead(call.Shards, read.ExcludeStale, call.IsLookup || len(lists) > 0)
		if call.IsLookup {
			reply.ViewerLists = []query.KeyList{nil}
		}
		return reply
	}
	lag, isServing := p.viewers.getLag(read.ViewerShard)
	if !isServing {
		return &storageapi.QueryReply{}
	}
	p.world.record("copy lookup", p.ID, read.ViewerShard)
	p.viewers.checkServedShard(read.ViewerShard, lag)
	return &storageapi.QueryReply{Coverage: stream.Coverage{Serving: call.Shards, MaxLag: lag}, ViewerLists: []query.KeyList{nil}}
}

func (p *process) answerRead(requested shard.Set, excludeStale, hasLists bool) *storageapi.QueryReply {
	reply := &storageapi.QueryReply{Coverage: p.getCoverage()}
	reply.Coverage.Serving, reply.Coverage.Stale = reply.Coverage.Serving.Intersect(requested), reply.Coverage.Stale.Intersect(requested)
	for id := range storageapi.SelectReadable(&reply.Coverage, excludeStale).All() {
		reply.Hits.Append(query.Hit{Score: -float64(id), ID: p.world.history.listEntities(id)[0].id, JSON: codec.AppendBool([]byte{byte(p.index)}, hasLists)})
	}
	return reply
}
