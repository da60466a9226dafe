package router

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	statusTimeout = time.Second
	digestTimeout = 5 * time.Minute
)

// callJSON makes one control call and decodes its reply into result, unless that is nil.
// It gives up as soon as the probes find the node unreachable.
func (r *Router) callJSON(id shardmap.NodeID, method transport.Method, body []byte, timeout time.Duration, result any) error {
	var reply []byte
	done := make(chan error, 1)
	r.Transport.Go(id, transport.ClassControl, method, body, timeout, func(body []byte, err error) {
		reply = body
		done <- err
	})
	for {
		select {
		case err := <-done:
			if err != nil || result == nil {
				return err
			}
			return json.Unmarshal(reply, result)
		case <-time.After(statusTimeout / 4):
			if r.tracker.IsUnreachable(id) {
				return fmt.Errorf("node %s does not answer probes", id)
			}
		}
	}
}

// ListShards returns the replicas of every shard and, if withDigests is set, their digests.
func (r *Router) ListShards(withDigests bool) api.ShardList {
	shardMap := r.Meta.Current().Map
	list := api.ShardList{Shards: make([]api.Shard, len(shardMap.Shards))}
	for id, replicas := range shardMap.Shards {
		list.Shards[id] = api.Shard{Shard: id, Replicas: append(
			describeReplicas(shardMap, replicas.Full, api.ReplicaFull), describeReplicas(shardMap, replicas.Log, api.ReplicaLog)...)}
	}
	if withDigests {
		r.addDigests(list)
	}
	return list
}

func describeReplicas(shardMap *shardmap.Map, ids []shardmap.NodeID, kind string) (replicas []api.Replica) {
	for _, id := range ids {
		if node, found := shardMap.FindNode(id); found {
			replicas = append(replicas, api.Replica{Node: string(id), Region: node.Region, Kind: kind})
		}
	}
	return replicas
}

// addDigests asks every node for its digests as of one time, so that all expire the same set elements.
func (r *Router) addDigests(list api.ShardList) {
	replicasByNode := map[string]map[shard.ID]*api.Replica{}
	for id := range list.Shards {
		for index := range list.Shards[id].Replicas {
			if replica := &list.Shards[id].Replicas[index]; replica.Kind == api.ReplicaFull {
				if replicasByNode[replica.Node] == nil {
					replicasByNode[replica.Node] = map[shard.ID]*api.Replica{}
				}
				replicasByNode[replica.Node][shard.ID(id)] = replica
			}
		}
	}
	body, encodeErr := json.Marshal(storageapi.DigestRequest{AsOf: r.GetClusterTime()})
	var calls sync.WaitGroup
	for node, replicas := range replicasByNode {
		calls.Go(func() {
			var reply storageapi.DigestReply
			err := errors.Join(encodeErr, r.callJSON(shardmap.NodeID(node), storageapi.MethodDigest, body, digestTimeout, &reply))
			for id, replica := range replicas {
				replica.Digest = reply.Digests[id]
				if err != nil {
					replica.Digest, replica.Error = "", err.Error()
				} else if replica.Digest == "" {
					replica.Error = fmt.Sprintf("node %s is catching up on shard %d", node, id)
				}
			}
		})
	}
	calls.Wait()
}

// GetStatus asks every node for its state.
func (r *Router) GetStatus() api.Status {
	state := r.Meta.Current()
	status := api.Status{
		Router: string(r.Self.ID), Region: r.Self.Region, ShardCount: len(state.Map.Shards), MapEpoch: state.Map.Epoch,
		Collections: []string{}, Nodes: make([]api.NodeStatus, len(state.Map.Nodes)),
	}
	for _, collection := range state.Catalog.ListCollections() {
		status.Collections = append(status.Collections, collection.Name)
	}
	replies := map[shardmap.NodeID]*storageapi.StatusReply{}
	breakers := r.tracker.GetBreakerStates(time.Now())
	var calls sync.WaitGroup
	for index, node := range state.Map.Nodes {
		reply := new(storageapi.StatusReply)
		replies[node.ID] = reply
		calls.Go(func() {
			status.Nodes[index] = r.getNodeStatus(node, state.Map, reply)
			if breaker, found := breakers[node.ID]; found {
				status.Nodes[index].Breaker = breaker.String()
			}
		})
	}
	calls.Wait()
	r.markSlowNodes(status.Nodes)
	status.Healthy = state.CheckRestore() == nil && !slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return !node.Reachable })
	for index := range state.Map.Regions {
		region := summarizeRegion(state.Map, index, replies)
		status.Regions = append(status.Regions, region)
		status.Healthy = status.Healthy && len(region.MissingShards)+len(region.StaleShards) == 0
	}
	return status
}

// getNodeStatus also fills reply, if node is a storage node that answers.
func (r *Router) getNodeStatus(node shardmap.Node, shardMap *shardmap.Map, reply *storageapi.StatusReply) api.NodeStatus {
	status := api.NodeStatus{ID: string(node.ID), Region: node.Region, Machine: node.Machine, URL: node.URL}
	if resolved, found := r.Transport.ResolveNode(node.ID); found {
		status.URL = resolved.URL // A local cluster may run on other ports than those in its map.
	}
	for _, role := range node.Roles {
		status.Roles = append(status.Roles, string(role))
	}
	call := func(method transport.Method, result any) bool {
		start := time.Now()
		if err := r.callJSON(node.ID, method, nil, statusTimeout, result); err != nil {
			status.Error = err.Error()
			return false
		}
		status.Reachable, status.RoundTripMS = true, routing.ToMilliseconds(time.Since(start))
		return true
	}
	isStorage, isRouter := node.ServesReads(), node.HasRole(shardmap.RoleRouter)
	if isStorage && call(storageapi.MethodStatus, reply) {
		status.Storage = summarizeStorage(node.ID, shardMap, reply)
	}
	if isRouter {
		call(storageapi.MethodTraffic, &status.Traffic)
	}
	if !isStorage && !isRouter {
		call(storageapi.MethodPing, nil)
	}
	return status
}

func summarizeStorage(id shardmap.NodeID, shardMap *shardmap.Map, reply *storageapi.StatusReply) *api.StorageStatus {
	replication := &reply.Replication
	status := &api.StorageStatus{
		ServingShards: len(reply.Serving), StaleShards: len(reply.Stale), MaxLagMS: reply.MaxLag.Milliseconds(), Links: []api.Link{},
		BacklogEntries: replication.BacklogEntries, AppliedEntries: replication.AppliedEntries, LogBytes: replication.LogBytes,
	}
	status.AssignedShards = shardMap.ListReadableShards(id).Len()
	for _, peer := range replication.Peers {
		status.Links = append(status.Links, api.Link{Node: peer.Node, Reachable: peer.Reachable, RoundTripMS: routing.ToMilliseconds(peer.RoundTrip)})
	}
	return status
}

func summarizeRegion(shardMap *shardmap.Map, regionIndex int, replies map[shardmap.NodeID]*storageapi.StatusReply) api.RegionStatus {
	status := api.RegionStatus{Region: shardMap.Regions[regionIndex], MissingShards: []int{}, StaleShards: []int{}}
	for id := range shardMap.Shards {
		if reply := replies[shardMap.Shards[id].Full[regionIndex]]; reply == nil || !slices.Contains(reply.Serving, shard.ID(id)) {
			status.MissingShards = append(status.MissingShards, id)
		} else if slices.Contains(reply.Stale, shard.ID(id)) {
			status.StaleShards = append(status.StaleShards, id)
		}
	}
	return status
}

func (r *Router) handleTraffic(request *transport.Request) {
	if body, err := json.Marshal(r.metrics.getTraffic()); err != nil {
		request.ReplyError(err)
	} else {
		request.Reply(body)
	}
}
