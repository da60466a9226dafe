package planner

import (
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// ListBlockers returns the sorted unreachable nodes without which a change of the replicas or the voter of node
// cannot finish. progress must hold a report from every reachable member.
func ListBlockers(layout *shardmap.Map, node shardmap.Node, progress map[shardmap.NodeID]shardmap.Progress) []shardmap.NodeID {
	observation := Observation{Progress: progress}
	var required []shardmap.NodeID
	for _, replicas := range layout.Shards {
		if isMoving(replicas) && replicas.HasNode(node.ID) {
			required = append(required, listRequiredNodes(layout, replicas, node.ID, observation)...)
		}
	}
	if node.IsDraining && !node.IsDead {
		required = append(required, node.ID)
	}
	if !node.IsActive() && node.HasRole(shardmap.RoleMeta) {
		required = append(required, listAwaitedVoters(layout, node, observation.hasReport)...)
	}
	slices.Sort(required)
	return slices.DeleteFunc(slices.Compact(required), observation.hasReport)
}

// listRequiredNodes returns the nodes that must be reachable for the part of node id in the move of one shard.
func listRequiredNodes(layout *shardmap.Map, replicas shardmap.Replicas, id shardmap.NodeID, observation Observation) (required []shardmap.NodeID) {
	full, needsProof := replicas.Full, replicas.Next != nil && !layout.HasLostMember(replicas)
	if replicas.Next != nil {
		full = replicas.Next.Full
	}
	for _, joining := range replicas.ListJoiningMembers() {
		if joining.Kind == shardmap.KindFull || needsProof {
			required = append(required, joining.Node)
		}
	}
	// A seal needs two full replicas.
	if unreachable := slices.DeleteFunc(slices.Clone(full), observation.hasReport); len(full)-len(unreachable) < 2 {
		required = append(required, unreachable...)
	}
	for _, pair := range replicas.AllPairs() {
		_, isOwnPair := pair.FindPartner(id)
		for index, member := range pair {
			partner := pair[1-index].Node
			needsSynchronization := isOwnPair || needsProof
			if needsSynchronization && !observation.isSynchronized(member.Node, partner) && !layout.IsLostInPair(member.Node, partner) {
				required = append(required, member.Node)
			}
		}
	}
	return required
}
