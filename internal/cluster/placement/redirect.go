package placement

import (
	"cmp"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// Reachability is the state of a node for RedirectTargets.
type Reachability uint8

// The values of Reachability.
const (
	Reachable   Reachability = iota
	Unreachable              // The node keeps its joining replicas, but gets no new ones.
	TimedOut                 // The node's joining replicas are cancelled.
)

// RedirectTargets edits the result of ComputeTargets so that no shard with a lost member waits for a new full
// replica on an unreachable node. The lost node can leave only after that transition, and the unreachable one may never
// be declared dead. ComputeTargets restores the balance once the lost node has left the shard.
func RedirectTargets(layout *shardmap.Map, targets []Target, reachability map[shardmap.NodeID]Reachability) {
	for id, replicas := range layout.Shards {
		for regionIndex, destination := range targets[id].Full {
			if destination == replicas.Full[regionIndex] || reachability[destination] == Reachable || !layout.HasLostMember(replicas) {
				continue
			}
			nodes := ListActiveStorage(layout.Nodes, layout.Regions[regionIndex])
			balancer := regionBalancer{layout: layout, regionIndex: regionIndex, nodes: nodes, targets: targets}
			destination = cmp.Or(balancer.selectAlternative(replicas, reachability), destination)
			logPartner, found := assignLogPartners(nodes)[destination]
			if !found && destination == replicas.Full[regionIndex] && !layout.IsLost(replicas.Log[regionIndex]) {
				logPartner = replicas.Log[regionIndex]
			}
			targets[id].Full[regionIndex], targets[id].Log[regionIndex] = destination, logPartner
		}
	}
}

// selectAlternative returns the first that exists of: the destination of the move in progress, the current holder
// unless it is lost, its successor, and the reachable node with the fewest shards. Otherwise it returns "".
func (b *regionBalancer) selectAlternative(replicas shardmap.Replicas, reachability map[shardmap.NodeID]Reachability) (best shardmap.NodeID) {
	if next := replicas.Next; next != nil && b.isActive(next.Full[b.regionIndex]) && reachability[next.Full[b.regionIndex]] != TimedOut {
		return next.Full[b.regionIndex]
	}
	holder, _ := b.layout.FindNode(replicas.Full[b.regionIndex])
	if holder.Loss == nil {
		return holder.ID
	}
	if b.isActive(holder.Successor) {
		return holder.Successor
	}
	shardCounts := b.countShards()
	for _, node := range b.nodes {
		if reachability[node.ID] == Reachable && (best == "" || shardCounts[node.ID] < shardCounts[best]) {
			best = node.ID
		}
	}
	return best
}
