// Package planner derives each shard map from the previous one: it applies operators' commands,
// declares nodes dead, adds and moves voters, and steps replicas toward their placement. It is deterministic
// and performs no I/O.
package planner

import (
	"reflect"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Observation is what the schema leader knows about the nodes at one instant.
type Observation struct {
	Now time.Duration // On a monotonic clock.
	// Live holds the nodes in contact with the leader, as they describe themselves.
	Live map[shardmap.NodeID]shardmap.Node
	// LivenessTimeout is how long a node stays in Live after its last contact.
	LivenessTimeout time.Duration
	// Processes describes nodes of Live.
	Processes map[shardmap.NodeID]shardmap.Process
	// Progress holds the reports of reachable nodes. PlanNextMap needs only those of ListMovingNodes.
	Progress map[shardmap.NodeID]shardmap.Progress
	// HasOutdatedWitness is set while a storage node may not have saved the current map.
	HasOutdatedWitness bool
}

// Options configures a Planner.
type Options struct {
	// RebuildTimeout is how long a node is unreachable before it is declared dead. 0 means never.
	RebuildTimeout time.Duration
	// MaxRebuildGrowth is the factor by which rebuilds may raise the shard count of a region's
	// remaining nodes. 0 means DefaultMaxRebuildGrowth.
	MaxRebuildGrowth float64
}

// DefaultMaxRebuildGrowth lets a region rebuild up to a third of its nodes.
const DefaultMaxRebuildGrowth = 1.5

// Planner keeps only timers, so a new leader starts with a new one. It is not safe for concurrent use.
type Planner struct {
	options Options
	// contradictedSince holds, for each node whose liveness contradicts Node.IsDead, since when.
	contradictedSince map[shardmap.NodeID]time.Duration
	// unreachableSince holds, for each node that is not live, since when.
	unreachableSince map[shardmap.NodeID]time.Duration
	starts           map[shardmap.NodeID]startHistory
	// settled is the last map found to need no step, which spares an idle cluster the placement.
	settled *shardmap.Map
}

// New returns a Planner.
func New(options Options) *Planner {
	if options.MaxRebuildGrowth == 0 {
		options.MaxRebuildGrowth = DefaultMaxRebuildGrowth
	}
	return &Planner{options: options, starts: map[shardmap.NodeID]startHistory{}}
}

// PlanNextMap returns the successor of current, or current itself if no step is due. The caller
// commits the result only if current is still the newest map.
func (p *Planner) PlanNextMap(current *shardmap.Map, observation Observation) *shardmap.Map {
	next, reachability := newDraft(current), p.updateReachability(current, observation)
	if !p.updateDeadNodes(next, observation) && !addVoters(next, observation) && current == p.settled {
		return current
	}
	moveVoter(next, observation)
	removeReturnedPartners(next, observation)
	targets := placement.ComputeTargets(next)
	placement.RedirectTargets(next, targets, reachability)
	moveReplicas(next, targets, observation.Progress)
	next.Nodes = slices.DeleteFunc(next.Nodes, func(node shardmap.Node) bool {
		return node.IsDraining && canLeave(current, next, node, observation.Progress[node.ID])
	})
	placement.AssignSources(next)
	next = finishDraft(current, next)
	if next == current && ListUnreclaimedShards(current).IsEmpty() && IsSettled(current) {
		p.settled = current
	}
	return next
}

// canLeave reports whether a draining node holds no replica and, unless it is dead, has handed off all its entries.
func canLeave(current, next *shardmap.Map, node shardmap.Node, progress shardmap.Progress) bool {
	// A former voter stays for one more map: Raft needs its address to remove it.
	if previous, _ := current.FindNode(node.ID); previous.HasRole(shardmap.RoleMeta) || !ListShards(next, node.ID).IsEmpty() {
		return false
	}
	return node.IsDead || !slices.ContainsFunc(next.Shards, func(replicas shardmap.Replicas) bool {
		return replicas.HasFormerNode(node.ID) && (progress.Epoch < replicas.Epoch || len(progress.Handoffs) > 0)
	})
}

func moveReplicas(next *shardmap.Map, targets []placement.Target, progress map[shardmap.NodeID]shardmap.Progress) {
	hasLeft := func(id shardmap.NodeID) bool {
		_, found := next.FindNode(id)
		return !found
	}
	for id, target := range targets {
		replicas := &next.Shards[id]
		isActive := target.Equal(replicas.Full, replicas.Log)
		switch {
		case isActive && replicas.Next != nil:
			*replicas = replicas.Abort(next.Epoch)
		case !isActive && (replicas.Next == nil || !target.Equal(replicas.Next.Full, replicas.Next.Log)):
			// If Begin refuses because too many pairs are retired, a later step tries again.
			*replicas, _ = replicas.Begin(target.Full, target.Log, next.Epoch)
		}
		*replicas, _ = replicas.Advance(shard.ID(id), progress, next)
		*replicas = replicas.ReleaseFormerPairs(shard.ID(id), progress, hasLeft, next.Epoch)
	}
}

// newDraft returns a copy of current for the next epoch, whose nodes and shards may be replaced.
func newDraft(current *shardmap.Map) *shardmap.Map {
	next := *current
	next.Epoch, next.Nodes, next.Shards = current.Epoch+1, slices.Clone(current.Nodes), slices.Clone(current.Shards)
	return &next
}

// finishDraft returns current if the draft changes nothing.
func finishDraft(current, draft *shardmap.Map) *shardmap.Map {
	if reflect.DeepEqual(current.Nodes, draft.Nodes) && reflect.DeepEqual(current.Shards, draft.Shards) {
		return current
	}
	return draft
}

// findDraftNode returns a pointer into draft.Nodes, or nil.
func findDraftNode(draft *shardmap.Map, id shardmap.NodeID) *shardmap.Node {
	if index := slices.IndexFunc(draft.Nodes, func(node shardmap.Node) bool { return node.ID == id }); index >= 0 {
		return &draft.Nodes[index]
	}
	return nil
}
