package planner

import (
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// SelectShards returns the shards whose replicas satisfy matches.
func SelectShards(layout *shardmap.Map, matches func(shardmap.Replicas) bool) (shards shard.Set) {
	for id, replicas := range layout.Shards {
		if matches(replicas) {
			shards.Add(shard.ID(id))
		}
	}
	return shards
}

// ListShards returns the shards of which node holds any replica: active, joining or retired.
func ListShards(layout *shardmap.Map, node shardmap.NodeID) shard.Set {
	return SelectShards(layout, func(replicas shardmap.Replicas) bool { return replicas.HasNode(node) })
}

// ListMovingShards returns the shards that have a transition or an unsealed pair.
func ListMovingShards(layout *shardmap.Map) shard.Set { return SelectShards(layout, isMoving) }

func isMoving(replicas shardmap.Replicas) bool {
	return replicas.Next != nil || len(replicas.Retired) > 0
}

// ListUnreclaimedShards returns the shards whose reclamation waits for a former pair.
func ListUnreclaimedShards(layout *shardmap.Map) shard.Set {
	return SelectShards(layout, func(replicas shardmap.Replicas) bool { return len(replicas.Former) > 0 })
}

// ListMovingNodes returns the nodes whose progress a Planner needs.
func ListMovingNodes(layout *shardmap.Map) []shardmap.Node {
	return selectNodes(layout, ListMovingShards(layout).Union(ListUnreclaimedShards(layout)), func(replicas shardmap.Replicas, node shardmap.NodeID) bool {
		return replicas.HasNode(node) || replicas.HasFormerNode(node)
	})
}

// ListHolders returns the nodes that hold any replica of one of shards.
func ListHolders(layout *shardmap.Map, shards shard.Set) []shardmap.Node {
	return selectNodes(layout, shards, shardmap.Replicas.HasNode)
}

// selectNodes returns the nodes that satisfy matches with the replicas of one of shards.
func selectNodes(layout *shardmap.Map, shards shard.Set, matches func(shardmap.Replicas, shardmap.NodeID) bool) (nodes []shardmap.Node) {
	ids := slices.Collect(shards.All())
	for _, node := range layout.Nodes {
		if slices.ContainsFunc(ids, func(id shard.ID) bool { return matches(layout.Shards[id], node.ID) }) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// IsSettled reports whether every replica and voter is where it belongs and no node is draining.
func IsSettled(layout *shardmap.Map) bool {
	isUnsettled := func(node shardmap.Node) bool {
		return node.IsDraining || (node.IsDead && node.HasRole(shardmap.RoleMeta))
	}
	if slices.ContainsFunc(layout.Nodes, isUnsettled) || !ListMovingShards(layout).IsEmpty() {
		return false
	}
	return slices.EqualFunc(placement.ComputeTargets(layout), layout.Shards, func(target placement.Target, replicas shardmap.Replicas) bool {
		return target.Equal(replicas.Full, replicas.Log)
	})
}
