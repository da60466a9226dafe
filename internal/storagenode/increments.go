package storagenode

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	maxIncrementsCalls = 16 // In progress at once.
	idsPerYield        = 256
)

// newIncrementsHandler returns the handler of storageapi.MethodIncrements, which reads the disk on its own goroutine.
func (n *Node) newIncrementsHandler() func(*transport.Request) {
	running := make(chan struct{}, maxIncrementsCalls)
	return func(call *transport.Request) {
		if !concurrency.TrySend(running) {
			call.ReplyError(api.Errorf(api.CodeOverloaded, "%d reads of increments are in progress", maxIncrementsCalls))
			return
		}
		go func() {
			defer func() { <-running }()
			if reply, err := n.findIncrements(call.Body); err != nil {
				call.ReplyError(err)
			} else {
				call.Reply(reply.AppendTo(nil))
			}
		}()
	}
}

func (n *Node) findIncrements(body []byte) (reply storageapi.IncrementsReply, err error) {
	var request storageapi.IncrementsRequest
	err = request.Decode(body)
	if err == nil && request.HasClearedVersion && n.store.Catalog().HasOtherCollection(request.Collection, request.ClearedVersion) {
		return reply, api.Errorf(api.CodeNotReady, "collection %d was deleted, or the node still has its predecessor", request.Collection)
	}
	coverage, shardCount := n.Coverage(), len(n.options.Meta.Current().Map.Shards)
	reply.HasLag, reply.MaxLag = request.HasClearedVersion, min(coverage.MaxLag, stream.StaleAfter)
	for index := 0; index < len(request.IDs) && err == nil; index++ {
		if index%idsPerYield == idsPerYield-1 {
			concurrency.Yield()
		}
		if coverage.Stale.Contains(shard.ForEntity(request.IDs[index], shardCount)) {
			reply.MaxLag = coverage.MaxLag
		}
		err = n.store.VisitCounters(request.Collection, request.IDs[index], func(counter *crdt.Field) {
			if !reply.HasLag && !store.HasIncrements(counter) {
				return
			}
			increments := counter.ExtractIncrements()
			reply.Counters = append(reply.Counters, storageapi.IncrementedCounter{Index: index, Field: counter.ID, Initial: counter.ComputeEffectiveInitial(), Increments: increments.Total()})
		})
	}
	reply.Serving = coverage.Serving.Intersect(n.Coverage().Serving)
	return reply, err
}
