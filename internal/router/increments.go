package router

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const incrementsCallTimeout = 3 * time.Second

// FindIncrements returns the counters of ids that have increments. It asks one full replica of each
// shard, first that of this region, and fails unless every shard answers. It blocks the calling goroutine.
func (r *Router) FindIncrements(collection *schema.Collection, ids [][]byte) (*api.IncrementsResponse, *api.Error) {
	shardMap := r.Meta.Current().Map
	pendingIDs := map[shard.ID][][]byte{}
	for _, id := range ids {
		shardID := shard.ForEntity(id, len(shardMap.Shards))
		pendingIDs[shardID] = append(pendingIDs[shardID], id)
	}
	answer, maxLag := &api.IncrementsResponse{Counters: []api.IncrementedCounter{}}, time.Duration(0)
	for attempt := 0; len(pendingIDs) > 0; attempt++ {
		idsByNode := map[shardmap.NodeID][][]byte{}
		for shardID, shardIDs := range pendingIDs {
			replicas := describeReplicas(shardMap, shardMap.Shards[shardID].Full, api.ReplicaFull)
			if attempt >= len(replicas) {
				return nil, api.Errorf(api.CodeReplicasUnavailable, "no replica of shard %d answered", shardID)
			}
			homeIndex := max(slices.IndexFunc(replicas, func(replica api.Replica) bool { return replica.Region == r.Self.Region }), 0)
			node := shardmap.NodeID(replicas[(homeIndex+attempt)%len(replicas)].Node)
			idsByNode[node] = append(idsByNode[node], shardIDs...)
		}
		var mutex sync.Mutex // Guards pendingIDs, answer and maxLag.
		var calls sync.WaitGroup
		for node, nodeIDs := range idsByNode {
			calls.Go(func() {
				reply := r.callIncrements(node, &storageapi.IncrementsRequest{Collection: collection.ID, IDs: nodeIDs, HasClearedVersion: true, ClearedVersion: collection.ClearedVersion})
				mutex.Lock()
				defer mutex.Unlock()
				isServed := make([]bool, len(nodeIDs))
				for index, id := range nodeIDs {
					if shardID := shard.ForEntity(id, len(shardMap.Shards)); reply.Serving.Contains(shardID) {
						isServed[index], maxLag = true, max(maxLag, reply.MaxLag)
						delete(pendingIDs, shardID)
					}
				}
				for _, counter := range reply.Counters {
					// The node may have a newer schema.
					if counter.Index < len(nodeIDs) && isServed[counter.Index] && int(counter.Field) < len(collection.Fields) {
						counters := &answer.Counters
						if counter.Increments == 0 {
							counters = &answer.UnincrementedCounters
						}
						*counters = append(*counters, r.describeCounter(nodeIDs[counter.Index], &collection.Fields[counter.Field], counter))
					}
				}
			})
		}
		calls.Wait()
	}
	answer.MaxLagMS = new((maxLag + time.Millisecond - 1).Milliseconds())
	if answer.IsStale = maxLag > stream.StaleAfter; !answer.IsStale {
		answer.UnincrementedCounters = nil
	}
	answer.Counters, answer.UnincrementedCounters = sortCounters(answer.Counters), sortCounters(answer.UnincrementedCounters)
	return answer, nil
}

// sortCounters orders counters by id and field, and removes those of repeated ids.
func sortCounters(counters []api.IncrementedCounter) []api.IncrementedCounter {
	slices.SortFunc(counters, func(a, b api.IncrementedCounter) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Field, b.Field))
	})
	return slices.CompactFunc(counters, func(a, b api.IncrementedCounter) bool { return a.ID == b.ID && a.Field == b.Field })
}

// callIncrements returns a reply that serves no shard if the call fails.
func (r *Router) callIncrements(node shardmap.NodeID, request *storageapi.IncrementsRequest) storageapi.IncrementsReply {
	if r.tracker.IsUnreachable(node) {
		return storageapi.IncrementsReply{}
	}
	done := make(chan storageapi.IncrementsReply, 1)
	r.Transport.Go(node, transport.ClassWrite, storageapi.MethodIncrements, request.AppendTo(nil), incrementsCallTimeout, func(body []byte, err error) {
		defer transport.Release(body)
		var reply storageapi.IncrementsReply
		if err != nil || reply.Decode(body) != nil {
			reply = storageapi.IncrementsReply{}
		}
		done <- reply
	})
	return <-done
}

func (r *Router) describeCounter(id []byte, field *schema.Field, counter storageapi.IncrementedCounter) api.IncrementedCounter {
	if !field.IsDecayed() {
		return api.IncrementedCounter{ID: string(id), Field: field.Name, Initial: counter.Initial, Increments: counter.Increments}
	}
	now := r.GetClusterTime().Truncate(time.Millisecond).UTC()
	factor := decay.NewFactor(now.UnixMilli(), field.HalfLife)
	return api.IncrementedCounter{ID: string(id), Field: field.Name, Decayed: api.DecayedParts{
		Initial: factor.ToValue(decay.Amount(counter.Initial)), Increments: factor.ToValue(decay.Amount(counter.Increments)), At: now,
	}}
}
