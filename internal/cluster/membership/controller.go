package membership

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	planInterval  = 500 * time.Millisecond
	commitTimeout = 10 * time.Second
	// contactTimeout plus reportTimeout leaves time for the commit before the caller of a change gives up.
	contactTimeout = 3 * time.Second
)

// changeRequest adds Node, or drains it if Drain is set.
type changeRequest struct {
	Node  shardmap.NodeID   `json:"node"`
	Drain *api.DrainRequest `json:"drain,omitempty"`
	ID    meta.ChangeID     `json:"id,omitzero"`
}

func (r changeRequest) describeChange() meta.Change {
	targets := []string{"node " + string(r.Node)}
	if r.Drain != nil && r.Drain.Successor != "" {
		targets = append(targets, "node "+r.Drain.Successor)
	}
	return meta.NewChange(r.ID, r, targets...)
}

func (s *Service) runController() {
	var leaderPlanner *planner.Planner
	// Time counts the steps taken, so a leader that was paused blames no node for the pause.
	var leaderTime time.Duration
	for concurrency.WaitForTick(s.ctx, planInterval) {
		if leaderPlanner == nil || !s.options.Meta.IsLeader() {
			leaderPlanner, leaderTime = planner.New(s.options.Planner), 0
			continue
		}
		leaderTime += planInterval
		// The planner's clock stands still until every reachable node has found the new leader.
		s.planStep(leaderPlanner, max(0, leaderTime-s.options.Meta.LivenessTimeout()))
	}
}

func (s *Service) planStep(leaderPlanner *planner.Planner, now time.Duration) {
	current := s.getMap()
	observation := planner.Observation{Now: now, Live: s.options.Meta.ListLiveNodes()}
	observation.Processes, observation.LivenessTimeout = s.options.Meta.ListProcesses(), s.options.Meta.LivenessTimeout()
	observation.HasOutdatedWitness = s.options.Meta.HasOutdatedWitness()
	reporters := slices.DeleteFunc(planner.ListMovingNodes(current), func(node shardmap.Node) bool { return observation.Live[node.ID].ID == "" })
	observation.Progress = selectProgress(s.collectReports(s.ctx, reporters))
	next := leaderPlanner.PlanNextMap(current, observation)
	if next == current {
		return
	}
	_, err := s.commitMap(meta.Change{}, func(newest *shardmap.Map) (*shardmap.Map, error) {
		if newest.Epoch != current.Epoch {
			return newest, nil
		}
		return next, nil
	})
	if err != nil {
		s.options.Logger.Warn("cannot commit the next shard map", "epoch", next.Epoch, "error", err)
	}
}

func (s *Service) handleChange(request *transport.Request) {
	var change changeRequest
	if err := json.Unmarshal(request.Body, &change); err != nil {
		request.ReplyError(err)
		return
	}
	downCheckDeadline := time.Now().Add(downCheckTimeout)
	joiningID := change.Node
	if change.Drain != nil {
		joiningID = shardmap.NodeID(change.Drain.Successor)
	}
	if joiningID != "" {
		s.waitForContact(joiningID)
		if err := s.options.Meta.CheckOpFormat(joiningID); err != nil {
			meta.ReplyAsLeader(request, nil, err)
			return
		}
	}
	var forceRefusal error
	observation := planner.Observation{Live: s.options.Meta.ListLiveNodes()}
	if change.Drain != nil {
		layout, leaving := s.getMap(), shardmap.Node{ID: change.Node}
		reporters := planner.ListHolders(layout, planner.ListShards(layout, leaving.ID))
		if len(reporters) == 0 {
			reporters = []shardmap.Node{leaving}
		}
		observation.Progress = selectProgress(s.collectReports(s.ctx, reporters))
		// Polls lag by seconds, and this decides whether the node is declared dead.
		delete(observation.Live, leaving.ID)
		if _, isReachable := observation.Progress[leaving.ID]; isReachable {
			observation.Live[leaving.ID] = leaving
		} else if member, _ := layout.FindNode(leaving.ID); change.Drain.Force && member.HasRole(shardmap.RoleStorage) && member.Loss == nil {
			forceRefusal = s.checkNodeIsDown(leaving.ID, slices.Collect(maps.Keys(observation.Progress)), downCheckDeadline)
		}
	}
	epoch, err := s.commitMap(change.describeChange(), func(current *shardmap.Map) (*shardmap.Map, error) {
		if forceRefusal != nil {
			return nil, forceRefusal
		}
		if change.Drain != nil {
			return planner.DrainNode(current, change.Node, *change.Drain, observation)
		}
		return planner.AddNode(current, change.Node, observation.Live)
	})
	meta.ReplyAsLeader(request, api.MembershipChange{MapEpoch: epoch}, err)
}

// waitForContact gives a joining node time to find this leader, which may have just been elected.
func (s *Service) waitForContact(id shardmap.NodeID) {
	ctx, cancel := context.WithTimeout(s.ctx, contactTimeout)
	defer cancel()
	for ctx.Err() == nil && s.options.Meta.ListLiveNodes()[id].ID == "" {
		concurrency.Sleep(ctx, planInterval)
	}
}

// commitMap commits and logs a change, and returns the resulting epoch.
func (s *Service) commitMap(requested meta.Change, change func(*shardmap.Map) (*shardmap.Map, error)) (uint64, error) {
	ctx, cancel := context.WithTimeout(s.ctx, commitTimeout)
	defer cancel()
	var previous, next *shardmap.Map
	err := s.options.Meta.UpdateMap(ctx, requested, func(current *shardmap.Map) (_ *shardmap.Map, err error) {
		previous = current
		next, err = change(current)
		return next, err
	})
	if err != nil {
		return 0, err
	}
	if next == nil { // The request is a resend.
		return s.getMap().Epoch, nil
	}
	if next != previous {
		s.options.Logger.Info("shard map changed", "epoch", next.Epoch, "nodes", len(next.Nodes), "moving_shards", planner.ListMovingShards(next).Len())
	}
	for _, node := range next.Nodes {
		if before, _ := previous.FindNode(node.ID); node.IsDead && !before.IsDead {
			s.options.Logger.Warn("node declared dead; its region rebuilds its replicas", "dead_node", node.ID)
		}
		if node.Loss != nil && !previous.IsLost(node.ID) {
			s.options.Logger.Warn("an operator accepted the loss of a node's disk", "dead_node", node.ID, "unreachable_partners", node.Loss.Partners)
		}
	}
	return next.Epoch, nil
}
