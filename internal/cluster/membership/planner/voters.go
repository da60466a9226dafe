package planner

import (
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// minVoterCount is the number of voters that the planner aims at, rounded up to an equal number in each region.
// With three, a voter that restarts while another is down stays fenced.
const minVoterCount = 5

// addVoters gives the meta role to further storage nodes of the regions that have a voter, and reports whether it did.
func addVoters(next *shardmap.Map, observation Observation) bool {
	voters := listVoters(next)
	if slices.ContainsFunc(voters, func(voter shardmap.Node) bool { return !voter.IsActive() || !observation.isLive(voter.ID) }) {
		return false
	}
	// After the loss of its disk, a sole voter learns only from the storage nodes which nodes can have become voters.
	if len(voters) == 1 && observation.HasOutdatedWitness {
		return false
	}
	grown, counts := slices.Clone(voters), countByRegion(voters)
	for _, node := range next.Nodes {
		count := counts[node.Region]
		needsVoter := count > 0 && count*len(counts) < minVoterCount
		if needsVoter && observation.isLive(node.ID) && canJoinVoters(node, grown) {
			grown = append(grown, node)
			counts[node.Region]++
		}
	}
	becomesFragile := func() bool { return findIndispensableRegion(voters) == "" && findIndispensableRegion(grown) != "" }
	if len(grown) == len(voters) || len(grown) < 3 || becomesFragile() {
		return false
	}
	for _, node := range grown[len(voters):] {
		grantVote(next, node)
	}
	return true
}

// moveVoter hands the meta role of one inactive node to a live node of its region. If there
// is none and the region has another voter, the role ends.
func moveVoter(next *shardmap.Map, observation Observation) {
	for _, leaving := range listVoters(next) {
		if leaving.IsActive() || len(listAwaitedVoters(next, leaving, observation.isLive)) > 0 {
			continue
		}
		candidates := slices.DeleteFunc(listVoterCandidates(next, leaving), func(node shardmap.Node) bool { return !observation.isLive(node.ID) })
		if len(candidates) > 0 {
			revokeVote(next, leaving)
			grantVote(next, candidates[0])
			return
		}
		if hasOtherVoterInRegion(next, leaving) {
			removeVoter(next, leaving)
			return
		}
	}
}

// removeVoter also removes a voter of a region without which there would otherwise be no quorum.
func removeVoter(next *shardmap.Map, leaving shardmap.Node) {
	wasBalanced := findIndispensableRegion(listVoters(next)) == ""
	revokeVote(next, leaving)
	voters := listVoters(next)
	if region := findIndispensableRegion(voters); wasBalanced && region != "" {
		revokeVote(next, voters[slices.IndexFunc(voters, func(voter shardmap.Node) bool { return voter.Region == region })])
	}
}

// listAwaitedVoters returns the unreachable voters other than leaving, unless the rest are a quorum without it.
func listAwaitedVoters(layout *shardmap.Map, leaving shardmap.Node, isReachable func(shardmap.NodeID) bool) (awaited []shardmap.NodeID) {
	voters := listVoters(layout)
	for _, voter := range voters {
		if voter.ID != leaving.ID && !isReachable(voter.ID) {
			awaited = append(awaited, voter.ID)
		}
	}
	if len(voters)-1-len(awaited) > len(voters)/2 {
		return nil
	}
	return awaited
}

// listVoterCandidates returns the nodes that can take over from a voter: its successor first, then those
// that satisfy canJoinVoters, and for a region's only voter any other node.
func listVoterCandidates(layout *shardmap.Map, leaving shardmap.Node) []shardmap.Node {
	var successors, storage, others []shardmap.Node
	voters, isOnlyVoter := listVoters(layout), !hasOtherVoterInRegion(layout, leaving)
	for _, node := range layout.Nodes {
		switch {
		case node.Region != leaving.Region || !node.IsActive() || node.HasRole(shardmap.RoleMeta):
		case node.ID == leaving.Successor:
			successors = append(successors, node)
		case canJoinVoters(node, voters):
			storage = append(storage, node)
		case isOnlyVoter:
			others = append(others, node)
		}
	}
	return slices.Concat(successors, storage, others)
}

// canJoinVoters requires a storage node, whose disk is meant to last, on a machine with none of the active voters.
func canJoinVoters(node shardmap.Node, voters []shardmap.Node) bool {
	return node.IsActive() && node.HasRole(shardmap.RoleStorage) && !slices.ContainsFunc(voters, func(voter shardmap.Node) bool {
		return voter.IsActive() && voter.Region == node.Region && voter.Machine == node.Machine
	})
}

func hasOtherVoterInRegion(layout *shardmap.Map, leaving shardmap.Node) bool {
	return slices.ContainsFunc(listVoters(layout), func(voter shardmap.Node) bool {
		return voter.ID != leaving.ID && voter.Region == leaving.Region && voter.IsActive()
	})
}

// findIndispensableRegion returns a region that holds at least half of voters, or "".
func findIndispensableRegion(voters []shardmap.Node) string {
	counts := countByRegion(voters)
	for _, voter := range voters {
		if 2*counts[voter.Region] >= len(voters) {
			return voter.Region
		}
	}
	return ""
}

func countByRegion(nodes []shardmap.Node) map[string]int {
	counts := map[string]int{}
	for _, node := range nodes {
		counts[node.Region]++
	}
	return counts
}

func listVoters(layout *shardmap.Map) (voters []shardmap.Node) {
	for _, node := range layout.Nodes {
		if node.HasRole(shardmap.RoleMeta) {
			voters = append(voters, node)
		}
	}
	return voters
}

func grantVote(draft *shardmap.Map, node shardmap.Node) {
	findDraftNode(draft, node.ID).Roles = append(slices.Clone(node.Roles), shardmap.RoleMeta)
}

func revokeVote(draft *shardmap.Map, node shardmap.Node) {
	findDraftNode(draft, node.ID).Roles = node.WithoutRole(shardmap.RoleMeta).Roles
}
