package planner

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// AddNode returns the map in which the live node id is an active member. For a member it cancels a
// drain and adopts a changed machine, address, URL or router role. Errors are *api.Error.
func AddNode(current *shardmap.Map, id shardmap.NodeID, live map[shardmap.NodeID]shardmap.Node) (*shardmap.Map, error) {
	next := newDraft(current)
	if err := addDraftNode(next, id, live); err != nil {
		return nil, err
	}
	placement.AssignSources(next)
	return finishDraft(current, next), nil
}

func addDraftNode(next *shardmap.Map, id shardmap.NodeID, live map[shardmap.NodeID]shardmap.Node) error {
	described, isLive := live[id]
	if !isLive {
		return api.Errorf(api.CodeNotFound, "node %.80q is not in contact with the schema leader; start it first", id)
	}
	// Only addVoters and moveVoter hand out the meta role.
	added := shardmap.Node{ID: id, Region: described.Region, Machine: described.Machine, Roles: described.WithoutRole(shardmap.RoleMeta).Roles, Address: described.Address, URL: described.URL}
	existing := findDraftNode(next, id)
	switch {
	case existing != nil && existing.Region != added.Region:
		return newConflict("node %s cannot move from region %q to %q; give it a new id", id, existing.Region, added.Region)
	case existing != nil:
		if added.HasRole(shardmap.RoleStorage) != existing.HasRole(shardmap.RoleStorage) || added.HasRole(shardmap.RoleReader) != existing.HasRole(shardmap.RoleReader) {
			return newConflict("node %s runs with the roles %v, but is a member with %v; only the router role can change, so drain it and add it again", id, described.Roles, existing.Roles)
		}
		added.Roles, added.Source = existing.WithoutRole(shardmap.RoleRouter).Roles, existing.Source
		if described.HasRole(shardmap.RoleRouter) {
			added.Roles = slices.Insert(added.Roles, 0, shardmap.RoleRouter)
		}
		*existing = added
	case added.HasRole(shardmap.RoleStorage) && !slices.Contains(next.Regions, added.Region):
		return newConflict("storage node %s is in region %q; expected one of %q", id, added.Region, next.Regions)
	default:
		next.Nodes = append(next.Nodes, added)
		slices.SortFunc(next.Nodes, func(a, b shardmap.Node) int { return cmp.Compare(a.ID, b.ID) })
	}
	return nil
}

// DrainNode returns the map in which node id hands over its replicas and leaves. With request.Force, the disk of
// a node that is not live is given up. observation.Progress must cover the holders of its shards. Errors are *api.Error.
func DrainNode(current *shardmap.Map, id shardmap.NodeID, request api.DrainRequest, observation Observation) (*shardmap.Map, error) {
	leaving, err := GetMember(current, id)
	if err != nil {
		return nil, err
	}
	next := newDraft(current)
	if request.Successor != "" && leaving.Successor != shardmap.NodeID(request.Successor) {
		leaving.Successor = shardmap.NodeID(request.Successor)
		if err := addSuccessor(next, leaving, observation.Live); err != nil {
			return nil, err
		}
	}
	leaving.IsDraining, leaving.IsDead = true, !observation.isLive(id)
	if !leaving.IsDead {
		leaving.Loss = nil
	}
	*findDraftNode(next, id) = leaving
	if err := checkRemainingNodes(current, next, leaving, observation, request.Force); err != nil {
		return nil, err
	}
	switch {
	case !leaving.IsDead:
		err = checkPairsAreReachable(next, id, observation)
	case request.Force:
		acceptLoss(next, id, observation)
	case leaving.Loss == nil:
		err = checkPartnersSynchronized(next, id, observation)
	}
	if err != nil {
		return nil, err
	}
	return finishDraft(current, next), nil
}

// GetMember is Map.FindNode with an *api.Error.
func GetMember(layout *shardmap.Map, id shardmap.NodeID) (shardmap.Node, error) {
	node, found := layout.FindNode(id)
	if !found {
		return node, api.Errorf(api.CodeNotFound, "node %.80q is not a member of the cluster", id)
	}
	return node, nil
}

func addSuccessor(next *shardmap.Map, leaving shardmap.Node, live map[shardmap.NodeID]shardmap.Node) error {
	if findDraftNode(next, leaving.Successor) != nil {
		return newConflict("successor %s is already a member; drain %s without one", leaving.Successor, leaving.ID)
	}
	if err := addDraftNode(next, leaving.Successor, live); err != nil {
		return err
	}
	successor := findDraftNode(next, leaving.Successor)
	if successor.Region != leaving.Region {
		return newConflict("successor %s is in region %q, but %s is in region %q", successor.ID, successor.Region, leaving.ID, leaving.Region)
	}
	for _, role := range leaving.WithoutRole(shardmap.RoleMeta).Roles {
		if !successor.HasRole(role) {
			return newConflict("successor %s lacks the %s role of %s", successor.ID, role, leaving.ID)
		}
	}
	return nil
}

func checkRemainingNodes(current, next *shardmap.Map, leaving shardmap.Node, observation Observation, isForced bool) error {
	isActiveRouter := func(node shardmap.Node) bool {
		return node.IsActive() && node.HasRole(shardmap.RoleRouter) && !observation.hasDroppedRole(node, shardmap.RoleRouter)
	}
	machineCount := countStorageMachines(next, leaving.Region)
	switch {
	case leaving.HasRole(shardmap.RoleStorage) && machineCount == 0:
		return newConflict("node %s is the last storage node of region %q; replace it, or add another first", leaving.ID, leaving.Region)
	case leaving.HasRole(shardmap.RoleMeta) && len(listVoterCandidates(next, leaving)) == 0 && !hasOtherVoterInRegion(next, leaving):
		return newConflict("node %s is a voter, and region %q has no other node to take that role", leaving.ID, leaving.Region)
	case leaving.HasRole(shardmap.RoleRouter) && !slices.ContainsFunc(next.Nodes, isActiveRouter):
		return newConflict("node %s is the last router; replace it, or add another first", leaving.ID)
	case machineCount == 1 && countStorageMachines(current, leaving.Region) > 1 && !isForced:
		return newConflict("without %s region %q has one storage machine and no log replicas, so it refuses writes while cut off; use force to accept that", leaving.ID, leaving.Region)
	}
	return nil
}

// hasDroppedRole reports whether member runs without a role that the map gives it.
func (o Observation) hasDroppedRole(member shardmap.Node, role shardmap.Role) bool {
	return o.isLive(member.ID) && member.HasRole(role) && !o.Live[member.ID].HasRole(role)
}

func newConflict(format string, arguments ...any) error {
	return api.Errorf(api.CodeMembershipConflict, format, arguments...)
}

func countStorageMachines(layout *shardmap.Map, region string) int {
	machines := map[string]bool{}
	for _, node := range placement.ListActiveStorage(layout.Nodes, region) {
		machines[node.Machine] = true
	}
	return len(machines)
}
