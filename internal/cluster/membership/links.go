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
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// methodCheckLinks takes a list of node ids, and returns those that the receiver cannot reach.
const methodCheckLinks = 87

// listRequiredLinks returns the peers that each node must reach directly once stopping is down:
// its partners in the pairs of that node's shards, and the other voters if that node is one.
func listRequiredLinks(layout *shardmap.Map, stopping shardmap.Node) map[shardmap.NodeID][]shardmap.NodeID {
	links := map[shardmap.NodeID][]shardmap.NodeID{}
	addLink := func(from, to shardmap.NodeID) {
		if from != to && from != stopping.ID && to != stopping.ID && !slices.Contains(links[from], to) {
			links[from] = append(links[from], to)
		}
	}
	for id := range planner.ListShards(layout, stopping.ID).All() {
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

// checkLinks returns a reason for each node that lacks a required link. The reports cannot show
// that, because two replicas that are cut off from each other stay current through a third.
func (s *Service) checkLinks(ctx context.Context, layout *shardmap.Map, stopping shardmap.Node, reports map[shardmap.NodeID]report) []string {
	ctx, cancel := context.WithTimeout(ctx, 2*reportTimeout)
	defer cancel()
	reasons := []string{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for id, peers := range listRequiredLinks(layout, stopping) {
		if known := (schema.Catalog{OpFormat: reports[id].OpFormat}); !known.HasOpFormat3() {
			continue // It lacks the method. Its upgraded peers check the same links.
		}
		calls.Go(func() {
			var unreachable []shardmap.NodeID
			err := meta.CallJSON(ctx, s.options.Transport, id, methodCheckLinks, peers, &unreachable)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				reasons = append(reasons, fmt.Sprintf("%s did not report whether it reaches its peers: %v", id, err))
			} else if len(unreachable) > 0 {
				reasons = append(reasons, fmt.Sprintf("%s cannot reach %v, with which it shares shards or votes", id, unreachable))
			}
		})
	}
	calls.Wait()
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
