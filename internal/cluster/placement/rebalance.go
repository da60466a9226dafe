package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// Target is where the replicas of one shard belong. Both slices are indexed like Map.Regions.
type Target struct {
	Full, Log []shardmap.NodeID
}

// Equal reports whether the target is the placement (full, log).
func (t Target) Equal(full, log []shardmap.NodeID) bool {
	return slices.Equal(t.Full, full) && slices.Equal(t.Log, log)
}

// ListActiveStorage returns the nodes of a region that may be given replicas.
func ListActiveStorage(nodes []shardmap.Node, region string) []shardmap.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node shardmap.Node) bool {
		return node.Region != region || !node.HasRole(shardmap.RoleStorage) || !node.IsActive()
	})
}

// ComputeTargets returns, by shard, a placement on active nodes whose shard counts differ by at most
// one within each region. It moves the fewest full replicas, counting transitions in progress as
// done. A region without an active storage node keeps its replicas.
func ComputeTargets(layout *shardmap.Map) []Target {
	targets := make([]Target, len(layout.Shards))
	for id, replicas := range layout.Shards {
		targets[id] = Target{slices.Clone(replicas.Full), slices.Clone(replicas.Log)}
		if replicas.Next != nil {
			targets[id] = Target{slices.Clone(replicas.Next.Full), slices.Clone(replicas.Next.Log)}
		}
	}
	for regionIndex, region := range layout.Regions {
		nodes := ListActiveStorage(layout.Nodes, region)
		if len(nodes) == 0 {
			continue
		}
		balancer := regionBalancer{layout: layout, regionIndex: regionIndex, nodes: nodes, targets: targets}
		balancer.replaceInactiveHolders()
		balancer.balance()
		logPartners := assignLogPartners(nodes)
		for _, target := range targets {
			target.Log[regionIndex] = logPartners[target.Full[regionIndex]]
		}
	}
	return targets
}

// regionBalancer edits the full replicas of one region in targets.
type regionBalancer struct {
	layout      *shardmap.Map
	regionIndex int
	nodes       []shardmap.Node // The active storage nodes.
	targets     []Target
	// surplus is a node's shard count minus its quota. The quota of an inactive node is 0.
	surplus map[shardmap.NodeID]int
}

// replaceInactiveHolders hands a shard to its holder's successor, or else back to the active
// replica that the holder was about to replace.
func (b *regionBalancer) replaceInactiveHolders() {
	for id, target := range b.targets {
		holder, _ := b.layout.FindNode(target.Full[b.regionIndex])
		for _, candidate := range []shardmap.NodeID{holder.ID, holder.Successor, b.layout.Shards[id].Full[b.regionIndex]} {
			if b.isActive(candidate) {
				target.Full[b.regionIndex] = candidate
				break
			}
		}
	}
}

func (b *regionBalancer) isActive(id shardmap.NodeID) bool {
	node, found := b.layout.FindNode(id)
	return found && node.IsActive()
}

// countShards returns the number of full replicas that targets gives each node of the region.
func (b *regionBalancer) countShards() map[shardmap.NodeID]int {
	counts := map[shardmap.NodeID]int{}
	for _, target := range b.targets {
		counts[target.Full[b.regionIndex]]++
	}
	return counts
}

func (b *regionBalancer) balance() {
	b.surplus = b.countShards()
	// The fullest nodes get the larger quotas, which minimizes the moves.
	byLoad := slices.Clone(b.nodes)
	slices.SortStableFunc(byLoad, func(x, y shardmap.Node) int { return cmp.Compare(b.surplus[y.ID], b.surplus[x.ID]) })
	for rank, node := range byLoad {
		b.surplus[node.ID] -= (len(b.targets) + len(byLoad) - 1 - rank) / len(byLoad)
	}
	for _, node := range b.nodes {
		for b.surplus[node.ID] < 0 {
			for _, id := range b.selectGroup(-b.surplus[node.ID]) {
				b.surplus[b.targets[id].Full[b.regionIndex]]--
				b.surplus[node.ID]++
				b.targets[id].Full[b.regionIndex] = node.ID
			}
		}
	}
}

// shardGroup holds the shards that have the same full replicas in the other regions.
type shardGroup struct {
	shardCount  int
	movable     []int
	takenByNode map[shardmap.NodeID]int
}

// selectGroup returns 1 to limit surplus shards of one group, so that the receiver gets few
// replication peers. It prefers a whole group, and then the largest part of one.
func (b *regionBalancer) selectGroup(limit int) []int {
	var groups []*shardGroup
	groupsByPeers := map[string]*shardGroup{}
	for id, target := range b.targets {
		peers := fmt.Sprintf("%q%q", target.Full[:b.regionIndex], target.Full[b.regionIndex+1:])
		group := groupsByPeers[peers]
		if group == nil {
			group = &shardGroup{takenByNode: map[shardmap.NodeID]int{}}
			groupsByPeers[peers], groups = group, append(groups, group)
		}
		group.shardCount++
		if holder := target.Full[b.regionIndex]; len(group.movable) < limit && group.takenByNode[holder] < b.surplus[holder] {
			group.takenByNode[holder]++
			group.movable = append(group.movable, id)
		}
	}
	getScore := func(group *shardGroup) int {
		if len(group.movable) == group.shardCount {
			return len(b.targets) + len(group.movable)
		}
		return len(group.movable)
	}
	return slices.MaxFunc(groups, func(x, y *shardGroup) int { return cmp.Compare(getScore(x), getScore(y)) }).movable
}
