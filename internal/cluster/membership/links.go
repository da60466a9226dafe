package membership

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// methodCheckLinks takes a list of node ids, and returns those that the receiver cannot reach.
const methodCheckLinks = 87

// listRequiredLinks returns the peers that each node must reach directly once stopping is down:
// its partners in the pairs of that node's shards, the other voters if that node is one, and for a router of its region the other full replicas.
func listRequiredLinks(layout *shardmap.Map, stopping shardmap.Node) map[shardmap.NodeID][]shardmap.NodeID {
	links := map[shardmap.NodeID][]shardmap.NodeID{}
	addLink := func(from, to shardmap.NodeID) {
		isRemainingLink := from != to && from != stopping.ID && to != stopping.ID
		if isRemainingLink && !slices.Contains(links[from], to) {
			links[from] = append(links[from], to)
		}
	}
	routers := listAffectedRouters(layout, stopping)
	for id := range planner.ListShards(layout, stopping.ID).All() {
		if full := layout.Shards[id].Full; slices.Contains(full, stopping.ID) {
			for _, router := range routers {
				for _, replica := range full {
					addLink(router, replica)
				}
			}
		}
		for _, pair := range layout.Shards[id].ActivePairs() {
			addLink(pair[0].Node, pair[1].Node)
			addLink(pair[1].Node, pair[0].Node)
		}
	}
	if stopping.HasRole(shardmap.RoleMeta) {
		voters := listVoters(layout)
		for _, from := range voters {
			for _, to := range voters {
				addLink(from.ID, to.ID)
			}
		}
	}
	return links
}

// listAffectedRouters returns the routers that read from other regions while stopping is down.
func listAffectedRouters(layout *shardmap.Map, stopping shardmap.Node) (routers []shardmap.NodeID) {
	for _, node := range layout.Nodes {
		isLocalRouter := node.HasRole(shardmap.RoleRouter) && node.Region == stopping.Region
		if stopping.HasRole(shardmap.RoleStorage) && isLocalRouter && node.ID != stopping.ID {
			routers = append(routers, node.ID)
		}
	}
	return routers
}

// checkSilentRouters returns a reason for each affected router that has sent no report, but that stopping reaches.
func (s *Service) checkSilentRouters(ctx context.Context, layout *shardmap.Map, stopping shardmap.Node, reports map[shardmap.NodeID]report) (reasons []string) {
	silent := slices.DeleteFunc(listAffectedRouters(layout, stopping), func(id shardmap.NodeID) bool { return hasReport(reports, id) })
	var unreachable []shardmap.NodeID
	if len(silent) == 0 || meta.CallJSON(ctx, s.options.Transport, stopping.ID, methodCheckLinks, silent, &unreachable) != nil {
		return nil
	}
	for _, id := range silent {
		if !slices.Contains(unreachable, id) {
			reasons = append(reasons, fmt.Sprintf("the router %s runs, but is cut off from the checking node and may reach no other replica", id))
		}
	}
	return reasons
}

// checkLinks returns a reason for each node that lacks a required link. The reports cannot show
// that, because two replicas that are cut off from each other stay current through a third.
func (s *Service) checkLinks(ctx context.Context, layout *shardmap.Map, stopping shardmap.Node, reports map[shardmap.NodeID]report) []string {
	ctx, cancel := context.WithTimeout(ctx, 2*reportTimeout)
	defer cancel()
	reasons := []string{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for id, peers := range listRequiredLinks(layout, stopping) {
		if !hasReport(reports, id) {
			continue // checkSilentRouters covers it.
		}
		calls.Go(func() {
			var unreachable []shardmap.NodeID
			err := meta.CallJSON(ctx, s.options.Transport, id, methodCheckLinks, peers, &unreachable)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				reasons = append(reasons, fmt.Sprintf("%s did not report whether it reaches its peers: %v", id, err))
			} else if len(unreachable) > 0 {
				reasons = append(reasons, fmt.Sprintf("%s cannot reach %v, which it would need after the stop", id, unreachable))
			}
		})
	}
	routerReasons := s.checkSilentRouters(ctx, layout, stopping, reports)
	calls.Wait()
	reasons = append(reasons, routerReasons...)
	slices.Sort(reasons)
	return reasons
}

func (s *Service) handleCheckLinks(request *transport.Request) {
	var ids []shardmap.NodeID
	if err := json.Unmarshal(request.Body, &ids); err != nil {
		request.ReplyError(err)
		return
	}
	peers := slices.DeleteFunc(slices.Clone(s.getMap().Nodes), func(node shardmap.Node) bool { return !slices.Contains(ids, node.ID) })
	reports := s.collectReports(s.ctx, peers)
	meta.ReplyJSON(request, slices.DeleteFunc(ids, func(id shardmap.NodeID) bool { return hasReport(reports, id) }))
}

func hasReport(reports map[shardmap.NodeID]report, id shardmap.NodeID) bool {
	_, found := reports[id]
	return found
}
