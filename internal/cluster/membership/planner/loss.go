package planner

import (
	"fmt"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func (o Observation) isLive(id shardmap.NodeID) bool { return o.Live[id].ID != "" }

func (o Observation) hasReport(id shardmap.NodeID) bool {
	_, found := o.Progress[id]
	return found
}

// isSynchronized reports whether partner has stated that it holds every write that it acknowledged together with node id.
func (o Observation) isSynchronized(id, partner shardmap.NodeID) bool {
	return o.hasReport(partner) && !slices.Contains(o.Progress[partner].UnsynchronizedPartners, id)
}

// checkPartnersSynchronized returns an *api.Error if the unreachable node id may hold the only copy of an acknowledged write.
// It only spares the operator a drain that cannot finish: the seals keep such a write from being forgotten.
func checkPartnersSynchronized(layout *shardmap.Map, id shardmap.NodeID, observation Observation) error {
	var reasons []string
	for _, partner := range listPairPartners(layout, id) {
		if !observation.hasReport(partner) {
			reasons = append(reasons, fmt.Sprintf("%s is unreachable too", partner))
		} else if !observation.isSynchronized(id, partner) {
			reasons = append(reasons, fmt.Sprintf("%s has not caught up with it since starting", partner))
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return newConflict("the unreachable node %s may hold the only copies of acknowledged writes (%s); start it, or use force to give up those writes", id, strings.Join(reasons, "; "))
}

// checkPairsAreReachable returns an *api.Error if no new replica could prove that it has caught up with the live node id.
func checkPairsAreReachable(layout *shardmap.Map, id shardmap.NodeID, observation Observation) error {
	for shardID := range ListShards(layout, id).All() {
		for _, pair := range layout.Shards[shardID].ActivePairs() {
			if !observation.hasReport(pair[0].Node) && !observation.hasReport(pair[1].Node) {
				return newConflict("shard %d of node %s cannot move while both %s and %s are unreachable; start or replace them first", shardID, id, pair[0].Node, pair[1].Node)
			}
		}
	}
	return nil
}

// acceptLoss gives up the disk of the unreachable node id.
func acceptLoss(draft *shardmap.Map, id shardmap.NodeID, observation Observation) {
	findDraftNode(draft, id).Loss = &shardmap.AcceptedLoss{Partners: slices.DeleteFunc(listPairPartners(draft, id), observation.hasReport)}
	for shardID := range ListShards(draft, id).All() {
		if replicas := &draft.Shards[shardID]; slices.Contains(replicas.Members(), shardmap.Member{Node: id, Kind: shardmap.KindFull}) {
			*replicas = replicas.RecreateLogReplicas(draft.Epoch)
		}
	}
}

// removeReturnedPartners takes the nodes that are reachable again out of each AcceptedLoss, so that their seals are awaited.
func removeReturnedPartners(draft *shardmap.Map, observation Observation) {
	for index, node := range draft.Nodes {
		if node.Loss != nil && slices.ContainsFunc(node.Loss.Partners, observation.hasReport) {
			draft.Nodes[index].Loss = &shardmap.AcceptedLoss{Partners: slices.DeleteFunc(slices.Clone(node.Loss.Partners), observation.hasReport)}
		}
	}
}

// listPairPartners returns the sorted nodes that form an acknowledging pair with node id.
func listPairPartners(layout *shardmap.Map, id shardmap.NodeID) (partners []shardmap.NodeID) {
	for shardID := range ListShards(layout, id).All() {
		for _, pair := range layout.Shards[shardID].AllPairs() {
			if partner, found := pair.FindPartner(id); found {
				partners = append(partners, partner)
			}
		}
	}
	slices.Sort(partners)
	return slices.Compact(partners)
}
