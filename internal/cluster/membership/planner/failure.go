package planner

import (
	"cmp"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	// maxReturnDelay is how long a dead node must stay reachable before it is given replicas again,
	// unless the rebuild timeout is shorter and not 0.
	maxReturnDelay = 30 * time.Second
	// massFailureDivisor defines a mass failure: more than one machine, and more than one in this
	// many, are unreachable. A cut-off region always is one, unless it has no node to rebuild on.
	massFailureDivisor = 10
	// joinTimeout is how long a shard with a lost member waits for a joining full replica whose node is unreachable.
	joinTimeout = 5 * time.Second
)

// updateReachability advances the timers for joinTimeout, and returns the state of each node that is not live.
func (p *Planner) updateReachability(layout *shardmap.Map, observation Observation) map[shardmap.NodeID]placement.Reachability {
	previous, reachability := p.unreachableSince, map[shardmap.NodeID]placement.Reachability{}
	p.unreachableSince = map[shardmap.NodeID]time.Duration{}
	for _, node := range layout.Nodes {
		if observation.isLive(node.ID) {
			continue
		}
		since, found := previous[node.ID]
		if !found {
			since = observation.Now
		}
		p.unreachableSince[node.ID], reachability[node.ID] = since, placement.Unreachable
		if observation.Now-since >= joinTimeout {
			reachability[node.ID] = placement.TimedOut
		}
	}
	return reachability
}

// updateDeadNodes sets and clears Node.IsDead, and reports whether it changed a node.
func (p *Planner) updateDeadNodes(next *shardmap.Map, observation Observation) (isChanged bool) {
	p.countStarts(next, observation)
	isSilent := func(node shardmap.Node) bool {
		return !observation.isLive(node.ID) || p.isInCrashLoop(node.ID) || observation.hasDroppedRole(node, shardmap.RoleStorage)
	}
	isMassFailure := isMassFailure(next, isSilent)
	previous := p.contradictedSince
	p.contradictedSince = map[shardmap.NodeID]time.Duration{}
	for index, node := range next.Nodes {
		if !holdsState(node) || isSilent(node) == node.IsDead {
			continue
		}
		// The timer restarts, so the last node to return from a larger failure is not declared dead.
		if !node.IsDead && (isMassFailure || !p.canRebuild(next, node, isSilent)) {
			continue
		}
		since, found := previous[node.ID]
		if !found {
			since = observation.Now
		}
		elapsed := observation.Now - since
		// A drain can declare a node dead before its last poll has expired.
		hasReturned := node.IsDead && elapsed > observation.LivenessTimeout && elapsed >= min(maxReturnDelay, cmp.Or(p.options.RebuildTimeout, maxReturnDelay))
		hasTimedOut := !node.IsDead && p.options.RebuildTimeout > 0 && elapsed >= p.options.RebuildTimeout
		if hasReturned || hasTimedOut {
			next.Nodes[index].IsDead, next.Nodes[index].Loss, isChanged = !node.IsDead, nil, true
		} else {
			p.contradictedSince[node.ID] = since
		}
	}
	return isChanged
}

// holdsState includes a dead node, which may have lost its only such role.
func holdsState(node shardmap.Node) bool {
	return node.IsDead || node.HasRole(shardmap.RoleStorage) || node.HasRole(shardmap.RoleMeta)
}

func isMassFailure(layout *shardmap.Map, isSilent func(shardmap.Node) bool) bool {
	machines, silentMachines := map[[2]string]bool{}, map[[2]string]bool{}
	for _, node := range layout.Nodes {
		if machine := [2]string{node.Region, node.Machine}; holdsState(node) && !node.IsDead {
			machines[machine] = true
			if isSilent(node) {
				silentMachines[machine] = true
			}
		}
	}
	return len(silentMachines) > max(1, len(machines)/massFailureDivisor)
}

// canRebuild requires a survivor in each of the node's pairs, and room in its region.
func (p *Planner) canRebuild(layout *shardmap.Map, silent shardmap.Node, isSilent func(shardmap.Node) bool) bool {
	for _, id := range listPairPartners(layout, silent.ID) {
		if partner, _ := layout.FindNode(id); partner.IsDead || isSilent(partner) {
			return false
		}
	}
	if silent.IsDraining || !silent.HasRole(shardmap.RoleStorage) {
		return true
	}
	// Dead nodes count toward the planned size, so that rebuilds cannot cascade.
	plannedCount, survivorCount := 0, 0
	for _, node := range layout.Nodes {
		if node.Region == silent.Region && node.HasRole(shardmap.RoleStorage) && !node.IsDraining {
			plannedCount++
			if !node.IsDead && !isSilent(node) {
				survivorCount++
			}
		}
	}
	return float64(plannedCount) <= float64(survivorCount)*p.options.MaxRebuildGrowth
}
