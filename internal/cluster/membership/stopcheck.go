package membership

import (
	"fmt"
	"maps"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// checkStop decides whether stopping a node leaves every answer complete, every write
// acknowledged and the schema changeable. It holds only until the next node stops.
func checkStop(layout *shardmap.Map, stopping shardmap.Node, reports map[shardmap.NodeID]report) api.StopCheck {
	reports = maps.Clone(reports)
	maps.DeleteFunc(reports, func(_ shardmap.NodeID, received report) bool { return received.IsStopping })
	reasons := append([]string{}, checkReplicas(layout, stopping, reports)...)
	if !layout.ListReadableShards(stopping.ID).IsEmpty() && stopping.HasRole(shardmap.RoleStorage) {
		reasons = append(reasons, checkRouters(layout, stopping, reports)...)
	}
	if stopping.HasRole(shardmap.RoleMeta) {
		reasons = append(reasons, checkVoters(layout, stopping, reports)...)
	}
	isOtherRouter := func(node shardmap.Node) bool {
		received, isReachable := reports[node.ID]
		isOtherLocalNode := node.ID != stopping.ID && node.Region == stopping.Region
		isReady := isReachable && !received.LacksReadyRouter
		return isReady && isOtherLocalNode && node.HasRole(shardmap.RoleRouter)
	}
	if stopping.HasRole(shardmap.RoleRouter) && !slices.ContainsFunc(layout.Nodes, isOtherRouter) {
		reasons = append(reasons, fmt.Sprintf("region %q has no other ready router", stopping.Region))
	}
	return api.StopCheck{Safe: len(reasons) == 0, Reasons: reasons}
}

// checkReplicas requires every other replica of the node's shards: a freshness proof needs a
// member of each acknowledging pair, and any full replica may have to take over queries.
func checkReplicas(layout *shardmap.Map, stopping shardmap.Node, reports map[shardmap.NodeID]report) (reasons []string) {
	shards := planner.ListShards(layout, stopping.ID)
	if count := shards.Intersect(planner.ListMovingShards(layout)).Len(); count > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of its shards are changing replicas", count))
	}
	lacksOtherPair := func(replicas shardmap.Replicas) bool {
		return !slices.ContainsFunc(replicas.ActivePairs(), func(pair shardmap.Pair) bool { return pair[0].Node != stopping.ID && pair[1].Node != stopping.ID })
	}
	if count := planner.SelectShards(layout, lacksOtherPair).Len(); count > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of its shards have no acknowledging pair without it, so they would refuse writes", count))
	}
	for _, peer := range planner.ListHolders(layout, shards) {
		received, isReachable := reports[peer.ID]
		full := planner.SelectShards(layout, func(replicas shardmap.Replicas) bool { return slices.Contains(replicas.Full, peer.ID) })
		behindCount := full.Intersect(shards).Subtract(shard.SetOf(received.Current...)).Len()
		uncopiedCount := layout.ListReadableShards(stopping.ID).Intersect(shard.SetOf(received.UnservedCopies...)).Len()
		switch {
		case peer.ID == stopping.ID:
		case !isReachable:
			reasons = append(reasons, fmt.Sprintf("%s, which holds replicas of the same shards, is unreachable or stopping", peer.ID))
		case received.Progress.Unsynchronized:
			reasons = append(reasons, fmt.Sprintf("%s has not synchronized with all its peers since it started", peer.ID))
		case behindCount > 0:
			reasons = append(reasons, fmt.Sprintf("%s is catching up or stale on %d of the same shards", peer.ID, behindCount))
		case uncopiedCount > 0 && peer.Region == stopping.Region && stopping.HasRole(shardmap.RoleStorage):
			reasons = append(reasons, fmt.Sprintf("%s has no current copy of the viewers of %d of its shards", peer.ID, uncopiedCount))
		}
	}
	return reasons
}

// checkRouters requires that the region's routers have returned to all its other storage nodes.
// Otherwise a feed could need two round trips to another region, which may not fit its deadline.
func checkRouters(layout *shardmap.Map, stopping shardmap.Node, reports map[shardmap.NodeID]report) (reasons []string) {
	for _, node := range layout.Nodes {
		for _, avoided := range reports[node.ID].Avoided {
			if node.Region == stopping.Region && avoided != stopping.ID {
				reasons = append(reasons, fmt.Sprintf("%s still reads shards of %s from another region", node.ID, avoided))
			}
		}
	}
	return reasons
}

func listVoters(layout *shardmap.Map) []shardmap.Node {
	return slices.DeleteFunc(slices.Clone(layout.Nodes), func(node shardmap.Node) bool { return !node.HasRole(shardmap.RoleMeta) })
}

func checkVoters(layout *shardmap.Map, stopping shardmap.Node, reports map[shardmap.NodeID]report) (reasons []string) {
	voters := listVoters(layout)
	if len(voters) < 3 {
		reasons = append(reasons, fmt.Sprintf("it is one of %d voters, so the others are no quorum for schema and membership changes", len(voters)))
	}
	for _, node := range voters {
		if node.ID != stopping.ID && reports[node.ID].Leader == "" {
			reasons = append(reasons, fmt.Sprintf("the voter %s is unreachable, stopping, fenced or without a leader", node.ID))
		}
	}
	return reasons
}
