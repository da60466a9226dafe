package membership

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const reportTimeout = 2 * time.Second

// report is a node's description of itself.
type report struct {
	Progress shardmap.Progress `json:"progress"`
	// Current holds the shards that the node serves and has proven current.
	Current       []shard.ID        `json:"current,omitempty"`
	Leader        shardmap.NodeID   `json:"leader,omitempty"` // Known only to an unfenced voter.
	AwaitedVoters []shardmap.NodeID `json:"awaited_voters,omitempty"`
	Avoided       []shardmap.NodeID `json:"avoided,omitempty"` // From Options.ListAvoidedNodes.
	// UnservedCopies holds the shards of which the node should keep the viewer copy, but does not serve it.
	UnservedCopies []shard.ID `json:"unserved_copies,omitempty"`
	// Unlisted holds the nodes that poll this one without being in the map.
	Unlisted []shardmap.Node `json:"unlisted,omitempty"`
	// OpFormat is the newest format of ops that the node reads.
	OpFormat int `json:"op_format"`
	// LacksReadyRouter is set unless the node runs a router and is ready, and IsStopping once the node has begun to shut down.
	LacksReadyRouter bool `json:"lacks_ready_router,omitempty"`
	IsStopping       bool `json:"is_stopping,omitempty"`
}

func (s *Service) buildReport() report {
	status := s.options.Meta.VoterStatus()
	result := report{Leader: status.Leader, AwaitedVoters: status.AwaitedVoters, OpFormat: schema.LatestOpFormat}
	result.LacksReadyRouter, result.IsStopping = s.options.ListAvoidedNodes == nil || s.options.CheckReady() != nil, s.options.IsStopping()
	if s.options.ListUnservedCopies != nil {
		result.UnservedCopies = slices.Collect(s.options.ListUnservedCopies().All())
	}
	if s.options.Storage != nil {
		coverage := s.options.Storage.Coverage()
		result.Progress, result.Current = s.options.Storage.Progress(), slices.Collect(coverage.Serving.Subtract(coverage.Stale).All())
	}
	if s.options.ListAvoidedNodes != nil {
		result.Avoided = s.options.ListAvoidedNodes()
	}
	layout := s.getMap()
	for id, node := range s.options.Meta.ListLiveNodes() {
		if _, found := layout.FindNode(id); !found {
			result.Unlisted = append(result.Unlisted, node)
		}
	}
	return result
}

// collectReports returns the reports of those of nodes that answer in time.
func (s *Service) collectReports(ctx context.Context, nodes []shardmap.Node) map[shardmap.NodeID]report {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reports := map[shardmap.NodeID]report{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			var received report
			if meta.CallJSON(ctx, s.options.Transport, node.ID, methodReport, nil, &received) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[node.ID] = received
			}
		})
	}
	calls.Wait()
	return reports
}

func selectProgress(reports map[shardmap.NodeID]report) map[shardmap.NodeID]shardmap.Progress {
	progress := map[shardmap.NodeID]shardmap.Progress{}
	for id, received := range reports {
		progress[id] = received.Progress
	}
	return progress
}

func buildNodeList(layout *shardmap.Map, reports map[shardmap.NodeID]report) api.NodeList {
	list := api.NodeList{MapEpoch: layout.Epoch, MovingShards: planner.ListMovingShards(layout).Len(), Settled: planner.IsSettled(layout)}
	unlisted, progress := map[shardmap.NodeID]shardmap.Node{}, selectProgress(reports)
	for _, node := range layout.Nodes {
		received, isReachable := reports[node.ID]
		member := describeMember(layout, node)
		member.Reachable, member.AwaitedVoters = isReachable, toStrings(received.AwaitedVoters)
		member.BlockedBy = toStrings(planner.ListBlockers(layout, node, progress))
		member.FullTargets = toStrings(listFullTargets(layout, node, progress))
		list.Nodes = append(list.Nodes, member)
		if received.Leader != node.ID {
			continue
		}
		list.Leader = string(node.ID)
		for _, candidate := range received.Unlisted {
			if _, found := layout.FindNode(candidate.ID); !found {
				unlisted[candidate.ID] = candidate
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unlisted)) {
		member := describeMember(layout, unlisted[id])
		member.State, member.Reachable = api.NodeUnlisted, true
		list.Nodes = append(list.Nodes, member)
	}
	return list
}

// listFullTargets returns the nodes that lack the capacity to copy one of node's moving shards.
func listFullTargets(layout *shardmap.Map, node shardmap.Node, progress map[shardmap.NodeID]shardmap.Progress) (targets []shardmap.NodeID) {
	for _, target := range layout.Nodes {
		reported := progress[target.ID]
		if !reported.LacksCapacity {
			continue
		}
		for id, replicas := range layout.Shards {
			isJoining := replicas.Next != nil && slices.Contains(replicas.Next.Full, target.ID) && !slices.Contains(replicas.Full, target.ID)
			if isJoining && replicas.HasNode(node.ID) && !slices.Contains(reported.Ready, shard.ID(id)) {
				targets = append(targets, target.ID)
				break
			}
		}
	}
	return targets
}

func describeMember(layout *shardmap.Map, node shardmap.Node) api.Member {
	member := api.Member{ID: string(node.ID), Region: node.Region, Machine: node.Machine, Roles: toStrings(node.Roles), Address: node.Address, State: api.NodeActive}
	if node.IsDraining {
		member.State = api.NodeDraining
	} else if node.IsDead {
		member.State = api.NodeDead
	}
	for _, replicas := range layout.Shards {
		if slices.Contains(replicas.Log, node.ID) {
			member.LogShards++
		}
		if slices.Contains(replicas.Full, node.ID) {
			member.FullShards++
		} else if replicas.Next != nil && slices.Contains(replicas.Next.Full, node.ID) {
			member.JoiningShards++
		}
	}
	return member
}

func toStrings[T ~string](values []T) []string {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = string(value)
	}
	return texts
}
